package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Roll;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.delivery.Watching;
import org.nearwatch.delivery.client.WatchStream;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Write;
import org.nearwatch.store.StoreSizes;
import org.nearwatch.testkit.KnownBug;

/**
 * A reader holds three matches, and resumes after a nearer one has come. Whatever sleeps and faults
 * lie between, its first delta has only that one.
 */
class FirstDeltasTest {
  private static final int K = 3;

  /** Matchers keep no copy of a body of this length, so they ask the store for it. */
  private static final int LONG_BYTES = 8000;

  private final Bazaar bazaar = new Bazaar(settings -> settings.with(Setting.AWAKE_SECONDS, 600));
  private final FeedWriter sandman =
      new FeedWriter(
          bazaar.world.node(new Address("sandman", 7000)).boot(),
          bazaar.cluster.spec.logAddresses());
  private final List<WatchStream> open = new ArrayList<>();
  private final Subscription nearest;
  private final CheckedStream resumed;

  FirstDeltasTest() {
    bazaar.cluster.restartStores(new StoreSizes(16 << 10, 1 << 20, 600_000));
    bazaar.heal();
    bazaar.write(Bazaar.each(2, 12, Bazaar::lamp));
    var facts = SubscribeFacts.plain(K, /* existing= */ true, 1);
    byte[] search = Records.subscribe(0, 0, K, "lamp".getBytes(UTF_8), facts, new byte[4]);
    nearest = bazaar.feed.subscription(bazaar.write(new Write(search, null)));
    var first =
        new CheckedStream(
            bazaar.feed, new Trace(bazaar.world), List.of(nearest), /* delta= */ true, 0);
    watch(first);
    catchUp(first);
    assertThat(first.matchesSent()).isEqualTo(K);
    open.removeFirst().close();
    resumed = first.resumed();
  }

  @Test
  void thoughTheResultSleepsBeforeTheReaderTakesIt() {
    bazaar.write(Bazaar.lamp(1));
    bazaar.delay(Role.MATCHER, Role.GATEWAY, 100);
    bazaar.await("no watch", () -> bazaar.cluster.total("watches") == 0);
    watch(resumed);
    bazaar.await("the watch", () -> bazaar.cluster.total("watches") > 0);
    resumed.setStalled(true);
    bazaar.world.runFor(1000);

    awaitFillAfter(sleep());
    bazaar.world.runFor(1000);
    assertThat(resumed.matchesSent()).isZero();
    resumed.setStalled(false);
    open.getFirst().wake();

    assertOnlyTheNearerIsSent();
  }

  @Test
  void thoughItsBodyIsOutOfReachOnceTheStoreHasDatedIt() {
    long end = sleep();
    bazaar.write(Bazaar.lampOf(1, LONG_BYTES));
    bazaar.delay(Role.STORE, Role.MATCHER, 150);
    watch(resumed);
    awaitFillAfter(end);
    bazaar.world.runFor(100);

    for (NodeSpec matcher : bazaar.cluster.all(Role.MATCHER)) {
      for (NodeSpec store : bazaar.cluster.all(Role.STORE)) {
        bazaar.world.network().cutOneWay(matcher.address(), store.address());
      }
    }
    bazaar.world.runFor(4000);
    assertThat(resumed.matchesSent()).isZero();
    bazaar.heal();

    assertOnlyTheNearerIsSent();
  }

  @Test
  @KnownBug(
      value = "a store node's past begins at the checkpoint that it has loaded",
      failsWith = "[matches sent] expected: 1 but was: 3")
  void thoughTheStoreNodesRestartInTurn() {
    sleep();
    bazaar.write(Bazaar.lamp(1));
    bazaar.world.runFor(2000);
    for (NodeSpec store : bazaar.cluster.all(Role.STORE)) {
      bazaar.cluster.machine(store).kill();
      bazaar.heal();
    }
    watch(resumed);

    assertOnlyTheNearerIsSent();
  }

  @Test
  @KnownBug(
      value = "a post and the one that it replaces both count as live at its position",
      failsWith = "[matches sent] expected: 1 but was: 2")
  void thoughTheNearerOneReusesTheIdOfAMatch() {
    byte[] post = Records.post(0, 1, "lamp".getBytes(UTF_8), Traffic.bodyWithId("2", new byte[4]));
    bazaar.write(new Write(post, "again".getBytes(UTF_8)));
    bazaar.world.runFor(2000);
    watch(resumed);

    assertOnlyTheNearerIsSent();
  }

  /** Gives a position before the sleep. */
  private long sleep() {
    long end = bazaar.feed.end();
    int group = bazaar.feed.plan().locate(nearest.key).id();
    Roll roll = Roll.sleep(group, Reach.LAST_POSITION, nearest.key.position());
    assertThat(sandman.append(List.of(new Write(roll.toRecord(), null)), _ -> {})).isTrue();
    bazaar.await("its sleep", () -> nearest.naps.beganBetween(end, bazaar.feed.end()));
    return end;
  }

  private void awaitFillAfter(long position) {
    bazaar.await("its fill", () -> nearest.wasFilledBetween(position, bazaar.feed.end()));
  }

  private void watch(CheckedStream sink) {
    var request =
        new Watching(
            List.of(nearest.key), bazaar.feed.end(), sink.knownAt(), /* delta= */ true, 50);
    bazaar.cluster.watch(bazaar.gateway, request, sink, open::add);
  }

  private void catchUp(CheckedStream sink) {
    long end = bazaar.write(Bazaar.lamp(100 + (int) bazaar.feed.end()));
    bazaar.await("progress", () -> sink.progress() >= end);
  }

  private void assertOnlyTheNearerIsSent() {
    catchUp(resumed);
    assertThat(resumed.matchesSent()).as("matches sent").isOne();
  }
}
