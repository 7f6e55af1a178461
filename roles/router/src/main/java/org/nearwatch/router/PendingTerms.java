package org.nearwatch.router;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Room;

/**
 * The keywords of a group's subscribes that its boxes do not cover yet, oldest first. Every router
 * queues every one, so a word makes no object.
 */
final class PendingTerms {
  /** Small, since most summaries have few terms waiting. */
  private static final int LEAST_LONGS = 16;

  /** Room for so much is kept while it is empty, since a bulk load refills it at once. */
  private static final int KEPT_LONGS = 1024;

  /** Marks a term whose bytes are in {@link #phrases}. */
  private static final long PHRASE = 1L << Integer.SIZE;

  private final ArrayDeque<byte[]> phrases = new ArrayDeque<>(0);

  /** A position and then a term, for each from {@code head} up to {@code tail}. */
  private long[] pairs = new long[LEAST_LONGS];

  private long phraseBytes;
  private int head;
  private int tail;

  void add(long position, int term, byte @Nullable [] phrase) {
    if (tail == pairs.length) {
      makeRoom();
    }
    pairs[tail++] = position;
    pairs[tail++] = Integer.toUnsignedLong(term) | (phrase == null ? 0 : PHRASE);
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

  /** Returns its bytes, if it was a phrase. */
  byte @Nullable [] removeFirst() {
    boolean phrase = (pairs[head + 1] & PHRASE) != 0;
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
    return (long) Long.BYTES * pairs.length + (long) Room.TERM_ON_ROUTER * size() + phraseBytes;
  }

  /** About what the terms themselves take while they wait, in an array that has just doubled. */
  long waitingBytes() {
    return 4L * Long.BYTES * size() + phraseBytes;
  }

  int size() {
    return (tail - head) / 2;
  }
}
