package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.feed.Outcome.Status.DUPLICATE;
import static org.nearwatch.feed.Outcome.Status.STORED;
import static org.nearwatch.feed.Outcome.Status.UNKNOWN;
import static org.nearwatch.log.Samples.post;
import static org.nearwatch.log.Samples.posts;
import static org.nearwatch.log.Samples.subscribe;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.SimWorld;

/** A request whose answer is lost, and which the log would judge otherwise when it comes again. */
class ResendTest {
  private static final Address CLIENT = new Address("client", 1);
  private static final int WINDOW = 70_000;

  private final SimWorld world = new SimWorld(1);
  private final SimLog log =
      new SimLog(world, Settings.DEFAULTS.with(Setting.RETRY_WINDOW_POSITIONS, WINDOW));
  private final NodeSpec leader = log.awaitReady();
  private final Env env = world.node(CLIENT).boot();
  private final Loop loop = env.loop();
  private final FeedWriter writer = new FeedWriter(env, log.addresses());

  @Test
  void trapAWriteThatWasTurnedAwayIsNotStoredAfterThoseThatFollowedIt() {
    List<Outcome> outcomes =
        resend(List.of(subscribe("s", 5), post("p")), () -> log.propose(Samples.firstPlan()));

    assertThat(outcomes).containsExactly(new Outcome(UNKNOWN, 0, null), stored(1));
    assertThat(log.node(leader).position()).isEqualTo(2);
  }

  @Test
  void aWriteThatWasForgottenIsNotStoredAgainBesideOneThatIsRemembered() {
    List<Outcome> outcomes =
        resend(List.of(post("a"), post("b")), () -> log.append(posts("p", WINDOW - 1)));

    assertThat(outcomes).containsExactly(new Outcome(UNKNOWN, 0, null), stored(2));
    assertThat(log.node(leader).position()).isEqualTo(WINDOW + 1);
  }

  @Test
  void noLaterRequestOfABatchOvertakesWritesThatWerePassedOver() {
    log.propose(Samples.firstPlanWithStore());
    var stale = new Edit(Long.MAX_VALUE, new Edit.Name(1, 0), true, 0, List.of(), null);
    List<Write> writes = new ArrayList<>(List.of(post("a"), new Write(stale.toRecord(), null)));
    writes.addAll(posts("x".repeat(7000), 100));

    List<Outcome> outcomes = resend(writes, () -> {});

    assertThat(outcomes.getFirst()).isEqualTo(stored(2));
    assertThat(outcomes.stream().skip(1)).containsOnly(new Outcome(UNKNOWN, 0, null));
    assertThat(log.node(leader).position()).isEqualTo(2);
  }

  @Test
  void aRejectionOfOneSendingSaysNothingOfTheOther() {
    assertThat(resend(List.of(subscribe("s", 5)), () -> {}))
        .containsExactly(new Outcome(UNKNOWN, 0, null));
  }

  @Test
  void aRetryThatLooksLikeAResendHoldsUpNoNewWrite() {
    int attempts = 1 << 16;
    log.append(posts("p", attempts));

    assertThat(log.append(List.of(post("p0"), post("new"))))
        .containsExactly(new Outcome(DUPLICATE, 1, null), stored(attempts + 1));
  }

  @Test
  void oneThatIsResentTooLeavesLaterRetriesDuplicates() {
    int attempts = 1 << 16;
    List<Outcome> outcomes = new ArrayList<>();
    writer.append(posts("p", attempts), outcomes::addAll);
    world.await("the first tries", 30_000, () -> outcomes.size() == attempts);
    assertThat(resend(List.of(post("p0")), () -> {})).doesNotContain(stored(1));

    outcomes.clear();
    writer.append(List.of(post("p0"), post("new")), outcomes::addAll);
    world.await("the next retry", 5000, () -> !outcomes.isEmpty());
    assertThat(outcomes).containsExactly(new Outcome(DUPLICATE, 1, null), stored(attempts + 1));
  }

