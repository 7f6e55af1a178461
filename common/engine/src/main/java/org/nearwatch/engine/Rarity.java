package org.nearwatch.engine;

import org.nearwatch.core.record.AttributeCodes;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;

/** Counts the values of attributes in a sample of recent posts, by their hashes. */
final class Rarity {
  private static final int COUNTERS = 1024;

  /** It judges nothing from fewer posts. */
  private static final int LEAST_POSTS = 128;

  /** All counts are then halved. */
  private static final int MOST_POSTS = 1024;

  /** A condition is rare if fewer than one post in so many meets it. */
  private static final int RARE_SHARE = 32;

  /** Once there are enough, a batch gives only so many. */
  private static final int POSTS_A_BATCH = 2;

  private byte[] counts = {};
  private int posts;
  private long sampledThrough;

  /** The gate of a rare condition in a {@code where}, or {@link Gates#NONE}. */
  long gateOf(byte[] where, RecordBatch batch) {
    if (where.length > 0) {
      sample(batch);
      for (AttributeCodes.Condition each : AttributeCodes.conditions(where)) {
        if (posts >= LEAST_POSTS && isRare(each)) {
          return Gates.ofRare(each);
        }
      }
    }
    return Gates.NONE;
  }

  private void sample(RecordBatch batch) {
    int wanted = Math.max(POSTS_A_BATCH, LEAST_POSTS - posts);
    for (int i = batch.size() - 1;
        i >= 0 && wanted > 0 && batch.position(i) > sampledThrough;
        i--) {
      if (batch.kind(i) == RecordKind.POST) {
        wanted--;
        add(batch.array(i), batch.offset(i));
      }
    }
    sampledThrough = batch.position(batch.size() - 1);
  }

  private void add(byte[] data, int at) {
    counts = posts == 0 ? new byte[COUNTERS] : counts;
    AttributeCodes.forEach(
        data,
        at,
        (name, code) -> {
          int counter = counter(name, code);
          counts[counter] = (byte) Math.min(Byte.MAX_VALUE, counts[counter] + 1);
        });
    if (++posts == MOST_POSTS) {
      posts /= 2;
      for (int i = 0; i < COUNTERS; i++) {
        counts[i] = (byte) (counts[i] / 2);
      }
    }
  }

  /** Whether a condition lists its values, and few posts have had any of them. */
  private boolean isRare(AttributeCodes.Condition condition) {
    int met = 0;
    for (int i = 0; i < condition.ranges().length; i += 2) {
      met += counts[counter(condition.name(), condition.ranges()[i])];
    }
    return Gates.listsValues(condition) && met * RARE_SHARE < posts;
  }

  long bytes() {
    return counts.length;
  }

  private static int counter(int name, int code) {
    return (int) Gates.valueKey(name, code) & (COUNTERS - 1);
  }
}
