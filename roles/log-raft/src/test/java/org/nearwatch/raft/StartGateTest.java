package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.apache.ratis.proto.RaftProtos.RaftClientRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.feed.Runs;
import org.nearwatch.log.FeedSpan;
import org.nearwatch.log.LogPoint;

class StartGateTest {
  private static final ClusterId OURS = new ClusterId(5);
  private static final ClusterId THEIRS = new ClusterId(3);

  private final List<NodeSpec> nodes = LogHost.spec(7000, 0, 10).nodes();
  private final List<Peer> peers = nodes.stream().map(Peer::founder).toList();
  private final StartGate gate = new StartGate(nodes.getFirst(), nodes.subList(1, 3));

  @Test
  void aMajorityOfAnswersIsNotEnough() {
    assertThat(decide(member(0, 1, 1, 10), Set.of(), member(1, 1, 1, 20)))
        .isEqualTo(new StartGate.Wait("waiting for an answer from log-2"));
  }

  @Test
  void itResumesInTheHighestTermWithTheBestLogAsFloor() {
    assertThat(decide(member(0, 1, 1, 10), Set.of(), member(1, 7, 1, 50), member(2, 2, 2, 30)))
        .isEqualTo(new StartGate.Resume(7, new LogPoint(2, 30), List.of("log-1", "log-2")));
  }

  @Test
  void onlyTheLeaderOfTheHighestTermCanProveThatTheDiskForgot() {
    Answer leader =
        new Answer(
            member(1, 2, 2, 30), LogPoint.NONE, true, 25, 30, 1, true, OURS, false, FeedSpan.NONE);
    for (int term : new int[] {2, 3}) {
      Answer other = Answer.resting(member(2, term, 2, 30), LogPoint.NONE, OURS, false);
      assertThat(
              gate.decide(
                  member(0, 2, 2, 20),
                  OURS,
                  HeldWrites.NONE,
                  Map.of("log-1", leader, "log-2", other),
                  Set.of()))
          .isInstanceOf(term == 2 ? StartGate.Rejoin.class : StartGate.Resume.class);
    }
  }

  @Test
  void aSoleMemberThatIsBehindNeverStartsAndIsEmptiedOnlyUnderALeader() {
    Standing sole =
        new Standing(peers.getFirst(), 1, new LogPoint(1, 10), peers.subList(0, 1), Descent.FIRST);
    assertThat(decide(sole, Set.of(), Standing.EMPTY, Standing.EMPTY))
        .isInstanceOf(StartGate.Resume.class);
    assertThat(decide(sole, Set.of(), member(1, 1, 1, 11), member(2, 1, 1, 12)))
        .isEqualTo(new StartGate.Borrow(nodes.get(2)));

    Answer leader =
        new Answer(
            member(1, 2, 2, 30), LogPoint.NONE, true, -1, 30, 1, true, OURS, false, FeedSpan.NONE);
    Answer other = Answer.resting(member(2, 2, 2, 30), LogPoint.NONE, OURS, false);
    assertThat(
            gate.decide(
                sole, OURS, HeldWrites.NONE, Map.of("log-1", leader, "log-2", other), Set.of()))
        .isInstanceOf(StartGate.Rejoin.class);
  }

  @Test
  void soItIsWhileASecondMemberJoinsUnlessTheLeaderNeedsItsPeer() {
    List<Peer> two = peers.subList(0, 2);
    Standing growing =
        new Standing(two.getFirst(), 1, new LogPoint(1, 10), two, Descent.FIRST, true);
    assertThat(decide(growing, Set.of(), member(1, 1, 1, 12), member(2, 1, 1, 11)))
        .isEqualTo(new StartGate.Borrow(nodes.get(1)));

    Answer outsider = Answer.resting(Standing.EMPTY, LogPoint.NONE, ClusterId.UNKNOWN, false);
    for (List<Peer> members : List.of(two, peers)) {
      Standing ahead = new Standing(peers.get(1), 2, new LogPoint(2, 30), members, Descent.FIRST);
      Answer leader =
          new Answer(ahead, LogPoint.NONE, true, -1, 30, 1, true, OURS, false, FeedSpan.NONE);
      Map<String, Answer> answers = Map.of("log-1", leader, "log-2", outsider);
      assertThat(gate.decide(growing, OURS, HeldWrites.NONE, answers, Set.of()))
          .isInstanceOf(members.equals(two) ? StartGate.Borrow.class : StartGate.Rejoin.class);
    }
  }

