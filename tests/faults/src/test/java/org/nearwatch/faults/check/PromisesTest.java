package org.nearwatch.faults.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.check.Promises.ACKNOWLEDGED_WRITES_SURVIVE;
import static org.nearwatch.faults.check.Promises.ALL_CHANGES_MISS_NOTHING;
import static org.nearwatch.faults.check.Promises.ANSWERS_ARE_AS_DOCUMENTED;
import static org.nearwatch.faults.check.Promises.POSITIONS_NEVER_GO_BACK;
import static org.nearwatch.faults.check.Promises.PROGRESS_HIDES_NO_CHANGE;
import static org.nearwatch.faults.check.Promises.RESULTS_ARE_EXACT;
import static org.nearwatch.faults.check.Promises.RESULTS_ARE_FRESH;
import static org.nearwatch.faults.check.Promises.RETRIES_ARE_STORED_ONCE;
import static org.nearwatch.faults.check.Promises.SERVICE_IS_UNINTERRUPTED;
import static org.nearwatch.faults.check.Promises.SERVICE_RETURNS;
import static org.nearwatch.faults.check.Promises.SUBSCRIPTIONS_END_WHEN_ASKED;
import static org.nearwatch.faults.check.Promises.WRITES_LAND_IN_ORDER;
import static org.nearwatch.faults.history.RunHistory.DEFAULT_FLOOR;

import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.faults.history.ClientWrite;
import org.nearwatch.faults.history.Event;
import org.nearwatch.faults.history.Event.Match;
import org.nearwatch.faults.history.GridPoint;
import org.nearwatch.faults.history.RunHistory;
import org.nearwatch.faults.history.RunHistory.Ack;
import org.nearwatch.faults.history.RunHistory.Stored;

/** A small history worked out by hand, and one planted violation after another. */
class PromisesTest {
  private static final String ID = "s";
  private static final ClientWrite SUBSCRIBE =
      new ClientWrite.Subscribe(
          "key", GridPoint.ofDegrees(0, 180), List.of("bike", "coffee table"), 2);
  private static final ClientWrite.Subscribe ECHO =
      new ClientWrite.Subscribe(
          "", GridPoint.ofDegrees(0, 180), List.of("bike", "coffee table"), 2);
  private static final Match EARLY = match(1, 180, "bike", 0);
  private static final Match FAR = match(3, 178, "Ｃoffée-table", 222_390.2);
  private static final Match NEAR = match(4, -179, "#BIKE", 111_195.1);
  private static final Match TIED = match(5, -179, "bike", 111_195.1);
  private static final Match UNRELATED = match(6, 180, "table coffee bikes", 0);
  private static final long ENDED = 7;
  private static final URI GATEWAY = URI.create("http://localhost:7700");

  /** After the posts, and before the unsubscribe. Write n is sent at 10n ns. */
  private static final long NOW = 65;

  private static final long LATER = 100;

  @Test
  void aResumeOwesExactlyWhatChangedAfterItsKnownPosition() {
    assertThat(keepsResults(5, progress(6))).as("nothing changed").isTrue();
    assertThat(keepsResults(4, delta(5, List.of(4L, 5L), TIED), progress(6))).isTrue();
    assertThat(keepsResults(4, progress(6))).as("a change is missed").isFalse();
    assertThat(keepsResults(3, delta(5, List.of(4L, 5L), TIED))).as("a body is missed").isFalse();
    assertThat(keepsResults(4, delta(5, List.of(4L, 5L), NEAR, TIED))).as("one too many").isFalse();
    assertThat(keepsResults(5, result(6, NEAR, TIED))).as("no news").isFalse();
  }

  @Test
  void onlyTheRebuildOfItsOwnGroupExcusesARepeatedResult() {
    assertThat(mayRepeatAfterRebuild(5, 90, 180)).as("its group").isTrue();
    assertThat(mayRepeatAfterRebuild(5, 0, 90)).as("another group").isFalse();
    assertThat(mayRepeatAfterRebuild(4, 90, 180)).as("before the known position").isFalse();
  }

  private static boolean mayRepeatAfterRebuild(long position, int west, int east) {
    RunHistory history = trueHistory();
    history.areas.put(
        2, new RunHistory.Area(GridPoint.ofDegrees(-90, west), GridPoint.ofDegrees(90, east)));
    history.rebuilds.add(new RunHistory.Rebuild(position, 2, 3));
    return keepsResults(history, 5, result(6, NEAR, TIED));
  }

