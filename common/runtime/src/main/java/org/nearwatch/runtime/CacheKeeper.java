package org.nearwatch.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.nearwatch.core.io.DiskFile;

/**
 * Keeps files in Linux's page cache. Some machines drop pages that lie idle for minutes, and random
 * reads would bring those back one by one, and no longer as huge pages. So it marks the cached ones
 * as used, and reads the others in order, but only into memory that is free. See
 * journal/mass-wakes.md.
 */
final class CacheKeeper {
  private static final long PAUSE_SECONDS = 10;

  /** So much of the memory is left free. */
  private static final int FREE_PART = 16;

  /** So much is mapped at once, apart from the readers' mapping, which may end at any time. */
  private static final long STRETCH_BYTES = 32L * DiskFile.HUGE_PAGE_BYTES;

  /** Its thread starts with the first file. */
  private static final class OfProcess {
    static final CacheKeeper KEEPER = start();
  }

  private final Set<FileChannel> files = ConcurrentHashMap.newKeySet();
  private final BooleanSupplier hasFreeMemory;

  CacheKeeper(BooleanSupplier hasFreeMemory) {
    this.hasFreeMemory = hasFreeMemory;
  }

  static CacheKeeper ofProcess() {
    return OfProcess.KEEPER;
  }

  private static CacheKeeper start() {
    CacheKeeper keeper = new CacheKeeper(CacheKeeper::machineHasFreeMemory);
    var _ =
        Executors.newSingleThreadScheduledExecutor(new ChoreThreads("cache"))
            .scheduleWithFixedDelay(keeper::pass, 1, PAUSE_SECONDS, SECONDS);
    return keeper;
  }

  private static boolean machineHasFreeMemory() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return system.getFreeMemorySize() > system.getTotalMemorySize() / FREE_PART;
  }

  /** It is kept until it is closed. */
  void add(FileChannel file) {
    files.add(file);
  }

  /** It blocks. */
  void pass() {
    for (FileChannel file : files) {
      try {
        for (long from = 0, size = file.size(); from < size; from += STRETCH_BYTES) {
          keep(file, from, Math.min(STRETCH_BYTES, size - from));
        }
      } catch (IOException _) {
        // It is closed or cannot be mapped. A read will tell if anything is wrong with it.
      }
    }
    files.removeIf(file -> !file.isOpen());
  }

  private void keep(FileChannel file, long from, long length) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment stretch = file.map(FileChannel.MapMode.READ_ONLY, from, length, arena);
      Madvise.hugePages(stretch);
      for (long at = 0; at < length; at += DiskFile.HUGE_PAGE_BYTES) {
        MemorySegment piece = stretch.asSlice(at, Math.min(DiskFile.HUGE_PAGE_BYTES, length - at));
        if (piece.isLoaded() || hasFreeMemory.getAsBoolean()) {
          Madvise.populate(piece);
          // Not every kernel counts that as a use of a huge page, but all count a read.
          var _ = file.read(ByteBuffer.allocate(1), from + at);
        }
      }
    }
  }
}
