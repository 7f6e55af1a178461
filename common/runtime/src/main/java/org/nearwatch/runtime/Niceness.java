package org.nearwatch.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** Has threads give way to the loops. Linux ignores a Java thread's priority, so it needs this. */
public final class Niceness {
  /** Against a loop that never rests, such a thread still gets a sixth of the core. */
  private static final int STEPS = 7;

  private static final int PRIO_PROCESS = 0;

  /** Elsewhere these calls would lower the whole process. */
  private static final boolean IS_BY_THREAD = System.getProperty("os.name").equals("Linux");

  private Niceness() {}

  /**
   * Lowers the optimising compiler, for a node that shares its machine. A dozen of those, all busy
   * for a cluster's first minute, leave the loops too little. See journal/cold-cluster.md.
   */
  public static void lowerCompiler() throws IOException {
    if (IS_BY_THREAD) {
      try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
        threads.forEach(Niceness::lowerIfCompiler);
      }
    }
  }

  private static void lowerIfCompiler(Path thread) {
    try {
      if (Files.readString(thread.resolve("comm")).startsWith("C2 Compiler")) {
        lower(Integer.parseInt(thread.getFileName().toString()));
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(Niceness.class).debug("{} has ended", thread, e);
    }
  }

  static void lowerThisThread() {
    if (IS_BY_THREAD) {
      lower(0);
    }
  }

  /** Puts a thread below the caller, which is itself 0. */
  private static void lower(int thread) {
    try {
      int own = (int) call("getpriority").invokeExact(PRIO_PROCESS, 0, 0);
      var _ = (int) call("setpriority").invokeExact(PRIO_PROCESS, thread, own + STEPS);
    } catch (Throwable e) {
      throw new AssertionError("a C function throws nothing", e);
    }
  }

  /** Each shape of call has code made for it, so both share one. A spare argument does no harm. */
  @SuppressWarnings("restricted")
  private static MethodHandle call(String function) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(function),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  }
}