  @Test
  void onlyAnotherMemberCanShowThatASilentNodeHasNotJoined() {
    Peer joined = Peer.successor(nodes.get(1), peers, 7);
    Standing sole =
        new Standing(peers.getFirst(), 9, new LogPoint(9, 10), peers.subList(0, 1), Descent.FIRST);
    Standing joining = new Standing(joined, 9, new LogPoint(9, 10), sole.members(), Descent.FIRST);
    for (Standing outsider : List.of(Standing.EMPTY, joining, member(1, 1, 1, 8))) {
      assertThat(decide(sole, Set.of(), outsider))
          .isEqualTo(new StartGate.Wait("waiting for an answer from log-2"));
      assertThat(decide(sole, Set.of("log-2"), outsider)).isInstanceOf(StartGate.GoOnAlone.class);
    }

    List<Peer> two = List.of(peers.getFirst(), joined);
    Standing own = new Standing(peers.getFirst(), 9, new LogPoint(9, 12), two, Descent.FIRST);
    assertThat(
            decide(own, Set.of(), new Standing(joined, 9, new LogPoint(9, 12), two, Descent.FIRST)))
        .isInstanceOf(StartGate.Resume.class);
    Standing survivor =
        new Standing(peers.get(1), 9, new LogPoint(9, 10), peers.subList(1, 2), Descent.FIRST);
    assertThat(decide(Standing.EMPTY, Set.of(), survivor)).isInstanceOf(StartGate.Rejoin.class);
  }

  @Test
  void aNewcomerThatAloneHasTheEntryWhichAdmitsItLendsThoughItRuns() {
    Peer fresh = Peer.successor(nodes.get(2), peers, 7);
    LogPoint floor = new LogPoint(1, 11);
    List<Peer> joint = List.of(peers.get(0), peers.get(1), peers.get(2), fresh);
    Answer behind = Answer.resting(member(1, 1, 1, 10), LogPoint.NONE, OURS, false);
    for (Peer best : List.of(fresh, peers.get(2))) {
      Answer running =
          new Answer(
              new Standing(best, 1, floor, joint, Descent.FIRST),
              floor,
              false,
              -1,
              10,
              1,
              true,
              OURS,
              false,
              FeedSpan.NONE);

      assertThat(gate.lender(member(0, 1, 1, 10), floor, Map.of("log-1", behind, "log-2", running)))
          .isEqualTo(best.equals(fresh) ? nodes.get(2) : null);
    }
  }

  @Test
  void anEmptyDiskFoundsALogOnlyIfNobodyHasEverVoted() {
    Standing blank = new Standing(peers.get(1), 0, LogPoint.NONE, peers, Descent.FIRST);
    Standing voted = new Standing(peers.get(2), 1, LogPoint.NONE, peers, Descent.FIRST);
    Standing founder = new Standing(peers.get(0), 0, LogPoint.NONE, peers, Descent.FIRST);

    assertThat(decide(Standing.EMPTY, Set.of(), blank, Standing.EMPTY))
        .isInstanceOf(StartGate.Found.class);
    assertThat(decide(founder, Set.of(), blank, Standing.EMPTY)).isInstanceOf(StartGate.Wait.class);
    assertThat(decide(Standing.EMPTY, Set.of(), blank, voted)).isInstanceOf(StartGate.Rejoin.class);
  }

  @Test
  void anOrderToGoOnActsOnlyOnTheBestSurvivorAndOnlyIfTheNodeIsGone() {
    Set<String> gone = Set.of("log-2");

    assertThat(decide(member(0, 1, 1, 20), gone, member(1, 4, 1, 10)))
        .isInstanceOfSatisfying(
            StartGate.GoOnAlone.class, alone -> assertThat(alone.term()).isEqualTo(4));
    assertThat(decide(member(0, 1, 1, 10), gone, member(1, 1, 1, 20)))
        .isInstanceOfSatisfying(
            StartGate.DropOrder.class,
            drop -> assertThat(drop.reason()).contains("log-1 has more"));
    assertThat(decide(member(0, 1, 1, 20), gone, member(1, 1, 1, 10), member(2, 1, 1, 10)))
        .isInstanceOf(StartGate.DropOrder.class);
  }

  @Test
  void ofTwoSurvivorsWithTheSameLogAndAnOrderEachOnlyOneGoesOn() {
    assertThat(meetSurvivor(0, 1, true)).isInstanceOf(StartGate.GoOnAlone.class);
    assertThat(meetSurvivor(1, 0, true)).isInstanceOf(StartGate.DropOrder.class);
    assertThat(meetSurvivor(1, 0, false)).isInstanceOf(StartGate.GoOnAlone.class);
  }

  private StartGate.Verdict meetSurvivor(int self, int other, boolean otherIsOrdered) {
    Answer answer = Answer.resting(member(other, 1, 1, 20), LogPoint.NONE, OURS, otherIsOrdered);
    return new StartGate(nodes.get(self), List.of(nodes.get(other), nodes.get(2)))
        .decide(
            member(self, 1, 1, 20),
            OURS,
            HeldWrites.NONE,
            Map.of("log-" + other, answer),
            Set.of("log-2"));
  }

