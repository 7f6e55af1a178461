package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@link Elections} adds to Ratis. {@link PauseBenchmark} measures the time that it saves. */
class ElectionsTest {
  @TempDir Path root;

  @Test
  void followersStandWithoutRatissOwnTimer() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.write(100);
      int leader = log.awaitReady(0, 1, 2);
      int[] others = {(leader + 1) % 3, (leader + 2) % 3};
      for (int node : others) {
        log.await("a follower", new Innards(log.host(node))::endFollowersTimer);
      }
      log.stop(leader);

      log.assertNothingLost(0, others);
    }
  }

  /** The kernel resets a killed leader's connections. */
  @Test
  void aFollowerWaitsForNoSilenceOnceItsLeadersLinkIsReset() throws Exception {
    try (RealLog log = new RealLog(root)) {
      int leader = startWithMeekFollowers(log);
      int other = (leader + 1) % 3;
      Innards follower = new Innards(log.host(other));
      Peer from = Peer.founder(log.spec.nodes().get(leader));
      Peer to = Peer.founder(log.spec.nodes().get(other));

      try (var link = new PlayedLeader(from, to, follower.term())) {
        link.append(follower.end(), 0).join();
      }

      log.await("the follower to give up", follower::hasGivenUpOnItsLeader);
    }
  }

  /** Ratis alone would never look, since this leader is never idle. */
  @Test
  void aBusyLeaderThatHearsNoFollowerStepsDown() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      log.write(100);
      int leader = log.awaitReady(0, 1, 2);
      long term = log.figure(leader, "raft_term");
      Innards deaf = new Innards(log.host(leader));

      log.await(
          "another term",
          () -> {
            deaf.forgetAnswers();
            return log.figure(leader, "raft_term") > term;
          });
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  /** Ratis would depose it after 300 ms with nothing to do, which any longer pause gives it. */
  @Test
  void aLeaderIsNotDeposedWhileItsOwnTimerCannotRun() throws Exception {
    try (RealLog log = new RealLog(root)) {
      int leader = startWithMeekFollowers(log);
      Innards innards = new Innards(log.host(leader));
      innards.endOwnTimer();
      log.stop((leader + 1) % 3, (leader + 2) % 3);

      for (long end = -1; end != innards.end().index(); Thread.sleep(Elections.PATIENCE_MILLIS)) {
        end = innards.end().index();
      }
      assertThat(innards.isLeader()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"400, true", "2000, false"})
  void aPreVoteDeposesALeaderOnlyWhenItsPatienceHasRunOut(long silence, boolean leads)
      throws Exception {
    try (RealLog log = new RealLog(root)) {
      int leader = startWithMeekFollowers(log);
      Peer asker = Peer.founder(log.spec.nodes().get((leader + 1) % 3));
      Runnable stop = () -> log.stop((leader + 1) % 3, (leader + 2) % 3);

      assertThat(new Innards(log.host(leader)).leadsAfterPreVote(asker, stop, silence, 9000))
          .isEqualTo(leads);
    }
  }

  /** Returns the leader of a log whose followers never stand. */
  private static int startWithMeekFollowers(RealLog log) throws Exception {
    log.start(0, 1, 2);
    log.write(100);
    return log.pinLeader();
  }

  @Test
  void aLeaderWaitsLongerForOneSlowFollowerThanForTwoThatFallSilentTogether() {
    assertThat(Elections.shouldGiveUp(60_000, 310, 400)).as("deaf").isTrue();
    assertThat(Elections.shouldGiveUp(60_000, 323, 9000)).as("one away, one slow").isFalse();
    assertThat(Elections.shouldGiveUp(400, 400, 400)).as("just elected").isFalse();
    assertThat(Elections.shouldGiveUp(60_000, 1500, 9000)).as("both away").isTrue();
  }

  @Test
  void aCandidateGivesWayToALongerLogOrAnEarlierIdAndVotesWithoutWaitingOutItsOwnRound()
      throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.spawn(0, List.of(), List.of("-Xmx256m"));
      log.spawn(2, List.of(), List.of("-Xmx256m"));
      log.start(1);
      log.write(100);
      log.awaitReady(0, 1, 2);
      // Frozen nodes refuse nothing, so each of the third's rounds lasts its whole time-out.
      log.freeze(0);
      log.freeze(2);
      Innards middle = new Innards(log.host(1));
      Peer earlier = Peer.founder(log.spec.nodes().get(0));
      Peer later = Peer.founder(log.spec.nodes().get(2));
      log.await("a round to be cut short", () -> middle.cutsItsRoundShortToVoteFor(earlier));

      log.await(
          "a later id to be turned away",
          () -> middle.cutsItsRoundShortToVoteFor(earlier) && !middle.hearsPreVote(later, 0));
      assertThat(middle.hearsPreVote(later, 1)).as("a longer log").isTrue();
      assertThat(middle.hearsPreVote(earlier, 0)).as("an earlier id").isTrue();
      log.await("the right of way to end", () -> middle.hearsPreVote(later, 0));
    }
  }
}
