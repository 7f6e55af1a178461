package org.nearwatch.raft;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.log.LogPoint;

/** Decides, from its disk and the others' fresh answers, how a log node may start. */
final class StartGate {
  /*
   * A node cannot tell an old copy of its disk from the real one, so it assumes that it has
   * forgotten promises, and recovers them from the nodes to which it could have made them.
   *
   * A forgotten vote went to a node that still has that term. So it starts in the highest term of
   * all, as one that has voted. That also shuts out a deposed leader, which is why a majority of
   * answers is not enough: the node itself may have been half of the majority that deposed it.
   *
   * A forgotten entry that was committed is on another node too. So the best log of all is the
   * floor, and nobody votes for a candidate below the floor. The node hands the floor to the others
   * before it starts, since Ratis cannot be kept from standing and counting its own vote. A sole
   * member needs no other vote, so it does not start below the floor at all.
   *
   * A disk that is empty, or is seen to have forgotten, gives up its peer: a leader goes on counting
   * what a peer has once acknowledged, and does not refill it reliably.
   *
   * All that holds only among disks of one cluster. While two logs are of different clusters no node
   * starts, and none is emptied: two against one does not show which the operator wants.
   */

  sealed interface Verdict {}

  record Wait(String reason) implements Verdict {}

  /** Stop: both other nodes have the log of one cluster, and this disk that of another. */
  record Foreign() implements Verdict {}

  /** Take the founder's peer on an empty disk, and ask again. Draw the id if it is unknown. */
  record Found(ClusterId cluster) implements Verdict {}

  /** Take this id, which another node has drawn for the same restore, and ask again. */
  record JoinRestore(ClusterId cluster) implements Verdict {}

  /** Empty the disk, take a new peer, and have the leader swap it in. */
  record Rejoin(String reason, ClusterId cluster, List<Peer> known, LogPoint floor)
      implements Verdict {}

  /** Start as the same peer, once the nodes in {@code mustHoldFloor} hold the floor. */
  record Resume(long term, LogPoint floor, List<String> mustHoldFloor) implements Verdict {}

  /** Take the next entries of that node, and ask again. */
  record Borrow(NodeSpec lender) implements Verdict {}

  /** Become the only member, and leap. */
  record GoOnAlone(long term) implements Verdict {}

  private final NodeSpec self;
  private final List<NodeSpec> others;

  StartGate(NodeSpec self, List<NodeSpec> others) {
    this.self = self;
    this.others = others;
  }

  /**
   * @param cluster that of this node's disk
   * @param answers by name, to questions asked after {@code own} was read
   * @param gone nodes that an operator says are gone for good, and that have had time to answer
   */
  Verdict decide(Standing own, ClusterId cluster, Map<String, Answer> answers, Set<String> gone) {
    SortedMap<ClusterId, List<String>> holders = new TreeMap<>();
    noteHolder(holders, self.name(), own, cluster);
    answers.forEach(
        (name, answer) -> noteHolder(holders, name, answer.standing(), answer.cluster()));
    List<Standing> all = new ArrayList<>(List.of(own));
    answers.values().forEach(answer -> all.add(answer.standing()));
    ClusterId common = holders.isEmpty() ? ClusterId.UNKNOWN : holders.firstKey();
    if (holders.size() > 1) {
      if (common.backup() != holders.lastKey().backup()
          || !all.stream().allMatch(each -> each.isBlank() || each.isJustRestored())) {
        return disagree(holders.values());
      }
      // Each has drawn an id for this restore, and all take the least.
      return own.isJustRestored() && !cluster.equals(common)
          ? new JoinRestore(common)
          : new Wait("waiting for the restored log nodes to agree on an id");
    }

    Standing best =
        all.stream()
            .max(Comparator.comparing(Standing::countedEnd).thenComparing(Standing::isMember))
            .orElseThrow();
    long term = all.stream().mapToLong(Standing::term).max().orElseThrow();
    boolean forced =
        own.isMember()
            && !gone.isEmpty()
            && gone.stream().allMatch(name -> holdsNothing(answers, name));

    List<String> awaited = new ArrayList<>();
    for (NodeSpec other : others) {
      boolean excused =
          forced ? gone.contains(other.name()) : wasDropped(other, own, best, answers);
      if (!answers.containsKey(other.name()) && !excused) {
        awaited.add(other.name());
      }
    }
    if (!awaited.isEmpty()) {
      return new Wait("waiting for an answer from " + String.join(" and ", awaited));
    }
    if (forced) {
      return mayGoOn(own, best, answers)
          ? new GoOnAlone(term)
          : new Wait(
              "another log node has a longer log, or one as long and --without too: go on from that"
                  + " one, and start this one without the option");
    }
    if (all.stream().allMatch(Standing::isBlank)) {
      return found(own, cluster, answers);
    }
    List<Peer> known = all.stream().flatMap(each -> each.members().stream()).toList();
    if (own.peer() == null) {
      return new Rejoin("the disk is empty", common, known, best.countedEnd());
    }
    if (own.isBlank() && !cluster.equals(common)) {
      return new Rejoin("the disk has never had this log", common, known, best.countedEnd());
    }
    if (!best.members().contains(own.peer())) {
      return new Rejoin("this disk's peer is not a member", common, known, best.countedEnd());
    }
    boolean wouldElectItself =
        own.members().equals(List.of(own.peer())) && own.end().isBefore(best.countedEnd());
    if (answers.values().stream()
        .filter(answer -> answer.leading() && answer.standing().term() == term)
        .anyMatch(leader -> wouldElectItself || leader.askerAcknowledged() > own.end().index())) {
      return new Rejoin(
          "the disk lacks entries that it acknowledged", common, known, best.countedEnd());
    }
    if (wouldElectItself) {
      // It keeps its peer, since the others may need that to elect anyone.
      String ahead = Objects.requireNonNull(best.peer()).name();
      return new Borrow(
          others.stream().filter(other -> other.name().equals(ahead)).findAny().orElseThrow());
    }
    return new Resume(term, best.countedEnd(), List.copyOf(answers.keySet()));
  }

