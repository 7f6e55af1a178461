package org.nearwatch.raft;

import java.util.Collection;
import java.util.Comparator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nearwatch.log.LogPoint;

/**
 * Finds out whether the log has gone on without a node whose server has stopped. It has once a
 * majority of the members run in a leader's term, and hold all that the leader had after the stop.
 * No entry then rests on what the node acknowledged. Confined to the loop.
 */
final class QuorumCheck {
  private LogPoint needed = LogPoint.NONE;

  /**
   * Takes answers to questions that were asked after the server had stopped.
   *
   * @return the leader's, if the node is covered
   */
  @Nullable Answer hear(Collection<Answer> answers) {
    Answer leader =
        answers.stream()
            .filter(Answer::leading)
            .max(Comparator.comparingLong(each -> each.standing().term()))
            .orElse(null);
    if (leader == null) {
      return null;
    }
    Standing led = leader.standing();
    if (led.term() > needed.term()) {
      // The first answer stands, since the followers of a busy log are always a little behind.
      needed = led.end();
    }
    return runByMost(
            led, answers, each -> each.term() == led.term() && !each.end().isBefore(needed))
        ? leader
        : null;
  }

  /** Once the node is covered, this entry is committed, and none that it acknowledged is later. */
  LogPoint needed() {
    return needed;
  }

  /** Whether enough members run to cover a node, once they have a leader and have caught up. */
  static boolean isInSight(Collection<Answer> answers) {
    return answers.stream().anyMatch(each -> runByMost(each.standing(), answers, _ -> true));
  }

  private static boolean runByMost(
      Standing log, Collection<Answer> answers, Predicate<Standing> wanted) {
    long running =
        answers.stream()
            .filter(each -> each.run() != 0)
            .map(Answer::standing)
            .filter(each -> each.isMember() && log.members().contains(each.peer()))
            .filter(wanted)
            .count();
    return 2 * running > log.members().size();
  }
}
