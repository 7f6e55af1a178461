package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.record.Fill;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.delivery.Watching;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.KnownBug;

/** A post whose time has passed enters no result. */
class ExpiredPostsTest {
  private static final int STOCK = 30_000;

  private final Bazaar bazaar = new Bazaar();
  private final Cluster cluster = bazaar.cluster;
  private final Trace trace = new Trace(bazaar.world);

  @Test
  void aSearchThatWaitedOutAnOutageOfTheStoreGetsOnlyLivePosts() {
    long expiry = bazaar.world.wallMillis() + 20_000;
    for (int first = 1; first < STOCK; first += 1000) {
      // The nearest is the last to be swept.
      bazaar.write(Bazaar.each(first, first + 999, i -> expiring(STOCK - i, expiry)));
    }
    long live = bazaar.write(Bazaar.lamp(1000));
    cluster.all(Role.STORE).forEach(node -> cluster.machine(node).kill());
    bazaar.world.runFor(30_000);
    Subscription search = bazaar.subscribe(/* existing= */ true);
    bazaar.delay(Role.STORE, Role.LOG, 400);

    cluster.all().forEach(cluster::start);
    bazaar.await("the sweep", () -> bazaar.feed.liveAt("old-0", bazaar.feed.end()).isEmpty());

    assertThat(bazaar.result(search)).containsExactly(live);
    assertThat(filled()).containsOnly(live);
  }

  /** A store node answers before it has heard the other hosts' clocks, and so before it sweeps. */
  @Test
  void soItDoesFromAStoreNodeThatHasJustStarted() {
    bazaar.write(expiring(1, bazaar.world.wallMillis() + 2000));
    long live = bazaar.write(Bazaar.lamp(1000));
    cluster.all(Role.STORE).forEach(node -> cluster.machine(node).kill());
    bazaar.world.runFor(10_000);
    Subscription search = bazaar.subscribe(/* existing= */ true);
    bazaar.heal();

    assertThat(bazaar.result(search)).containsExactly(live);
    assertThat(filled()).containsOnly(live);
  }

  @Test
  void noStreamGainsASpareThatExpiredInAnOutageOfTheStore() {
    assertNoExpiredSpareIsSent(ExpiredPostsTest::expiring);
  }

  @Test
  @KnownBug(
      value = "a matcher cannot tell whether the cluster's lifetime of a post was renewed",
      failsWith = "[matches that the watch and the changes were sent]")
  void norOneWhoseLifetimeEndedThere() {
    assertNoExpiredSpareIsSent(
        (lonE7, at) -> new Write(PostFacts.expiring(expiring(lonE7, at).record(), at), null));
  }

  /** The match is in the first sweep of the backlog, and the spare in the last. */
  private void assertNoExpiredSpareIsSent(BiFunction<Integer, Long, Write> post) {
    Notifier notifier = follow();
    Subscription search = bazaar.subscribe(/* existing= */ false);
    long expiry = bazaar.world.wallMillis() + 20_000;
    bazaar.write(post.apply(1, expiry - 1));
    for (int first = 3; first < STOCK; first += 1000) {
      bazaar.write(Bazaar.each(first, first + 999, i -> post.apply(i, expiry)));
    }
    bazaar.write(post.apply(2, expiry + 1));
    bazaar.write(Bazaar.lamp(1000));
    CheckedStream watch = watch(search);
    cluster.all(Role.STORE).forEach(node -> cluster.machine(node).kill());
    bazaar.world.runFor(30_000);
    bazaar.delay(Role.STORE, Role.LOG, 700);
    cluster.all().forEach(cluster::start);
    bazaar.await("the sweep", () -> bazaar.feed.liveAt("old-2", bazaar.feed.end()).isEmpty());
    long end = bazaar.feed.end();
    bazaar.await("progress", () -> Math.min(watch.progress(), notifier.progress()) >= end);

    // The first match in its time, and the lamp.
    assertThat(List.of(watch.matchesSent(), notifier.matchesTold()))
        .as("matches that the watch and the changes were sent")
        .containsExactly(2, 2);
  }

  @Test
  void aMatchersFastClockDelaysNoLiveSpareForLong() {
    Subscription search = bazaar.subscribe(/* existing= */ false);
    bazaar.write(Bazaar.lamp(0));
    bazaar.write(expiring(1, bazaar.world.wallMillis() + 600_000));
    List<NodeSpec> holders = bazaar.holders(search);
    bazaar.cut(holders.subList(1, holders.size()), Role.GATEWAY);
    cluster.machine(holders.getFirst()).jumpWallClock(3_600_000);
    CheckedStream watch = watch(search);
    long end = bazaar.write(Bazaar.withdrawal(0));
    bazaar.world.runFor(Recovery.FRESH_MILLIS);

    assertThat(watch.progress()).isGreaterThanOrEqualTo(end);
  }

  @Test
  @KnownBug(
      value = "a matcher that restarts takes all its matches to have entered then",
      failsWith = "[matches that a new watch was sent]")
  void aRestartHoldsBackNoMatchThatMovedUpInTime() {
    Subscription search = bazaar.subscribe(/* existing= */ false);
    bazaar.write(Bazaar.lamp(0));
    bazaar.write(expiring(1, bazaar.world.wallMillis() + 15_000));
    bazaar.write(Bazaar.withdrawal(0));
    bazaar.awaitCheckpoints(search);
    cluster.all(Role.STORE).forEach(node -> cluster.machine(node).kill());
    bazaar.world.runFor(20_000);
    cluster.all(Role.MATCHER).forEach(node -> cluster.machine(node).kill());
    cluster.all(Role.MATCHER).forEach(cluster::start);
    CheckedStream watch = open(search);
    bazaar.world.runFor(10_000);

    assertThat(bazaar.result(search)).hasSize(1);
    assertThat(watch.matchesSent()).as("matches that a new watch was sent").isOne();
  }

