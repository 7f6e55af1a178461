package org.nearwatch.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.nearwatch.log.LogPoint;

/**
 * One run of a Raft server as the paper has it, with joint consensus. It stands in for Ratis, and
 * has no clock: its owner says when it stands and when it sends. It trusts its disk, so it loses
 * committed entries if it is started on one that has forgotten them.
 */
final class PlainRaft {
  /** {@code old} is empty unless the members are changing. */
  record Config(List<Peer> old, List<Peer> peers) {
    List<Peer> all() {
      return old.isEmpty()
          ? peers
          : Stream.concat(peers.stream(), old.stream()).distinct().toList();
    }

    /** Ratis's one departure from the paper: a sole member goes on winning while a second joins. */
    boolean electsWithoutVotes(Peer candidate) {
      return (old.isEmpty() ? peers : old).equals(List.of(candidate));
    }

    boolean isQuorum(Predicate<Peer> agrees) {
      return isMost(peers, agrees) && (old.isEmpty() || isMost(old, agrees));
    }

    private static boolean isMost(List<Peer> half, Predicate<Peer> agrees) {
      return 2 * half.stream().filter(agrees).count() > half.size();
    }
  }

  /** An entry, and thereby the whole log that ends with it. */
  static final class Log {
    final Log before;
    final LogPoint end;
    final Config config;

    /** Null in an entry of Raft's own. */
    final byte[] data;

    Log(Log before, long term, Config config, byte[] data) {
      this.before = before;
      this.config = config;
      this.data = data;
      end = new LogPoint(term, before == null ? 0 : before.end.index() + 1);
    }

    Log through(long index) {
      Log log = this;
      while (log.end.index() > index) {
        log = log.before;
      }
      return log;
    }

    boolean contains(Log other) {
      return through(other.end.index()).equals(other);
    }
  }

  /** What survives a crash. All is null on an empty disk. */
  static final class Disk {
    Peer peer;
    long term;
    Peer votedFor;
    Log log;

    Disk copy() {
      Disk copy = new Disk();
      copy.peer = peer;
      copy.term = term;
      copy.votedFor = votedFor;
      copy.log = log;
      return copy;
    }

    Standing standing() {
      return log == null
          ? new Standing(peer, term, LogPoint.NONE, List.of(), Descent.FIRST)
          : new Standing(
              peer,
              term,
              log.end,
              log.config.all(),
              Descent.FIRST,
              log.config.old().equals(List.of(peer)));
    }
  }

  enum Kind {
    CANVASS,
    VOTE,
    APPEND,
    ACK,
    REFUSAL
  }

  /** {@code log} is the candidate's, the part that a leader sends, or what is acknowledged. */
  record Message(Kind kind, Peer from, Peer to, long term, Log log, long committed) {
    boolean isRequest() {
      return kind == Kind.CANVASS || kind == Kind.APPEND;
    }
  }

  /** Sees all runs of all servers, and throws once Raft's promises are broken. */
  static final class Judge {
    private final Set<Long> ledTerms = new HashSet<>();
    private Log committed;
    private Log lastElected;

    Judge(Log first) {
      committed = first;
      lastElected = first;
    }

    Log committed() {
      return committed;
    }

    private void elected(Log log) {
      require(ledTerms.add(log.end.term()), "two leaders in one term");
      lastElected = lastElected.end.isBefore(log.end) ? log : lastElected;
      commit(committed);
    }

    private void commit(Log log) {
      require(log.contains(committed) || committed.contains(log), "two committed logs differ");
      committed = committed.contains(log) ? committed : log;
      require(
          lastElected.end.term() <= committed.end.term() || lastElected.contains(committed),
          "a leader lacks a committed entry");
    }

    private static void require(boolean holds, String otherwise) {
      if (!holds) {
        throw new UnsafeException(otherwise);
      }
    }
  }

  static final class UnsafeException extends RuntimeException {
    UnsafeException(String message) {
      super(message);
    }
  }

  private final Disk disk;
  private final Judge judge;
  private final Consumer<Message> wire;
  private final Set<Peer> votes = new HashSet<>();
  private final Map<Peer, Long> acknowledged = new HashMap<>();
  private boolean leading;
  private long committed = -1;
  private Peer newcomer;

  PlainRaft(Disk disk, Judge judge, Consumer<Message> wire) {
    this.disk = disk;
    this.judge = judge;
    this.wire = wire;
  }