  /**
   * The node that alone reaches the floor, if it may never be elected: it is not running, or it has
   * joined by an entry that this node lacks, and Ratis votes for no stranger.
   */
  @Nullable NodeSpec lender(Standing own, LogPoint floor, Map<String, Answer> answers) {
    List<NodeSpec> reaching = new ArrayList<>();
    boolean leaderless = answers.values().stream().noneMatch(Answer::leading);
    boolean unelectable = true;
    for (NodeSpec other : others) {
      Answer answer = answers.get(other.name());
      if (answer != null && !answer.standing().countedEnd().isBefore(floor)) {
        reaching.add(other);
        unelectable &=
            answer.run() == 0 || (leaderless && !own.members().contains(answer.standing().peer()));
      }
    }
    return own.end().isBefore(floor) && reaching.size() == 1 && unelectable
        ? reaching.getFirst()
        : null;
  }

  /** Of two with the same log and an order each, only the first by name may go on. */
  private boolean mayGoOn(Standing own, Standing best, Map<String, Answer> answers) {
    return !own.end().isBefore(best.countedEnd())
        && answers.entrySet().stream()
            .filter(other -> other.getKey().compareTo(self.name()) < 0)
            .map(Map.Entry::getValue)
            .noneMatch(other -> other.ordered() && other.standing().countedEnd().equals(own.end()));
  }

  private static void noteHolder(
      Map<ClusterId, List<String>> holders, String name, Standing standing, ClusterId cluster) {
    if (!standing.isBlank() && cluster.isKnown()) {
      holders.computeIfAbsent(cluster, _ -> new ArrayList<>()).add(name);
    }
  }

  private Verdict disagree(Collection<List<String>> sides) {
    boolean outvoted =
        sides.stream()
            .anyMatch(side -> side.size() == others.size() && !side.contains(self.name()));
    return outvoted
        ? new Foreign()
        : new Wait(
            "the log nodes' folders are from different clusters, %s: give each its own, or an empty one"
                .formatted(sides.stream().map(List::toString).collect(joining(" against "))));
  }

  private static boolean holdsNothing(Map<String, Answer> answers, String name) {
    Answer answer = answers.get(name);
    return answer == null || answer.standing().countedEnd().equals(LogPoint.NONE);
  }

  /**
   * A node that an operator has dropped is not awaited, if some other vouches for the members. None
   * can for a sole member, which may be an image from before the silent node joined it.
   */
  private static boolean wasDropped(
      NodeSpec node, Standing own, Standing best, Map<String, Answer> answers) {
    return !answers.isEmpty()
        && best.isMember()
        && !best.members().equals(Collections.singletonList(own.peer()))
        && best.members().stream().noneMatch(peer -> peer.name().equals(node.name()));
  }

  /**
   * Nobody starts until all are founders, so that an empty disk later can only be a lost one. Each
   * takes the least id that it has heard of.
   */
  private Verdict found(Standing own, ClusterId cluster, Map<String, Answer> answers) {
    ClusterId least =
        Stream.concat(Stream.of(cluster), answers.values().stream().map(Answer::cluster))
            .filter(ClusterId::isKnown)
            .min(Comparator.naturalOrder())
            .orElse(ClusterId.UNKNOWN);
    if (!Peer.founder(self).equals(own.peer()) || !least.isKnown() || !least.equals(cluster)) {
      return new Found(least);
    }
    for (NodeSpec other : others) {
      Answer answer = answers.get(other.name());
      if (answer == null
          || !Peer.founder(other).equals(answer.standing().peer())
          || !answer.cluster().equals(cluster)) {
        return new Wait("waiting for " + other.name() + " to found the log too");
      }
    }
    return new Resume(0, LogPoint.NONE, List.of());
  }
}
