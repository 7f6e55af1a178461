package org.nearwatch.faults.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.check.Promises.ACKNOWLEDGED_WRITES_SURVIVE;
import static org.nearwatch.faults.check.Promises.ALL_CHANGES_MISS_NOTHING;
import static org.nearwatch.faults.check.Promises.RESULTS_ARE_EXACT;

import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.history.ClientWrite;
import org.nearwatch.faults.history.Event;
import org.nearwatch.faults.history.Event.Match;
import org.nearwatch.faults.history.GridPoint;
import org.nearwatch.faults.history.RunHistory;
import org.nearwatch.faults.history.RunHistory.Removal;

/** A history of posts that leave, with planted violations. Position n is written at 10n ns. */
class RemovalPromisesTest {
  private static final String ID = "s";
  private static final long SECOND = 1_000_000_000L;
  private static final ClientWrite.Subscribe SUBSCRIBE =
      new ClientWrite.Subscribe("", GridPoint.ofDegrees(0, 0), List.of("bike"), 1, true);
  private static final Match FAR = match("far", 1, 2, 222_390.2);
  private static final Match NEAR = match("near", 3, 1, 111_195.1);
  private static final Match EDITED = match("near", 6, 0, 0);
  private static final Removal REPLACED = new Removal(5, "near", 3, "replaced");
  private static final Removal WITHDRAWN = new Removal(8, "near", 6, "withdrawn");
  private static final Removal EXPIRED = new Removal(10, "far", 1, "expired");

  @Test
  void aResultHasTheNearestLivePostWhateverItsAge() {
    assertThat(mayShow(2, FAR)).isTrue();
    assertThat(mayShow(7, EDITED)).isTrue();
    assertThat(mayShow(9, FAR)).isTrue();
    assertThat(mayShow(11)).isTrue();
    assertThat(mayShow(2)).as("an existing post is missed").isFalse();
    assertThat(mayShow(5, FAR)).as("half an edit").isFalse();
    assertThat(mayShow(9, EDITED)).as("a withdrawn post").isFalse();
    assertThat(mayShow(9)).as("a partial result").isFalse();
    assertThat(mayShow(11, FAR)).as("an expired post").isFalse();
  }

  @Test
  void aReadOfAPostIsLinearizable() {
    assertThat(mayFind(45, NEAR)).isTrue();
    assertThat(mayFind(95, null)).isTrue();
    assertThat(mayFind(45, null)).as("a post is lost").isFalse();
    assertThat(mayFind(75, NEAR)).as("an old version").isFalse();
    assertThat(mayFind(95, EDITED)).as("a withdrawal comes back").isFalse();
  }

  @Test
  void eachRemovalHasItsCauseAndEachCauseItsRemoval() {
    assertThat(mayRemove(Instant.EPOCH, REPLACED, WITHDRAWN, EXPIRED)).isTrue();
    assertThat(mayRemove(Instant.MAX, REPLACED, WITHDRAWN, EXPIRED)).as("early").isFalse();
    assertThat(mayRemove(null, REPLACED, WITHDRAWN, EXPIRED)).as("unasked").isFalse();
    assertThat(mayRemove(Instant.EPOCH, REPLACED, WITHDRAWN)).as("never expired").isFalse();
    assertThat(mayRemove(Instant.EPOCH, REPLACED, EXPIRED)).as("never withdrawn").isFalse();
    assertThat(mayRemove(Instant.EPOCH, REPLACED, WITHDRAWN, EXPIRED, EXPIRED)).isFalse();
  }

  @Test
  void allChangesOweAnOldPostThatMovesUp() {
    var movedUp = new Event.Delta(0, 9, ID, List.of(FAR.position()), List.of(FAR));
    var atNine = new Event.Progress(0, 9);
    var atEnd = new Event.Progress(0, 11);

    assertThat(mayNotify(movedUp, atNine, atEnd)).isTrue();
    assertThat(mayNotify(new Event.Delta(0, 9, ID, movedUp.order(), List.of()), atNine, atEnd))
        .isFalse();
  }

