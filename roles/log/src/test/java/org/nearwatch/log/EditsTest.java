package org.nearwatch.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.feed.Outcome.Status.CONFLICT;
import static org.nearwatch.feed.Outcome.Status.DUPLICATE;
import static org.nearwatch.feed.Outcome.Status.REJECTED;
import static org.nearwatch.feed.Outcome.Status.STALE;
import static org.nearwatch.feed.Outcome.Status.STORED;
import static org.nearwatch.log.Samples.post;
import static org.nearwatch.log.Samples.posts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Fill;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Renewal;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Widen;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.SimWorld;

/** The log's rules for writes that rest on an answer of the store. */
class EditsTest {
  private static final int WINDOW = 1000;

  private final SimWorld world = new SimWorld(1);
  private final SimLog log =
      new SimLog(world, Settings.DEFAULTS.with(Setting.RETRY_WINDOW_POSITIONS, WINDOW));
  private final Map<Long, byte[]> records = new TreeMap<>();
  private final Map<Long, Long> tickOf = new TreeMap<>();
  private long end;

  EditsTest() {
    log.witness(
        (tick, _) ->
            tick.forEach(
                (position, data, at, length) -> {
                  records.put(position, Arrays.copyOfRange(data, at, at + length));
                  tickOf.put(position, tick.number());
                  end = position;
                }));
    log.awaitReady();
  }

  @Test
  void trapAReplacementIsOneTickWithItsRemoveFirst() {
    foundStore();
    long old = append(post("a")).position();

    Outcome made = append(put("a", "k", end, old));

    assertThat(made.effect()).isEqualTo(new Edit.Effect(true, old));
    assertThat(
            LongStream.rangeClosed(old + 1, end).mapToObj(at -> RecordKind.of(records.get(at), 0)))
        .containsExactly(RecordKind.REMOVE, RecordKind.POST, RecordKind.NOTE);
    assertThat(made.position()).isEqualTo(end);
    assertThat(tickOf.get(old + 1)).isEqualTo(tickOf.get(end));
  }

  @Test
  void trapASweepThatWasReadBeforeARenewalLeavesThatPost() {
    foundStore();
    long renewed = append(post("a")).position();
    long other = append(post("b")).position();
    long read = end;

    assertThat(append(renew("a", read, renewed)).effect())
        .isEqualTo(new Edit.Effect(false, renewed));
    assertThat(append(renew("a", read, renewed)).status())
        .as("it may be the shorter")
        .isEqualTo(STALE);
    append(sweep(read, renewed, other));

    assertThat(records.values())
        .filteredOn(record -> RecordKind.REMOVE.isAt(record, 0))
        .map(record -> Removal.post(record, 0))
        .containsExactly(other);
    assertThat(append(renew("b", read, other)).status()).isEqualTo(STALE);
  }

  @Test
  void trapAnEditIsStaleOnceItsIdHasBeenWrittenInAnyWay() {
    foundStore();
    long read = end;
    long posted = append(post("a")).position();
    assertThat(append(withdraw("a", null, read)).status()).isEqualTo(STALE);

    read = end;
    long put = append(put("b", null, read)).position() - 1;
    assertThat(append(put("b", null, read)).status()).isEqualTo(STALE);

    read = end;
    append(sweep(read, posted, put));
    assertThat(append(withdraw("a", null, read, posted)).status()).isEqualTo(STALE);
    assertThat(append(keep("b", read, put)).status()).isEqualTo(STALE);
    assertThat(append(put("c", null, read)).status()).isEqualTo(STORED);
  }

  @Test
  void trapARetriedDeleteThatFoundNothingSparesANewerPost() {
    foundStore();
    Outcome first = append(withdraw("a", "k", end));
    long newer = append(post("a")).position();

    Outcome again = append(withdraw("a", "k", end, newer));

    assertThat(first.effect()).isEqualTo(new Edit.Effect(false, 0));
    assertThat(again).isEqualTo(new Outcome(DUPLICATE, first.position(), null, "", first.effect()));
    assertThat(end).isEqualTo(newer);
    assertThat(append(withdraw("b", "k", end)).status()).isEqualTo(CONFLICT);
  }

  @Test
  void trapARevisionOrAnExpiryIsStaleOnceItsSearchHasChangedOrEnded() {
    foundStore();
    log.propose(new PlanChange(1, List.of(new Step.SetLevel(Records.SEARCH_LEVEL))));
    SubscriptionKey search = append(subscribe(1)).key();
    long read = end;
    Outcome first = append(revise(search, "a", read));

    assertThat(first.status()).isEqualTo(STORED);
    assertThat(append(revise(search, "b", read)).status()).isEqualTo(STALE);
    assertThat(
            append(new Write(Edit.ofSearch(read, false, Records.expiry(search)).toRecord(), null))
                .status())
        .isEqualTo(STALE);

    read = end;
    append(new Write(Records.unsubscribe(search), null));

    assertThat(append(revise(search, "b", read)).status()).isEqualTo(STALE);
    assertThat(append(revise(search, "a", read)))
        .extracting(Outcome::status, Outcome::position)
        .containsExactly(DUPLICATE, first.position());
    assertThat(records.values()).filteredOn(record -> RecordKind.REVISE.isAt(record, 0)).hasSize(1);
  }

