package org.nearwatch.planner;

import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.planner.PlannedGroup.Copy;

/**
 * Remembers recent moves: which copy of an over-full group is the one leaving, and where a group
 * must not be sent back to. Losing this memory, as a planner that takes over does, is harmless.
 */
final class Moves {
  /** Longer than a hotspot usually stays, so that a group does not go to and fro. */
  private static final long REMEMBER_MILLIS = 300_000;

  /** A new copy that is not durable after this long is given up, and made somewhere else. */
  private static final long STUCK_MILLIS = 120_000;

  /**
   * A move.
   *
   * @param from empty for a copy that was added to make up the number
   * @param landed the new copy has been durable, so a later silence is no failure of the move
   */
  private record Move(String from, String to, long atMillis, boolean landed) {
    Move asLanded() {
      return new Move(from, to, atMillis, true);
    }
  }

  private final Map<Integer, List<Move>> byGroup = new HashMap<>();
  private long now;

  /** Forgets old moves, and those of the last round if its change was not accepted. */
  void refresh(Plan plan, long nowMillis) {
    long lastRound = now;
    now = nowMillis;
    byGroup.keySet().removeIf(group -> !plan.groups().containsKey(group));
    plan.groups()
        .forEach(
            (id, group) -> {
              List<Move> moves = byGroup.get(id);
              if (moves != null) {
                moves.removeIf(
                    move ->
                        now - move.atMillis() > REMEMBER_MILLIS
                            || (move.atMillis() == lastRound && group.holder(move.to()) == null));
              }
            });
    byGroup.values().removeIf(List::isEmpty);
  }

  void record(PlannedGroup group, String from, PlannedMatcher to) {
    List<Move> moves = byGroup.computeIfAbsent(group.id(), _ -> new ArrayList<>());
    moves.removeIf(move -> move.from().equals(to.name));
    moves.replaceAll(move -> move.to().equals(to.name) ? move.asLanded() : move);
    moves.add(new Move(from, to.name, now, false));
  }

  boolean hasLeft(PlannedGroup group, PlannedMatcher matcher) {
    for (Move move : byGroup.getOrDefault(group.id(), List.of())) {
      if (move.from().equals(matcher.name)) {
        return true;
      }
    }
    return false;
  }

  /** How long ago the copy was sent to this matcher; a very long time if that is not remembered. */
  long millisSinceSent(PlannedGroup group, PlannedMatcher matcher) {
    long since = Long.MAX_VALUE;
    for (Move move : byGroup.getOrDefault(group.id(), List.of())) {
      since = move.to().equals(matcher.name) ? now - move.atMillis() : since;
    }
    return since;
  }

  /**
   * The copies that are to stay: at most {@code wanted}, as far apart as may be, the most useful
   * first.
   */
  List<Copy> staying(PlannedGroup group, int wanted) {
    List<Move> moves = byGroup.get(group.id());
    if (moves != null) {
      moves.replaceAll(move -> hasLanded(group, move) ? move.asLanded() : move);
    }
    List<Copy> useful =
        group.copies.stream()
            .filter(
                copy -> !copy.matcher().dead && !copy.matcher().leaving && !isStuck(group, copy))
            .sorted(
                Comparator.<Copy, Boolean>comparing(copy -> !copy.matcher().reporting)
                    .thenComparing(copy -> hasLeft(group, copy.matcher()))
                    .thenComparingInt(copy -> -copy.standing())
                    .thenComparingLong(copy -> -copy.holder().since()))
            .collect(toCollection(ArrayList::new));
    while (useful.size() > wanted) {
      List<PlannedMatcher> matchers = useful.stream().map(Copy::matcher).toList();
      useful.remove(
          useful.reversed().stream()
              .max(Comparator.comparingInt(copy -> copy.matcher().conflictWith(matchers)))
              .orElseThrow());
    }
    return useful;
  }

  /**
   * A new copy cannot land on a disk that takes no writes. But while most of the cluster is behind,
   * one that is catching up would do no better elsewhere.
   */
  private boolean isStuck(PlannedGroup group, Copy copy) {
    if (copy.matcher().diskFailing && !copy.isDurable() && !group.isHeir(copy)) {
      return true;
    }
    if (copy.isCatchingUp() && copy.matcher().congested) {
      return false;
    }
    return byGroup.getOrDefault(group.id(), List.of()).stream()
        .anyMatch(
            move ->
                move.to().equals(copy.matcher().name)
                    && !move.landed()
                    && now - move.atMillis() > STUCK_MILLIS);
  }

  private static boolean hasLanded(PlannedGroup group, Move move) {
    return group.copies.stream()
        .anyMatch(copy -> copy.matcher().name.equals(move.to()) && copy.isDurable());
  }
}
