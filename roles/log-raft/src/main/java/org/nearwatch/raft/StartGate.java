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
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.log.FeedSpan;
import org.nearwatch.log.LogPoint;

/**
 * Decides, from its disk and the others' fresh answers, how a log node may start. Each stay at the
 * gate has its own.
 */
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
   * member needs no other vote, even while a second joins, so it does not start below the floor.
   *
   * That takes every node's answer. Of five, one may be silent if the other three give a Cover, so
   * that no entry rests on this node. The silent one may still count a forgotten vote, but it needs
   * another, and those who have answered keep a Fence against it. No floor is handed round then.
   *
   * A disk that is empty, or is seen to have forgotten, gives up its peer: a leader goes on counting
   * what a peer has once acknowledged, and does not refill it reliably.
   *
   * But no disk gives up a write. It waits for a leader, and stays as it is if that lacks any.
   *
   * Logs are compared only within the descent that prevails. The others' nodes count as empty.
   *
   * All that holds only among disks of one cluster. While two logs are of different clusters no node
   * starts, and none is emptied: two against one does not show which the operator wants. So it is
   * with two histories of one log, which old images of most of its disks begin. They have used the
   * same terms, so Raft would take them for one, and join the start of one to the end of the other.
   */

  sealed interface Verdict {}

  record Wait(String reason) implements Verdict {}

  /** Wait for an operator, who is told why. */
  record Hold(String reason) implements Verdict {}

  /** Stop: most log nodes have the log of one cluster, and this disk that of another. */
  record Foreign() implements Verdict {}

  /** Take the founder's peer on an empty disk, and ask again. Draw the id if it is unknown. */
  record Found(ClusterId cluster) implements Verdict {}

  /** Take this id, which another node has drawn for the same restore, and ask again. */
  record JoinRestore(ClusterId cluster) implements Verdict {}

  /** Empty the disk, take a new peer, and have the leader swap it in. */
  record Rejoin(String reason, ClusterId cluster, Descent descent, List<Peer> known, LogPoint floor)
      implements Verdict {}

  /** Start as the same peer, once the nodes in {@code mustHoldFloor} hold the floor. */
  record Resume(long term, LogPoint floor, List<String> mustHoldFloor) implements Verdict {}

  /** Take the next entries of that node, and ask again. */
  record Borrow(NodeSpec lender) implements Verdict {}

  /** Forget the order to go on alone, so that it cannot act at a worse moment, and ask again. */
  record DropOrder(String reason) implements Verdict {}

  /** Take a new peer, become the only member, and leap. */
  record GoOnAlone(long term, List<Peer> known) implements Verdict {}

  private static final String NO_MEMBER =
      "no log node's folder is a member of the log, but this one holds writes, so it keeps them:"
          + " run `nearwatch recover` on the one that has the most";

  /** Of fewer members, this node and a silent one would be a majority. */
  static final int LEAST_TO_SPARE_ONE = 4;

  private final NodeSpec self;
  private final List<NodeSpec> others;
  private final QuorumCheck cover = new QuorumCheck();

  StartGate(NodeSpec self, List<NodeSpec> others) {
    this.self = self;
    this.others = others;
  }

  /**
   * @param cluster that of this node's disk
   * @param answers by name, to questions asked after {@code own} was read
   * @param gone nodes that an operator says are gone for good, and that have had time to answer
   */
  Verdict decide(
      Standing own,
      ClusterId cluster,
      HeldWrites holdings,
      Map<String, Answer> answers,
      Set<String> gone) {
    SortedMap<ClusterId, List<String>> holders = new TreeMap<>();
    noteHolder(holders, self.name(), own, cluster);
    answers.forEach(
        (name, answer) -> noteHolder(holders, name, answer.standing(), answer.cluster()));
    List<Standing> all = standings(own, answers).toList();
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

    Answer ours = Answer.resting(own, LogPoint.NONE, cluster, !gone.isEmpty());
    Descent descent = Descent.prevailing(ours, answers.values(), others.size() + 1);
    if (!gone.isEmpty()) {
      String objection = ForcedRecovery.objection(self.name(), own, descent, answers, gone);
      return objection != null ? new DropOrder(objection) : goOnAlone(own, answers, gone);
    }
    if (descent == null) {
      return new Hold(
          "the log nodes' folders come of different forced recoveries, so it takes no part: choose"
              + " one log, and start the other's nodes on empty folders");
    }
    String rival = own.isMember() ? rival(own, holdings, answers) : null;
    if (rival != null) {
      return new Hold(
          ("its folder and that of %s are of two histories of the log, as when old disks were put"
                  + " back, so it takes no part: move the folders of one history aside, and run"
                  + " `nearwatch recover` if only one folder is left")
              .formatted(rival));
    }
    if (all.stream().allMatch(Standing::isBlank) && answers.size() == others.size()) {
      return holdings.isEmpty() ? found(own, cluster, answers) : new Hold(NO_MEMBER);
    }
    boolean founded = all.stream().anyMatch(each -> each.isMember() && !each.isBlank());
    boolean stranger = own.isBlank() && !(founded && cluster.equals(common));
    return takePart(own, stranger, common, descent, holdings, answers);
  }

  /** A member of the same descent whose feed is of another history. */
  private static @Nullable String rival(
      Standing own, HeldWrites holdings, Map<String, Answer> answers) {
    return own.descent().among(answers).entrySet().stream()
        .filter(each -> each.getValue().standing().isMember())
        .filter(each -> each.getValue().feed().runs().hasPartedFrom(holdings.checkpointed().runs()))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  private Verdict goOnAlone(Standing own, Map<String, Answer> answers, Set<String> gone) {
    Wait wait = await(answers, other -> gone.contains(other.name()));
    return wait != null
        ? wait
        : new GoOnAlone(highestTerm(own, own.descent(), answers), known(own, answers));
  }

  /** A {@code stranger} has no entry, and is not among those who began the {@code common} log. */
  private Verdict takePart(
      Standing own,
      boolean stranger,
      ClusterId common,
      Descent descent,
      HeldWrites holdings,
      Map<String, Answer> answers) {
    Map<String, Answer> kin = descent.among(answers);
    Standing best =
        standings(own, answers)
            .filter(each -> each.descent().equals(descent))
            .max(Comparator.comparing(Standing::countedEnd).thenComparing(Standing::isMember))
            .orElseThrow();
    String unlisted = unlisted(best);
    if (unlisted != null) {
      return new Hold(
          "%s is a member of the log, but this node's cluster file lacks it, so it takes no part: give it the file that lists all log nodes"
              .formatted(unlisted));
    }
    Answer covering = others.size() + 1 < LEAST_TO_SPARE_ONE ? null : cover.hear(kin.values());
    Wait wait = await(answers, other -> wasDropped(other, own, best, answers));
    if (wait != null && (covering == null || !canSpareOne(covering.standing()))) {
      return wait;
    }
    long term = highestTerm(own, descent, answers);
    Answer leader =
        kin.values().stream()
            .filter(answer -> answer.leading() && answer.standing().term() == term)
            .findAny()
            .orElse(covering);
    boolean wouldElectItself = own.needsNoVote() && own.end().isBefore(best.countedEnd());
    String unfit = null;
    if (own.peer() == null) {
      unfit = "the disk is empty";
    } else if (stranger) {
      unfit = "the disk has never had this log";
    } else if (!own.descent().equals(descent) || !best.members().contains(own.peer())) {
      unfit = "this disk's peer is not a member";
    } else if (leader != null
        && ((wouldElectItself && !isOneOfTwo(own, leader.standing()))
            || leader.askerAcknowledged() > own.end().index())) {
      unfit = "the disk lacks entries that it acknowledged";
    } else if (wait != null && !canSpareOne(own)) {
      unfit = "the disk is from before the log grew";
    }
    if (unfit != null) {
      Rejoin rejoin = new Rejoin(unfit, common, descent, known(own, answers), best.countedEnd());
      return holdings.isEmpty()
          ? rejoin
          : best.isMember() ? unlessItHasMore(rejoin, own, holdings, leader) : new Hold(NO_MEMBER);
    }
    if (wouldElectItself) {
      // It keeps its peer, since the others may need that to elect anyone.
      String ahead = Objects.requireNonNull(best.peer()).name();
      return new Borrow(
          others.stream().filter(other -> other.name().equals(ahead)).findAny().orElseThrow());
    }
    return covering != null && canSpareOne(own)
        ? new Resume(term, cover.needed(), List.of())
        : new Resume(term, best.countedEnd(), List.copyOf(kin.keySet()));
  }

  /** Whether the others could let this node pass, with no floor and without hearing them all. */
  boolean expectsCover(Standing own, Map<String, Answer> answers) {
    return canSpareOne(own) && QuorumCheck.isInSight(own.descent().among(answers).values());
  }

  /** The other could then commit nothing without this peer, not even its replacement. */
  private static boolean isOneOfTwo(Standing own, Standing log) {
    return log.members().size() == 2 && log.members().contains(own.peer());
  }

  private static boolean canSpareOne(Standing log) {
    return log.members().stream().map(Peer::name).distinct().count() >= LEAST_TO_SPARE_ONE;
  }

  /** A member that this node cannot ask. */
  private @Nullable String unlisted(Standing log) {
    return log.members().stream()
        .map(Peer::name)
        .filter(name -> !name.equals(self.name()))
        .filter(name -> others.stream().noneMatch(other -> other.name().equals(name)))
        .findFirst()
        .orElse(null);
  }

  private static Verdict unlessItHasMore(
      Rejoin rejoin, Standing own, HeldWrites holdings, @Nullable Answer leader) {
    if (leader == null || leader.feed().equals(FeedSpan.NONE)) {
      return new Wait("waiting for a leader to show that it has this disk's writes");
    }
    String lacking = holdings.beyond(own, leader);
    return lacking == null
        ? rejoin
        : new Hold(
            ("its folder holds %s, which the log that %s leads lacks, so it keeps them and takes no"
                    + " part: choose between the two as \"Go on without log nodes\" in the manual"
                    + " says")
                .formatted(lacking, Objects.requireNonNull(leader.standing().peer()).name()));
  }

  private @Nullable Wait await(Map<String, Answer> answers, Predicate<NodeSpec> excused) {
    List<String> awaited =
        others.stream()
            .filter(other -> !answers.containsKey(other.name()) && !excused.test(other))
            .map(NodeSpec::name)
            .toList();
    return awaited.isEmpty()
        ? null
        : new Wait("waiting for an answer from " + String.join(" and ", awaited));
  }

  private static Stream<Standing> standings(Standing own, Map<String, Answer> answers) {
    return Stream.concat(Stream.of(own), answers.values().stream().map(Answer::standing));
  }

  private static long highestTerm(Standing own, Descent descent, Map<String, Answer> answers) {
    return standings(own, answers)
        .filter(each -> each.descent().equals(descent))
        .mapToLong(Standing::term)
        .max()
        .orElseThrow();
  }

  private static List<Peer> known(Standing own, Map<String, Answer> answers) {
    return standings(own, answers).flatMap(each -> each.members().stream()).toList();
  }

  /**
   * One of the minority that reaches the floor, if none of them may ever be elected: it is not
   * running, or it has joined by an entry that this node lacks, and Ratis votes for no stranger.
   */
  @Nullable NodeSpec lender(Standing own, LogPoint floor, Map<String, Answer> answers) {
    List<NodeSpec> reaching = new ArrayList<>();
    Map<String, Answer> kin = own.descent().among(answers);
    boolean leaderless = kin.values().stream().noneMatch(Answer::leading);
    boolean unelectable = true;
    for (NodeSpec other : others) {
      Answer answer = kin.get(other.name());
      if (answer != null && !answer.standing().countedEnd().isBefore(floor)) {
        reaching.add(other);
        unelectable &=
            answer.run() == 0 || (leaderless && !own.members().contains(answer.standing().peer()));
      }
    }
    boolean few = !reaching.isEmpty() && 2 * reaching.size() <= others.size();
    return own.end().isBefore(floor) && few && unelectable ? reaching.getFirst() : null;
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
            .anyMatch(side -> 2 * side.size() > others.size() + 1 && !side.contains(self.name()));
    return outvoted
        ? new Foreign()
        : new Wait(
            "the log nodes' folders are from different clusters, %s: give each its own, or an empty one"
                .formatted(sides.stream().map(List::toString).collect(joining(" against "))));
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