  private Notifier follow() {
    var notifier =
        new Notifier(cluster, bazaar.feed, trace, new Dice(new SplittableRandom(1)), Part.WHOLE);
    notifier.setFickle(false);
    bazaar.world.runFor(1000);
    return notifier;
  }

  private CheckedStream watch(Subscription search) {
    CheckedStream sink = open(search);
    bazaar.await("progress", () -> sink.progress() > 0);
    return sink;
  }

  private CheckedStream open(Subscription search) {
    var sink = new CheckedStream(bazaar.feed, trace, List.of(search), /* delta= */ true, 0);
    var request = new Watching(List.of(search.key), bazaar.feed.end(), 0, /* delta= */ true, 50);
    cluster.watch(bazaar.gateway, request, sink, _ -> {});
    return sink;
  }

  @Test
  void aPostThatComesExpiredLeavesInItsOwnTickAndStillReplacesTheLiveOne() {
    Subscription search = bazaar.subscribe(/* existing= */ false);
    long far = bazaar.write(Bazaar.lamp(1000));
    long past = bazaar.world.wallMillis() - 1000;
    byte[] id = "old-2".getBytes(UTF_8);
    bazaar.write(expiring(2, PostFacts.NEVER));

    for (Write write :
        List.of(Write.draft(id, expiring(2, past).record(), null, id), expiring(1, past))) {
      long position = bazaar.write(write);

      assertThat(Records.kind(bazaar.feed.record(bazaar.feed.end()), 0)).isEqualTo(Records.REMOVE);
      assertThat(((ReadOutcome.Found) bazaar.read(search, position)).matches())
          .extracting(SharedPost::position)
          .containsExactly(far);
    }
  }

  @Test
  void soDoesOneThatHasOnlyJustExpired() {
    bazaar.delay(Role.GATEWAY, Role.LOG, 100);
    bazaar.world.runFor(10_000);

    bazaar.write(expiring(1, bazaar.world.wallMillis() - 20));

    assertThat(Records.kind(bazaar.feed.record(bazaar.feed.end()), 0))
        .as("the kind of the tick's last record")
        .isEqualTo(Records.REMOVE);
  }

  /** The gateway's clock is wrong by too little to be corrected. */
  @Test
  void aFastGatewayRemovesNoPostEarlyForThat() {
    cluster.machine(bazaar.gateway).jumpWallClock(800);
    bazaar.world.runFor(10_000);
    long expiry = bazaar.world.wallMillis() + 500;

    bazaar.write(expiring(1, expiry));

    assertThat(bazaar.feed.wallMillis()).isGreaterThanOrEqualTo(expiry);
  }

  @Test
  void aPostThatReusesALiveIdNeverShowsBesideTheOldOne() {
    byte[] two =
        Records.subscribe(
            0, 0, 2, "lamp".getBytes(UTF_8), SubscribeFacts.plain(1, false, 1), new byte[4]);
    Subscription search = bazaar.feed.subscription(bazaar.write(new Write(two, null)));
    bazaar.write(expiring(1, PostFacts.NEVER));
    bazaar.delay(Role.STORE, Role.LOG, 400);

    long again = bazaar.write(expiring(1, PostFacts.NEVER));

    assertThat(bazaar.result(search)).as("the versions in the result").containsExactly(again);
  }

  @Test
  void whileTheStoreIsDownItIsRefusedAndANewIdIsNot() {
    byte[] id = {'1'};
    bazaar.write(Write.draft(id, Bazaar.lamp(1).record(), null, id));
    long lamp = bazaar.write(Bazaar.lamp(2));
    cluster.all(Role.STORE).forEach(node -> cluster.machine(node).kill());

    // The first finds the shard silent, and the last has no retry key.
    for (Write again :
        List.of(Bazaar.lamp(1), Bazaar.lamp(1), new Write(Bazaar.lamp(2).record(), null))) {
      List<Outcome> outcomes = new ArrayList<>();
      cluster.call(bazaar.gateway, node -> node.write(List.of(again), outcomes::addAll));
      bazaar.await("the answer", () -> !outcomes.isEmpty());

      assertThat(outcomes.getFirst().status()).isEqualTo(Outcome.Status.NO_STORE);
    }
    assertThat(bazaar.write(Bazaar.lamp(2))).as("a retry").isEqualTo(lamp);
    bazaar.write(Bazaar.lamp(3));
    assertThat(bazaar.feed.liveAt("1", bazaar.feed.end())).hasSize(1);
  }

  @Test
  void aPostThatReusesALiveIdCountsAsAnEdit() {
    bazaar.write(expiring(1, PostFacts.NEVER));

    long again = bazaar.write(expiring(1, PostFacts.NEVER));

    assertThat(PostFacts.of(bazaar.feed.record(again), 0).replaces())
        .as("the mark of a replacement")
        .isTrue();
  }

  private List<Long> filled() {
    return LongStream.rangeClosed(1, bazaar.feed.end())
        .mapToObj(bazaar.feed::record)
        .filter(record -> Records.kind(record, 0) == Records.FILL)
        .flatMap(record -> Fill.read(record, 0, record.length).posts().stream())
        .filter(post -> !post.isStruck())
        .map(Fill.Post::position)
        .toList();
  }

  private static Write expiring(int lonE7, long atMillis) {
    byte[] body = Traffic.bodyWithId("old-" + lonE7, new byte[4]);
    var facts =
        new PostFacts(false, atMillis, Instant.ofEpochMilli(atMillis).toString(), List.of());
    return new Write(Records.post(0, lonE7, "lamp".getBytes(UTF_8), facts, body), null);
  }
}
