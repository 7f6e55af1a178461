package org.nearwatch.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.log.Samples.posts;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.feed.PlanFollower;
import org.nearwatch.feed.ReadProtocol;
import org.nearwatch.feed.Slice;
import org.nearwatch.feed.Write;
import org.nearwatch.storage.Sharding;
import org.nearwatch.testkit.SimWorld;

class ReadingTest {
  private final SimWorld world = new SimWorld(2);
  private final SimLog log = new SimLog(world, Settings.DEFAULTS);
  private final NodeSpec leader = log.awaitReady();
  private final Address follower =
      log.addresses().stream().filter(each -> !each.equals(leader.address())).findFirst().get();
  private final Env client = world.node(new Address("client", 1)).boot();

  @Test
  void aQuietFeedBeatsAtLeastTenTimesASecond() {
    log.append(posts("p", 3));
    Tail tail = new Tail(client, log.addresses(), FeedReader.NEWEST);
    world.runFor(2000);

    assertThat(tail.heartbeats).isGreaterThanOrEqualTo(20);
    assertThat(tail.position).isEqualTo(3);
  }

  @Test
  void aReaderThatStartsInsideATickGetsAllOfIt() {
    log.append(posts("p", 5));
    log.append(posts("q", 5));
    Tail tail = new Tail(client, log.addresses(), 7);
    world.await("the feed", 1000, () -> tail.position == 10);

    assertThat(tail.records.keySet()).containsExactly(6L, 7L, 8L, 9L, 10L);
  }

  @Test
  void aReaderOfASliceIsSentJustItsShardsFromFilesOrLiveAndAfterAChange() {
    List<Write> writes = IntStream.range(0, 600).mapToObj(i -> postWithId("id-" + i)).toList();
    log.append(writes.subList(0, 200));
    Tail tail = new Tail(client, List.of(follower), 0);
    tail.reader.setSlice(new Slice(4, List.of(1)));
    world.await("the old ticks", 1000, () -> tail.position == 200);
    log.append(writes.subList(200, 400));
    world.await("the new tick", 1000, () -> tail.position == 400);
    tail.reader.pause();
    log.append(writes.subList(400, 600));
    world.runFor(100);

    tail.reader.setSlice(new Slice(4, List.of(1, 3)));
    tail.reader.resume();

    world.await("the tick that waited", 1000, () -> tail.position == 600);
    for (int i = 0; i < writes.size(); i++) {
      int shard = Sharding.ofId(("id-" + i).getBytes(UTF_8), 4);
      boolean isWanted = shard == 1 || (shard == 3 && i >= 400);
      assertThat(tail.records.get(i + 1L))
          .isEqualTo(isWanted ? writes.get(i).record() : new byte[0]);
    }
  }

  @Test
  void aPostWhoseIdCannotBeReadIsInEverySlice() {
    byte[] post = Records.post(1, 2, new byte[] {'a'}, new byte[] {Records.BODY_HAS_ID, 100});
    Tail tail = new Tail(client, List.of(follower), 0);
    tail.reader.setSlice(new Slice(4, List.of()));

    log.append(List.of(new Write(post, null)));

    world.await("the feed", 1000, () -> tail.position == 1);
    assertThat(tail.records.get(1L)).isEqualTo(post);
  }

  private static Write postWithId(String id) {
    byte[] body = new WireWriter().u8(Records.BODY_HAS_ID).string(id).toBytes();
    return new Write(Records.post(1, 2, new byte[] {'a'}, body), null);
  }

  @Test
  void aReaderLeavesAFrozenSourceAndGoesBackToIt() {
    Tail tail = new Tail(client, List.of(follower, leader.address()), 0);
    world.await("a source", 1000, () -> follower.equals(tail.reader.source()));
    world.node(follower).setPaused(true);
    log.append(posts("p", 3));
    world.await("the other source", 500, () -> tail.position == 3);

    world.node(follower).setPaused(false);
    world.await("the first source", 4000, () -> follower.equals(tail.reader.source()));
    log.append(posts("q", 3));
    world.await("the rest", 100, () -> tail.position == 6);
    assertThat(tail.records).hasSize(6);
  }

