package org.nearwatch.store;

import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.plan.Shard;
import org.nearwatch.feed.History;

/**
 * Judges whether a copy may end, by being replaced or deleted. It may only on proof that all it has
 * seen is elsewhere, so whatever is not known keeps it. docs/internals/store.md has the proofs.
 */
final class Custody {
  /** A log that has told nothing for so long may be lost, with the feed after a checkpoint. */
  private static final long LOG_SILENCE_MILLIS = 3000;

  private final ShardCopy copy;
  private final Loop loop;
  private History log = History.UNKNOWN;
  private long logHeardAtMillis = Long.MIN_VALUE / 2;

  /** What a chosen copy on another node has seen. The plan has only the sum over all gaps. */
  private @Nullable Seen chosen;

  Custody(ShardCopy copy, Loop loop) {
    this.copy = copy;
    this.loop = loop;
  }

  void onHistory(History latest) {
    log = latest;
    logHeardAtMillis = loop.nowMillis();
  }

  History log() {
    return log;
  }

  /** Notes a checkpoint that another node has begun to send. */
  void onOffered(ShardCheckpoint theirs) {
    if (isOfChoice(theirs.seen())) {
      chosen = theirs.seen();
    }
  }

  /** Why the copy must stay as it is, if it must. */
  @Nullable Hold hold() {
    if (copy.phase() == CopyPhase.PARTED || (copy.phase().isStuck() && isOfAnotherFeed())) {
      return Hold.PARTED;
    } else if (copy.comparison().isOdd()) {
      return Hold.ODD;
    } else if (copy.phase().hasFailed() && mayHaveSeenAnything()) {
      return Hold.UNREAD;
    } else if (isFurtherThanTheChoice()) {
      return copy.couldServe() ? Hold.FURTHER : Hold.STRANDED;
    }
    return null;
  }

  /** How many acknowledged records it may have seen that the feed lacks. */
  long lostWrites() {
    return hold() == Hold.PARTED || mayHaveSeenAnything()
        ? Long.MAX_VALUE
        : copy.seen().lostWrites(losses());
  }

  /** Whether another node's checkpoint may replace it. */
  boolean wouldTake(ShardCheckpoint theirs) {
    return theirs.trail().follows(copy.choice())
        && theirs.trail().isWithin(losses())
        && losesNothingTo(theirs);
  }

  /**
   * Whether one that is made from a whole feed may, which would have none of the lost writes. A
   * forced recovery gives those up if no copy has them, and a restore does not.
   */
  boolean wouldTakeTheFeed(boolean isRestored) {
    boolean choiceStands = copy.isSettled() || isRestored;
    return (choiceStands ? copy.choice().lostWrites() == 0 : !copy.isPassedOver())
        && losesNothingTo(ShardCheckpoint.atStart(copy.shard));
  }

  /** Whether all that it has seen is in another copy, or in the feed that follows that. */
  boolean losesNothingTo(ShardCheckpoint other) {
    return hold() == null
        && isKnown()
        && (hearsLog() || isPassedBy(other))
        && (!exceeds(other) || copy.comparison().equalsThatOf(other.trail().name()));
  }

  /** Whether it has lost writes that another lacks, so that waiting for that one is of no use. */
  boolean exceeds(ShardCheckpoint theirs) {
    return copy.seen().exceeds(theirs.seen(), losses());
  }

  /** Whether the chosen copies, once they are live, have all that it has. */
  boolean mayBeDeleted() {
    return copy.isSettled()
        && hold() == null
        && !needsToSeeTheChosen()
        && isKnown()
        && hearsLog()
        && (copy.phase().isVouched() || copy.phase().isStuck());
  }

  /** Whether it has lost writes, of which only another node's checkpoint can say who else has. */
  boolean needsToSeeTheChosen() {
    return hold() == null
        && copy.seen().lostWrites(losses()) > 0
        && !isOfChoice(copy.seen())
        && (chosen == null || !isOfChoice(chosen));
  }

  private boolean isOfChoice(Seen seen) {
    return seen.position() >= losses().leaptTo() && seen.trail().name() == copy.choice().trail();
  }

  private boolean isFurtherThanTheChoice() {
    Shard.Choice choice = copy.choice();
    return choice.at() >= losses().leaptTo()
        && (copy.seen().lostWrites(losses()) > choice.lostWrites()
            || (chosen != null && isOfChoice(chosen) && copy.seen().exceeds(chosen, losses())))
        && !copy.comparison().equalsThatOf(choice.trail());
  }

  /** A copy that has just been closed may still be saving what it had seen. */
  private boolean isKnown() {
    return !mayHaveSeenAnything() && (copy.phase() != CopyPhase.CLOSED || copy.shelf.isIdle());
  }

  private boolean mayHaveSeenAnything() {
    return copy.shelf.isUnread() && copy.shelf.label.history() != losses().leaptTo();
  }

  /** No tick can show it of a copy that cannot follow the feed, but the checkpoint's runs do. */
  private boolean isOfAnotherFeed() {
    ShardCheckpoint own = copy.checkpoint();
    return own != null
        && !log.equals(History.UNKNOWN)
        && !own.ancestry().agreesWith(log.runs(), losses().lastKept(own.position()));
  }

  /** Whether the other has come at least as far, by the same feed. */
  private boolean isPassedBy(ShardCheckpoint other) {
    ShardCheckpoint own = copy.checkpoint();
    return !copy.shelf.isUnread()
        && other.position() >= copy.seen().position()
        && (own == null
            || own.ancestry()
                .agreesWith(other.ancestry().runs(), losses().lastKept(own.position())));
  }

  private boolean hearsLog() {
    return loop.nowMillis() - logHeardAtMillis < LOG_SILENCE_MILLIS;
  }

  private Losses losses() {
    return copy.losses();
  }
}
