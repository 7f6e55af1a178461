package org.nearwatch.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PurgeTest {
  @Test
  void aPurgedSegmentThatIsStillThereIsReportedUntilItCanBeDeleted(@TempDir Path root)
      throws IOException {
    try (RealLog log = new RealLog(root, 64 << 10, 10, null)) {
      log.start(0, 1, 2);
      log.awaitReady(0, 1, 2);
      log.await(
          "a purge",
          () -> log.write(200) > 0 && RealLog.firstIndex(log.segments(0).getFirst()) > 1);

      // Not even root can delete a folder with a file in it.
      Path draft = Files.createDirectory(root.resolve("draft"));
      Files.createFile(draft.resolve("obstacle"));
      Path left = Files.move(draft, log.ratisFolder(0).resolve("log_0-1"));
      log.await("a report", () -> log.write(200) > 0 && isReported(log));

      Files.delete(left.resolve("obstacle"));
      log.await("its end", () -> log.write(200) > 0 && !isReported(log) && Files.notExists(left));
    }
  }

  private static boolean isReported(RealLog log) {
    return log.troubles(0).stream().anyMatch(words -> words.contains("cannot delete"));
  }
}
