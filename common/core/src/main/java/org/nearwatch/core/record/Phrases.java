package org.nearwatch.core.record;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The keywords of several words that somebody subscribes to. A {@link TermFinder} extends a run of
 * a post's words only while one of them begins with it. It asks a Bloom filter, which is small
 * enough to stay in the cache. A wrong yes gives the post a term that nobody waits for.
 */
public final class Phrases {
  /** A phrase may have more words after the run. */
  static final int GOES_ON = 1;

  /** The run may be a phrase. */
  static final int IS_WHOLE = 2;

  /** A run's hash is a polynomial in this, with its words' hashes for coefficients. */
  private static final long BASE = 0x9e3779b97f4a7c15L;

  /**
   * Turns a run's hash into its mark as a whole phrase, whose bits lie 32 further round the cell.
   */
  private static final long WHOLE = 32 | 32 << 6 | 32 << 12;

  /** With three bits for a mark, fewer than one answer in a hundred is then a wrong yes. */
  private static final int MARKS_A_CELL = 3;

  /** It takes 2 KiB, and spares a filter of few phrases from being rebuilt as each one comes. */
  private static final int LEAST_CELLS = 256;

  /** A phrase's array, its list, and its places in the map while that doubles. */
  private static final int PHRASE_BYTES = 24 + 48 + 32;

  private long[] cells = new long[LEAST_CELLS];

  /** A phrase has a mark for itself, and one for each run that it goes on from. */
  private long marks;

  /** The marks that have gone, but whose bits are still set. */
  private long stale;

  private long phraseBytes;

  private final Int2ObjectOpenHashMap<List<byte[]>> byTerm = new Int2ObjectOpenHashMap<>();

  /** Whether a keyword has more than one word. */
  public static boolean isPhrase(byte[] data, int from, int to) {
    return Terms.wordEnd(data, from, to) < to;
  }

  /** Adds a phrase, unless it is here. The array is kept. */
  public void add(byte[] phrase) {
    List<byte[]> known =
        byTerm.computeIfAbsent(Terms.of(phrase, 0, phrase.length), _ -> new ArrayList<>(1));
    if (known.stream().noneMatch(other -> Arrays.equals(other, phrase))) {
      known.add(phrase);
      count(phrase, 1);
      mark(phrase);
      refit();
    }
  }

  /** Adds those of a subscribe's keywords that have several words. */
  public void addKeywordsOf(byte[] data, int at) {
    int to = Records.wordsTo(data, at);
    for (int start = Records.wordsFrom(data, at), end; start < to; start = end + 1) {
      end = Terms.fieldEnd(data, start, to);
      if (isPhrase(data, start, end)) {
        add(Arrays.copyOfRange(data, start, end));
      }
    }
  }

  /** Forgets every phrase that has this term. */
  public void remove(int term) {
    List<byte[]> known = byTerm.remove(term);
    if (known != null) {
      known.forEach(phrase -> count(phrase, -1));
      refit();
    }
  }

  private void count(byte[] phrase, int sign) {
    int gaps = 0;
    for (byte b : phrase) {
      gaps += Terms.isGap(b) ? 1 : 0;
    }
    marks += (long) sign * gaps;
    stale += sign < 0 ? gaps : 0;
    phraseBytes += (long) sign * (PHRASE_BYTES + phrase.length);
  }

  private void mark(byte[] phrase) {
    long run = 0;
    for (int start = 0, end; start < phrase.length; start = end + 1) {
      end = Terms.wordEnd(phrase, start, phrase.length);
      run = extend(run, Terms.longHash(phrase, start, end));
      if (start > 0) {
        set(end < phrase.length ? run : run ^ WHOLE);
      }
    }
  }

  /**
   * The marks are worked out again from the phrases, since to keep them takes ten times as much.
   */
  private void refit() {
    if (marks > (long) MARKS_A_CELL * cells.length || stale > marks / 4) {
      cells =
          new long[Math.toIntExact(Math.max(LEAST_CELLS, HashCommon.nextPowerOfTwo(marks / 2)))];
      stale = 0;
      byTerm.values().forEach(known -> known.forEach(this::mark));
    }
  }

  private void set(long mark) {
    cells[cell(mark)] |= bits(mark);
  }

  private int cell(long mark) {
    return (int) (mark >>> Integer.SIZE) & (cells.length - 1);
  }

  private static long bits(long mark) {
    return 1L << mark | 1L << (mark >>> 6) | 1L << (mark >>> 12);
  }

  /** The number of terms that are phrases. */
  public int size() {
    return byTerm.size();
  }

  /** The heap that it holds, with room for the filter to double. */
  public long bytes() {
    return phraseBytes + Math.max(marks, cells.length) * Long.BYTES;
  }

  /** The hash of a run with one more word. That of no words is 0. */
  static long extend(long run, long wordHash) {
    return run * BASE + wordHash;
  }

  /**
   * What is known of a run of two or more words: {@link #GOES_ON}, {@link #IS_WHOLE}, both or 0. It
   * has no branch.
   */
  int look(long run) {
    long unset = ~cells[cell(run)];
    long bits = bits(run);
    int goesOn = (Long.bitCount(bits & unset) - 1) >>> 31;
    int isWhole = (Long.bitCount(Long.rotateLeft(bits, 32) & unset) - 1) >>> 31;
    return goesOn * GOES_ON + isWhole * IS_WHOLE;
  }
}