  @Test
  void progressNeedsTheResultThatIsHeldToBeExactThereAndNoMore() {
    assertThat(mayProgress(9)).as("a post has come and gone").isTrue();
    assertThat(mayProgress(4)).as("a post has come").isFalse();
    assertThat(mayProgress(7)).as("and been edited").isFalse();
    assertThat(mayProgress(9, 11)).as("the old one has then expired").isFalse();
  }

  @Test
  void aResumeOwesAResultThatHasComeBackSinceItsClientMayHoldTheOneInBetween() {
    RunHistory history = history(Instant.EPOCH, REPLACED, WITHDRAWN, EXPIRED);
    List<Event> events = List.of(new Event.Progress(200, 9));
    history.streams.add(
        new RunHistory.Stream(
            URI.create("http://gateway"), List.of(ID), 200, 300, 4, 2, events, false));

    assertThat(keeps(history, Promises.PROGRESS_HIDES_NO_CHANGE)).isFalse();
  }

  @Test
  void aResumeOwesNothingForAPostThatCameExpired() {
    assertThat(mayResumeAcross(new Removal(5, "near", 3, "expired"))).isTrue();
    assertThat(mayResumeAcross(new Removal(6, "near", 3, "expired"))).as("swept").isFalse();
    assertThat(mayResumeAcross(new Removal(5, "near", 3, "withdrawn"))).as("sold").isFalse();
    assertThat(mayResumeAcross(Instant.MAX, new Removal(5, "near", 3, "expired")))
        .as("it lived while the feed rested")
        .isFalse();
  }

  @Test
  void aResumeMayRepeatAResultOnlyIfThatMayStillHaveBeenWaiting() {
    assertThat(mayRepeat(_ -> {})).isTrue();
    assertThat(mayRepeat(history -> read(history, 5))).as("read later").isTrue();
    assertThat(mayRepeat(history -> read(history, 3))).as("read by then").isFalse();
    assertThat(mayRepeat(history -> healthy(history, 1))).as("healthy too soon to tell").isTrue();
    assertThat(mayRepeat(history -> healthy(history, 40))).as("healthy later").isTrue();
    assertThat(mayRepeat(history -> healthy(history, 20))).as("healthy by then").isFalse();
  }

  /** For a client that knows the first result as of position 4, which is written after 30 s. */
  private static boolean mayRepeat(Consumer<RunHistory> evidence) {
    RunHistory history = new RunHistory();
    acknowledge(history, 2, ID, SUBSCRIBE);
    var sofa = new ClientWrite.Post("sofa", GridPoint.ofDegrees(0, 0), "sofa", List.of(), 4);
    history.acks.add(new RunHistory.Ack(sofa, 30 * SECOND, 30 * SECOND, 4, "sofa", 4, false));
    List<Event> events = List.of(new Event.Result(200, 5, ID, List.of()));
    history.streams.add(
        new RunHistory.Stream(
            URI.create("http://gateway"), List.of(ID), 200, 300, 4, 4, events, false));
    evidence.accept(history);
    return keeps(history, Promises.RESUMES_SEND_ONLY_NEWS);
  }

  private static void read(RunHistory history, long position) {
    var result = new Event.Result(200, position, ID, List.of());
    history.reads.add(new RunHistory.Read(ID, 200, 1, 2, SUBSCRIBE, result));
  }

  private static void healthy(RunHistory history, int seconds) {
    history.healthy.add(
        new RunHistory.Healthy(URI.create("http://gateway"), seconds * SECOND, seconds * SECOND));
  }

  private static boolean mayResumeAcross(Removal ofNear) {
    return mayResumeAcross(Instant.EPOCH, ofNear);
  }

