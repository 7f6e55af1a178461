package org.nearwatch.matcher.room;

import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.matcher.disk.Ballast;
import org.nearwatch.matcher.disk.Storage;

/**
 * Knows how much of the disk this matcher can have, and counts its own files between looks. It
 * keeps the {@link Ballast} while there is space to spare, and counts that as free.
 */
public final class DiskMeter {
  /** Only other programs change the answer, and the roster carries it twice a second. */
  private static final long LOOK_MILLIS = 500;

  private final Env env;
  private final NodeSpec self;
  private final Storage storage;
  private long sharers = 1;
  private long capacityBytes;
  private long workingBytes;

  public DiskMeter(Env env, NodeSpec self, Storage storage) {
    this.env = env;
    this.self = self;
    this.storage = storage;
    measured(storage.diskBytes(), storage.freeBytesAtStart());
  }

  /** Matchers that listen on one machine are taken to share its disk. */
  public void follow(Plan plan) {
    sharers =
        plan.withRole(Role.MATCHER).stream()
            .filter(each -> each.node().address().host().equals(self.address().host()))
            .count();
  }

  /** Its own files, and its share of the free space. */
  long capacityBytes() {
    return capacityBytes;
  }

  public long freeBytes() {
    return capacityBytes - storage.diskBytes();
  }

  /** What new bodies may still take, beside what checkpoints and compaction work in. */
  public long spareBytes() {
    return freeBytes()
        - storage.bodies().pendingBytes()
        - Math.max(workingBytes, storage.bodies().leastWorkingBytes());
  }

  /** The gap between the two limits keeps the file from being written again and again. */
  public void trimBallast() {
    dropBallastIfShort();
    if (spareBytes() > 2 * fullBallastBytes()) {
      storage.ballast().growTo(workingBytes);
    }
  }

  public void dropBallastIfShort() {
    if (spareBytes() < fullBallastBytes()) {
      storage.ballast().drop();
    }
  }

  private long fullBallastBytes() {
    return Math.max(workingBytes, storage.ballast().bytes());
  }

  private long ownBytes() {
    return storage.diskBytes() + storage.ballast().bytes();
  }

  private void look() {
    long own = ownBytes();
    env.loop().offload(env.disk()::freeBytes, free -> measured(own, free), _ -> measured(own, 0));
  }

  /** Files may come and go during a look, and then the lesser count errs on the safe side. */
  private void measured(long ownBefore, long free) {
    capacityBytes = Math.min(ownBefore, ownBytes()) + free / Math.max(1, sharers);
    workingBytes = storage.workingBytes();
    storage.bodies().fitFilesTo(capacityBytes);
    env.loop().schedule(LOOK_MILLIS, this::look);
  }
}
