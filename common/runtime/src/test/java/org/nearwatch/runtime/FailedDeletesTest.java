package org.nearwatch.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.Env;

@Timeout(90)
class FailedDeletesTest {
  @TempDir Path folder;

  @Test
  void aFileThatCannotBeDeletedIsReportedUntilItHasGone() throws Exception {
    try (var runtime = new NodeRuntime(folder, null, _ -> {})) {
      Path obstacle = failToDelete(runtime.start(Env::disk), "bodies");
      while (troubles(runtime).isEmpty()) {
        Thread.sleep(10);
      }
      assertThat(troubles(runtime).getFirst().words()).contains("cannot delete", "bodies");

      Files.delete(obstacle);
      while (!troubles(runtime).isEmpty()) {
        Thread.sleep(10);
      }
      assertThat(folder.resolve("files/bodies")).doesNotExist();
    }
  }

  @Test
  void trapANewFileOfThatNameStays() throws IOException {
    try (var disk = new FolderDisk(folder)) {
      for (String name : List.of("opened", "renamed", "linked")) {
        Files.delete(failToDelete(disk, name));
        Files.delete(folder.resolve("files").resolve(name));
      }
      disk.open("opened").close();
      disk.writeAtomically("renamed", new byte[1], 1);
      disk.link("opened", "linked");

      disk.failedDeletes().retry();
      assertThat(disk.list()).containsExactly("linked", "opened", "renamed");
    }
  }

  /** Not even root can delete a folder with a file in it. Returns that file. */
  private Path failToDelete(Disk disk, String name) throws IOException {
    Path obstacle =
        Files.createFile(Files.createDirectory(folder.resolve("files").resolve(name)).resolve("x"));
    assertThatThrownBy(() -> disk.delete(name)).isInstanceOf(IOException.class);
    return obstacle;
  }

  private static List<Trouble> troubles(NodeRuntime runtime) {
    var status =
        new NodeStatus.Builder(new NodeSpec("m", Role.MATCHER, "here", Address.NOWHERE, 0));
    runtime.reportFolder(status);
    return status.build().troubles();
  }
}
