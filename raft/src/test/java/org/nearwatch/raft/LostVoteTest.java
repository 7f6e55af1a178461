package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostVoteTest {
  @TempDir Path root;

  @Test
  void nodesWhoseVotesTheDiskRefusedPassTheGateAgain() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.awaitReady(0, 1, 2);
      log.write(100);
      for (int node : new int[] {1, 2}) {
        long starts = log.figure(node, "raft_starts_total");
        Path vote = voteFile(log.folder(node));
        Files.write(vote, new byte[0]);
        log.await("a restart", () -> log.figure(node, "raft_starts_total") > starts);
        assertThat(vote).isNotEmptyFile();
        log.awaitReady(0, 1, 2);
      }
      log.write(1);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  private static Path voteFile(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder.resolve("raft"))) {
      return files.filter(file -> file.endsWith("raft-meta")).findAny().orElseThrow();
    }
  }
}
