package org.nearwatch.engine;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.StandIn;

/**
 * All that a probe needs to know of each word of a batch's posts and removes, in half a cache line.
 * It is worked out once for all the engines that apply the batch; in the batch itself it lies on
 * six lines. A word is named by the index of its term there. This keeps the room of the largest
 * batch.
 */
final class BatchWords {
  // For each word: its term and length, its first chunk, and its post's point and index.
  private static final int TERM_LENGTH = 0;
  private static final int CHUNK = 1;
  private static final int X_Y = 2;
  private static final int Z_POST = 3;
  private static final int STRIDE = 4;

  private long[] words = {};
  private @Nullable Object filling;
  private int records;
  private boolean hasBlindRemoves;

  private long[] subjects = {};
  private int[] starts = {};
  private int[] sorted = {};
  private int shift;

  /** Takes in those of a batch's posts that it does not have yet. */
  void follow(RecordBatch batch) {
    if (!batch.filling().equals(filling)) {
      filling = batch.filling();
      records = 0;
      hasBlindRemoves = false;
    }
    if (records < batch.size()) {
      read(batch);
    }
  }

  private void read(RecordBatch batch) {
    int room = STRIDE * batch.firstTerm(batch.size());
    if (room > words.length) {
      words = Arrays.copyOf(words, room + room / 2);
    }
    if (batch.size() > subjects.length) {
      subjects = Arrays.copyOf(subjects, 2 * batch.size());
    }
    double[] vectors = batch.vectors();
    for (int post = records; post < batch.size(); post++) {
      if (!batch.isPostOrRemove(post)) {
        continue;
      }
      if (batch.kind(post) == RecordKind.REMOVE) {
        subjects[post] = Removal.post(batch.array(post), batch.offset(post));
        hasBlindRemoves |= StandIn.isBlindRemove(batch.array(post), batch.offset(post));
      }
      long xy = pair(Balls.coordinate(vectors[3 * post]), Balls.coordinate(vectors[3 * post + 1]));
      long zPost = pair(Balls.coordinate(vectors[3 * post + 2]), post);
      for (int word = batch.firstTerm(post); word < batch.firstTerm(post + 1); word++) {
        int from = batch.termFrom(word);
        int length = batch.termTo(word) - from;
        words[STRIDE * word + TERM_LENGTH] = pair(batch.term(word), length);
        words[STRIDE * word + CHUNK] = Labels.chunk(batch.termArray(post, word), from, length);
        words[STRIDE * word + X_Y] = xy;
        words[STRIDE * word + Z_POST] = zPost;
      }
    }
    records = batch.size();
  }

  boolean hasBlindRemoves(RecordBatch batch) {
    follow(batch);
    return hasBlindRemoves;
  }

  /** The position of the post that a remove names. */
  long subject(int remove) {
    return subjects[remove];
  }

  int sorted(int i) {
    return sorted[i];
  }

  /**
   * The order is roughly by term and then by position, so that a busy word's list is fetched from
   * memory once for all its posts. It takes one pass of a counting sort, with about as many buckets
   * as there are words.
   */
  void sort(int[] picked, int size) {
    int buckets = Integer.highestOneBit(2 * size | 2);
    shift = Integer.numberOfLeadingZeros(buckets - 1);
    if (buckets > starts.length) {
      starts = new int[buckets];
      sorted = new int[buckets];
    }
    Arrays.fill(starts, 0, buckets, 0);
    for (int i = 0; i < size; i++) {
      starts[bucket(term(picked[i]))]++;
    }
    for (int bucket = 0, start = 0; bucket < buckets; bucket++) {
      int inBucket = starts[bucket];
      starts[bucket] = start;
      start += inBucket;
    }
    for (int i = 0; i < size; i++) {
      int word = picked[i];
      sorted[starts[bucket(term(word))]++] = word;
    }
  }

  /** In the last sort. The words of a bucket lie together. */
  int bucket(int term) {
    return term >>> shift;
  }

  int term(int word) {
    return high(words[STRIDE * word + TERM_LENGTH]);
  }

  int post(int word) {
    return (int) words[STRIDE * word + Z_POST];
  }

  int x(int word) {
    return high(words[STRIDE * word + X_Y]);
  }

  int y(int word) {
    return (int) words[STRIDE * word + X_Y];
  }

  int z(int word) {
    return high(words[STRIDE * word + Z_POST]);
  }

  /** Whether a list keeps this very word. */
  boolean isKeptBy(Labels labels, int list, RecordBatch batch, int word) {
    int length = (int) words[STRIDE * word + TERM_LENGTH];
    return length <= Long.BYTES
        ? labels.startsWith(list, length, words[STRIDE * word + CHUNK])
        : labels.keeps(list, batch.termArray(post(word), word), batch.termFrom(word), length);
  }

  private static long pair(int high, int low) {
    return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
  }

  private static int high(long pair) {
    return (int) (pair >>> Integer.SIZE);
  }
}
