package org.nearwatch.engine;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.Terms;

/**
 * What the terms of an engine's sleepers will take once those wake, here and in routers.
 *
 * <p>Most of that is paid once for each distinct term, and ordinary searches share most of theirs.
 * To know them all would take as much heap as to wake them. So it keeps the lowest sixteenth of the
 * terms, which are hashes. See journal/bug-sleepers-room-given-out-again.md.
 */
public final class SleepingTerms {
  private static final int ONE_IN = 16;
  private static final int SAMPLED_BELOW = (int) (TermSample.ALL_TERMS / ONE_IN);

  /** The term in its record, and its ball in a leaf, with the spare places of leaf and slab. */
  private static final int ENTRY_BYTES = 4 + 14;

  /** The same in a leaf that has gates. */
  private static final int GATED_ENTRY_BYTES = 4 + 28;

  /** A list's place in a table that has just doubled, and the head of its leaf. */
  private static final int LIST_BYTES = 22 + 20;

  /** An object, and its place in a map that has just doubled. */
  private static final int SAMPLED_BYTES = 24 + 24;

  private static final class Sampled {
    final int listBytes;
    final int phraseBytes;
    int sleepers;

    Sampled(byte[] page, int from, int to) {
      listBytes = LIST_BYTES + 5 * Labels.units(to - from);
      phraseBytes = Phrases.isPhrase(page, from, to) ? Phrases.bytesOf(page, from, to) : 0;
    }
  }

  private final Int2ObjectOpenHashMap<Sampled> sample = new Int2ObjectOpenHashMap<>(0);
  private long entryBytes;
  private long sampledListBytes;

  SleepingTerms() {}

  /** The most that a wake adds to an engine, which is when all of its terms are new there. */
  public static long mostBytesOf(Want sleeper) {
    return (long) (GATED_ENTRY_BYTES + LIST_BYTES + 5 * Labels.units(1)) * sleeper.terms().length
        + 2L * sleeper.wordBytes();
  }

  /**
   * Adds a record or takes it out, and gives how many words that was. One that is awake has none.
   */
  int count(byte[] page, int at, int sign) {
    if (!Subscriptions.isAsleep(page, at)) {
      return 0;
    }
    int first = Subscriptions.keywordsFrom(page, at);
    int last = first + Subscriptions.keywordsLength(page, at);
    int words = 0;
    for (int from = first, to; from < last; from = to + 1, words++) {
      to = Terms.fieldEnd(page, from, last);
      int term = Terms.of(page, from, to);
      if (term >= 0 && term < SAMPLED_BELOW) {
        countSampled(term, page, from, to, sign);
      }
    }
    // With no filters, a record that is awake leaves its words to their lists.
    boolean isFiltered = Subscriptions.has(page, at, Subscriptions.FILTERED);
    entryBytes +=
        (long) sign * (isFiltered ? GATED_ENTRY_BYTES * words : ENTRY_BYTES * words - last + first);
    return words;
  }

  private void countSampled(int term, byte[] page, int from, int to, int sign) {
    Sampled known = sample.get(term);
    if (known == null) {
      known = new Sampled(page, from, to);
      sample.put(term, known);
      sampledListBytes += known.listBytes;
    }
    known.sleepers += sign;
    if (known.sleepers == 0) {
      sample.remove(term);
      sampledListBytes -= known.listBytes;
    }
  }

  /** By how much the engine grows if all wake. It may be negative. */
  long wakingBytes() {
    return entryBytes + ONE_IN * sampledListBytes;
  }

  /** Its own heap. */
  long bytes() {
    return (long) SAMPLED_BYTES * sample.size();
  }

  TermSample lowest() {
    int[] all = sample.keySet().toIntArray();
    Arrays.sort(all);
    int[] terms = Arrays.copyOf(all, Math.min(all.length, TermSample.MOST));
    return new TermSample(
        ONE_IN * all.length,
        terms.length < all.length ? all[terms.length] : SAMPLED_BELOW,
        terms,
        Arrays.stream(terms).map(term -> sample.get(term).phraseBytes).toArray());
  }
}
