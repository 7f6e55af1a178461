package org.nearwatch.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.ReadAhead;

class MappedReadTest {
  private final byte[] read = new byte[260];

  /** A page past a file's end raises the same signal as one on a bad sector. */
  @Test
  void aPageThatCannotBeReadIsAnErrorOfThatReadAlone(@TempDir Path folder) throws IOException {
    byte[] content = new byte[1 << 18];
    Arrays.fill(content, (byte) 7);
    try (FolderDisk disk = new FolderDisk(folder);
        DiskFile file = disk.open("f");
        FileChannel other = FileChannel.open(folder.resolve("files/f"), StandardOpenOption.WRITE)) {
      file.append(content, 0, content.length);
      assertThat(reads(file, 200_000)).isTrue();
      other.truncate(1000);

      // Often enough for each of the compilers to have had its turn.
      for (int round = 0; round < 200; round++) {
        assertThatIOException().isThrownBy(() -> reads(file, 200_000));
        for (int i = 0; i < 10_000; i++) {
          assertThat(reads(file, 100)).isTrue();
        }
      }
    }
  }

  /** The system has no page of a hole until that is first read. */
  @Test
  void aLoopGetsOnlyWhatIsCachedOfAFileThatIsAtHand(@TempDir Path folder) throws IOException {
    try (FolderDisk disk = new FolderDisk(folder)) {
      try (var sparse = new RandomAccessFile(folder.resolve("files/f").toFile(), "rw")) {
        sparse.setLength(1 << 24);
      }
      try (DiskFile file = disk.open("f")) {
        file.read(100, read, 0, read.length);
        assertThat(readsAtOnce(file, 100)).isFalse();

        file.keepAtHand();
        assertThat(readsAtOnce(file, 100)).isTrue();
        assertThat(readsAtOnce(file, 15_000_000)).isFalse();
        assertThat(file.readChecked(15_000_000, read, read.length, () -> true)).isTrue();
        assertThat(readsAtOnce(file, 15_000_000)).isTrue();
      }
    }
  }

  @Test
  void aPageThatCannotBeReadAheadIsNoErrorThenOrLater(@TempDir Path folder) throws IOException {
    byte[] content = new byte[1 << 18];
    Arrays.fill(content, (byte) 7);
    try (FolderDisk disk = new FolderDisk(folder);
        DiskFile file = disk.open("f");
        FileChannel other = FileChannel.open(folder.resolve("files/f"), StandardOpenOption.WRITE)) {
      file.append(content, 0, content.length);
      assertThat(reads(file, 200_000)).isTrue();
      other.truncate(1000);
      ReadAhead ahead = file.readAhead();

      for (int round = 0; round < 200; round++) {
        ahead.add(file, 200_000, 520);
        ahead.add(file, 100_000, 520);
        ahead.add(file, content.length - 1, 520);
        for (int i = 0; i < 10_000; i++) {
          ahead.add(file, 100, 520);
          ahead.fetch();
          assertThat(reads(file, 100)).isTrue();
        }
      }
    }
  }

  @Test
  void aRefusedMappingIsNoDamageAndIsNotAskedForAgain(@TempDir Path folder) throws IOException {
    byte[] content = new byte[1000];
    Arrays.fill(content, (byte) 7);
    int[] refusals = {0};
    try (DiskFile file =
        new FolderDisk.ChannelFile(
            FileChannel.open(Files.write(folder.resolve("f"), content)), true) {
          @Override
          MemorySegment mapInto(Arena arena) throws IOException {
            refusals[0]++;
            throw new IOException("Map failed");
          }
        }) {
      assertThat(reads(file, 100)).isTrue();
      assertThat(reads(file, 500)).isTrue();
      assertThat(refusals[0]).isOne();
    }
  }

  @Test
  void aDiskThatIsSharedByManyRolesWaitsOnNoMapping(@TempDir Path folder) throws IOException {
    try (FolderDisk disk = new FolderDisk(folder, /* readsThroughMaps= */ false);
        DiskFile file = disk.open("f")) {
      Arrays.fill(read, (byte) 7);
      file.append(read, 0, read.length);

      assertThat(reads(file, 0)).isTrue();
      assertThat(((FolderDisk.ChannelFile) file).mapped()).isNull();
    }
  }

  private boolean readsAtOnce(DiskFile file, long offset) throws IOException {
    return file.readIfCached(offset, read, read.length, () -> true);
  }

  private boolean reads(DiskFile file, long offset) throws IOException {
    return file.readChecked(offset, read, read.length, () -> read[0] == 7);
  }
}