  private static boolean mayResumeAcross(Instant expiry, Removal ofNear) {
    RunHistory history = new RunHistory();
    acknowledge(history, 2, ID, SUBSCRIBE);
    acknowledge(history, 3, "near", new ClientWrite.Put("b", NEAR.post(), expiry));
    history.removals.add(ofNear);
    List<Event> events = List.of(new Event.Progress(200, 6));
    history.streams.add(
        new RunHistory.Stream(
            URI.create("http://gateway"), List.of(ID), 200, 300, 6, 2, events, false));
    return keeps(history, Promises.PROGRESS_HIDES_NO_CHANGE);
  }

  /** For a client that has been sent only the first result. */
  private static boolean mayProgress(long... positions) {
    RunHistory history = history(Instant.EPOCH, REPLACED, WITHDRAWN, EXPIRED);
    List<Event> events = new ArrayList<>(List.of(new Event.Result(200, 2, ID, List.of(FAR))));
    LongStream.of(positions).forEach(at -> events.add(new Event.Progress(200, at)));
    history.streams.add(
        new RunHistory.Stream(
            URI.create("http://gateway"), List.of(ID), 200, 300, 1, 0, events, false));
    return keeps(history, Promises.PROGRESS_HIDES_NO_CHANGE);
  }

  private static boolean mayShow(long position, Match... matches) {
    return keeps(shown(position, matches), RESULTS_ARE_EXACT);
  }

  private static boolean mayFind(long nanos, Match found) {
    RunHistory history = history(Instant.EPOCH, REPLACED, WITHDRAWN, EXPIRED);
    history.lookups.add(
        found == null
            ? new RunHistory.Lookup("near", nanos, nanos, 0, null)
            : new RunHistory.Lookup("near", nanos, nanos, found.position(), found.post()));
    return keeps(history, RESULTS_ARE_EXACT);
  }

  private static boolean mayRemove(Instant expiry, Removal... removals) {
    return keeps(history(expiry, removals), ACKNOWLEDGED_WRITES_SURVIVE);
  }

  private static boolean mayNotify(Event... events) {
    RunHistory history = shown(2, FAR);
    history.changes.add(new RunHistory.Changes(0, 7, List.of(events)));
    return keeps(history, ALL_CHANGES_MISS_NOTHING);
  }

  private static boolean keeps(RunHistory history, Promises promise) {
    return !Promises.judge(history, List.of(promise)).getFirst().broken();
  }

  private static RunHistory shown(long position, Match... matches) {
    RunHistory history = history(Instant.EPOCH, REPLACED, WITHDRAWN, EXPIRED);
    var result = new Event.Result(200, position, ID, List.of(matches));
    history.reads.add(new RunHistory.Read(ID, 200, 1, 2, SUBSCRIBE, result));
    return history;
  }

  private static RunHistory history(Instant expiry, Removal... removals) {
    RunHistory history = new RunHistory();
    ClientWrite edit = new ClientWrite.Put("c", EDITED.post(), null);
    ClientWrite withdrawal = new ClientWrite.Withdraw("d", "near");
    acknowledge(history, 1, "far", new ClientWrite.Put("a", FAR.post(), expiry));
    acknowledge(history, 2, ID, SUBSCRIBE);
    acknowledge(history, 3, "near", new ClientWrite.Put("b", NEAR.post(), null));
    acknowledge(history, 6, "near", edit);
    acknowledge(history, 9, "near", withdrawal);
    acknowledge(history, 11, "far", new ClientWrite.Withdraw("e", "far"));
    Stream.of(edit, withdrawal).forEach(history.removers::add);
    history.removals.addAll(List.of(removals));
    return history;
  }

  private static void acknowledge(RunHistory history, long n, String id, ClientWrite write) {
    history.acks.add(new RunHistory.Ack(write, 10 * n, 10 * n + 1, n, id, n, false));
  }

  private static Match match(String id, long position, double lon, double meters) {
    var post = new ClientWrite.Post(id, GridPoint.ofDegrees(0, lon), "bike", List.of(), position);
    return new Match(post, position, meters);
  }
}