  @Test
  void aTrueHistoryKeepsEveryPromise() {
    assertThat(Promises.judge(trueHistory(), List.of(Promises.values())))
        .noneMatch(Verdict::broken)
        .allMatch(verdict -> verdict.checked() > 0);
  }

  @Test
  void aResultThatAnUnacknowledgedPostMayBeInIsNotJudged() {
    RunHistory history = trueHistory();
    Match unknown = match(5, 180, "bike", 0);
    history.pending.add(unknown.post());
    read(history, DEFAULT_FLOOR, 6, unknown, NEAR);
    assertThat(Promises.judge(history, List.of(RESULTS_ARE_EXACT))).noneMatch(Verdict::broken);
  }

  @Test
  void aWaitCountsAgainstHealthUntilItsOwnGatewayWasLastAsked() {
    long second = 1_000_000_000L;
    RunHistory history = trueWrites(UNRELATED);
    watch(history, 1, result(6, NEAR, TIED), new Event.End(9 * second, ENDED, ID, "unsubscribed"));
    history.healthy.add(new RunHistory.Healthy(URI.create("http://other"), 7 * second, 8 * second));
    history.healthy.add(new RunHistory.Healthy(GATEWAY, 8 * second, 10 * second));
    assertThat(ServicePromises.lagsWhileHealthy(history)).isEmpty();

    history.healthy.add(new RunHistory.Healthy(GATEWAY, 3 * second, 4 * second));

    assertThat(ServicePromises.lagsWhileHealthy(history))
        .containsExactly(new ServicePromises.Wait(10 * ENDED + 1, 3 * second));
  }

  @Test
  void breaksAreListedOnceForEachSpell() {
    RunHistory history = trueHistory();
    for (long nanos : new long[] {30_000_000_000L, LATER, 2 * LATER}) {
      history.streams.add(
          new RunHistory.Stream(GATEWAY, List.of(ID), NOW, nanos, 1, 0, List.of(), true));
    }
    assertThat(Promises.breaks(history).get(GATEWAY))
        .containsExactly(history.timeOfDay(LATER), history.timeOfDay(30_000_000_000L));
  }

  @TestFactory
  Stream<DynamicTest> plantedViolationsOfWritesAreCaught() {
    ClientWrite other = match(9, 0, "other", 0).post();
    ClientWrite another = match(10, 0, "another", 0).post();
    return Stream.of(
        caught(
            "a hole in the feed",
            ACKNOWLEDGED_WRITES_SURVIVE,
            history -> history.feed.forEach(page -> page.writes().remove(3))),
        caught(
            "a position given out twice",
            ACKNOWLEDGED_WRITES_SURVIVE,
            history -> {
              history.feed.clear();
              history.acks.add(new Ack(other, 0, LATER, 9, "p9", 4, false));
            }),
        caught(
            "a repeat stored anew",
            RETRIES_ARE_STORED_ONCE,
            history -> history.acks.add(new Ack(NEAR.post(), LATER, LATER, 9, "p4", 9, false))),
        caught(
            "a post twice in the feed",
            RETRIES_ARE_STORED_ONCE,
            history ->
                history.feed.forEach(page -> page.writes().add(new Stored(9, "p4", NEAR.post())))),
        caught(
            "a write stored by an attempt that got 429",
            RETRIES_ARE_STORED_ONCE,
            history -> history.acks.add(new Ack(other, LATER, LATER, 9, "p9", 9, true))),
        caught("a conflict let in", RETRIES_ARE_STORED_ONCE, history -> history.conflicts.add(201)),
        caught(
            "a write before an acknowledged one",
            WRITES_LAND_IN_ORDER,
            history -> history.acks.add(new Ack(other, LATER, LATER, 9, "p9", 6, false))),
        caught(
            "a batch out of order",
            WRITES_LAND_IN_ORDER,
            history -> {
              history.acks.add(new Ack(other, LATER, LATER, 9, "p9", 10, false));
              history.acks.add(new Ack(another, LATER, LATER, 9, "p10", 9, false));
            }),
        caught(
            "one id for two subscribes",
            ACKNOWLEDGED_WRITES_SURVIVE,
            history -> {
              history.feed.clear();
              history.acks.add(new Ack(ECHO, LATER, LATER, 9, ID, 9, false));
            }),
        caught(
            "a feed out of order",
            WRITES_LAND_IN_ORDER,
            history -> history.feed.forEach(page -> Collections.swap(page.writes(), 2, 3))),
        caught(
            "a post answered with another's id",
            ANSWERS_ARE_AS_DOCUMENTED,
            history -> history.acks.add(new Ack(other, LATER, LATER, 9, "p4", 9, false))),
        caught(
            "a position that JavaScript cannot hold",
            ANSWERS_ARE_AS_DOCUMENTED,
            history -> history.acks.add(new Ack(other, LATER, LATER, 9, "p9", 1L << 53, false))),
        caught(
            "a read refused", SERVICE_IS_UNINTERRUPTED, history -> history.failedReads.add("503")),
        caught("a write never taken", SERVICE_RETURNS, history -> history.pending.add(other)),
        caught("a subscription never shown", SERVICE_RETURNS, history -> history.streams.clear()),
        caught("a 500", ANSWERS_ARE_AS_DOCUMENTED, history -> history.surprises.add("500")),
        caught(
            "a 503",
            SERVICE_IS_UNINTERRUPTED,
            history -> history.failedWrites.add(new RunHistory.FailedWrite(0, 503, "no leader"))));
  }

