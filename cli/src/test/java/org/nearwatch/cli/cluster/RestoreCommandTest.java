package org.nearwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;

class RestoreCommandTest {
  @TempDir Path folder;

  @Test
  void aBackupFromTheFutureIsRefused() {
    long ahead = System.currentTimeMillis() + Duration.ofDays(400).toMillis();

    var future = new BackupManifest(1, 1, ahead, new TreeMap<>(), new TreeMap<>());
    assertThatThrownBy(future::requirePast).hasMessageContaining("set the clock");
  }

  @Test
  void noNodeStartsOnAFolderWhoseRestoreWasCutShort() throws IOException {
    Files.createDirectory(folder.resolve("restoring"));
    NodeSpec self = new NodeSpec("planner", Role.PLANNER, "a", new Address("127.0.0.1", 1), 0);
    var cluster = new ClusterSpec(List.of(self), Settings.DEFAULTS);
    var wiring = new Wiring(cluster, self, folder, null, List.of(), /* isTrial= */ false, null);

    assertThatThrownBy(() -> wiring.start(_ -> {}, null)).hasMessageContaining("did not finish");
    assertThat(folder.toFile().list()).as("so it can be run again").containsExactly("restoring");
  }
}
