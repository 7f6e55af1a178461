package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.delivery.Watching;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.SimDisk;

/** Wordy searches sleep, and then wake or are rebuilt, in heaps that have little to spare. */
class RoomToWakeTest {
  private static final int SEARCHES = 150;
  private static final int SPELLINGS = 40;
  private static final long DAY_MILLIS = 86_400_000;

  private final Bazaar bazaar = new Bazaar(settings -> settings.with(Setting.AWAKE_SECONDS, 4));
  private final Cluster cluster = bazaar.cluster;
  private final long lamp = bazaar.write(Bazaar.lamp(1));
  private final long emptyRouterLeft = routerLeft();
  private final List<Subscription> all =
      bazaar.write(Bazaar.each(1, SEARCHES, RoomToWakeTest::search)).stream()
          .map(bazaar.feed::subscription)
          .toList();

  private static Write search(int number) {
    String words =
        IntStream.range(1, SPELLINGS)
            .mapToObj(form -> "w" + number + " f" + form)
            .collect(joining("\n", "lamp\n", ""));
    var facts = SubscribeFacts.plain(1, /* existing= */ true, SPELLINGS);
    return new Write(
        Records.subscribe(number, 0, 1, words.getBytes(UTF_8), facts, new byte[4]), null);
  }

  @Test
  void theRoomThatIsLeftWhileAllSleepIsStillLeftOnceTheyHaveWoken() {
    awaitSleep();
    double need = most(Role.MATCHER, Signal.HEAP_NEED_BYTES);
    long inRouter = emptyRouterLeft - routerLeft();

    keepAllAwake();
    bazaar.await("all to wake", () -> asleep() == 0);
    bazaar.world.runFor(1500);

    assertThat(most(Role.MATCHER, Signal.HEAP_NEED_BYTES)).isBetween(0.7 * need, 1.1 * need);
    assertThat(emptyRouterLeft - routerLeft()).isBetween(inRouter * 3 / 4, inRouter * 5 / 4);
  }

  @Test
  void sleepersAreRebuiltInTheRoomThatTheyWereAdmittedTo() {
    awaitSleep();
    cluster.setHeapRoom((long) (most(Role.MATCHER, Signal.HEAP_NEED_BYTES) / 0.95));

    for (NodeSpec matcher : cluster.all(Role.MATCHER)) {
      cluster.machine(matcher).kill();
      cluster.machine(matcher).replaceDisk(new SimDisk());
    }
    cluster.all().forEach(cluster::start);

    bazaar.await(
        "all to sleep again", () -> asleep() == (long) SEARCHES * bazaar.feed.plan().copies());
    assertThat(cluster.total("copies_unloaded_total")).isZero();
    assertThat(bazaar.result(all.getFirst())).containsExactly(lamp);
  }

  @ParameterizedTest
  @EnumSource(names = {"MATCHER", "ROUTER"})
  void wakesThatDoNotFitWaitForMoreHeapWhileResultsAreRead(Role role) {
    awaitSleep();
    long routerBytes = emptyRouterLeft - routerLeft();
    long matcherBytes = (long) most(Role.MATCHER, Signal.HEAP_NEED_BYTES);
    restart(role, role == Role.MATCHER ? matcherBytes / 2 : 4 * routerBytes);

    keepAllAwake();
    bazaar.world.runFor(2000);
    assertThat(cluster.total("wakes_total")).isZero();
    assertThat(bazaar.problems().toString()).contains("heap is too small for them all");
    assertThat(bazaar.result(all.getLast())).containsExactly(lamp);

    CheckedStream stream = watchAll();
    bazaar.world.runFor(4000);
    assertThat(cluster.total("wakes_total")).isPositive();
    assertThat(asleep()).isPositive();
    assertThat(cluster.total("copies_unloaded_total")).isZero();

    restart(role, 1L << 30);
    long nearer = bazaar.write(Bazaar.lamp(0));
    bazaar.await("all to wake", () -> asleep() == 0 && stream.progress() >= nearer);
  }

  @Test
  void aMatcherWithRoomWakesNoneForAReaderOfChangesWhileAnotherHasNone() {
    awaitSleep();
    cluster.all(Role.PLANNER).forEach(node -> cluster.machine(node).kill());
    cluster.setHeapRoom((long) most(Role.MATCHER, Signal.HEAP_NEED_BYTES) / 2);
    NodeSpec small = bazaar.holders(all.getFirst()).getFirst();
    cluster.machine(small).kill();
    cluster.start(small);
    bazaar.world.runFor(3000);

    keepAllAwake();
    bazaar.world.runFor(4000);

    assertThat(cluster.total("wakes_total")).isZero();
  }

  @Test
  void aMatcherAsksAboutNoMoreSearchesAtOnceThanItsHeapAllows() {
    awaitSleep();
    cluster.setQueueBytes(32 << 10);
    restart(Role.MATCHER, 1L << 30);
    bazaar.delay(Role.STORE, Role.MATCHER, 400);

    CheckedStream stream = watchAll();
    bazaar.world.runFor(350);

    assertThat(cluster.total("fill_questions_total")).isBetween(1L, SEARCHES / 5L);
    bazaar.delay(Role.STORE, Role.MATCHER, 0);
    long end = bazaar.feed.end();
    bazaar.await("all results", () -> asleep() == 0 && stream.progress() >= end);
  }

  private void awaitSleep() {
    bazaar.await("all to sleep", () -> asleep() == (long) SEARCHES * bazaar.feed.plan().copies());
    bazaar.awaitCheckpoints(all.getFirst());
    bazaar.world.runFor(1500);
  }

  private void restart(Role role, long bytes) {
    if (role == Role.MATCHER) {
      cluster.setHeapRoom(bytes);
    } else {
      cluster.setRouterHeap(bytes);
    }
    cluster.all(role).forEach(node -> cluster.machine(node).kill());
    cluster.all(role).forEach(cluster::start);
    bazaar.world.runFor(3000);
  }

  /** As a reader of changes has it done. */
  private void keepAllAwake() {
    var env = bazaar.world.node(new Address("reader", 7000)).boot();
    var step = new Step.KeepAwake(env.loop().wallMillis() + DAY_MILLIS);
    new FeedWriter(env, cluster.spec.logAddresses())
        .propose(new PlanChange(bazaar.feed.plan().version(), List.of(step)), _ -> {});
    bazaar.await("the plan", () -> bazaar.feed.plan().awakeUntilMillis() > DAY_MILLIS / 2);
  }

  private CheckedStream watchAll() {
    var sink = new CheckedStream(bazaar.feed, new Trace(bazaar.world), all, /* delta= */ true, 0);
    var keys = all.stream().map(each -> each.key).toList();
    cluster.watch(
        bazaar.gateway,
        new Watching(keys, bazaar.feed.end(), 0, /* delta= */ true, 50),
        sink,
        _ -> {});
    return sink;
  }

  private long asleep() {
    return cluster.all(Role.MATCHER).stream()
        .map(cluster::status)
        .map(NodeStatus::figures)
        .mapToLong(figures -> figures.getOrDefault("subscriptions_asleep", 0.0).longValue())
        .sum();
  }

  private long routerLeft() {
    return (long) most(Role.ROUTER, Signal.ROOM_LEFT_BYTES);
  }

  private double most(Role role, Signal signal) {
    return cluster.all(role).stream()
        .mapToDouble(node -> cluster.status(node).get(signal))
        .max()
        .orElseThrow();
  }
}
