package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.delivery.Watching;
import org.nearwatch.feed.Write;

/** While one result or another always waits for the store, progress keeps coming, and is true. */
class OverlappingWaitsTest {
  private static final int WATCHED = 40;
  private static final int STEP_MILLIS = 50;
  private static final int STEPS = 160;

  private final Bazaar bazaar = new Bazaar();
  private final Trace trace = new Trace(bazaar.world);

  @Test
  void onAWatchAndOnTheChangesWhilePostsKeepLeaving() {
    Notifier notifier = follow();
    CheckedStream watch = watchStock();

    long lag = worstLagMillis(this::sell, () -> Math.min(watch.progress(), notifier.progress()));

    assertThat(lag).isLessThanOrEqualTo(Recovery.FRESH_MILLIS);
  }

  @Test
  void onTheChangesWhileNewcomersKeepComing() {
    Notifier notifier = follow();
    bazaar.write(Bazaar.lamp(1));
    bazaar.delay(Role.STORE, Role.MATCHER, 100);

    long lag = worstLagMillis(step -> List.of(Bazaar.search(step, true)), notifier::progress);

    assertThat(lag).isLessThanOrEqualTo(Recovery.FRESH_MILLIS);
  }

  @Test
  void soItDoesIfTheirQuestionsAreCostly() {
    Notifier notifier = follow();
    CostlyFillsTest.hideARedLamp(bazaar);
    bazaar.delay(Role.STORE, Role.MATCHER, 100);

    long lag = worstLagMillis(_ -> List.of(CostlyFillsTest.searchForIt()), notifier::progress);

    assertThat(lag).isLessThanOrEqualTo(Recovery.FRESH_MILLIS);
  }

  @Test
  void aResumeFromInsideAWaitRepeatsNoResult() {
    CheckedStream watch = watchStock();
    worstLagMillis(this::sell, watch::progress);

    CheckedStream resumed = watch.resumed();
    long known = resumed.knownAt();
    bazaar.world.runFor(3000);
    long end = bazaar.feed.end();

    open(resumed);

    List<Subscription> unchanged =
        resumed.unended().stream()
            .filter(each -> Arrays.equals(each.resultAt(known), each.resultAt(end)))
            .toList();
    assertThat(unchanged).anyMatch(each -> each.wasFilledBetween(known, end));
    assertThat(unchanged)
        .as("those whose repeat the checker would excuse")
        .anyMatch(each -> new Replay(bazaar.feed, each).isShortAt(known))
        .noneMatch(each -> new Replay(bazaar.feed, each).isShortAt(end));
    assertThat(resumed.matchesSent()).isEqualTo(WATCHED - unchanged.size());
  }

  @Test
  void aStoreThatIsCutOffDelaysNoOtherChange() {
    Notifier notifier = follow();
    bazaar.subscribe(/* existing= */ false);
    bazaar.cut(bazaar.cluster.all(Role.MATCHER), Role.STORE);
    bazaar.write(Bazaar.each(0, 999, n -> search("rare" + n, true)));
    bazaar.world.runFor(5000);

    for (int lamps = 1; lamps <= 10; lamps++) {
      bazaar.write(Bazaar.lamp(100 - lamps));
      bazaar.world.runFor(Recovery.FRESH_MILLIS);
      assertThat(notifier.matchesTold()).isEqualTo(lamps);
    }
  }

  /** A crowd of newcomers that nobody watches, while the stock of the watched goes on leaving. */
  @Test
  void onAWatchBehindABacklogOfFills() {
    CheckedStream watch = watchStock();
    bazaar.cut(bazaar.cluster.all(Role.MATCHER), Role.STORE);
    for (int from = 0; from < 60_000; from += 2000) {
      bazaar.cluster.log.append(Bazaar.each(from, from + 1999, n -> search("rare" + n, true)));
    }
    bazaar.join(bazaar.cluster.all(Role.MATCHER), Role.STORE);
    bazaar.delay(Role.STORE, Role.MATCHER, 200);
    bazaar.world.runFor(2000);

    long lag = worstLagMillis(this::sell, watch::progress);

    assertThat(bazaar.cluster.all(Role.MATCHER))
        .as("the backlog has lasted")
        .anyMatch(each -> bazaar.cluster.status(each).figures().get("refills_queued") > 1000);
    assertThat(lag).as("the lag behind the backlog").isLessThanOrEqualTo(Recovery.FRESH_MILLIS);
  }

