package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.cluster.Clocks;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.TimeOfDay;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.record.Fill;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.delivery.Watching;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.feed.WriteProtocol;
import org.nearwatch.testkit.KnownBug;

/** A post whose time has passed enters no result. */
class ExpiredPostsTest {
  private static final int STOCK = 30_000;

  private final Bazaar bazaar = new Bazaar(settings -> settings.with(Setting.RETENTION_BYTES, 0));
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
  void norDoesAStoreNodeWithASlowClockNameAnExpiredPost() {
    List<NodeSpec> stores = cluster.all(Role.STORE);
    NodeSpec slow = cluster.named(bazaar.feed.plan().shards().getFirst().stores().getFirst());
    cluster.machine(slow).jumpWallClock(-3_600_000);
    long expiry = bazaar.world.wallMillis() + 2000;
    bazaar.write(Bazaar.each(1, 20, lonE7 -> expiring(lonE7, expiry)));
    long live = bazaar.write(Bazaar.lamp(1000));
    stores.stream().filter(node -> !node.equals(slow)).forEach(n -> cluster.machine(n).kill());
    bazaar.world.runFor(5000);
    Subscription search = bazaar.subscribe(/* existing= */ true);
    bazaar.world.runFor(5000);
    cluster.machine(slow).setWallClockRight();
    bazaar.heal();

    assertThat(bazaar.result(search)).containsExactly(live);
    assertThat(filled()).containsOnly(live);
  }

  @Test
  void aNodeThatHearsTooFewHostsForABoundStillPresumesTheTime() {
    var time = new TimeOfDay(cluster.gateway(bazaar.gateway).loop());
    long now = bazaar.world.wallMillis();
    var heard = cluster.all(Role.LOG).stream().limit(2).map(log -> new Clocks.Reading(log, now));

    time.review(new Clocks(heard.toList()), cluster.all());

    assertThat(time.isKnown() && !time.hasEarliest()).isTrue();
    assertThat(time.presumedMillis()).isEqualTo(now);
  }

  @Test
  void noStreamGainsASpareThatExpiredInAnOutageOfTheStore() {
    assertNoExpiredSpareIsSent(ExpiredPostsTest::expiring);
  }

