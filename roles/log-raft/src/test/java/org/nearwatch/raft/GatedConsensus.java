package org.nearwatch.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.log.Consensus;
import org.nearwatch.log.LogPoint;
import org.nearwatch.raft.PlainRaft.Message;

/**
 * A {@link GatedNode} as the consensus of a simulated log node. The gate's questions and Raft's
 * messages cross the simulated network. Its log is never dropped.
 */
final class GatedConsensus implements Consensus, Members.Listener {
  private static final Format SERVICE = new Format("plain-raft", 1);
  private static final long POLL_MILLIS = 50;
  private static final int ELECTION_MILLIS = 300;

  /** What all the nodes of a world have in common. A link carries only a message's number. */
  static final class Shared {
    private final PlainRaft.Judge judge;
    private final List<Message> messages = new ArrayList<>();

    Shared(PlainRaft.Log first) {
      judge = new PlainRaft.Judge(first);
    }
  }

  private final Env env;
  private final Shared shared;
  private final Replica replica;
  private final GatedNode node;
  private final Members members;
  private final Map<String, Redial> links = new HashMap<>();
  private long standAtMillis;
  private long leadingTerm;
  private long applied = -1;
  private boolean open;

  GatedConsensus(
      Env env,
      NodeSpec self,
      List<NodeSpec> all,
      PlainRaft.Disk disk,
      Shared shared,
      Replica replica) {
    this.env = env;
    this.shared = shared;
    this.replica = replica;
    node = new GatedNode(self, all, disk, shared.judge, this::send);
    List<NodeSpec> others = all.stream().filter(each -> !each.equals(self)).toList();
    members = new Members(env, others, this);
    members.forget();
    for (NodeSpec other : others) {
      links.put(other.name(), new Redial(env, other::address, SERVICE, (_, _) -> {}));
    }
    env.network().serve(SERVICE, _ -> (_, in) -> receive(shared.messages.get(in.varint())));
    env.loop().every(POLL_MILLIS, this::poll);
  }

  private void poll() {
    if (node.raft == null) {
      tryGate();
      putOffElection();
    } else if (env.loop().nowMillis() >= standAtMillis) {
      node.raft.stand();
      putOffElection();
    } else {
      node.raft.replicate();
    }
    members.ask(node.question());
    follow();
  }

  private void tryGate() {
    var verdict =
        node.tryGate(members.answers(), env.loop().nowMillis(), env.loop().random().nextLong());
    Runnable begin = () -> replica.reach(-1, _ -> open = true);
    if (verdict instanceof StartGate.Rejoin) {
      replica.reset(begin);
    } else if (verdict instanceof StartGate.Resume) {
      begin.run();
    }
  }

  private void putOffElection() {
    standAtMillis =
        env.loop().nowMillis() + ELECTION_MILLIS + env.loop().random().nextInt(ELECTION_MILLIS);
  }

  private void send(Message message) {
    Redial link = links.get(message.to().name());
    if (link != null) {
      link.send(new WireWriter().varint(shared.messages.size()));
      shared.messages.add(message);
    }
  }

  private void receive(Message message) {
    node.receive(message, node.entrance.floor(), members.fence());
    if (message.term() == node.disk.term
        && (message.kind() == PlainRaft.Kind.APPEND || message.from().equals(node.disk.votedFor))) {
      putOffElection();
    }
    follow();
  }

  private void follow() {
    PlainRaft.Log committed = open ? node.raft.committed() : null;
    while (committed != null && applied < committed.end.index()) {
      PlainRaft.Log next = committed.through(applied + 1);
      if (next.data != null && !replica.apply(next.end, next.data)) {
        break;
      }
      applied++;
    }
    long term = node.raft != null && node.raft.isLeading() ? node.disk.term : 0;
    if (term != leadingTerm) {
      leadingTerm = term;
      replica.leadershipChanged();
    }
  }

  @Override
  public void asked(Members.Question question, Consumer<Answer> reply) {
    reply.accept(node.answer(question));
  }

  @Override
  public void answered(Answer answer, Answer before, long silenceMillis) {}

  @Override
  public long leadingTerm() {
    return leadingTerm;
  }

  @Override
  public void propose(byte[] entry) {
    node.raft.propose(entry);
    node.raft.replicate();
  }

  @Override
  public void noteCommitted(LogPoint point) {}

  @Override
  public void release(LogPoint point) {}

  @Override
  public boolean hasJoined() {
    return node.hasJoined() && applied == node.raft.committed().end.index();
  }

  @Override
  public boolean isAlone() {
    return false;
  }

  @Override
  public boolean hasMember(String name) {
    return true;
  }

  @Override
  public boolean isBehind() {
    return false;
  }

  @Override
  public boolean isSlow() {
    return false;
  }

  @Override
  public void report(NodeStatus.Builder status) {}
}
