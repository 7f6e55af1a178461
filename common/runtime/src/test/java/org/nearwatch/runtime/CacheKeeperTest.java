package org.nearwatch.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The system has no page of a hole until that is first read. */
@EnabledOnOs(OS.LINUX)
class CacheKeeperTest {
  private static final long BYTES = (66 << 20) + 100;

  private boolean hasFreeMemory = true;
  private final CacheKeeper keeper = new CacheKeeper(() -> hasFreeMemory);

  @Test
  void aColdFileIsReadOnlyIntoFreeMemory(@TempDir Path folder) throws IOException {
    try (FileChannel file = hole(folder.resolve("f"))) {
      keeper.add(file);

      hasFreeMemory = false;
      keeper.pass();
      assertThat(isCached(file, 0)).isFalse();

      hasFreeMemory = true;
      keeper.pass();
      assertThat(isCached(file, BYTES - 1)).isTrue();
    }
  }

  @Test
  void aClosedFileKeepsNoOtherFromBeingRead(@TempDir Path folder) throws IOException {
    for (int i = 0; i < 20; i++) {
      try (FileChannel closed = hole(folder.resolve("closed-" + i))) {
        keeper.add(closed);
      }
    }
    try (FileChannel file = hole(folder.resolve("f"))) {
      keeper.add(file);

      keeper.pass();

      assertThat(isCached(file, BYTES - 1)).isTrue();
    }
  }

  private static FileChannel hole(Path path) throws IOException {
    try (var sparse = new RandomAccessFile(path.toFile(), "rw")) {
      sparse.setLength(BYTES);
    }
    return FileChannel.open(path);
  }

  private static boolean isCached(FileChannel file, long offset) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      return file.map(FileChannel.MapMode.READ_ONLY, offset, 1, arena).isLoaded();
    }
  }
}