  @TestFactory
  Stream<DynamicTest> plantedWrongResultsAreCaught() {
    Match reworded = match(4, -179, "bike", NEAR.meters());
    Match misplaced = new Match(NEAR.post(), 4, NEAR.meters() + 0.1);
    var otherK = new ClientWrite.Subscribe("", ECHO.location(), ECHO.keywords(), 3);
    var twin = new ClientWrite.Subscribe("twin", ECHO.location(), ECHO.keywords(), 2);
    return Stream.of(
        caught("a result before its subscribe", RESULTS_ARE_EXACT, h -> read(h, 1, 1)),
        caught(
            "another since",
            RESULTS_ARE_EXACT,
            h -> h.reads.add(new RunHistory.Read(ID, NOW, 1, 1, ECHO, result(3, FAR)))),
        caught(
            "another k",
            RESULTS_ARE_EXACT,
            h -> h.reads.add(new RunHistory.Read(ID, NOW, 1, 2, otherK, result(3, FAR)))),
        caught(
            "another subscription's result",
            RESULTS_ARE_EXACT,
            h -> {
              h.acks.add(new Ack(twin, LATER, LATER, 9, "t", 9, false));
              h.reads.add(new RunHistory.Read("t", NOW, 1, 9, ECHO, result(3, FAR)));
            }),
        caught("a missed post", RESULTS_ARE_EXACT, h -> read(h, 1, 4, FAR)),
        caught("a post from the future", RESULTS_ARE_EXACT, h -> read(h, 1, 3, NEAR, FAR)),
        caught("a post before the subscribe", RESULTS_ARE_EXACT, h -> read(h, 1, 3, EARLY, FAR)),
        caught("a post with no keyword", RESULTS_ARE_EXACT, h -> read(h, 1, 6, UNRELATED, NEAR)),
        caught("the later of a tie first", RESULTS_ARE_EXACT, h -> read(h, 1, 5, TIED, NEAR)),
        caught("more than k", RESULTS_ARE_EXACT, h -> read(h, 1, 5, NEAR, TIED, FAR)),
        caught("another body", RESULTS_ARE_EXACT, h -> read(h, 1, 4, reworded, FAR)),
        caught("a wrong distance", RESULTS_ARE_EXACT, h -> read(h, 1, 4, misplaced, FAR)),
        caught(
            "a delta that lacks a body",
            RESULTS_ARE_EXACT,
            h -> watch(h, 1, delta(4, List.of(4L, 3L), NEAR))),
        caught(
            "a delta that repeats a body",
            RESULTS_ARE_EXACT,
            h -> watch(h, 1, delta(3, List.of(3L), FAR), delta(4, List.of(4L, 3L), NEAR, FAR))));
  }

  /** The post lies on the pin, so it belongs first in the result if it mentions "coffee table". */
  @ParameterizedTest
  @CsvSource({
    "a COFFEE-table, '', true",
    "coffee coffee table, '', true",
    "table coffee cup and coffee table, '', true",
    "sofa, oak coffee table, true",
    "table coffee, '', false",
    "coffee on a table, '', false",
    "coffee tables, '', false",
    "coffee, table, false"
  })
  void aWrongPhraseAndAMissedOneAreCaught(String text, String keyword, boolean mentions) {
    List<String> keywords = keyword.isEmpty() ? List.of() : List.of(keyword);
    var post = new Match(new ClientWrite.Post("p6", ECHO.location(), text, keywords, 0), 6, 0);
    assertThat(isExact(post, post, NEAR)).as("with the post").isEqualTo(mentions);
    assertThat(isExact(post, NEAR, TIED)).as("without it").isEqualTo(!mentions);
  }

