package org.nearwatch.raft;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Which followers could serve at once if they were given the lead. Ratis takes no writes during a
 * hand-over, waits for the heir's log to be whole, and does not ask what the heir has applied.
 * Confined to the loop.
 */
final class Heirs {
  /** An heir has all that this node had so long ago. Indexes would depend on the load. */
  static final long NEAR_MILLIS = 200;

  /** Four questions in a row have then gone unanswered. */
  private static final long LONGEST_SILENCE_MILLIS = 1000;

  private record Mark(long atMillis, long endIndex, long appliedIndex) {}

  private record Streak(long run, long sinceMillis, long untilMillis) {}

  private final ToLongFunction<Peer> acknowledged;
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();
  private final Map<Peer, Streak> streaks = new HashMap<>();

  /** {@code acknowledged} gives the last index that a follower has synced for this node, or -1. */
  Heirs(ToLongFunction<Peer> acknowledged) {
    this.acknowledged = acknowledged;
  }

  /** Notes where this node is, many times a second. */
  void mark(long endIndex, long appliedIndex, long nowMillis) {
    marks.addLast(new Mark(nowMillis, endIndex, appliedIndex));
    while (nowMillis - marks.getFirst().atMillis() > NEAR_MILLIS) {
      marks.removeFirst();
    }
  }

  /** Judges an answer as it arrives: later, a follower that keeps up would seem to lag. */
  void hear(Answer answer, long nowMillis) {
    Peer peer = answer.standing().peer();
    streaks.values().removeIf(each -> nowMillis - each.untilMillis() > LONGEST_SILENCE_MILLIS);
    Streak before = streaks.remove(peer);
    if (peer != null
        && answer.run() != 0
        && answer.fit()
        && answer.standing().isMember()
        && hasLog(peer)
        && answer.appliedIndex() >= marks.getFirst().appliedIndex()) {
      long since =
          before != null && before.run() == answer.run() ? before.sinceMillis() : nowMillis;
      streaks.put(peer, new Streak(answer.run(), since, nowMillis));
    }
  }

  /** The furthest on of those that answered so and have kept up for {@code steadyMillis}. */
  @Nullable Peer best(Collection<Answer> answers, long steadyMillis) {
    return answers.stream()
        .filter(answer -> isSteady(answer.standing().peer(), steadyMillis))
        .max(Comparator.comparingLong(Answer::appliedIndex))
        .map(answer -> answer.standing().peer())
        .orElse(null);
  }

  /** Whether this node's latest answer came after that moment, and showed that it would do. */
  boolean wasHeardAfter(Answer answer, long millis) {
    Streak streak = streaks.get(answer.standing().peer());
    return streak != null && streak.untilMillis() > millis;
  }

  private boolean isSteady(@Nullable Peer peer, long steadyMillis) {
    Streak streak = streaks.get(peer);
    return peer != null
        && streak != null
        && streak.untilMillis() - streak.sinceMillis() >= steadyMillis
        && hasLog(peer);
  }

  private boolean hasLog(Peer peer) {
    return !marks.isEmpty() && acknowledged.applyAsLong(peer) >= marks.getFirst().endIndex();
  }
}
