package org.nearwatch.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.feed.Outcome;
import org.nearwatch.log.Forks;
import org.nearwatch.log.LogPoint;
import org.nearwatch.log.Samples;

/** Nodes that come back, or fail to, in ways that must not keep the log from healing. */
@Execution(ExecutionMode.CONCURRENT)
class ReturnTest {
  @TempDir Path root;

  @Test
  void aPeerThatDiesWhileItIsFilledMakesWayForTheNext() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      int leader = log.awaitReady(0, 1, 2);
      int replaced = (leader + 1) % 3;
      log.write(10);
      log.stop(replaced);
      log.wipe(replaced);
      askToBeFilledAndVanish(log, log.spec.nodes().get(replaced));
      log.start(replaced);

      log.awaitReady(0, 1, 2);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatCannotStartPassesOnWhatOnlyItHas(boolean checkpointed) throws IOException {
    try (RealLog log = new RealLog(root)) {
      leaveWritesOnTheFirstAlone(log, checkpointed);
      setCanStart(log, 0, false);
      log.start(0, 1, 2);

      log.awaitReady(1, 2);
      log.assertNothingLost(0, 1, 2);
      if (checkpointed) {
        log.await("the feed to be open for trimming", () -> log.figure(0, "feed_bytes") > 0);
      }
      setCanStart(log, 0, true);
      log.assertNothingLost(0, 0);
    }
  }

  @Test
  void aFullNodeThatMustRejoinFirstDeletesWhatTheOthersHaveTrimmed() throws IOException {
    try (RealLog log = new RealLog(root, 64 << 10, Setting.TICK_MILLIS.defaultValue(), null)) {
      log.start(0, 1, 2);
      log.awaitReady(0, 1, 2);
      for (int batch = 0; batch < 3; batch++) {
        log.write(500);
      }
      long held = log.write(1);
      Path checkpoint = log.folder(2).resolve("files/feed.checkpoint");
      log.await("a checkpoint", () -> Forks.checkpointedPosition(checkpoint) >= held);
      log.stop(0, 1, 2);
      log.wipe(1);
      log.startWithout(0, Set.of("log-1", "log-2"));
      log.start(1);
      log.awaitReady(0, 1);
      assertThat(tickFiles(log, 2)).isGreaterThan(1);

      setCanStart(log, 2, false);
      log.start(2);
      log.await("room", () -> log.write(500) > 0 && tickFiles(log, 2) == 1);
      setCanStart(log, 2, true);

      log.awaitReady(0, 1, 2);
      log.assertNothingLost(log.write(1), 0, 1, 2);
    }
  }

  private static long tickFiles(RealLog log, int node) {
    String[] names = log.folder(node).resolve("files").toFile().list();
    return Stream.of(names).filter(name -> name.startsWith("ticks-")).count();
  }

  @Test
  void aDamagedRecordOfTheMembersIsNeitherBelievedNorFatal() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.awaitReady(0, 1, 2);
      log.write(10);
      log.stop(0, 1, 2);
      String address = Peer.founder(log.spec.nodes().getFirst()).toRaft().getAddress();
      List<String> wrong = List.of("127.0.0.2", "127.0.0.3", "127.0.0.1:x");
      for (int node = 0; node < 3; node++) {
        Path record = log.ratisFolder(node).resolve("raft-meta.conf");
        String spoilt = wrong.get(node) + address.substring(wrong.get(node).length());
        Files.writeString(record, read(record).replace(address, spoilt), ISO_8859_1);
      }
      // As an earlier release leaves it.
      Files.deleteIfExists(log.ratisFolder(2).resolve("members"));
      log.start(0, 1, 2);

