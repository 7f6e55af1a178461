package org.nearwatch.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Tells Linux how a mapped file will be read. */
final class Madvise {
  private static final int MADV_RANDOM = 1;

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
    try {
      CALL.invokeExact(whole, whole.byteSize(), MADV_RANDOM);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
