package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.log.LogPoint;

class RatisFilesTest {
  @TempDir Path root;
  private RatisFiles files;
  private Path current;

  @BeforeEach
  void closeThreeSegments() throws IOException {
    files = new RatisFiles(root);
    current = Files.createDirectories(root.resolve(RatisSettings.GROUP.getUuid() + "/current"));
    for (String name : List.of("log_0-9", "log_10-19", "log_20-29")) {
      Files.write(current.resolve(name), new byte[100]);
    }
  }

  @Test
  void trapLookingForWhatToPurgeLeavesASegmentThatHasJustBeenBegun() throws IOException {
    Path begun = Files.createFile(current.resolve("log_inprogress_30"));

    assertThat(files.lastBeyond(200, Instant.EPOCH)).isEqualTo(9);
    assertThat(begun).exists();
  }

  @Test
  void onlySegmentsBeforeTheLogsStartAreDeleted() throws IOException {
    Files.createFile(current.resolve("log_inprogress_5"));
    Files.createFile(current.resolve("log_inprogress_30"));

    files.deleteBefore(20);
    assertThat(current.toFile().list()).containsOnly("log_20-29", "log_inprogress_30");
  }

  @Test
  void trapASegmentThatCannotBeReadDoesNotPassForOneThatEnds() throws IOException {
    Files.createDirectory(current.resolve("log_30-39"));

    assertThatThrownBy(() -> files.entriesAfter(LogPoint.NONE, LogPoint.NONE))
        .isInstanceOf(IOException.class);
  }

  @Test
  void trapAClosedSegmentDoesNotPassForAnOpenOneThatIsGone() {
    assertThatThrownBy(files::syncNewSegment).isInstanceOf(NoSuchFileException.class);
  }
}
