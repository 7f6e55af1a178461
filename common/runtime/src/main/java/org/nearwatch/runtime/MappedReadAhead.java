package org.nearwatch.runtime;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.ReadAhead;

/**
 * Java has no prefetch, so it reads a byte of each cache line, and lets nothing wait for that.
 * While that often takes as long as a disk, it first asks for all the pages, which then come side
 * by side. That costs a system call each, and so is left out while the files are cached.
 */
final class MappedReadAhead implements ReadAhead {
  private static final int LINE_BYTES = 64;

  /** Far more than a processor has under way at once. */
  private static final int MOST = 64;

  /** A fetch that takes longer than this, and so much for each read, has waited for something. */
  private static final long SLOW_NANOS = 50_000;

  private static final long SLOW_NANOS_A_READ = 2000;

  /** With fewer, a fetch seldom has two pages to wait for. A busy core makes far fewer slow. */
  private static final float COLD_SHARE = 0.25f;

  /** Of the process's last few dozen fetches. A race only miscounts. */
  private static float slowShare;

  private final @Nullable MemorySegment[] maps = new MemorySegment[MOST];
  private final long[] starts = new long[MOST];
  private final long[] ends = new long[MOST];
  private int count;

  /** Keeps the reads from being left out. */
  @SuppressWarnings("unused")
  private long sum;

  @Override
  public void add(DiskFile file, long offset, int length) {
    MemorySegment map = ((FolderDisk.ChannelFile) file).mapped();
    if (map != null && offset >= 0 && length > 0 && offset + length <= map.byteSize()) {
      maps[count] = map;
      starts[count] = offset & -LINE_BYTES;
      ends[count++] = offset + length;
    }
    if (count == MOST) {
      fetch();
    }
  }

  @Override
  public void fetch() {
    if (count == 0) {
      return;
    }
    for (int i = 0; FolderDisk.IS_LINUX && slowShare > COLD_SHARE && count > 1 && i < count; i++) {
      Madvise.willNeed(Objects.requireNonNull(maps[i]), starts[i], ends[i]);
    }
    long began = System.nanoTime();
    try {
      touch();
      // The JVM throws for a page that cannot be read by the end of the next native method.
      sum += Runtime.getRuntime().maxMemory();
    } catch (InternalError _) {
      // The read that needs that page will say so.
    }
    note(System.nanoTime() - began > SLOW_NANOS + SLOW_NANOS_A_READ * count);
    count = 0;
  }

  private static void note(boolean wasSlow) {
    slowShare += ((wasSlow ? 1 : 0.001f) - slowShare) / 32;
  }

  /** The first lines go first, since it is finding their pages that takes longest. */
  private void touch() {
    long all = 0;
    for (int i = 0; i < count; i++) {
      all += at(i, starts[i]);
    }
    for (int i = 0; i < count; i++) {
      for (long line = starts[i] + LINE_BYTES; line < ends[i]; line += LINE_BYTES) {
        all += at(i, line);
      }
    }
    sum = all;
  }

  private byte at(int i, long offset) {
    return Objects.requireNonNull(maps[i]).get(ValueLayout.JAVA_BYTE, offset);
  }
}
