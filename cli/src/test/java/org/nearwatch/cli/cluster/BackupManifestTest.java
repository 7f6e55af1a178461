package org.nearwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.raft.Seed;

class BackupManifestTest {
  private static final long TAKEN_AT = 1_800_000_000_000L;

  private final BackupManifest manifest =
      new BackupManifest(
          BackupManifest.VERSION,
          7,
          TAKEN_AT,
          new TreeMap<>(Map.of("log-1", List.of(Seed.FILE))),
          new TreeMap<>(Map.of(Seed.FILE, 12345L)));

  @TempDir Path backup;

  @BeforeEach
  void write() throws IOException {
    manifest.write(backup, TAKEN_AT + 5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup.json", "backup.seal"})
  void everyBadBitIsFound(String name) throws IOException {
    assertThat(BackupManifest.read(backup)).isEqualTo(manifest);
    Path file = backup.resolve(name);
    byte[] sound = Files.readAllBytes(file);

    for (int bit = 0; bit < sound.length * Byte.SIZE; bit++) {
      byte[] damaged = sound.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(file, damaged);
      assertThatIOException().as("bit %d", bit).isThrownBy(() -> BackupManifest.read(backup));
    }
  }

  @Test
  void onlyAnEarlierReleasesDateIsCorrectedByItsLastTick() throws IOException {
    assertThat(manifest.latestMillis(backup, TAKEN_AT + 9000)).isEqualTo(TAKEN_AT + 5);

    Files.delete(backup.resolve("backup.seal"));

    BackupManifest old = BackupManifest.read(backup);
    assertThat(old.latestMillis(backup, TAKEN_AT + 9000)).isEqualTo(TAKEN_AT + 9000);
    assertThat(old.latestMillis(backup, TAKEN_AT - 9000)).isEqualTo(TAKEN_AT);
  }
}
