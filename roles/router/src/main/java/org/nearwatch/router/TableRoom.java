package org.nearwatch.router;

import java.util.Collection;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.routing.RouteProtocol;

/**
 * Keeps the table within the heap. Gateways admit subscribes by what it would take with all its
 * sleepers awake, so normally nothing waits. But the matchers of other sets may turn to this
 * router, and its heap may be smaller than that of the router which admitted them.
 */
final class TableRoom {
  private final RouterHeap heap;
  private final SummaryTable table;
  private final Sources sources;
  private final Collection<Session> sessions;
  private long overflows;
  private long overflowsAtReview;
  private boolean isCrowded;

  /** {@code sessions} is a view, the oldest first. */
  TableRoom(RouterHeap heap, SummaryTable table, Sources sources, Collection<Session> sessions) {
    this.heap = heap;
    this.table = table;
    this.sources = sources;
    this.sessions = sessions;
  }

  /** Call it once a second. */
  void review() {
    makeRoom();
    isCrowded = overflows > overflowsAtReview;
    overflowsAtReview = overflows;
    if (!isCrowded) {
      sources.askForMore();
    }
    shareOut();
  }

  /** Weighs the sleepers, and tells the matchers how much they may wake. */
  void shareOut() {
    long sleepersBytes = table.sleepersBytes();
    long left = heap.mostWokenBytes() - table.bytes();
    // Some wakes are still on their way.
    long each = Math.max(0, left) / 2 / Math.max(1, sessions.size());
    boolean fitsAll =
        sleepersBytes == 0
            || (sleepersBytes <= left
                && sessions.stream().noneMatch(session -> session.isOverfull));
    sessions.forEach(session -> session.allowWakes(fitsAll ? RouteProtocol.ANY_WAKES : each));
  }

  /**
   * Call it whenever summaries have grown. It sends away whole matchers, the newest first, since
   * one is served only with all of its groups.
   */
  void makeRoom() {
    if (!isOverfull()) {
      return;
    }
    sources.dropUnserved();
    for (Session session :
        sessions.stream().filter(Session::isServedAsStandby).toList().reversed()) {
      if (isOverfull()) {
        session.turnAway();
        sources.dropUnserved();
      }
    }
    if (isOverfull()) {
      overflows++;
      sources.giveUpAwaited();
    }
  }

  private boolean isOverfull() {
    return table.bytes() > heap.mostTableBytes();
  }

  void report(NodeStatus.Builder status) {
    status.figure(Signal.ROOM_LEFT_BYTES, heap.leftBeside(table.bytes() + table.sleepersBytes()));
    if (isCrowded) {
      status.trouble(
          Trouble.Harm.LATE,
          "its heap is full, so it takes in no more groups: give every router more heap");
    } else if (sessions.stream().anyMatch(Session::isTurnedAway)) {
      status.trouble(
          Trouble.Harm.LATE,
          "its heap is too small to stand in for another set of routers: start those");
    }
  }
}
