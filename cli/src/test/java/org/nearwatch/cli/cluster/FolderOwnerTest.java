package org.nearwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderOwnerTest {
  @TempDir Path folder;

  @Test
  void anUnmarkedFolderGoesToItsFirstNodeAndToNoOther() throws IOException {
    Files.createDirectory(folder.resolve("files"));
    FolderOwner.claim(folder, "log-1");
    assertThatThrownBy(() -> FolderOwner.claim(folder, "log-10"))
        .hasMessageEndingWith("holds the data of log-1; give log-10 a --dir of its own");
    FolderOwner.claim(folder, "log-1");
  }
}
