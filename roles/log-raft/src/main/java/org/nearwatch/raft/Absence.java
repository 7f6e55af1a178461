package org.nearwatch.raft;

import java.util.List;

/**
 * What a node may do whose Raft server has stopped, and whose disk does not say where it stands.
 * The fault may pass, and the disk may have writes that only one other has. Confined to the loop.
 */
final class Absence {
  /** The first of them may have been under way when the read failed. */
  private static final int PROBES_BETWEEN_READS = 2;

  private final QuorumCheck cover = new QuorumCheck();
  private boolean readFailed;

  /** The probes that have passed since a read failed; -1 if none has since the last bad probe. */
  private int passedProbes = -1;

  private boolean readConfirms;
  private boolean damaged;
  private boolean othersHaveLogs;
  private boolean replaceable;
  private boolean wasReplaceable;

  /** Takes the recent answers to questions that were asked after the server had stopped. */
  void hear(List<Answer> answers, boolean fromAll) {
    replaceable = cover.hear(answers) != null;
    wasReplaceable |= replaceable;
    othersHaveLogs = fromAll && answers.stream().noneMatch(each -> each.standing().isBlank());
  }

  /** A read that failed while the whole disk was away says nothing of the disk that is back. */
  void noteProbe(boolean passed) {
    passedProbes = passed && passedProbes >= 0 ? passedProbes + 1 : -1;
    readConfirms &= passed;
    damaged &= passed;
  }

  void noteReadBegun() {
    readConfirms = passedProbes >= PROBES_BETWEEN_READS;
  }

  /** It is damage only if reads fail both before and after the disk has taken a write. */
  void noteFailedRead() {
    readFailed = true;
    passedProbes = Math.max(0, passedProbes);
    damaged = readConfirms;
  }

  /**
   * Whether it may answer at the gate as an empty disk would, so that the others can start. Unless
   * they are known to have all that it has, it thereby counts as the one disk that may forget. A
   * disk that is slow or away as a whole has forgotten nothing, and must be waited for.
   */
  boolean isExcused(boolean takesWrites) {
    return wasReplaceable ? readFailed || !takesWrites : othersHaveLogs && isDamaged(takesWrites);
  }

  /** Whether it may give up what it cannot read: the log goes on, and has all, without it. */
  boolean mayGiveUp(boolean takesWrites) {
    return replaceable && isDamaged(takesWrites);
  }

  private boolean isDamaged(boolean takesWrites) {
    return damaged && takesWrites;
  }
}
