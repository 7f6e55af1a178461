package org.nearwatch.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.runtime.OwnerOnly;

class LedgerModeTest {
  @Test
  void theIdsAreForTheirOwnerAloneFromTheFirstByte(@TempDir Path folder) throws IOException {
    try (var _ = new LoadLedger(folder);
        Stream<Path> files = Files.list(folder)) {
      assertThat(Files.getPosixFilePermissions(files.findAny().orElseThrow()))
          .isEqualTo(OwnerOnly.FILE.value());
    }
  }
}
