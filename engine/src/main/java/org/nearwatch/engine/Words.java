package org.nearwatch.engine;

import java.util.Arrays;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;

/**
 * The words of a batch's posts, roughly by term and then by position, so that a busy word's list is
 * fetched from memory once for all its posts. It keeps the room of the largest batch.
 */
final class Words {
  /** A word's index among the batch's terms, then its post's index. */
  private long[] sorted = {};

  private int[] ends = {};
  private int size;

  /** One pass of a counting sort, with about as many buckets as there are words. */
  void sort(RecordBatch batch, int[] picks, int count) {
    int buckets = Integer.highestOneBit(8 * count);
    int shift = Integer.numberOfLeadingZeros(buckets - 1);
    if (buckets > ends.length) {
      ends = new int[buckets];
    }
    Arrays.fill(ends, 0, buckets, 0);
    for (int i = 0; i < count; i++) {
      int first = firstWord(batch, picks[i]);
      for (int word = batch.firstTerm(picks[i] + 1) - 1; word >= first; word--) {
        ends[batch.term(word) >>> shift]++;
      }
    }
    size = 0;
    for (int bucket = 0; bucket < buckets; bucket++) {
      size += ends[bucket];
      ends[bucket] = size;
    }
    if (size > sorted.length) {
      sorted = new long[size + size / 2];
    }
    for (int i = count - 1; i >= 0; i--) {
      int first = firstWord(batch, picks[i]);
      for (int word = batch.firstTerm(picks[i] + 1) - 1; word >= first; word--) {
        sorted[--ends[batch.term(word) >>> shift]] = (long) word << 32 | picks[i];
      }
    }
  }

  /** Where the record's words start, or past their end if it is no post. */
  private static int firstWord(RecordBatch batch, int i) {
    return batch.firstTerm(batch.kind(i) == Records.POST ? i : i + 1);
  }

  int size() {
    return size;
  }

  int post(int i) {
    return (int) sorted[i];
  }

  int word(int i) {
    return (int) (sorted[i] >>> 32);
  }

  /**
   * Whether the word before is the same word of the same post. One that is missed only costs time.
   */
  boolean isRepeat(RecordBatch batch, int i) {
    if (i == 0 || post(i) != post(i - 1)) {
      return false;
    }
    byte[] data = batch.array(post(i));
    int one = word(i - 1);
    int other = word(i);
    return Arrays.equals(
        data,
        batch.termFrom(one),
        batch.termTo(one),
        data,
        batch.termFrom(other),
        batch.termTo(other));
  }
}