  @Test
  void aSubscribeThatIsRetriedSoLeavesTheAnswersAfterItAsTheyAre() {
    log.propose(Samples.firstPlan());
    List<Outcome> outcomes = new ArrayList<>();
    long elsewhere = log.append(List.of(post("other"))).getFirst().position();
    List<Write> first = new ArrayList<>(List.of(subscribe("s", 5)));
    first.addAll(posts("p", (1 << 16) - 1));
    writer.append(first, outcomes::addAll);
    world.await("the first tries", 30_000, () -> outcomes.size() == first.size());

    assertThat(resend(List.of(subscribe("s", 5), post("other")), () -> {}))
        .containsExactly(new Outcome(UNKNOWN, 0, null), new Outcome(DUPLICATE, elsewhere, null));
  }

  /** The caller gave up, and stored the write elsewhere, while its first try lay in the writer. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriterThatWakesFromALongPauseStoresNothingThatWaitedForIt(boolean readAfterWaking) {
    world.await("a leader", 1000, writer::hasLeader);
    List<Outcome> outcomes = new ArrayList<>();
    Runnable firstTry = () -> writer.append(List.of(post("a")), outcomes::addAll);
    loop.schedule(1, () -> loop.schedule(readAfterWaking ? 300 : 0, firstTry));
    world.node(CLIENT).setPaused(true);
    world.runFor(10_000);
    assertThat(log.append(List.of(post("a")))).containsExactly(stored(1));
    log.append(posts("p", WINDOW + 1));

    world.node(CLIENT).setPaused(false);
    world.await("the outcome", 5000, () -> !outcomes.isEmpty());
    world.runFor(2000);

    assertThat(outcomes).containsExactly(new Outcome(UNKNOWN, 0, null));
    writer.append(List.of(post("b")), outcomes::addAll);
    world.await("the next", 5000, () -> outcomes.size() == 2);
    assertThat(outcomes.getLast()).isEqualTo(stored(WINDOW + 3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriterWhoseClockSleptWithItStoresNothingThatWaitedForIt(boolean readAfterWaking) {
    loop.every(200, () -> writer.barrier(_ -> {}));
    world.runFor(1000);
    List<Outcome> outcomes = new ArrayList<>();
    Runnable firstTry = () -> writer.append(List.of(post("a")), outcomes::addAll);
    loop.schedule(1, () -> loop.schedule(readAfterWaking ? 300 : 0, firstTry));
    world
        .node(CLIENT)
        .suspendDuring(
            () -> {
              world.runFor(10_000);
              assertThat(log.append(List.of(post("a")))).containsExactly(stored(1));
              log.append(posts("p", WINDOW + 1));
            });

    world.await("the outcome", 5000, () -> !outcomes.isEmpty());
    world.runFor(2000);

    assertThat(outcomes).containsExactly(new Outcome(UNKNOWN, 0, null));
    writer.append(List.of(post("b")), outcomes::addAll);
    world.await("the next", 5000, () -> outcomes.size() == 2);
    assertThat(outcomes.getLast()).isEqualTo(stored(WINDOW + 3));
  }

  @Test
  void aRequestThatWasFirstSeenBeforeAPauseStaysSuspectAfterTheWaking() {
    world.runFor(1000);
    long seenAtMillis = loop.nowMillis();
    world.node(CLIENT).setPaused(true);
    world.runFor(10_000);
    world.node(CLIENT).setPaused(false);
    world.runFor(3000);

    assertThat(writer.mayBeAbandoned(loop.nowMillis() - seenAtMillis)).isTrue();
    assertThat(writer.mayBeAbandoned(1000)).isFalse();
  }

  private List<Outcome> resend(List<Write> writes, Runnable meanwhile) {
    world.await("a leader", 1000, writer::hasLeader);
    log.addresses().forEach(node -> world.network().delayOneWay(node, CLIENT, 3000));
    List<Outcome> outcomes = new ArrayList<>();
    writer.append(writes, outcomes::addAll);
    world.runFor(100);
    meanwhile.run();
    log.addresses().forEach(node -> world.network().delayOneWay(node, CLIENT, 0));
    world.network().resetLinks(CLIENT);
    world.await("the answers", 5000, () -> !outcomes.isEmpty());
    return outcomes;
  }

  private static Outcome stored(long position) {
    return new Outcome(STORED, position, null);
  }
}