  @Test
  void aRetryOfAPostGetsItsFirstAnswerAfterAPutAndAPutIsNoPostsRetry() {
    foundStore();
    long first = append(post("a")).position();
    append(put("a", null, end, first));
    append(put("b", null, end));

    assertThat(append(post("a"))).isEqualTo(new Outcome(DUPLICATE, first, null));
    assertThat(append(post("b")).status()).isEqualTo(STORED);
  }

  @Test
  void trapALookupFromBeforeTheWindowOrFromTheFutureIsStale() {
    foundStore();
    long read = end;
    long gone = append(post("a")).position();
    log.append(posts("p", WINDOW));

    assertThat(append(withdraw("a", null, read)).status()).isEqualTo(STALE);
    assertThat(append(fill(1, read, gone)).status()).isEqualTo(STALE);
    assertThat(append(withdraw("a", null, end + 1, gone)).status()).isEqualTo(STALE);
    assertThat(append(withdraw("a", null, end - WINDOW, gone)).status()).isEqualTo(STORED);
  }

  @Test
  void trapALookupFromBeforeALeapIsStaleAndAnOldPostKeepsItsPosition() {
    foundStore();
    long old = append(post("a")).position();
    log.consensus().leap();
    world.await("the leap", 30_000, () -> end > old + 1);

    assertThat(append(withdraw("a", null, old, old)).status()).isEqualTo(STALE);
    assertThat(append(put("a", "k", end, old)).effect()).isEqualTo(new Edit.Effect(true, old));
  }

  @Test
  void anEditAndItsRetryNameAPostThatALeapLostAndTheStoreKept() {
    foundStore();
    for (String id : List.of("a", "b")) {
      long lost = end + 70_000;
      log.consensus().leap();
      world.await("the leap", 30_000, () -> end > lost);

      assertThat(append(put(id, id, end, lost)).effect()).isEqualTo(new Edit.Effect(true, lost));
      assertThat(append(put(id, id, end)).effect()).isEqualTo(new Edit.Effect(true, lost));
    }
  }

  @Test
  void nothingOvertakesAStaleEditThatLeadsThoughItsBatchTakesSeveralRequests() {
    foundStore();
    long read = end;
    append(post("a"));
    Write.Draft a = draft("a", null, null).draft();
    List<Write> batch = new ArrayList<>(List.of(post("before")));
    batch.add(draft("a", null, null).as(new Edit(read, a.name(), true, 0, List.of(), null)));
    for (int i = 0; i < 100; i++) {
      batch.add(new Write(Samples.postRecord("x".repeat(16_000)), null));
    }

    List<Outcome> outcomes = log.append(batch);

    assertThat(outcomes.getFirst().position()).isEqualTo(end);
    assertThat(outcomes.subList(1, batch.size())).extracting(Outcome::status).containsOnly(STALE);
    assertThat(log.append(List.of(withdraw("a", null, read), post("other"))))
        .extracting(Outcome::status)
        .containsExactly(STALE, STORED);
  }

  @Test
  void twoSweepsOfOnePostRemoveItOnce() {
    foundStore();
    long one = append(post("a")).position();
    long two = append(post("b")).position();

    log.append(List.of(sweep(two, one), sweep(two, one, two)));

    assertThat(records.values().stream().filter(each -> RecordKind.REMOVE.isAt(each, 0)))
        .extracting(each -> Removal.post(each, 0))
        .containsExactly(one, two);
  }

  @Test
  void trapAFillLosesThePostsThatWereRemovedSinceItsReadEvenAfterARestart() {
    foundStore();
    long gone = append(post("a")).position();
    long live = append(post("b")).position();
    append(withdraw("a", null, live, gone));
    world.runFor(3000);
    log.specs().forEach(node -> world.node(node.address()).kill());
    log.specs().forEach(log::start);
    log.awaitReady();

    assertThat(append(withdraw("a", null, live, gone)).status()).isEqualTo(STALE);
    byte[] stored = records.get(append(fill(1, live, gone, live)).position());

    assertThat(Fill.read(stored, 0, stored.length).posts())
        .extracting(Fill.Post::position)
        .containsExactly(0L, live);
  }

