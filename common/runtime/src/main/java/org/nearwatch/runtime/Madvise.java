package org.nearwatch.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Tells Linux how a mapped file will be read. */
final class Madvise {
  private static final int MADV_RANDOM = 1;
  private static final int MADV_WILLNEED = 3;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_READ = 22;

  /** Where pages are larger, most of that advice is refused, which does no harm. */
  private static final int PAGE_BYTES = 4096;

  @SuppressWarnings("restricted")
  private static final MethodHandle CALL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.ofVoid(
                  ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));

  private Madvise() {}

  /** Else each page that is not cached would be read with 128 KiB or more round it. */
  static void random(MemorySegment whole) {
    advise(whole, MADV_RANDOM);
  }

  /** Has the disk begin on the pages of a range that are not cached, and does not wait. */
  static void willNeed(MemorySegment whole, long from, long to) {
    long page = from & -PAGE_BYTES;
    advise(whole.asSlice(page, to - page), MADV_WILLNEED);
  }

  /** Pages that are not cached are then read 2 MiB at a time, each into one huge page. */
  static void hugePages(MemorySegment pages) {
    advise(pages, MADV_HUGEPAGE);
  }

  /** As a read of each page, but one that fails raises no signal. It needs Linux 5.14. */
  static void populate(MemorySegment pages) {
    advise(pages, MADV_POPULATE_READ);
  }

  private static void advise(MemorySegment pages, int advice) {
    try {
      CALL.invokeExact(pages, pages.byteSize(), advice);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
