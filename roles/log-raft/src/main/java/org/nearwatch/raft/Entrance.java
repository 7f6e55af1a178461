package org.nearwatch.raft;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.log.LogPoint;

/**
 * Takes a node through the {@link StartGate}, round after round of answers, and keeps the floor. It
 * knows nothing of Ratis, so the simulation runs it too. Confined to the loop.
 */
final class Entrance {
  /** Time for an election, and for the followers to catch up with its winner. */
  private static final long COVER_MILLIS = 3000;

  private final NodeSpec self;
  private final List<NodeSpec> others;
  private volatile LogPoint floor = LogPoint.NONE;
  private StartGate gate;
  private StartGate.@Nullable Resume resuming;
  private LogPoint toHand = LogPoint.NONE;
  private long awaitCoverUntilMillis = Long.MAX_VALUE;
  private boolean triedBorrowing;

  Entrance(NodeSpec self, List<NodeSpec> others) {
    this.self = self;
    this.others = others;
    gate = new StartGate(self, others);
  }

  /** The disk has been read. The floor is found anew: the only log that reached it may be gone. */
  void arrive() {
    gate = new StartGate(self, others);
    floor = LogPoint.NONE;
    resuming = null;
    awaitCoverUntilMillis = Long.MAX_VALUE;
    triedBorrowing = false;
  }

  StartGate gate() {
    return gate;
  }

  /** This node votes for no candidate whose log ends before this. Any thread may ask. */
  LogPoint floor() {
    return floor;
  }

  void holdFloor(LogPoint point) {
    floor = floor.max(point);
  }

  /** What this node's questions ask the others to hold. */
  LogPoint floorToHand() {
    return resuming == null ? LogPoint.NONE : toHand;
  }

  /** What to do now, given the gate's latest verdict. Only a node that may start gets a resume. */
  StartGate.Verdict next(
      StartGate.Verdict verdict, Standing own, Map<String, Answer> answers, long nowMillis) {
    if (!(verdict instanceof StartGate.Resume latest)) {
      resuming = verdict instanceof StartGate.Hold ? null : resuming;
      return verdict;
    }
    if (latest.mustHoldFloor().isEmpty()) {
      holdFloor(latest.floor());
      return latest;
    }
    // A floor may be on one disk alone, and would then prevent an election if that node failed.
    awaitCoverUntilMillis = Math.min(awaitCoverUntilMillis, nowMillis + COVER_MILLIS);
    if (resuming == null && nowMillis < awaitCoverUntilMillis && gate.expectsCover(own, answers)) {
      return new StartGate.Wait("waiting for the other log nodes to go on without this one");
    }
    NodeSpec lender = gate.lender(own, latest.floor(), answers);
    if (lender != null && !triedBorrowing) {
      triedBorrowing = true;
      return new StartGate.Borrow(lender);
    }
    return onceFloorIsHeld(latest, answers);
  }

  /** The first verdict stands: a busy log's end moves on faster than a floor could follow it. */
  private StartGate.Verdict onceFloorIsHeld(StartGate.Resume latest, Map<String, Answer> answers) {
    if (resuming == null) {
      resuming = latest;
      // It has not forgotten what it has. A floor that only it reached would outlast its death.
      toHand =
          latest.mustHoldFloor().stream()
              .map(name -> Objects.requireNonNull(answers.get(name)).standing().countedEnd())
              .reduce(LogPoint.NONE, LogPoint::max);
      holdFloor(latest.floor());
    }
    for (String name : resuming.mustHoldFloor()) {
      if (Objects.requireNonNull(answers.get(name)).floor().isBefore(toHand)) {
        return new StartGate.Wait("waiting for another answer from " + name);
      }
    }
    return new StartGate.Resume(
        Math.max(resuming.term(), latest.term()), resuming.floor(), List.of());
  }
}