  boolean wasElected() {
    return leading;
  }

  /** As in Ratis, a leader is ready once it has committed an entry of its term. */
  boolean isLeading() {
    return leading && committed >= 0 && committed().end.term() == disk.term;
  }

  /** Null until it has heard of a commit. */
  Log committed() {
    return committed < 0 ? null : disk.log.through(committed);
  }

  boolean isSettledMember() {
    return committed >= 0
        && committed().config.equals(disk.log.config)
        && disk.log.config.old().isEmpty()
        && disk.standing().isMember();
  }

  long acknowledgedBy(Peer follower) {
    return leading ? acknowledged.getOrDefault(follower, -1L) : -1;
  }

  void stand() {
    if (!leading && disk.log != null && disk.log.config.peers().contains(disk.peer)) {
      enter(disk.term + 1);
      disk.votedFor = disk.peer;
      votes.add(disk.peer);
      disk.log.config.all().forEach(peer -> send(Kind.CANVASS, peer, disk.log));
      if (disk.log.config.electsWithoutVotes(disk.peer)) {
        lead();
      }
    }
  }

  void propose(byte[] data) {
    if (leading) {
      append(disk.log.config, data);
    }
  }

  void replicate() {
    if (leading) {
      Stream.concat(disk.log.config.all().stream(), Stream.ofNullable(newcomer))
          .forEach(peer -> send(Kind.APPEND, peer, disk.log));
    }
  }

  /** Fills a peer, and then puts it in the place of any other of its name. */
  void swapIn(Peer fresh) {
    if (isLeading() && isSettledMember() && !disk.log.config.peers().contains(fresh)) {
      newcomer = fresh;
    }
  }

  void receive(Message message) {
    if (message.term() > disk.term) {
      enter(message.term());
    }
    Peer from = message.from();
    switch (message.term() < disk.term ? Kind.REFUSAL : message.kind()) {
      case CANVASS -> {
        if (disk.votedFor == null && !message.log().end.isBefore(disk.standing().end())) {
          disk.votedFor = from;
          send(Kind.VOTE, from, null);
        }
      }
      case VOTE -> {
        if (!votes.isEmpty() && votes.add(from) && disk.log.config.isQuorum(votes::contains)) {
          lead();
        }
      }
      case APPEND -> follow(message);
      case ACK -> {
        if (leading) {
          count(from, message.log());
        }
      }
      case REFUSAL -> {
        if (message.isRequest()) {
          send(Kind.REFUSAL, from, null);
        }
      }
    }
  }

  private void enter(long term) {
    disk.term = term;
    disk.votedFor = null;
    votes.clear();
    leading = false;
  }

  private void lead() {
    leading = true;
    votes.clear();
    acknowledged.clear();
    newcomer = null;
    append(disk.log.config, null);
    judge.elected(disk.log);
  }

  private void follow(Message append) {
    votes.clear();
    if (disk.log == null || !disk.log.contains(append.log())) {
      disk.log = append.log();
    }
    committed = Math.max(committed, Math.min(append.committed(), append.log().end.index()));
    send(Kind.ACK, append.from(), append.log());
  }

  private void count(Peer follower, Log log) {
    long index = log.end.index();
    acknowledged.merge(follower, index, Math::max);
    Config config = disk.log.config;
    if (index > committed && config.isQuorum(peer -> acknowledgedBy(peer) >= index)) {
      committed = index;
      judge.commit(log);
      if (!config.old().isEmpty() && log.config.equals(config)) {
        append(new Config(List.of(), config.peers()), null);
      }
    } else if (follower.equals(newcomer)) {
      List<Peer> after = new ArrayList<>(config.peers());
      after.removeIf(peer -> peer.name().equals(follower.name()));
      after.add(follower);
      append(new Config(config.peers(), after), null);
      newcomer = null;
    }
  }

  private void append(Config config, byte[] data) {
    disk.log = new Log(disk.log, disk.term, config, data);
    acknowledged.put(disk.peer, disk.log.end.index());
    if (config.isQuorum(disk.peer::equals)) {
      count(disk.peer, disk.log);
    }
  }

  private void send(Kind kind, Peer to, Log log) {
    if (!to.equals(disk.peer)) {
      wire.accept(new Message(kind, disk.peer, to, disk.term, log, committed));
    }
  }
}
