package org.nearwatch.router;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Room;
import org.nearwatch.core.geo.Box;

/**
 * The terms of a group's subscribes and widens that its boxes do not cover yet, oldest first. Every
 * router queues every one, so a word makes no object.
 */
final class PendingTerms {
  /** Small, since most summaries have few terms waiting. */
  private static final int LEAST_LONGS = 16;

  /** Room for so much is kept while it is empty, since a bulk load refills it at once. */
  private static final int KEPT_LONGS = 1024;

  /** Marks a term whose bytes are in {@link #phrases}. */
  private static final long PHRASE = 1L << Integer.SIZE;

  /** Marks a term whose box is in {@link #boxes}, and not everywhere. */
  private static final long BOXED = 2 * PHRASE;

  private final LongArrayFIFOQueue boxes = new LongArrayFIFOQueue(0);
  private final ArrayDeque<byte[]> phrases = new ArrayDeque<>(0);

  /** A position and then a term, for each from {@code head} up to {@code tail}. */
  private long[] pairs = new long[LEAST_LONGS];

  private long phraseBytes;
  private int head;
  private int tail;

  void add(long position, int term, long box, byte @Nullable [] phrase) {
    if (tail == pairs.length) {
      makeRoom();
    }
    pairs[tail++] = position;
    pairs[tail++] =
        Integer.toUnsignedLong(term)
            | (phrase == null ? 0 : PHRASE)
            | (box == Box.EVERYWHERE ? 0 : BOXED);
    if (box != Box.EVERYWHERE) {
      boxes.enqueue(box);
    }
    if (phrase != null) {
      phrases.add(phrase);
      phraseBytes += Room.ofPhraseOnRouter(phrase.length);
    }
  }

  private void makeRoom() {
    tail -= head;
    System.arraycopy(pairs, head, pairs, 0, tail);
    head = 0;
    if (2 * tail > pairs.length) {
      pairs = Arrays.copyOf(pairs, 2 * pairs.length);
    }
  }

  boolean hasAnyThrough(long position) {
    return head < tail && pairs[head] <= position;
  }

  long firstPosition() {
    return pairs[head];
  }

  int firstTerm() {
    return (int) pairs[head + 1];
  }

  long firstBox() {
    return (pairs[head + 1] & BOXED) == 0 ? Box.EVERYWHERE : boxes.firstLong();
  }

  /** Returns its bytes, if it was a phrase. */
  byte @Nullable [] removeFirst() {
    boolean phrase = (pairs[head + 1] & PHRASE) != 0;
    if ((pairs[head + 1] & BOXED) != 0) {
      boxes.dequeueLong();
    }
    head += 2;
    if (head == tail) {
      head = 0;
      tail = 0;
      if (pairs.length > KEPT_LONGS) {
        pairs = new long[LEAST_LONGS];
      }
    }
    if (!phrase) {
      return null;
    }
    phraseBytes -= Room.ofPhraseOnRouter(phrases.getFirst().length);
    return phrases.removeFirst();
  }

  /** What its terms take of the heap, or will in the table if all are new there. */
  long bytes() {
    return (long) Long.BYTES * pairs.length + (long) Room.TERM_ON_ROUTER * size() + extraBytes();
  }

  /** About what the terms themselves take while they wait, in an array that has just doubled. */
  long waitingBytes() {
    return 4L * Long.BYTES * size() + extraBytes();
  }

  private long extraBytes() {
    return phraseBytes + 2L * Long.BYTES * boxes.size();
  }

  int size() {
    return (tail - head) / 2;
  }
}
