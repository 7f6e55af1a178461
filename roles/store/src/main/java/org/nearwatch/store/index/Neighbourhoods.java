package org.nearwatch.store.index;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Terms;

/**
 * Notices where crowds ask one segment for a term, and keeps a {@link Neighbourhood} for each such
 * place. Any thread may call. See journal/postings-with-places.md.
 */
final class Neighbourhoods {
  /** Neighbours share a cell of about 700 m. */
  private static final int CELL_BITS = 16;

  /** Making one costs about as much as so many searches for its term. */
  private static final int CROWD = 16;

  /** 128 KiB. With more, all are dropped, and those that are still asked for come back. */
  private static final int MOST_POSTINGS = 8192;

  private static final int SLOTS = 256;

  private final IndexSegment segment;
  private final Map<Long, Neighbourhood> known = new ConcurrentHashMap<>();
  private int postings;

  // Each slot counts the subject that outvotes the others in it. A race only miscounts.
  private final long[] subjects = new long[SLOTS];
  private final int[] votes = new int[SLOTS];

  Neighbourhoods(IndexSegment segment) {
    this.segment = segment;
  }

  /** Those of all the terms, or null unless a crowd has asked for each. */
  Neighbourhood @Nullable [] of(int[] terms, int latE7, int lonE7) {
    int cell = (latE7 >>> CELL_BITS << CELL_BITS) | (lonE7 >>> CELL_BITS);
    Neighbourhood[] all = new Neighbourhood[terms.length];
    boolean hasAll = true;
    for (int i = 0; i < terms.length; i++) {
      long subject = (long) cell << Integer.SIZE | Integer.toUnsignedLong(terms[i]);
      Neighbourhood own = known.get(subject);
      if (own == null && isCrowded(subject)) {
        own = make(subject, terms[i], middle(latE7), middle(lonE7));
      }
      if (own == null) {
        hasAll = false;
      } else {
        all[i] = own;
      }
    }
    return hasAll ? all : null;
  }

  private static int middle(int degreesE7) {
    return (degreesE7 >> CELL_BITS << CELL_BITS) + (1 << (CELL_BITS - 1));
  }

  private boolean isCrowded(long subject) {
    int slot = (int) Terms.mix(subject) & (SLOTS - 1);
    if (subjects[slot] == subject) {
      votes[slot] = (votes[slot] + 1) % CROWD;
      return votes[slot] == 0;
    } else if (--votes[slot] <= 0) {
      subjects[slot] = subject;
      votes[slot] = 1;
    }
    return false;
  }

  private @Nullable Neighbourhood make(long subject, int term, int latE7, int lonE7) {
    try {
      Neighbourhood made = Neighbourhood.of(segment, term, latE7, lonE7);
      if (made != null) {
        keep(subject, made);
      }
      return made;
    } catch (IOException _) {
      // The search itself may not need the bad block, and meets it if it does.
      return null;
    }
  }

  private synchronized void keep(long subject, Neighbourhood made) {
    int size = made.size() + TermTree.LEAF;
    if (postings + size > MOST_POSTINGS) {
      known.clear();
      postings = 0;
    }
    postings += size;
    known.put(subject, made);
  }
}
