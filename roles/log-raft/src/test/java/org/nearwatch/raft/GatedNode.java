package org.nearwatch.raft;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.log.FeedSpan;
import org.nearwatch.log.LogPoint;
import org.nearwatch.raft.PlainRaft.Message;

/** One process of a log node: the production start gate, in front of a {@link PlainRaft}. */
final class GatedNode {
  private static final ClusterId CLUSTER = new ClusterId(5);

  final NodeSpec self;
  final Entrance entrance;
  final PlainRaft.Disk disk;
  private final PlainRaft.Judge judge;
  private final Consumer<Message> wire;

  /** Null while it is at the gate. */
  PlainRaft raft;

  private LogPoint joinPoint;

  GatedNode(
      NodeSpec self,
      List<NodeSpec> all,
      PlainRaft.Disk disk,
      PlainRaft.Judge judge,
      Consumer<Message> wire) {
    this.self = self;
    this.disk = disk;
    this.judge = judge;
    this.wire = wire;
    entrance = new Entrance(self, all.stream().filter(each -> !each.equals(self)).toList());
  }

  /** The log of a cluster that these nodes have just founded. */
  static PlainRaft.Log foundedBy(List<NodeSpec> founders) {
    List<Peer> peers = founders.stream().map(Peer::founder).toList();
    return new PlainRaft.Log(null, 1, new PlainRaft.Config(List.of(), peers), null);
  }

  /** A node's disk at that moment, which is empty unless it is a founder. */
  static PlainRaft.Disk firstDisk(NodeSpec node, PlainRaft.Log first) {
    PlainRaft.Disk disk = new PlainRaft.Disk();
    if (first.config.peers().contains(Peer.founder(node))) {
      disk.peer = Peer.founder(node);
      disk.term = first.end.term();
      disk.log = first;
    }
    return disk;
  }

  /** Starts if the gate lets it. Any other verdict is the caller's to carry out. */
  StartGate.Verdict tryGate(Map<String, Answer> answers, long nowMillis, long random) {
    return tryGate(disk.standing(), answers, nowMillis, random);
  }

  /** The same, with a gate that takes the disk to say {@code own}. */
  StartGate.Verdict tryGate(
      Standing own, Map<String, Answer> answers, long nowMillis, long random) {
    ClusterId cluster = disk.peer == null ? ClusterId.UNKNOWN : CLUSTER;
    StartGate.Verdict decided =
        entrance.gate().decide(own, cluster, HeldWrites.NONE, answers, Set.of());
    StartGate.Verdict verdict = entrance.next(decided, own, answers, nowMillis);
    if (verdict instanceof StartGate.Resume resume) {
      start(resume.term(), resume.floor());
    } else if (verdict instanceof StartGate.Rejoin rejoin) {
      disk.peer = Peer.successor(self, rejoin.known(), random);
      disk.log = null;
      start(0, rejoin.floor());
    }
    return verdict;
  }

  private void start(long term, LogPoint floor) {
    disk.term = term;
    disk.votedFor = disk.peer;
    joinPoint = floor;
    raft = new PlainRaft(disk, judge, wire);
  }

  boolean hasJoined() {
    return raft != null && raft.isSettledMember() && !raft.committed().end.isBefore(joinPoint);
  }

  Members.Question question() {
    Standing own = disk.standing();
    return raft == null
        ? new Members.Question(own, entrance.floorToHand(), false, self.address())
        : new Members.Question(own, LogPoint.NONE, /* starved= */ true, self.address());
  }

  Answer answer(Members.Question question) {
    entrance.holdFloor(question.floor());
    if (raft == null) {
      return Answer.resting(disk.standing(), entrance.floor(), CLUSTER, false);
    }
    Peer asker = question.asker().peer();
    if (question.starved()) {
      raft.swapIn(asker);
    }
    return running(disk.standing(), entrance.floor(), raft.isLeading(), raft.acknowledgedBy(asker));
  }

  static Answer running(Standing standing, LogPoint floor, boolean leading, long acknowledged) {
    return new Answer(
        standing, floor, leading, acknowledged, -1, 1, true, CLUSTER, false, FeedSpan.NONE);
  }

  /** Takes a message as the {@link PortGuard} would, with that floor and fence. */
  void receive(Message message, LogPoint floor, Fence fence) {
    boolean admitted =
        message.kind() != PlainRaft.Kind.CANVASS
            || (!message.log().end.isBefore(floor)
                && fence.admits(message.from().name(), message.term()));
    if (raft != null && admitted && message.to().equals(disk.peer)) {
      raft.receive(message);
    }
  }
}
