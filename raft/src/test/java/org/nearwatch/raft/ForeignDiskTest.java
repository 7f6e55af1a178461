package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.LogPoint;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Samples;
import org.nearwatch.feed.Tail;

/** A log node is given the disk of its namesake in an earlier cluster, whose log is longer. */
@Execution(ExecutionMode.CONCURRENT)
class ForeignDiskTest {
  @TempDir Path root;

  @ParameterizedTest(name = "raft-peer {0}")
  @ValueSource(ints = {1, 2})
  void itServesNothingFromThatDiskAndStops(int version) throws IOException {
    try (RealLog log = new RealLog(root)) {
      runAndStop(log, 1000, version);
      Path foreign = log.copyDisk(0);
      for (int node = 0; node < 3; node++) {
        log.wipe(node);
      }
      log.acknowledged.clear();
      runAndStop(log, 100, version);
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

  private static void runAndStop(RealLog log, int posts, int version) throws IOException {
    log.start(0, 1, 2);
    log.awaitReady(0, 1, 2);
    log.write(posts);
    for (int node = 0; node < 3; node++) {
      Path checkpoint = log.folder(node).resolve("files/feed.checkpoint");
      log.await("a checkpoint", () -> Files.exists(checkpoint));
    }
    log.stop(0, 1, 2);
    for (int node = 0; version == 1 && node < 3; node++) {
      dropClusterId(log.folder(node).resolve("files").resolve(PeerStore.FILE));
    }
  }

  private static void dropClusterId(Path file) throws IOException {
    WireReader in = new WireReader(Files.readAllBytes(file));
    new Format("raft-peer", 2).expect(in);
    WireWriter out = new Format("raft-peer", 1).write(new WireWriter());
    Peer.read(in).write(out);
    LogPoint.read(in).write(out);
    Files.write(file, out.i32(Bytes.checksum(out.array(), 0, out.size())).toBytes());
  }
}