  /** A refill writes twice, so each wait lasts over a second, though the store is idle. */
  @Test
  void onAWatchAndOnTheChangesWhoseFillsAreLateForTheLog() {
    Notifier notifier = follow();
    CheckedStream watch = watchStock();
    bazaar.delay(Role.MATCHER, Role.LOG, 500);

    long lag = worstLagMillis(this::sell, () -> Math.min(watch.progress(), notifier.progress()));

    assertThat(bazaar.cluster.all(Role.MATCHER))
        .anyMatch(each -> bazaar.cluster.status(each).figures().get("short_wait_millis") > 1000);
    assertThat(lag).isLessThanOrEqualTo(Recovery.FRESH_MILLIS);
  }

  /** The progress that it resumes from has passed waits, and fills are still late. */
  @Test
  void aResumeRepeatsNoResultThoughFillsAreLate() {
    CheckedStream watch = watchStock();
    bazaar.delay(Role.MATCHER, Role.LOG, 500);
    worstLagMillis(this::sell, watch::progress);
    CheckedStream resumed = watch.resumed();
    bazaar.world.runFor(3000);
    long end = bazaar.feed.end();
    bazaar.delay(Role.MATCHER, Role.LOG, 1500);
    bazaar.write(search("newcomer", true));
    bazaar.await("a late fill", () -> bazaar.cluster.total("short_wait_millis") > 2 * 1000);

    long known = resumed.knownAt();
    open(resumed);

    long changed =
        resumed.unended().stream()
            .filter(each -> !Arrays.equals(each.resultAt(known), each.resultAt(end)))
            .count();
    assertThat(resumed.unended()).anyMatch(each -> new Replay(bazaar.feed, each).isShortAt(known));
    assertThat(resumed.matchesSent()).isEqualTo(changed);
  }

  private Notifier follow() {
    var notifier =
        new Notifier(
            bazaar.cluster, bazaar.feed, trace, new Dice(new SplittableRandom(1)), Part.WHOLE);
    notifier.setFickle(false);
    bazaar.world.runFor(1000);
    return notifier;
  }

  /** Each result has a match and a spare, and more posts beyond its reach. */
  private CheckedStream watchStock() {
    List<Subscription> watched =
        bazaar.write(Bazaar.each(0, WATCHED - 1, n -> search("item" + n, false))).stream()
            .map(bazaar.feed::subscription)
            .toList();
    bazaar.write(Bazaar.each(0, 2 * (STEPS + WATCHED) - 1, OverlappingWaitsTest::item));
    var sink = new CheckedStream(bazaar.feed, trace, watched, /* delta= */ true, 0);
    open(sink);
    bazaar.delay(Role.STORE, Role.MATCHER, 100);
    return sink;
  }

  private void open(CheckedStream sink) {
    var keys = sink.unended().stream().map(each -> each.key).toList();
    var request = new Watching(keys, bazaar.feed.end(), sink.knownAt(), /* delta= */ true, 50);
    bazaar.cluster.watch(bazaar.gateway, request, sink, _ -> {});
    bazaar.await("progress", () -> sink.progress() > 0);
  }

  private static Write search(String word, boolean existing) {
    var facts = SubscribeFacts.plain(1, existing, 1);
    return new Write(Records.subscribe(0, 0, 1, word.getBytes(UTF_8), facts, new byte[4]), null);
  }

  private static Write item(int number) {
    String id = Integer.toString(number);
    byte[] word = ("item" + number / 2 % WATCHED).getBytes(UTF_8);
    return new Write(
        Records.post(0, 100_000 * number, word, Traffic.bodyWithId(id, new byte[4])),
        id.getBytes(UTF_8));
  }

  /** Takes both posts from the next result. */
  private List<Write> sell(int step) {
    return Bazaar.each(2 * step, 2 * step + 1, Bazaar::withdrawal);
  }

  private long worstLagMillis(IntFunction<List<Write>> writes, LongSupplier progress) {
    long worst = 0;
    for (int step = 0; step < STEPS; step++) {
      List<Write> some = writes.apply(step);
      bazaar.cluster.call(bazaar.gateway, node -> assertThat(node.write(some, _ -> {})).isNull());
      bazaar.world.runFor(STEP_MILLIS);
      worst = Math.max(worst, bazaar.feed.millisPast(progress.getAsLong()));
    }

    return worst;
  }
}