  @Test
  void aPausedReaderCostsItsSourceOneWindowAndMissesNothing() {
    Tail tail = new Tail(client, List.of(leader.address()), 0);
    tail.reader.pause();
    for (int batch = 0; batch < 40; batch++) {
      log.append(posts(batch + "x".repeat(5000), 80));
    }
    world.runFor(1000);

    assertThat(tail.records).isEmpty();
    assertThat(log.figure(leader, "feed_sent_bytes_total"))
        .isLessThan(1.25 * ReadProtocol.WINDOW_BYTES);
    tail.reader.resume();
    world.await("the feed", 2000, () -> tail.records.size() == 3200);
  }

  @Test
  void aRelayThatLacksTheStartSendsTheReaderOnAndServesItLater() {
    log.append(posts("p", 5));
    Address relay = new Address("relay", 1);
    var _ = new Relay(world.node(relay).boot(), log.addresses());
    world.runFor(200);
    Tail tail = new Tail(client, List.of(relay, follower), 0);
    world.await("the relay", 5000, () -> relay.equals(tail.reader.source()));
    log.append(posts("q", 5));
    world.await("the rest", 100, () -> tail.position == 10);

    assertThat(tail.records).hasSize(10);
    assertThat(tail.trimmedTo).isNegative();
  }

  @Test
  void aPlanFollowerKeepsUpWhileEachNodeInTurnIsFrozen() {
    List<Plan> plans = new ArrayList<>();
    PlanFollower follows = new PlanFollower(client, log.addresses(), plans::add);
    for (Address frozen : log.addresses()) {
      world.node(frozen).setPaused(true);
      long base = follows.plan().version();
      log.propose(new PlanChange(base, List.of(new Step.SetPlanner(frozen.host()))));
      world.await("the change", 2000, () -> follows.plan().planner().equals(frozen.host()));
      world.node(frozen).setPaused(false);
    }

    assertThat(plans).extracting(Plan::version).isSorted().doesNotHaveDuplicates().endsWith(3L);
  }

  @Test
  void aPlanFollowerKeepsUpWhileEachNodeInTurnFallsBehindButIsNeverSilent() {
    PlanFollower follows = new PlanFollower(client, log.addresses(), _ -> {});
    Address self = new Address("client", 1);
    for (Address late : log.addresses()) {
      for (int lagMillis = 300; lagMillis <= 3000; lagMillis += 300) {
        world.network().delayOneWay(late, self, lagMillis);
        long end = log.append(posts(late.host() + "-" + lagMillis, 1)).getFirst().position();
        follows.committed(end);
        world.await("word that the plan is complete", 1500, () -> follows.completeThrough() >= end);
      }
      world.network().delayOneWay(late, self, 0);
    }
  }

  /** Holds no ticks: it serves only readers that stand where it does. */
  private static final class Relay implements TickSource, FeedReader.Listener {
    private final FeedServer server;
    private final FeedReader reader;

    Relay(Env env, List<Address> logs) {
      server = new FeedServer(env, this);
      reader = new FeedReader(env, logs, FeedReader.NEWEST, this);
    }

    @Override
    public long position() {
      return reader.position();
    }

    @Override
    public long oldestPosition() {
      return position();
    }

    @Override
    public void read(long after, int maxBytes, Consumer<List<Tick>> done) {
      throw new AssertionError("asked for ticks that it never claimed to hold");
    }

    @Override
    public void onTick(Tick tick) {
      server.publish(tick);
    }

    @Override
    public void onTrimmed(long oldestPosition) {
      throw new AssertionError("the newest tick cannot be trimmed");
    }
  }
}