  @Test
  void norOneWhoseLifetimeEndedThere() {
    assertNoExpiredSpareIsSent(ExpiredPostsTest::living);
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

  /**
   * The store then sweeps nothing, so a matcher that went by its last roster would wait in vain.
   */
  @Test
  void norDoClocksThatGoBackJustAfterAMatcherHasAskedForThem() {
    Subscription search = bazaar.subscribe(/* existing= */ false);
    bazaar.write(Bazaar.lamp(0));
    bazaar.write(expiring(1, bazaar.world.wallMillis() + 2000));
    CheckedStream watch = watch(search);
    stopSweeps();
    bazaar.world.runFor(6000);
    long end = bazaar.write(Bazaar.withdrawal(0));
    bazaar.world.runFor(1500);
    assertThat(watch.progress()).isLessThan(end);

    cluster.all().stream()
        .filter(node -> node.role() != Role.MATCHER)
        .forEach(node -> cluster.machine(node).jumpWallClock(-3_600_000));
    bazaar.world.runFor(3000);

    assertThat(watch.progress()).isGreaterThanOrEqualTo(end);
  }

  /** The first wait makes the pause between rosters long. Two slow clocks then stop the sweeps. */
  @Test
  void norDoClocksThatGoBackAfterAnEarlierWaitHasEnded() {
    Subscription search = bazaar.subscribe(/* existing= */ false);
    bazaar.write(Bazaar.lamp(0));
    bazaar.write(expiring(1, bazaar.world.wallMillis() + 2000));
    CheckedStream watch = watch(search);
    stopSweeps();
    bazaar.world.runFor(6000);
    long first = bazaar.write(Bazaar.withdrawal(0));
    bazaar.world.runFor(9000);
    assertThat(watch.progress()).isLessThan(first);
    resumeSweeps();
    bazaar.await("progress", () -> watch.progress() >= first);
    bazaar.write(Bazaar.lamp(1));
    bazaar.write(expiring(150_000, bazaar.world.wallMillis() + 2000));

    cluster.all(Role.PLANNER).forEach(node -> cluster.machine(node).jumpWallClock(-3_600_000));
    bazaar.world.runFor(5000);
    long end = bazaar.write(Bazaar.withdrawal(1));
    bazaar.world.runFor(Recovery.FRESH_MILLIS);

    assertThat(watch.progress()).isGreaterThanOrEqualTo(end);
  }

  @Test
  void aRestartHoldsBackNoMatchThatMovedUpInTime() {
    assertRestartHoldsBackNothing(ExpiredPostsTest::expiring, _ -> {});
  }

  @Test
  void norDoesItIfTheLogHasTrimmedThatMove() {
    assertRestartHoldsBackNothing(ExpiredPostsTest::living, bazaar::awaitTrimmed);
  }

  private void assertRestartHoldsBackNothing(
      BiFunction<Integer, Long, Write> post, LongConsumer afterMove) {
    Subscription search = bazaar.subscribe(/* existing= */ false);
    bazaar.write(Bazaar.lamp(0));
    long expiry = bazaar.world.wallMillis() + 60_000;
    bazaar.write(post.apply(1, expiry));
    afterMove.accept(bazaar.write(Bazaar.withdrawal(0)));
    bazaar.awaitCheckpoints(search);
    cluster.all(Role.STORE).forEach(node -> cluster.machine(node).kill());
    bazaar.world.runFor(expiry + 5000 - bazaar.world.wallMillis());
    restartMatchers();
    CheckedStream watch = open(search);
    bazaar.world.runFor(10_000);

    assertThat(bazaar.result(search)).hasSize(1);
    assertThat(watch.matchesSent()).as("matches that a new watch was sent").isOne();
  }

  /** The larger crowd is more than a question can name. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5000})
  void aPostThatIsNeverSweptHoldsBackOnlyItsOwnResults(int crowd) {
    Notifier notifier = follow();
    bazaar.write(Bazaar.each(1, crowd, north -> Bazaar.search(north, /* existing= */ false)));
    byte[] sofa = "sofa".getBytes(UTF_8);
    var facts = SubscribeFacts.plain(1, false, 1);
    bazaar.write(new Write(Records.subscribe(0, 0, 1, sofa, facts, new byte[4]), null));
    bazaar.write(Bazaar.lamp(0));
    long end = bazaar.write(expiring(1, bazaar.world.wallMillis() + 5000));
    bazaar.write(Bazaar.lamp(1000));
    bazaar.await("progress", () -> notifier.progress() >= end);
    stopSweeps();
    bazaar.world.runFor(10_000);
    long moved = bazaar.write(Bazaar.withdrawal(0));
    bazaar.world.runFor(1000);
    restartMatchers();

    bazaar.write(new Write(Records.post(0, 0, sofa, new byte[4]), null));
    bazaar.await("the sofa", () -> notifier.matchesTold() > crowd);
    bazaar.world.runFor(3000);

    assertThat(notifier.matchesTold()).isEqualTo(crowd + 1);
    assertThat(notifier.progress()).isLessThan(moved);
    byte[] id = "old-1".getBytes(UTF_8);
    long gone = bazaar.write(Write.draft(id, null, null, id));
    bazaar.await("progress", () -> notifier.progress() >= gone);
    assertThat(notifier.matchesTold()).isEqualTo(2 * crowd + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPostThatFindsItsIdsLastOverdueIsNewThoughNothingHasSweptThat(boolean isPut) {
    byte[] id = "old-1".getBytes(UTF_8);
    long old = bazaar.write(expiring(1, bazaar.world.wallMillis() + 5000));
    stopSweeps();
    bazaar.world.runFor(15_000);
    Write again = expiring(1, bazaar.world.wallMillis() + 600_000);

    Write write = isPut ? Write.draft(id, again.record(), null, id) : again;
    Outcome outcome = bazaar.outcomes(List.of(write)).getFirst();

    assertThat(outcome.effect()).isEqualTo(isPut ? new Edit.Effect(true, 0) : null);
    List<Listing> live = bazaar.feed.liveAt("old-1", bazaar.feed.end());
    assertThat(live).singleElement().matches(post -> !PostFacts.replaces(post.record, 0), "new");
    assertThat(Removal.reason(bazaar.feed.record(bazaar.feed.post(old).removedAt), 0))
        .isEqualTo(Removal.Reason.EXPIRED);
  }

  @Test
  void aChangeDoesNotBringBackAnOverdueSearchThatNothingHasSwept() {
    Subscription search = bazaar.subscribe(/* existing= */ true);
    byte[] lasting = search.searchAt(bazaar.feed.end()).record;
    Write brief =
        change(search, SubscribeFacts.expiring(lasting, bazaar.world.wallMillis() + 5000));
    bazaar.write(brief);
    stopSweeps();
    bazaar.world.runFor(15_000);
    assertThat(search.hasEndedBy(bazaar.feed.end())).isFalse();

    List<Outcome> outcomes = new ArrayList<>();
    cluster.call(
        bazaar.gateway,
        node ->
            assertThat(node.write(List.of(change(search, lasting)), outcomes::addAll)).isNull());
    bazaar.await("the answer", () -> !outcomes.isEmpty());

    assertThat(outcomes.getFirst().status()).isEqualTo(Outcome.Status.ENDED);
    bazaar.await("its end", () -> search.hasEndedBy(bazaar.feed.end()));
    assertThat(bazaar.outcomes(List.of(brief)).getFirst().isInFeed()).as("a retry").isTrue();
  }

  private static Write change(Subscription search, byte[] next) {
    byte[] key = Long.toString(SubscribeFacts.expiresAtMillis(next, 0)).getBytes(UTF_8);
    return Write.draftOfSearch(Revision.of(search.key, next), key, next);
  }

  /** No store node finds a leader to write to any more. */
  private void stopSweeps() {
    byte[] notLeading = {(byte) WriteProtocol.Reply.NOT_LEADING.ordinal()};
    for (String service : List.of("feed-write", "feed-detour")) {
      bazaar
          .world
          .network()
          .tap(service, () -> (_, to, message) -> isStore(to) ? notLeading : message);
    }
    cluster.all(Role.STORE).forEach(node -> cluster.machine(node).kill());
    cluster.all(Role.STORE).forEach(cluster::start);
  }

  private boolean isStore(Address address) {
    return cluster.all(Role.STORE).stream().anyMatch(node -> node.address().equals(address));
  }

  @Test
  void aRenewedPostMovesUpAtOnceAndAnOutageOfTheStoreDoesNotHoldItBack() {
    Notifier notifier = follow();
    Subscription search = searchWithRenewedSpare(3000, 600_000);
    long end = bazaar.write(Bazaar.withdrawal(0));
    bazaar.world.runFor(Recovery.FRESH_MILLIS);
    assertThat(notifier.progress()).isGreaterThanOrEqualTo(end);

    cluster.all(Role.STORE).forEach(node -> cluster.machine(node).kill());
    bazaar.world.runFor(10_000);

    assertThat(watch(search).matchesSent()).isOne();
  }

  @Test
  void aMatchersSlowClockLetsNoExpiredSpareInAndHoldsNoRenewedOne() {
    Notifier notifier = follow();
    Subscription search = searchWithRenewedSpare(3000, 20_000);
    List<NodeSpec> holders = bazaar.holders(search);
    holders.subList(1, holders.size()).forEach(node -> cluster.machine(node).kill());
    cluster.machine(holders.getFirst()).jumpWallClock(-3_600_000);
    bazaar.write(Bazaar.withdrawal(0));
    bazaar.world.runFor(Recovery.FRESH_MILLIS);
    assertThat(notifier.matchesTold()).as("lamp 0 and the renewed one").isEqualTo(2);
    bazaar.write(expiring(150_000, bazaar.world.wallMillis() + 1000));
    stopSweeps();
    bazaar.world.runFor(4000);

    bazaar.write(Bazaar.withdrawal(1));
    bazaar.world.runFor(3000);

    assertThat(notifier.matchesTold()).isEqualTo(2);
  }

  @Test
  void oneWhoseRenewedLifetimeHasEndedDoesNot() {
    assertRenewedSpareIsHeld(3000, 20_000);
  }

  @Test
  void norDoesOneWhoseRenewalShortenedIt() {
    assertRenewedSpareIsHeld(600_000, 20_000);
  }

  private void assertRenewedSpareIsHeld(long firstMillis, long renewedMillis) {
    Notifier notifier = follow();
    searchWithRenewedSpare(firstMillis, renewedMillis);
    stopSweeps();
    bazaar.world.runFor(renewedMillis);

    bazaar.write(Bazaar.withdrawal(0));
    bazaar.world.runFor(5000);

    assertThat(notifier.matchesTold()).as("matches that the changes were sent").isOne();
  }

  @Test
  @KnownBug(
      value = "only the store knows of renewals, and a restart forgets what it had said",
      failsWith = "[matches that a new watch was sent]")
  void aRestartHoldsBackNoRenewedPost() {
    Subscription search = searchWithRenewedSpare(3000, 600_000);
    bazaar.write(Bazaar.withdrawal(0));
    bazaar.awaitCheckpoints(search);
    cluster.all(Role.STORE).forEach(node -> cluster.machine(node).kill());
    restartMatchers();
    CheckedStream watch = open(search);
    bazaar.world.runFor(10_000);

    assertThat(watch.matchesSent()).as("matches that a new watch was sent").isOne();
  }

  /** Its match is lamp 0. Both lifetimes count from now, and ten seconds of them pass. */
  private Subscription searchWithRenewedSpare(long firstMillis, long renewedMillis) {
    Subscription search = bazaar.subscribe(/* existing= */ false);
    bazaar.write(Bazaar.lamp(0));
    byte[] id = {'1'};
    long now = bazaar.world.wallMillis();
    for (long millis : List.of(firstMillis, renewedMillis)) {
      byte[] post = PostFacts.expiring(Bazaar.lamp(1).record(), now + millis);
      bazaar.write(Write.draft(id, post, null, id));
    }
    bazaar.write(Bazaar.lamp(1000));
    bazaar.world.runFor(10_000);
    return search;
  }

  private void resumeSweeps() {
    for (String service : List.of("feed-write", "feed-detour")) {
      bazaar.world.network().tap(service, () -> (_, _, message) -> message);
    }
    cluster.all(Role.STORE).forEach(node -> cluster.machine(node).kill());
    bazaar.heal();
  }

  private void restartMatchers() {
    cluster.all(Role.MATCHER).forEach(node -> cluster.machine(node).kill());
    cluster.all(Role.MATCHER).forEach(cluster::start);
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

      assertThat(RecordKind.of(bazaar.feed.record(bazaar.feed.end()), 0))
          .isEqualTo(RecordKind.REMOVE);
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

    assertThat(RecordKind.of(bazaar.feed.record(bazaar.feed.end()), 0))
        .as("the kind of the tick's last record")
        .isEqualTo(RecordKind.REMOVE);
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
        .filter(record -> RecordKind.FILL.isAt(record, 0))
        .flatMap(record -> Fill.read(record, 0, record.length).posts().stream())
        .filter(post -> !post.isStruck())
        .map(Fill.Post::position)
        .toList();
  }

  /** One whose expiry is the end of the cluster's lifetime. */
  private static Write living(int lonE7, long atMillis) {
    return new Write(PostFacts.expiring(expiring(lonE7, atMillis).record(), atMillis), null);
  }

  private static Write expiring(int lonE7, long atMillis) {
    byte[] body = Traffic.bodyWithId("old-" + lonE7, new byte[4]);
    var facts =
        new PostFacts(false, atMillis, Instant.ofEpochMilli(atMillis).toString(), List.of());
    return new Write(Records.post(0, lonE7, "lamp".getBytes(UTF_8), facts, body), null);
  }
}
