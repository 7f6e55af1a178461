package org.nearwatch.raft;

import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.Env;
import org.nearwatch.log.LogHeap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes and syncs a small file again and again, so that a disk is known to be bad even while
 * nothing else needs it. Confined to the loop.
 */
final class DiskProbe {
  private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
  private static final String FILE = "raft.probe";

  /** The feed's own files are synced only at checkpoints, which are 10 s apart when idle. */
  private static final long EVERY_MILLIS = 1000;

  /** Longer than a sound disk takes behind a checkpoint. {@link Running} times the Raft log. */
  private static final long STALLED_MILLIS = 5000;

  /** Ratis cannot start with less, since its newest segment is first written again. */
  private static final long LEAST_FREE_BYTES = LogHeap.LARGEST_RAFT_SEGMENT_BYTES;

  private final Env env;
  private final Consumer<Boolean> passed;
  private @Nullable String fault;
  private boolean hasPassed;
  private long dueAtMillis;

  /** {@code passed} hears how each try has ended. */
  DiskProbe(Env env, Consumer<Boolean> passed) {
    this.env = env;
    this.passed = passed;
    dueAtMillis = env.loop().nowMillis();
    probe();
  }

  /** Whether the latest try failed, or the present one hangs. */
  boolean isFailing() {
    return fault != null || env.loop().nowMillis() - dueAtMillis >= STALLED_MILLIS;
  }

  /** Unlike the opposite of {@link #isFailing}, this is false until the first try has ended. */
  boolean isSound() {
    return hasPassed && !isFailing();
  }

  private void probe() {
    Disk disk = env.disk();
    env.loop().offload(() -> write(disk), _ -> ended(null), cause -> ended(cause.toString()));
  }

  private static Disk write(Disk disk) throws IOException {
    if (disk.freeBytes() < LEAST_FREE_BYTES) {
      throw new IOException("the disk is full");
    }
    try (DiskFile file = disk.open(FILE)) {
      file.truncate(0);
      file.append(new byte[1], 0, 1);
      file.sync();
    }
    return disk;
  }

  private void ended(@Nullable String found) {
    if (found != null && fault == null) {
      LOG.error("this node cannot write to its disk: {}", found);
    } else if (found == null && fault != null) {
      LOG.info("this node can write to its disk again");
    }
    fault = found;
    hasPassed |= found == null;
    dueAtMillis = env.loop().nowMillis() + EVERY_MILLIS;
    env.loop().schedule(EVERY_MILLIS, this::probe);
    passed.accept(found == null);
  }
}
