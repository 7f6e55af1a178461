package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.feed.History;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Runs;
import org.nearwatch.feed.Testimony;
import org.nearwatch.log.FeedSpan;
import org.nearwatch.log.LogPoint;
import org.nearwatch.log.Samples;
import org.nearwatch.runtime.FolderDisk;
import org.nearwatch.runtime.NodeRuntime;

/** A forced recovery from a node whose last write may never have been committed. */
class DeposedLeaderTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void thatWriteIsLeftOutJustIfTheStoreHasSeenALaterLeader(boolean deposed) throws IOException {
    try (RealLog log = new RealLog(root);
        var store = new NodeRuntime(root.resolve("store"), null, Throwable::printStackTrace)) {
      var address =
          new Address("127.0.0.1", log.spec.logAddresses().getLast().port() + NodeSpec.LOG_PORTS);
      log.start(0, 1, 2);
      log.awaitReady(0, 1, 2);
      foundStoreAt(address, log);
      long end = log.write(10);
      Disk disk = FolderDisk.reading(log.folder(0));
      log.await("a checkpoint", () -> FeedSpan.checkpointed(disk).end() >= end);
      log.stop(0, 1, 2);
      appendUnheardWrite(log, 0);

      log.startWithout(0, Set.of("log-1", "log-2"));
      log.awaitTrouble(0, "waits for a store node");
      Runs runs = FeedSpan.checkpointed(disk).runs();
      AtomicReference<History> seen = new AtomicReference<>();
      testify(store, seen);
      store.listen(new InetSocketAddress(address.host(), address.port()));
      if (deposed) {
        log.awaitTrouble(0, "cannot read their checkpoints");
      }
      seen.set(new History(deposed ? runs.with(7, end) : runs, List.of(), end));
      log.awaitReady(0);

      log.await("the leap", () -> !FeedSpan.checkpointed(disk).gaps().isEmpty());
      assertThat(FeedSpan.checkpointed(disk).gaps().getFirst().after())
          .isEqualTo(deposed ? end : end + 1);
      log.start(1, 2);
      log.awaitReady(0, 1, 2);
    }
  }

  /** A leader's next proposal, which reached no other disk. */
  static void appendUnheardWrite(RealLog log, int node) throws IOException {
    RatisFiles files = new RatisFiles(log.folder(node).resolve("raft"));
    LogPoint end = files.mend(LogPoint.NONE, false).end();
    var data =
        StateMachineLogEntryProto.newBuilder()
            .setClientId(ClientId.randomId().toByteString())
            .setLogData(ByteString.copyFrom(Samples.entryOf(Samples.post("unheard"))));
    var entry = LogEntryProto.newBuilder().setTerm(end.term() + 10).setIndex(end.index() + 1);
    files.append(List.of(entry.setStateMachineLogEntry(data).build()));
  }

  private static void foundStoreAt(Address address, RealLog log) {
    List<Step> steps = new ArrayList<>(Samples.firstPlanWithStore().steps());
    steps.set(
        0,
        new Step.PutMember(
            new Member(new NodeSpec("store", Role.STORE, "store", address, 0), false)));
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    var _ =
        log.onClient(
            env -> {
              log.writer.propose(new PlanChange(0, steps), outcome::complete);
              return env;
            });
    log.await("the plan", outcome::isDone);
    assertThat(outcome.join().isInFeed()).isTrue();
  }

  private static void testify(NodeRuntime store, AtomicReference<History> seen) {
    LinkHandler witness =
        new LinkHandler() {
          @Override
          public void onOpen(Link link) {
            if (seen.get() != null) {
              link.send(Testimony.of(List.of(seen.get())));
            }
          }

          @Override
          public void onMessage(Link link, WireReader in) {}
        };
    var _ =
        store.start(
            env -> {
              env.network().serve(Testimony.SERVICE, _ -> witness);
              return witness;
            });
  }
}
