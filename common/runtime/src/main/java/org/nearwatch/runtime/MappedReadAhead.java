package org.nearwatch.runtime;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.ReadAhead;

/** Java has no prefetch, so it reads a byte of each cache line, and lets nothing wait for that. */
final class MappedReadAhead implements ReadAhead {
  private static final int LINE_BYTES = 64;

  /** Far more than a processor has under way at once. */
  private static final int MOST = 64;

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
    try {
      touch();
      // The JVM throws for a page that cannot be read by the end of the next native method.
      sum += Runtime.getRuntime().maxMemory();
    } catch (InternalError _) {
      // The read that needs that page will say so.
    }
    count = 0;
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