  @Test
  void trapAWidenOrAFillForAGroupThatThePlanLacksIsRejected() {
    foundStore();
    assertThat(log.append(List.of(widen(1), widen(3), fill(3, end, 1))))
        .extracting(Outcome::status)
        .containsExactly(STORED, REJECTED, REJECTED);
  }

  @Test
  void aSubscribeHasSparesExactlyWhereThereIsAStore() {
    foundStore();
    assertThat(log.append(List.of(subscribe(0), subscribe(4))))
        .extracting(Outcome::status)
        .containsExactly(REJECTED, STORED);
  }

  @Test
  void aClusterWithNoStoreTakesNoneOfItsRecords() {
    log.propose(Samples.firstPlan());
    assertThat(log.append(List.of(put("a", null, end), widen(1), fill(1, end, 1), subscribe(4))))
        .extracting(Outcome::status)
        .containsOnly(REJECTED);
  }

  @Test
  void fromTheThirdLevelAReplacementMustCarryTheOldAttributes() {
    foundStore();
    var price = new PostFacts.Attribute("price", new Value("9"));
    byte[] priced =
        Records.post(
            0,
            0,
            new byte[] {'a'},
            new PostFacts(false, PostFacts.NEVER, "", List.of(price)),
            new byte[0]);
    long old = append(post("a")).position();
    log.propose(new PlanChange(1, List.of(new Step.SetLevel(Records.SEARCH_LEVEL))));

    assertThat(replaceBy(Removal.of(old, priced, Removal.Reason.REPLACED))).isEqualTo(STALE);
    assertThat(replaceBy(Removal.replaced(old, priced))).isEqualTo(STORED);
  }

  private Outcome.Status replaceBy(byte[] remove) {
    Write write = draft("a", Samples.postRecord("new"), null);
    return append(
            write.as(
                new Edit(
                    end, write.draft().name(), false, 0, List.of(remove), write.draft().post())))
        .status();
  }

  private void foundStore() {
    assertThat(log.propose(Samples.firstPlanWithStore()).status()).isEqualTo(STORED);
  }

  private Outcome append(Write write) {
    return log.append(List.of(write)).getFirst();
  }

  private static Write draft(String id, byte[] post, String key) {
    byte[] name = id.getBytes(UTF_8);
    return Write.draft(name, post, key == null ? null : key.getBytes(UTF_8), name);
  }

  private Write put(String id, String key, long readAt, long... live) {
    return edit(draft(id, Samples.postRecord("new"), key), readAt, live);
  }

  private Write withdraw(String id, String key, long readAt, long... live) {
    return edit(draft(id, null, key), readAt, live);
  }

  private Write edit(Write write, long readAt, long... live) {
    Write.Draft draft = write.draft();
    return write.as(new Edit(readAt, draft.name(), false, 0, removes(live), draft.post()));
  }

  private static Write keep(String id, long readAt, long live) {
    Write write = draft(id, null, null);
    return write.as(new Edit(readAt, write.draft().name(), false, live, List.of(), null));
  }

  private static Write renew(String id, long readAt, long live) {
    Write write = draft(id, null, null);
    byte[] renewal = Renewal.of(live, write.draft().id(), 1000);
    return write.as(
        new Edit(readAt, write.draft().name(), false, live, List.of(), null).renewing(renewal));
  }

  private Write sweep(long readAt, long... posts) {
    return new Write(Edit.sweep(readAt, removes(posts)).toRecord(), null);
  }

  private static List<byte[]> removes(long... posts) {
    byte[] post = Samples.postRecord("");
    return LongStream.of(posts)
        .mapToObj(at -> Removal.of(at, post, Removal.Reason.WITHDRAWN))
        .toList();
  }

  private static Write revise(SubscriptionKey search, String key, long readAt) {
    byte[] revision = Revision.of(search, subscribe(1).subject());
    return Write.draftOfSearch(revision, key.getBytes(UTF_8), revision)
        .as(Edit.ofSearch(readAt, false, revision));
  }

  private static Write widen(int group) {
    return new Write(
        new Widen(group, List.of(new Widen.Entry(1, 0, 0, 1, new int[] {7}))).toRecord(), null);
  }

  private static Write fill(int group, long readAt, long... posts) {
    var named = LongStream.of(posts).mapToObj(at -> new Fill.Post(at, 0, 0, 0)).toList();
    var entry = new Fill.Entry(1, 1, Reach.EVERYWHERE, new int[] {0});
    return new Write(new Fill(group, readAt, named, List.of(entry)).toRecord(), null);
  }

  private static Write subscribe(int spares) {
    var facts = SubscribeFacts.plain(spares, false, 1);
    return new Write(Records.subscribe(5, 0, 3, "bike".getBytes(UTF_8), facts, new byte[0]), null);
  }
}
