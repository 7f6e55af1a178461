package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.nearwatch.feed.Outcome;
import org.nearwatch.log.Samples;
import org.nearwatch.log.Tail;

/** A log node is given the disk of its namesake in an earlier cluster, whose log is longer. */
@Execution(ExecutionMode.CONCURRENT)
class ForeignDiskTest {
  @TempDir Path root;

  @Test
  void itServesNothingFromThatDiskAndStops() throws IOException {
    try (RealLog log = new RealLog(root)) {
      runAndStop(log, 1000);
      Path foreign = log.copyDisk(0);
      for (int node = 0; node < 3; node++) {
        log.wipe(node);
      }
      log.startAfresh();
      runAndStop(log, 100);
      log.restore(0, foreign);

      log.start(0, 1);
      Tail tail = log.onClient(env -> new Tail(env, log.spec.logAddresses().subList(0, 1), 100));
      assertThat(log.tryWrite(List.of(Samples.post("too soon"))))
          .extracting(Outcome::status)
          .containsExactly(Outcome.Status.UNKNOWN);
      log.start(2);
      assertThat(log.awaitFailureOf(0))
          .hasMessageContaining("another cluster")
          .hasMessageContaining("give log-0 its own");
      assertThat(tail.records).isEmpty();
      assertThat(log.folder(0).resolve("files/feed.checkpoint")).exists();

      log.wipe(0);
      log.start(0);
      log.awaitReady(0, 1, 2);
      log.assertNothingLost(0, 0, 1, 2);
      log.stop(0);
      log.start(0);
      log.awaitReady(0, 1, 2);
    }
  }

  private static void runAndStop(RealLog log, int posts) throws IOException {
    log.start(0, 1, 2);
    log.awaitReady(0, 1, 2);
    log.write(posts);
    for (int node = 0; node < 3; node++) {
      Path checkpoint = log.folder(node).resolve("files/feed.checkpoint");
      log.await("a checkpoint", () -> Files.exists(checkpoint));
    }
    log.stop(0, 1, 2);
  }
}