  private static boolean isExact(Match lastPost, Match... result) {
    RunHistory history = trueWrites(lastPost);
    read(history, DEFAULT_FLOOR, 6, result);
    return !Promises.judge(history, List.of(RESULTS_ARE_EXACT)).getFirst().broken();
  }

  @TestFactory
  Stream<DynamicTest> plantedViolationsOfPositionsAreCaught() {
    Event last = result(6, NEAR, TIED);
    Event end = new Event.End(LATER, ENDED, ID, "unsubscribed");
    return Stream.of(
        caught("progress first", PROGRESS_HIDES_NO_CHANGE, h -> watch(h, 1, progress(2))),
        caught(
            "progress past a change",
            PROGRESS_HIDES_NO_CHANGE,
            h -> watch(h, 1, result(3, FAR), progress(4))),
        caught(
            "progress past the end",
            PROGRESS_HIDES_NO_CHANGE,
            h -> watch(h, 1, last, progress(ENDED))),
        caught("a stale read", POSITIONS_NEVER_GO_BACK, h -> read(h, DEFAULT_FLOOR, 5, NEAR, TIED)),
        caught("a read below its floor", POSITIONS_NEVER_GO_BACK, h -> read(h, 4, 3, FAR)),
        caught(
            "a stale start", POSITIONS_NEVER_GO_BACK, h -> watch(h, DEFAULT_FLOOR, result(3, FAR))),
        caught("a stream going back", POSITIONS_NEVER_GO_BACK, h -> watch(h, 1, last, progress(5))),
        caught(
            "gone too soon",
            SUBSCRIPTIONS_END_WHEN_ASKED,
            h -> h.gone.add(new RunHistory.Gone(ID, NOW))),
        caught("read when gone", SUBSCRIPTIONS_END_WHEN_ASKED, h -> read(h, 1, ENDED, NEAR, TIED)),
        caught("an event after the end", SUBSCRIPTIONS_END_WHEN_ASKED, h -> watch(h, 1, end, last)),
        caught(
            "a known id called unknown",
            SUBSCRIPTIONS_END_WHEN_ASKED,
            h -> watch(h, 1, new Event.End(LATER, ENDED, ID, "unknown"))),
        caught(
            "an end before the unsubscribe's position",
            SUBSCRIPTIONS_END_WHEN_ASKED,
            h -> watch(h, 1, new Event.End(LATER, 6, ID, "unsubscribed"))),
        caught(
            "an event 2.1 s late",
            RESULTS_ARE_FRESH,
            h -> watch(h, 1, last, new Event.End(2_100_000_000L, ENDED, ID, "unsubscribed"))),
        caught(
            "a stream silent for 2.1 s",
            RESULTS_ARE_FRESH,
            h ->
                h.streams.add(
                    new RunHistory.Stream(
                        GATEWAY, List.of(ID), NOW, 2_100_000_000L, 1, 0, List.of(last), false))),
        caught(
            "a wait of 2.1 s that a new connection ended",
            RESULTS_ARE_FRESH,
            h ->
                h.silences.add(
                    new RunHistory.Silence(GATEWAY, NOW, 6, LATER, 2_100_000_000L, false))),
        caught(
            "a healthy gateway's silent stream",
            ANSWERS_ARE_AS_DOCUMENTED,
            h -> h.silences.add(new RunHistory.Silence(GATEWAY, NOW, 6, LATER, LATER, true))),
        caught(
            "a broken stream",
            SERVICE_IS_UNINTERRUPTED,
            h ->
                h.streams.add(
                    new RunHistory.Stream(
                        GATEWAY, List.of(ID), NOW, LATER, 1, 0, List.of(last), true))));
  }

  @TestFactory
  Stream<DynamicTest> plantedViolationsOfAllChangesAreCaught() {
    Match reworded = match(4, -179, "bike", NEAR.meters());
    Promises all = ALL_CHANGES_MISS_NOTHING;
    return Stream.of(
        caught("a match that only another connection sent", all, h -> follow(h, 3, progress(4))),
        caught("a body left out", all, h -> follow(h, 2, delta(4, List.of(4L, 3L), NEAR))),
        caught("another body", all, h -> follow(h, 3, delta(4, List.of(4L, 3L), reworded))),
        caught("a wrong order", all, h -> follow(h, 3, delta(4, List.of(3L, 4L), NEAR))),
        caught("a match too many", all, h -> follow(h, 4, delta(5, List.of(4L, 5L, 3L), TIED))),
        caught("going back", all, h -> follow(h, 5, progress(6), progress(5))),
        caught(
            "a subscription in no part",
            all,
            h -> {
              h.changes.clear();
              follow(h, 0, progress(6));
              h.acks.removeIf(ack -> ack.position() == ENDED);
            }),
        caught(
            "a part that stops",
            all,
            h -> h.changes.add(new RunHistory.Changes(1, 0, List.of(progress(6))))));
  }

