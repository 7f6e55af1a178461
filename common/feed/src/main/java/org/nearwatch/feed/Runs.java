package org.nearwatch.feed;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Which leader gave out which positions. Each leader draws a random id, and the positions from its
 * first entry to the next leader's are its <em>run</em>. A leader gives no position out twice, so
 * two feeds that have a position in the same run are the same up to it, whatever has become of the
 * disks. Immutable. See journal/runs-of-the-log.md.
 */
public final class Runs {
  /** The id of what came before the first run, as under releases that named none. */
  public static final long UNNAMED = 0;

  public static final Runs NONE = new Runs(new long[] {UNNAMED}, new long[] {0});

  private final long[] ids;

  /** The position after which each run began. A run may be empty. */
  private final long[] starts;

  private Runs(long[] ids, long[] starts) {
    this.ids = ids;
    this.starts = starts;
  }

  /** The runs once this leader has an entry, given where the feed ended before that. */
  public Runs with(long id, long after) {
    if (id == last()) {
      return this;
    }
    Runs longer =
        new Runs(Arrays.copyOf(ids, ids.length + 1), Arrays.copyOf(starts, ids.length + 1));
    longer.ids[ids.length] = id;
    longer.starts[ids.length] = after;
    return longer;
  }

  /** Those that began before a position. */
  public Runs before(long position) {
    int count = ids.length;
    while (count > 1 && starts[count - 1] >= position) {
      count--;
    }
    return new Runs(Arrays.copyOf(ids, count), Arrays.copyOf(starts, count));
  }

  public long last() {
    return ids[ids.length - 1];
  }

  /** The run that gave a position out, or that would if no other began first. */
  public long at(long position) {
    int low = 0;
    for (int high = ids.length - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (starts[middle] < position) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return ids[low];
  }

  /** Where a run ended: {@link Long#MAX_VALUE} for the last, and -1 for one that is not here. */
  public long endOf(long id) {
    long end = Long.MAX_VALUE;
    for (int i = ids.length - 1; i >= 0; i--) {
      if (ids[i] == id) {
        return end;
      }
      end = starts[i];
    }
    return -1;
  }

  /**
   * The position through which feeds with these and those runs are the same, if they have come so
   * far, or {@link Long#MAX_VALUE} if no run parts them.
   */
  public long sharedWith(Runs other) {
    int common = Math.min(agreed(ids, other.ids), agreed(starts, other.starts));
    return Math.min(startOf(common), other.startOf(common));
  }

  /** Whether each has had a leader that the other lacks, which no two replicas of one log have. */
  public boolean hasPartedFrom(Runs other) {
    return agreed(ids, other.ids) < Math.min(ids.length, other.ids.length);
  }

  private static int agreed(long[] one, long[] other) {
    int mismatch = Arrays.mismatch(one, other);
    return mismatch < 0 ? one.length : mismatch;
  }

  private long startOf(int index) {
    return index < starts.length ? starts[index] : Long.MAX_VALUE;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Runs that
        && Arrays.equals(ids, that.ids)
        && Arrays.equals(starts, that.starts);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(ids);
  }

  public void write(WireWriter out) {
    out.varint(ids.length - 1);
    for (int i = 1; i < ids.length; i++) {
      out.i64(ids[i]).varint(starts[i] - starts[i - 1]);
    }
  }

  public static Runs read(WireReader in) {
    int count = in.count(Long.BYTES + 1) + 1;
    Runs runs = new Runs(new long[count], new long[count]);
    for (int i = 1; i < count; i++) {
      runs.ids[i] = in.i64();
      runs.starts[i] = runs.starts[i - 1] + in.varlong();
    }
    return runs;
  }
}
