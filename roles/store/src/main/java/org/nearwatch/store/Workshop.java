package org.nearwatch.store;

import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.cluster.Erasure;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Env;
import org.nearwatch.replica.DiskWork;
import org.nearwatch.replica.KeptFolders;
import org.nearwatch.store.index.Contents;

/** What the copies of one node share: its disk, with the state of that, and its heap. */
final class Workshop {
  /** The planner avoids a disk for so long after it has refused a write, or once it sits on one. */
  private static final long FAILING_MILLIS = 30_000;

  /** A write that is still needed is tried again sooner than this. */
  private static final long TROUBLE_MILLIS = 5000;

  private static final long MEASURE_MILLIS = 500;
  private static final long UNMEASURED = Long.MAX_VALUE;

  final KeptFolders folders;
  final Env env;
  final StoreSizes sizes;
  final DiskWork work;
  final long checkpointMillis;
  final Erasure erasure;

  /** A merge takes much of the heap, so a node makes one at a time. */
  boolean merging;

  /** Of those that have any. */
  final List<Contents> openContents = new ArrayList<>();

  long checkpoints;
  long merges;
  long damages;
  long mends;

  private final long reserveBytes;
  private long freeBytes = UNMEASURED;
  private boolean measuring;
  private long refusedAtMillis = Long.MIN_VALUE / 2;

  Workshop(KeptFolders folders, Settings settings, StoreSizes sizes) {
    this.folders = folders;
    env = folders.env();
    this.sizes = sizes;
    work = new DiskWork(env.loop());
    checkpointMillis = Erasure.checkpointMillis(settings);
    erasure = Erasure.of(settings);
    folders.ageBy(erasure);
    reserveBytes = settings.get(Setting.DISK_RESERVE_BYTES);
    env.loop().every(MEASURE_MILLIS, this::measure);
  }

  long tailBytes() {
    return sizes.tailBytes(openContents.size());
  }

  long keepRemovedMillis() {
    return Math.min(sizes.keepRemovedMillis(), erasure.stepMillis());
  }

  long keepFewRemovedMillis() {
    return Math.min(sizes.keepFewRemovedMillis(), erasure.stepMillis());
  }

  private void measure() {
    if (!measuring) {
      measuring = true;
      env.loop()
          .offload(
              env.disk()::freeBytes,
              free -> {
                freeBytes = free;
                measuring = false;
              },
              _ -> measuring = false);
    }
  }

  /** Whether a file that can wait would leave half of the reserve, which is for checkpoints. */
  boolean hasRoomFor(long bytes) {
    return freeBytes - bytes >= reserveBytes / 2;
  }

  /** Notes whether the disk took a checkpoint, or a fetched copy. */
  void noteWrite(boolean taken) {
    refusedAtMillis = taken ? Long.MIN_VALUE / 2 : env.loop().nowMillis();
  }

  /** Whether the planner is told not to count on the disk. */
  boolean isFailing() {
    return work.longestMillis() > FAILING_MILLIS
        || env.loop().nowMillis() - refusedAtMillis < FAILING_MILLIS;
  }

  void report(NodeStatus.Builder status) {
    long refusedMillisAgo = env.loop().nowMillis() - refusedAtMillis;
    boolean hangs = work.longestMillis() > FAILING_MILLIS;
    // Posts stop while there is still room to merge, which is how removals free space.
    long mergeBytes =
        openContents.stream()
            .mapToLong(each -> sizes.largestSegmentBytes(each.files()))
            .reduce(sizes.largestSegmentBytes(), Math::max);
    long leftBytes = freeBytes - mergeBytes - reserveBytes;
    boolean full = leftBytes < 0;
    status
        .figure(Signal.DISK_FAILING, isFailing() ? 1 : 0)
        .figure(Signal.DISK_MERGE_BYTES, mergeBytes)
        .figure("checkpoints_total", checkpoints)
        .figure("segment_merges_total", merges)
        .figure("shard_damages_total", damages)
        .figure("shard_mends_total", mends);
    folders.report(status, full);
    if (freeBytes != UNMEASURED) {
      status.figure(Signal.DISK_SHEDDING, full ? 1 : 0).figure(Signal.DISK_LEFT_BYTES, leftBytes);
    }
    if (hangs || refusedMillisAgo < TROUBLE_MILLIS) {
      status.trouble(
          Trouble.Harm.AT_RISK,
          "its disk takes no writes, so the log must keep ever more feed for it: free space, or"
              + " drain it");
    }
  }

  /** A date that is yet to come is from a wrong clock, so the segment may be of any age. */
  boolean isOld(long writtenAtMillis) {
    long age = env.loop().wallMillis() - writtenAtMillis;
    return age < 0 || age > erasure.rewriteMillis();
  }
}