  private static void follow(RunHistory history, long after, Event... events) {
    history.changes.add(new RunHistory.Changes(0, after, List.of(events)));
  }

  private static DynamicTest caught(String name, Promises promise, Consumer<RunHistory> plant) {
    return DynamicTest.dynamicTest(
        name,
        () -> {
          RunHistory history = trueHistory();
          plant.accept(history);
          assertThat(Promises.judge(history, List.of(promise)).getFirst().broken()).isTrue();
        });
  }

  private static RunHistory trueWrites(Match lastPost) {
    RunHistory history = new RunHistory();
    List<Stored> feed = new ArrayList<>();
    feed.add(stored(EARLY));
    feed.add(new Stored(2, ID, SUBSCRIBE));
    Stream.of(FAR, NEAR, TIED, lastPost).map(PromisesTest::stored).forEach(feed::add);
    feed.add(new Stored(ENDED, ID, new ClientWrite.Unsubscribe(ID)));
    for (Stored stored : feed) {
      long n = stored.position();
      history.acks.add(new Ack(stored.write(), 10 * n, 10 * n + 1, n, stored.id(), n, false));
    }
    history.acks.add(new Ack(NEAR.post(), LATER, LATER, 8, "p4", 4, true));
    history.conflicts.add(409);
    history.feed.add(new RunHistory.FeedPage(0, Long.MAX_VALUE, feed));
    return history;
  }

  private static RunHistory trueHistory() {
    RunHistory history = trueWrites(UNRELATED);
    read(history, 2, 4, NEAR, FAR);
    read(history, DEFAULT_FLOOR, 6, NEAR, TIED);
    history.gone.add(new RunHistory.Gone(ID, LATER));
    watch(
        history,
        3,
        delta(3, List.of(3L), FAR),
        progress(3),
        delta(5, List.of(4L, 5L), NEAR, TIED),
        progress(6),
        new Event.End(LATER, ENDED, ID, "unsubscribed"));
    history.streams.add(
        new RunHistory.Stream(
            GATEWAY, List.of(ID), NOW, LATER, 4, 4, List.of(result(5, NEAR, TIED)), false));
    follow(history, 0, delta(4, List.of(4L, 3L), NEAR, FAR), progress(4));
    follow(history, 4, delta(5, List.of(4L, 5L), TIED), new Event.Progress(LATER, ENDED));
    return history;
  }

  private static Match match(long position, double lon, String text, double meters) {
    var post =
        new ClientWrite.Post("p" + position, GridPoint.ofDegrees(0, lon), text, List.of(), 0);
    return new Match(post, position, meters);
  }

  private static Stored stored(Match match) {
    return new Stored(match.position(), match.post().id(), match.post());
  }

  private static void read(RunHistory history, long floor, long position, Match... matches) {
    history.reads.add(new RunHistory.Read(ID, NOW, floor, 2, ECHO, result(position, matches)));
  }

  private static void watch(RunHistory history, long floor, Event... events) {
    history.streams.add(
        new RunHistory.Stream(GATEWAY, List.of(ID), NOW, LATER, floor, 0, List.of(events), false));
  }

  private static boolean keepsResults(long knownAt, Event... events) {
    return keepsResults(trueHistory(), knownAt, events);
  }

  private static boolean keepsResults(RunHistory history, long knownAt, Event... events) {
    history.streams.add(
        new RunHistory.Stream(
            GATEWAY, List.of(ID), NOW, LATER, knownAt, knownAt, List.of(events), false));
    return Promises.judge(history, List.of(Promises.values())).stream().noneMatch(Verdict::broken);
  }

  private static Event.Result result(long position, Match... matches) {
    return new Event.Result(NOW, position, ID, List.of(matches));
  }

  private static Event delta(long position, List<Long> order, Match... added) {
    return new Event.Delta(NOW, position, ID, order, List.of(added));
  }

  private static Event progress(long position) {
    return new Event.Progress(NOW, position);
  }
}