  @Test
  void aDiskThatAnEarlierReleaseWentOnWithoutIsEmptiedOnlyIfTheLogHasItsWrites() {
    LogPoint end = new LogPoint(2 * PeerStore.FORCED_TERMS, 50);
    Standing survivor =
        new Standing(peers.get(1), end.term(), end, peers.subList(1, 2), Descent.FIRST);
    FeedSpan leapt = new FeedSpan(end, Runs.NONE, List.of(new Losses.Gap(7, 1000)), 1005);
    Answer leader = new Answer(survivor, end, true, -1, 50, 1, true, OURS, false, leapt);
    BiFunction<Integer, LogPoint, StartGate.Verdict> verdict =
        (position, lastWrite) ->
            gate.decide(
                member(0, 1, 1, 30),
                OURS,
                new HeldWrites(
                    new FeedSpan(new LogPoint(1, 20), Runs.NONE, List.of(), position),
                    FeedSpan.NONE,
                    lastWrite),
                Map.of("log-1", leader),
                Set.of());

    assertThat(verdict.apply(7, LogPoint.NONE)).isInstanceOf(StartGate.Rejoin.class);
    assertThat(verdict.apply(9, LogPoint.NONE)).asString().contains("after position 7, through 9");
    assertThat(verdict.apply(7, new LogPoint(1, 25))).isInstanceOf(StartGate.Hold.class);
  }

  @Test
  void aChildEndsItsParentAndOfTwoChildrenOnlyAMajorityOrTheOnlyLeaderGoesOn() {
    Descent one = Descent.FIRST.then(new Descent.Recovery(new LogPoint(1, 10), 70));
    Descent two = Descent.FIRST.then(new Descent.Recovery(new LogPoint(1, 10), 90));
    Answer parent = claim(Descent.FIRST, true);
    Answer resting = claim(one, false);

    assertThat(Descent.prevailing(parent, List.of(parent, resting), 3)).isEqualTo(one);
    assertThat(Descent.prevailing(resting, List.of(claim(two, false)), 3)).isNull();
    assertThat(Descent.prevailing(claim(one, true), List.of(claim(two, true)), 3)).isNull();
    List<Answer> others = List.of(resting, claim(two, true));
    assertThat(Descent.prevailing(resting, others, 3)).isEqualTo(one);
    assertThat(Descent.prevailing(resting, others, 5)).isEqualTo(two);
  }

  private Answer claim(Descent descent, boolean leading) {
    Standing standing = new Standing(peers.getFirst(), 1, new LogPoint(1, 10), peers, descent);
    return new Answer(
        standing, LogPoint.NONE, leading, -1, 10, 1, true, OURS, false, FeedSpan.NONE);
  }

  @Test
  void whileDisksOfTwoClustersMeetNobodyStartsOrIsEmptied() {
    Standing own = member(0, 1, 1, 10);

    assertThat(meet(own, THEIRS, OURS, OURS)).isEqualTo(new StartGate.Foreign());
    assertThat(meet(own, OURS, THEIRS, OURS))
        .isInstanceOfSatisfying(
            StartGate.Wait.class,
            wait -> assertThat(wait.reason()).contains("[log-1] against [log-0, log-2]"));
    assertThat(meet(Standing.EMPTY, ClusterId.UNKNOWN, THEIRS, OURS))
        .isInstanceOf(StartGate.Wait.class);
    Answer foreign = Answer.resting(member(1, 1, 1, 5), LogPoint.NONE, THEIRS, false);
    assertThat(gate.decide(own, OURS, HeldWrites.NONE, Map.of("log-1", foreign), Set.of("log-2")))
        .as("nor does an order to go on")
        .isInstanceOf(StartGate.Wait.class);
  }

  @Test
  void aDiskWithNoLogTakesTheClusterOfTheOthers() {
    Standing founder = new Standing(peers.getFirst(), 0, LogPoint.NONE, peers, Descent.FIRST);
    for (var verdict :
        List.of(
            meet(Standing.EMPTY, ClusterId.UNKNOWN, ClusterId.UNKNOWN, OURS),
            meet(founder, THEIRS, OURS, OURS))) {
      assertThat(verdict)
          .isInstanceOfSatisfying(
              StartGate.Rejoin.class, rejoin -> assertThat(rejoin.cluster()).isEqualTo(OURS));
    }
  }

