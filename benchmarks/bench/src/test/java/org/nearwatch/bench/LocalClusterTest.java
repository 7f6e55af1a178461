package org.nearwatch.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  @AfterEach
  void forgetTheLauncher() {
    System.clearProperty("nearwatch.launcher");
  }

  @Test
  void anotherBuildsLauncherIsGivenTheSameLayout(@TempDir Path folder) throws IOException {
    var options = new LocalCluster.Options();
    options.directory = folder;
    options.gateways = 3;
    options.launcher = Files.writeString(folder.resolve("other"), "#!/bin/sh\necho other \"$@\"\n");
    Files.setPosixFilePermissions(options.launcher, PosixFilePermissions.fromString("rwx------"));
    var said = new StringWriter();
    try (var cluster = new LocalCluster(options)) {
      assertThatIOException().isThrownBy(() -> cluster.awaitGateways(new PrintWriter(said)));
    }
    assertThat(said.toString())
        .contains("other up --dir=" + folder + " --matchers=8 --routers=2 --gateways=3 --stores=0");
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
