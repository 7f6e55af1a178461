package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.Problem;
import org.nearwatch.storage.Stored;

/** No one host's clock removes a post or keeps it, and a wrong one is named. */
class WrongClocksTest {
  private static final long LIFETIME_MILLIS = 20_000;
  private static final long HOUR_MILLIS = 3_600_000;

  /** What a gateway hears of other clocks lags by the way of the news. */
  private static final long NEWS_MILLIS = 60;

  private final Bazaar bazaar =
      new Bazaar(settings -> settings.with(Setting.POST_LIFETIME_SECONDS, LIFETIME_MILLIS / 1000));
  private final Cluster cluster = bazaar.cluster;

  @ParameterizedTest
  @CsvSource({"GATEWAY,-2", "GATEWAY,2", "LOG,-2", "LOG,2", "STORE,-2", "STORE,2"})
  void aPostLivesItsTimeThoughOneHostsClockIsWrong(Role role, long hours) {
    NodeSpec victim = role == Role.LOG ? cluster.log.awaitReady() : cluster.all(role).getFirst();
    List<NodeSpec> wrong =
        cluster.all().stream().filter(node -> node.host().equals(victim.host())).toList();
    wrong.forEach(node -> cluster.machine(node).jumpWallClock(hours * HOUR_MILLIS));

    assertLivesItsTime(1);
    assertLivesItsTime(2);

    assertThat(bazaar.problems())
        .singleElement()
        .asString()
        .contains(wrong.stream().map(NodeSpec::name).toList())
        .contains(hours < 0 ? "behind that of most hosts" : "ahead of that of most hosts");
    wrong.forEach(node -> cluster.machine(node).setWallClockRight());
    bazaar.heal();
  }

  /** With only one right, that could as well be the one that is wrong. */
  @ParameterizedTest
  @CsvSource({"-1", "1"})
  void aPostLivesItsTimeThoughOnlyTwoHostsAreRight(long hours) {
    jumpAllBut(cluster.all(Role.MATCHER).subList(0, 2), hours);
    // Until the gateway has forgotten the right time.
    bazaar.world.runFor(LIFETIME_MILLIS);
    long sentAt = bazaar.world.nowMillis();
    byte[] dated =
        PostFacts.expiring(Bazaar.lamp(2).record(), bazaar.world.wallMillis() + LIFETIME_MILLIS);
    assertNoLifetimeIsGiven();
    bazaar.write(new Write(dated, null));
    bazaar.world.runFor(LIFETIME_MILLIS / 2);

    cluster.all().forEach(node -> cluster.machine(node).setWallClockRight());

    assertLeavesALifetimeAfter(2, sentAt);
  }

  @Test
  void noPostLeavesEarlyThoughMostOfTheHostsThatAreUpAreAhead() {
    long sentAt = bazaar.world.nowMillis();
    bazaar.write(Bazaar.lamp(1));
    List<NodeSpec> right =
        cluster.all().stream()
            .filter(node -> node.role() != Role.LOG && node.role() != Role.STORE)
            .toList();

    right.forEach(node -> cluster.machine(node).kill());
    jumpAllBut(right, 1);

    assertLeavesALifetimeAfter(1, sentAt);
  }

  @Test
  void anEqualPutMendsALifetimeThatFastClocksGave() {
    byte[] id = {'1'};
    Write put = Write.draft(id, Bazaar.lamp(1).record(), null, id);
    jumpAllBut(cluster.all(Role.MATCHER).subList(0, 1), 1);
    bazaar.world.runFor(LIFETIME_MILLIS);
    bazaar.write(put);
    cluster.all().forEach(node -> cluster.machine(node).setWallClockRight());
    bazaar.world.runFor(LIFETIME_MILLIS);

    bazaar.write(put);
    bazaar.world.runFor(LIFETIME_MILLIS + 3000);

    assertThat(bazaar.feed.liveAt("1", bazaar.feed.end())).as("the live versions").isEmpty();
  }

  private void jumpAllBut(List<NodeSpec> right, long hours) {
    cluster.all().stream()
        .filter(node -> !right.contains(node))
        .forEach(node -> cluster.machine(node).jumpWallClock(hours * HOUR_MILLIS));
  }

  @Test
  void aPostLivesItsTimeThoughAlmostHalfOfTheHostsAreAhead() {
    long sentAt = bazaar.world.nowMillis();
    bazaar.write(Bazaar.lamp(1));

    jumpAlmostHalfAhead();

    assertLeavesALifetimeAfter(1, sentAt);
  }

  @Test
  void noLifetimeIsGivenUntilThoseClocksAreSet() {
    jumpAlmostHalfAhead();
    bazaar.world.runFor(LIFETIME_MILLIS);
    assertNoLifetimeIsGiven();

    cluster.all().forEach(node -> cluster.machine(node).setWallClockRight());
    bazaar.world.runFor(LIFETIME_MILLIS);

    assertLivesItsTime(1);
  }

  private void assertNoLifetimeIsGiven() {
    List<Problem> refusals = new ArrayList<>();
    cluster.call(
        bazaar.gateway, node -> refusals.add(node.write(List.of(Bazaar.lamp(1)), _ -> {})));
    bazaar.await("the answer", () -> !refusals.isEmpty());
    assertThat(refusals.getFirst()).hasMessageContaining("clocks differ");
  }

