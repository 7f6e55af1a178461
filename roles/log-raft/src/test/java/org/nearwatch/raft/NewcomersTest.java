package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.log.LogPoint;

/** The votes that it takes to replace a leader which died while it was adding a peer. */
class NewcomersTest {
  private static final long TERM = 1000;
  private static final LogPoint LONGER = new LogPoint(TERM - 1, 1_000_000);

  @TempDir Path root;

  @Test
  void aFollowerVotesForAPeerThatItHasNotSeenJoinButOnlyOnceInATerm() throws IOException {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      int leader = log.awaitReady(0, 1, 2);
      List<Peer> peers = log.spec.nodes().stream().map(Peer::founder).toList();
      Peer voter = peers.get((leader + 1) % 3);
      log.stop((leader + 2) % 3);
      log.stop(leader);

      assertThat(getsVote(stranger(7), voter, TERM, new LogPoint(0, 1))).as("shorter").isFalse();
      assertThat(getsVote(stranger(7), voter, TERM, LONGER)).isTrue();
      assertThat(getsVote(stranger(9), voter, TERM, LONGER)).isFalse();
      assertThat(peers).noneMatch(member -> getsVote(member, voter, TERM, LONGER));
      assertThat(getsVote(stranger(9), voter, TERM + 1, LONGER)).isTrue();
    }
  }

  @Test
  void aPeerVotesThoughNoLeaderHasToldItThatItHasJoined() throws Exception {
    try (RealLog log = RealLog.ofFive(root)) {
      log.startListingThree(0, 1, 2);
      log.awaitReady(0, 1, 2);
      log.start(3);
      Peer voter = log.ask(3, answer -> answer.run() != 0).standing().peer();
      List<Peer> members = log.spec.nodes().stream().limit(3).map(Peer::founder).toList();
      try (PlayedLeader leader = new PlayedLeader(members.getFirst(), voter, 1)) {
        leader.fill(members);
      }

      try (PlayedLeader candidate = new PlayedLeader(members.getLast(), voter, TERM)) {
        assertThat(candidate.canvass(LONGER, /* preVote= */ true)).isTrue();
        assertThat(candidate.canvass(LONGER, /* preVote= */ false)).isTrue();
        assertThat(new Innards(log.host(3)).mayStand()).as("though it is no member").isFalse();
      }
      try (PlayedLeader rival = new PlayedLeader(members.get(1), voter, TERM)) {
        assertThat(rival.canvass(LONGER, /* preVote= */ false)).as("in the same term").isFalse();
      }
      try (PlayedLeader next = new PlayedLeader(members.get(1), voter, TERM + 1)) {
        assertThat(next.canvass(LONGER, /* preVote= */ false)).as("in the next round").isTrue();
      }
    }
  }

  private static Peer stranger(int number) {
    return Peer.successor(LogHost.spec(5, 7000, 0, 10).nodes().getLast(), List.of(), number);
  }

  private static boolean getsVote(Peer from, Peer voter, long term, LogPoint end) {
    try (PlayedLeader candidate = new PlayedLeader(from, voter, term)) {
      return candidate.canvass(end, /* preVote= */ false);
    }
  }
}