  @Test
  void foundersStartOnlyOnceAllHaveTheLeastId() {
    assertThat(found(ClusterId.UNKNOWN, ClusterId.UNKNOWN, ClusterId.UNKNOWN))
        .isEqualTo(new StartGate.Found(ClusterId.UNKNOWN));
    assertThat(found(OURS, OURS, THEIRS)).isEqualTo(new StartGate.Found(THEIRS));
    assertThat(found(THEIRS, THEIRS, OURS)).isInstanceOf(StartGate.Wait.class);
    assertThat(found(THEIRS, THEIRS, THEIRS)).isInstanceOf(StartGate.Resume.class);
  }

  @Test
  void aSuccessorTakesTheNextFreePortInTheNodesRange() {
    Peer peer = peers.getFirst();
    for (int life = 1; life < 40; life++) {
      Peer next = Peer.successor(nodes.getFirst(), List.of(peer, peers.get(1)), 2L * life);
      assertThat(next.name()).isEqualTo("log-0");
      assertThat(next.address().port()).isEqualTo(7001 + life % 19);
      peer = next;
    }
  }

  @Test
  void soDoesThatOfANodeWhichHasMovedToOtherPorts() {
    for (int port = 6950; port < 7050; port++) {
      NodeSpec moved = LogHost.spec(port, 0, 10).nodes().getFirst();
      assertThat(Peer.successor(moved, peers, 2).address().port()).isBetween(port + 1, port + 19);
    }
  }

  @Test
  void thePortTurnsAwayCandidatesBelowTheFloorAndCallsForOthers() {
    PortGuard guard = new PortGuard(peers.getFirst(), () -> new LogPoint(2, 30), new Fence());

    assertThat(guard.admits(vote(0, 2, 30))).isTrue();
    assertThat(guard.admits(vote(0, 3, 5))).isTrue();
    assertThat(guard.admits(vote(0, 2, 29))).isFalse();
    assertThat(guard.admits(vote(1, 2, 30))).isFalse();
    assertThat(guard.admits(RaftClientRequestProto.getDefaultInstance())).isFalse();
  }

  @Test
  void aVoteThatWasGrantedWhileTheFenceWentUpDoesNotLeave() {
    Fence fence = new Fence();
    PortGuard guard = new PortGuard(peers.getFirst(), () -> LogPoint.NONE, fence);
    var request = vote(0, 2, 30).toBuilder().setCandidateTerm(7);
    request.getServerRequestBuilder().setRequestorId(peers.get(1).raftId().toByteString());
    var granted = RequestVoteReplyProto.newBuilder();
    granted.getServerReplyBuilder().setSuccess(true);
    assertThat(guard.onItsWayOut(request.build(), granted.build())).isEqualTo(granted.build());

    fence.raise(4);
    assertThat(guard.onItsWayOut(request.build(), granted.build()).getServerReply().getSuccess())
        .isFalse();
    fence.hear("log-1", 3, 6);
    assertThat(guard.admits(request.build())).as("after a stale answer").isFalse();
    fence.hear("log-1", 4, 7);
    assertThat(guard.admits(request.build())).as("in the term that it had").isFalse();
    assertThat(guard.admits(request.setCandidateTerm(8).build())).isTrue();
  }

  private RequestVoteRequestProto vote(int to, long term, long index) {
    return RequestVoteRequestProto.newBuilder()
        .setServerRequest(
            RaftRpcRequestProto.newBuilder().setReplyId(peers.get(to).raftId().toByteString()))
        .setCandidateLastEntry(TermIndex.valueOf(term, index).toProto())
        .build();
  }

  private Standing member(int node, long term, long endTerm, long endIndex) {
    return new Standing(
        peers.get(node), term, new LogPoint(endTerm, endIndex), peers, Descent.FIRST);
  }

  private StartGate.Verdict meet(Standing own, ClusterId cluster, ClusterId one, ClusterId two) {
    return gate.decide(
        own,
        cluster,
        HeldWrites.NONE,
        Map.of(
            "log-1", Answer.resting(member(1, 1, 1, 20), LogPoint.NONE, one, false),
            "log-2", Answer.resting(member(2, 1, 1, 20), LogPoint.NONE, two, false)),
        Set.of());
  }

  private StartGate.Verdict found(ClusterId own, ClusterId one, ClusterId two) {
    return gate.decide(
        member(0, 0, 0, -1),
        own,
        HeldWrites.NONE,
        Map.of(
            "log-1", Answer.resting(member(1, 0, 0, -1), LogPoint.NONE, one, false),
            "log-2", Answer.resting(member(2, 0, 0, -1), LogPoint.NONE, two, false)),
        Set.of());
  }

  private StartGate.Verdict decide(Standing own, Set<String> gone, Standing... others) {
    Map<String, Answer> answers = new TreeMap<>();
    for (int i = 0; i < others.length; i++) {
      answers.put("log-" + (i + 1), Answer.resting(others[i], LogPoint.NONE, OURS, false));
    }
    return gate.decide(own, OURS, HeldWrites.NONE, answers, gone);
  }
}
