package org.nearwatch.runtime;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.io.DiskFile;

class FolderDiskTest {
  private boolean failsOnce;

  @Test
  void aNewFolderIsForItsOwnerAloneButNotThoseAboveIt(@TempDir Path root) throws IOException {
    new FolderDisk(root.resolve("above/node")).close();
    Durably.replace(root.resolve("settings"), "{}");

    assertThat(modeOf(root.resolve("above/node"))).isEqualTo("rwx------");
    assertThat(modeOf(root.resolve("above/node/files"))).isEqualTo("rwx------");
    assertThat(modeOf(root.resolve("settings"))).isEqualTo("rw-------");
    assertThat(modeOf(root.resolve("above")))
        .isEqualTo(modeOf(Files.createDirectory(root.resolve("plain"))));
  }

  @ParameterizedTest
  @CsvSource({"rwxr-xr-x, rwx------", "rwxr-x---, rwxr-x---"})
  void filesThatAllCouldReadAreClosedInAFolderThatStaysAsItIs(
      String before, String after, @TempDir Path node) throws IOException {
    Path files = Files.createDirectory(node.resolve("files"));
    Files.setPosixFilePermissions(node, PosixFilePermissions.fromString(before));
    Files.setPosixFilePermissions(files, PosixFilePermissions.fromString(before));

    new FolderDisk(node).close();
    assertThat(modeOf(files)).isEqualTo(after);
    assertThat(modeOf(node)).isEqualTo(before);
  }

  private static String modeOf(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }

  @Test
  void whatAFailedSyncMayHaveLostIsCutOffAndNoSecondTrySucceeds(@TempDir Path folder)
      throws IOException {
    Path path = Files.write(folder.resolve("file"), new byte[] {1});
    DiskFile file =
        new FolderDisk.ChannelFile(FileChannel.open(path, READ, WRITE), true) {
          @Override
          void force() throws IOException {
            if (failsOnce) {
              failsOnce = false;
              throw new IOException("Input/output error");
            }
            super.force();
          }
        };
    file.append(new byte[] {2}, 0, 1);
    file.sync();
    file.append(new byte[] {3}, 0, 1);
    failsOnce = true;

    assertThatThrownBy(file::sync).isInstanceOf(SyncFailedException.class);
    assertThatThrownBy(file::sync).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> file.append(new byte[] {4}, 0, 1)).isInstanceOf(IOException.class);
    assertThat(path).hasBinaryContent(new byte[] {1, 2});
  }
}
