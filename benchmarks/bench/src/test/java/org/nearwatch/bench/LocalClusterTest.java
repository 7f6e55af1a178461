package org.nearwatch.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LocalClusterTest {
  @AfterEach
  void forgetTheLauncher() {
    System.clearProperty("nearwatch.launcher");
  }

  @Test
  void aFailedRunLeavesOnlyItsLogs() throws IOException {
    System.setProperty("nearwatch.launcher", "true");
    var cluster = new LocalCluster(new LocalCluster.Options());
    Path log = Files.createDirectory(cluster.directory().resolve("logs")).resolve("store-1.log");
    Path data = Files.createDirectory(cluster.directory().resolve("store-1"));
    Files.createFile(log);
    Files.createFile(data.resolve("shard-0"));

    cluster.close();

    assertThat(log).exists();
    assertThat(data).doesNotExist();

    cluster.discard();

    assertThat(cluster.directory()).doesNotExist();
  }
}