      log.awaitReady(0, 1, 2);
      log.assertNothingLost(0, 0, 1, 2);
      for (int node = 0; node < 3; node++) {
        assertThat(read(log.ratisFolder(node).resolve("raft-meta.conf"))).contains(address);
      }
    }
  }

  @Test
  void aPeerFileThatCannotBeReadIsGivenUpOnlyOnceTheOthersHaveTheLog() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.awaitReady(0, 1, 2);
      log.write(10);
      log.stop(0, 1, 2);
      setPeerFilesReadable(log, 0, false);
      setPeerFilesReadable(log, 1, false);
      log.start(0, 1, 2);
      assertThat(log.tryWrite(List.of(Samples.post("too soon"))))
          .extracting(Outcome::status)
          .containsExactly(Outcome.Status.UNKNOWN);
      assertThat(log.segments(0)).isNotEmpty();
      log.stop(1);
      setPeerFilesReadable(log, 1, true);
      log.start(1);

      log.awaitReady(0, 1, 2);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  @Test
  void aDiskThatCannotBeReadForAWhileIsKeptWhileTheLogNeedsIt() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.awaitReady(0, 1, 2);
      log.stop(2);
      log.write(100);
      log.stop(1);
      setCanStart(log, 2, false);
      setPeerFilesReadable(log, 1, false);
      log.start(1, 2);
      log.await("the full disk", () -> log.figure(2, "raft_at_gate") == 1);
      assertThat(log.tryWrite(List.of(Samples.post("too soon"))))
          .extracting(Outcome::status)
          .containsExactly(Outcome.Status.UNKNOWN);
      log.stop(0, 1);
      assertThat(log.segments(1)).isNotEmpty();

      log.wipe(0);
      setPeerFilesReadable(log, 1, true);
      setCanStart(log, 2, true);
      log.start(0, 1);

      log.awaitReady(0, 1, 2);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  @Test
  void nodesThatHaveAllMovedWithTheirFoldersGoOn() throws IOException {
    try (RealLog before = new RealLog(root.resolve("before"))) {
      before.start(0, 1, 2);
      before.awaitReady(0, 1, 2);
      before.write(10);
      before.stop(0, 1, 2);
      try (var _ = occupy(before, 0);
          var _ = occupy(before, 1);
          var _ = occupy(before, 2);
          RealLog log = new RealLog(root)) {
        for (int node = 0; node < 3; node++) {
          Files.move(before.folder(node), log.folder(node));
        }
        log.acknowledged.putAll(before.acknowledged);
        log.start(0, 1, 2);

        log.awaitReady(0, 1, 2);
        log.assertNothingLost(0, 0, 1, 2);
      }
    }
  }

  private static ServerSocket occupy(RealLog log, int node) throws IOException {
    int port = Peer.founder(log.spec.nodes().get(node)).address().port();
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  private static void setPeerFilesReadable(RealLog log, int node, boolean readable)
      throws IOException {
    for (String name : List.of(PeerFile.NAME, PeerFile.COPY)) {
      Path file = log.folder(node).resolve("files/" + name);
      Path aside = log.folder(node).resolve(name);
      if (readable) {
        Files.move(aside, file, REPLACE_EXISTING);
      } else {
        Files.move(file, aside);
        Files.createDirectory(file);
      }
    }
  }

  /** As a full disk does, a folder in its way keeps the probe from passing. */
  private static void setCanStart(RealLog log, int node, boolean can) throws IOException {
    Path probe = log.folder(node).resolve("files/raft.probe");
    Files.delete(probe);
    if (!can) {
      Files.createDirectory(probe);
    }
  }

  @Test
  void rotInEachPeerFileEmptiesNoDisk() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.awaitReady(0, 1, 2);
      log.write(10);
      log.stop(0, 1, 2);
      flipPeerFiles(log, 0, 1, 2);
      log.start(0, 1, 2);
      assertThat(log.tryWrite(List.of(Samples.post("too soon"))))
          .extracting(Outcome::status)
          .containsExactly(Outcome.Status.UNKNOWN);
      log.stop(1, 2);
      flipPeerFiles(log, 1, 2);
      log.start(1, 2);

      log.awaitReady(0, 1, 2);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  private static void flipPeerFiles(RealLog log, int... nodes) throws IOException {
    for (int node : nodes) {
      for (String name : List.of(PeerFile.NAME, PeerFile.COPY)) {
        Path file = log.folder(node).resolve("files/" + name);
        byte[] data = Files.readAllBytes(file);
        data[data.length / 2] ^= 1;
        Files.write(file, data);
      }
    }
  }

  @Test
  void rotInEachRaftLogCostsNoLaterEntry() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.awaitReady(0, 1, 2);
      for (int batch = 0; batch < 4; batch++) {
        log.write(10);
      }
      long covered = log.write(1);
      byte[][] checkpoints = new byte[3][];
      for (int node = 0; node < 3; node++) {
        Path checkpoint = log.folder(node).resolve("files/feed.checkpoint");
        log.await("a checkpoint", () -> Forks.checkpointedPosition(checkpoint) >= covered);
        checkpoints[node] = Files.readAllBytes(checkpoint);
      }
      log.write(10);
      log.stop(0, 1, 2);
      for (int node = 0; node < 3; node++) {
        // So that the last writes are in the Raft logs alone.
        Files.write(log.folder(node).resolve("files/feed.checkpoint"), checkpoints[node]);
        for (Path segment : log.segments(node)) {
          String spoilt = read(segment).replace("batch " + node + " post 5", "batch x post 5");
          Files.writeString(segment, spoilt, ISO_8859_1);
        }
      }
      log.start(0, 1, 2);

      log.awaitReady(0, 1, 2);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  private static String read(Path file) throws IOException {
    return Files.readString(file, ISO_8859_1);
  }

  /** Node 1 acknowledged those writes too, but its disk is put back to before them. */
  private static void leaveWritesOnTheFirstAlone(RealLog log, boolean checkpointed)
      throws IOException {
    log.start(0, 1, 2);
    log.awaitReady(0, 1, 2);
    log.stop(1);
    Path old = log.copyDisk(1);
    log.start(1);
    log.awaitReady(0, 1, 2);
    log.stop(2);
    log.write(2000);
    if (checkpointed) {
      log.await(
          "a checkpoint", () -> Forks.listsKeys(log.folder(0).resolve("files/feed.checkpoint")));
    }
    log.stop(0, 1);
    log.restore(1, old);
  }

  private static void askToBeFilledAndVanish(RealLog log, NodeSpec node) {
    Peer fresh = Peer.successor(node, List.of(Peer.founder(node)), 7);
    Members.Question question =
        new Members.Question(
            new Standing(fresh, 0, LogPoint.NONE, List.of(), Descent.FIRST),
            LogPoint.NONE,
            true,
            node.address());
    AtomicBoolean heard = new AtomicBoolean();
    Members.Listener listener =
        new Members.Listener() {
          @Override
          public void asked(Members.Question other, Consumer<Answer> reply) {}

          @Override
          public void answered(Answer answer, Answer before, long silenceMillis) {
            heard.compareAndSet(false, answer.leading());
          }
        };
    log.onClient(
        env -> {
          Members members = new Members(env, log.spec.nodes(), listener);
          return env.loop()
              .every(
                  50,
                  () -> {
                    if (!heard.get()) {
                      members.ask(question);
                    }
                  });
        });
    log.await("the leader's answer", heard::get);
  }
}
