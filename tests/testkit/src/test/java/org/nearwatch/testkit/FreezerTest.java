package org.nearwatch.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreezerTest {
  /** Prints from more threads than there are cores, so that some run while others stop. */
  static final class Busy {
    private Busy() {}

    static void main() {
      for (int i = 0; i < 4 * Runtime.getRuntime().availableProcessors(); i++) {
        Thread.ofPlatform().start(Busy::print);
      }
    }

    private static void print() {
      for (long due = System.nanoTime(); ; Thread.onSpinWait()) {
        if (System.nanoTime() - due > 0) {
          System.out.println();
          due = System.nanoTime() + 100_000;
        }
      }
    }
  }

  @Test
  void aFrozenProcessWritesNothingMore(@TempDir File dir) throws Exception {
    var output = new File(dir, "output");
    String java = ProcessHandle.current().info().command().orElseThrow();
    Process busy =
        new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), Busy.class.getName())
            .redirectOutput(output)
            .start();
    try {
      long length = 0;
      for (int round = 0; round < 50; round++) {
        while (output.length() < length + 500 && busy.isAlive()) {
          Thread.sleep(1);
        }
        Freezer.freeze(busy.pid());
        length = output.length();
        Thread.sleep(20);
        assertThat(output).hasSize(length);
        Freezer.thaw(busy.pid());
      }
    } finally {
      busy.destroyForcibly().waitFor();
    }
  }
}