  private void jumpAlmostHalfAhead() {
    List<String> hosts =
        Stream.concat(cluster.all(Role.STORE).stream(), cluster.all().stream())
            .map(NodeSpec::host)
            .distinct()
            .toList();
    List<String> ahead = hosts.subList(0, (hosts.size() - 1) / 2);
    cluster.all().stream()
        .filter(node -> ahead.contains(node.host()))
        .forEach(node -> cluster.machine(node).jumpWallClock(HOUR_MILLIS));
  }

  @ParameterizedTest
  @CsvSource({"PLAIN,1", "PLAIN,2", "STORE,1", "STORE,2"})
  void aClusterRecoversFromAStormThoughNoClockIsRight(Offering offering, long seed) {
    Simulation simulation = new Simulation(seed, offering);
    simulation.calm();
    simulation.storm();
    simulation.steadyUsers();

    LateFeedTest.jumpClocks(simulation.cluster, new Dice(simulation.world.random().split()));

    simulation.recovery.awaitHealthButFor(Recovery::isOfAClock);
    simulation.recovery.checkFresh();
    simulation.recovery.auditLogs();
  }

  @Test
  void aGatewayThatStartsOnASlowClockTakesNoPostUntilItKnowsTheTime() {
    cluster.machine(bazaar.gateway).kill();
    cluster.machine(bazaar.gateway).jumpWallClock(-HOUR_MILLIS);
    cluster.start(bazaar.gateway);
    List<Problem> refusals = new ArrayList<>();

    cluster.call(
        bazaar.gateway, node -> refusals.add(node.write(List.of(Bazaar.lamp(1)), _ -> {})));
    bazaar.await("readiness", () -> cluster.gateway(bazaar.gateway).whyNotReady() == null);

    assertThat(refusals.getFirst()).hasMessageContaining("clock");
    assertThat(bazaar.world.wallMillis() - cluster.gateway(bazaar.gateway).clock().millis())
        .isBetween(0L, NEWS_MILLIS);
    assertLivesItsTime(1);
  }

  @Test
  void oldReportsThatPausedLogNodesReadLateShortenNoLife() {
    cluster.all(Role.LOG).forEach(log -> cluster.machine(log).setPaused(true));
    bazaar.world.runFor(LIFETIME_MILLIS);
    cluster.all(Role.LOG).forEach(log -> cluster.machine(log).setPaused(false));

    for (int look = 0; look < 500; look++) {
      bazaar.world.runFor(20);
      assertThat(cluster.gateway(bazaar.gateway).clock().millis())
          .isEqualTo(bazaar.world.wallMillis());
    }
  }

  @Test
  void aLeadersSlowClockDoesNotLowerTheTimeOfEntriesByWhichLeapsGo() {
    cluster.machine(cluster.log.awaitReady()).jumpWallClock(-HOUR_MILLIS);

    bazaar.write(Bazaar.lamp(1));

    assertThat(bazaar.world.wallMillis() - bazaar.feed.wallMillis()).isBetween(0L, 1000L);
  }

  @Test
  void anEqualPutRenewsTheLifetime() {
    byte[] id = {'1'};
    Write put = Write.draft(id, Bazaar.lamp(1).record(), null, id);
    bazaar.write(put);
    bazaar.world.runFor(LIFETIME_MILLIS * 3 / 4);

    long note = bazaar.write(put);
    List<Object> read = new ArrayList<>();
    cluster.call(bazaar.gateway, node -> node.livePost(id, note, read::add, read::add));
    bazaar.world.runFor(LIFETIME_MILLIS / 2);

    assertThat(bazaar.feed.liveAt("1", bazaar.feed.end()))
        .as("the post that was put again")
        .hasSize(1);
    assertThat(((Stored) read.getFirst()).renewedAt()).isEqualTo(note - 1);
  }

  @Test
  void aRenewedPostKeepsItsPositionThroughARestartAndLeavesALifetimeAfterItsLastPut() {
    byte[] id = {'1'};
    Write put = Write.draft(id, Bazaar.lamp(1).record(), null, id);
    Subscription older = bazaar.subscribe(/* existing= */ false);
    long post = bazaar.write(put) - 1;
    Subscription younger = bazaar.subscribe(/* existing= */ false);
    long sentAt = 0;
    for (int night = 0; night < 3; night++) {
      bazaar.world.runFor(LIFETIME_MILLIS * 3 / 4);
      sentAt = bazaar.world.nowMillis();
      bazaar.write(put);
    }
    bazaar.world.runFor(2000);
    cluster.all(Role.STORE).forEach(node -> cluster.machine(node).cutPower());
    bazaar.heal();

    assertThat(bazaar.result(older)).containsExactly(post);
    assertThat(bazaar.result(younger)).isEmpty();
    assertThat(bazaar.result(bazaar.subscribe(/* existing= */ true))).containsExactly(post);
    assertLeavesALifetimeAfter(1, sentAt);
  }

  private void assertLivesItsTime(int lamp) {
    long sentAt = bazaar.world.nowMillis();
    bazaar.write(Bazaar.lamp(lamp));
    assertLeavesALifetimeAfter(lamp, sentAt);
  }

  private void assertLeavesALifetimeAfter(int lamp, long sentAt) {
    String id = Integer.toString(lamp);
    bazaar.await("its expiry", () -> bazaar.feed.liveAt(id, bazaar.feed.end()).isEmpty());
    assertThat(bazaar.world.nowMillis() - sentAt)
        .isBetween(LIFETIME_MILLIS - NEWS_MILLIS, LIFETIME_MILLIS + Recovery.FRESH_MILLIS);
  }
}
