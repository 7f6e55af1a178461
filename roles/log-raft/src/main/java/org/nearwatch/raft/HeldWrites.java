package org.nearwatch.raft;

import org.jspecify.annotations.Nullable;
import org.nearwatch.log.FeedSpan;
import org.nearwatch.log.LogPoint;

/**
 * The writes that a log node's disk holds, which it may give up only to a log that has them all.
 *
 * @param checkpointed its feed, as of its checkpoint
 * @param givenUp a feed that it has yet to replace
 * @param lastWrite the last entry after that checkpoint which has writes, or {@link LogPoint#NONE}.
 *     It counts as committed, since the disk cannot know.
 * @param rehearsed its feed as those entries would leave it, once that has been worked out
 */
record HeldWrites(FeedSpan checkpointed, FeedSpan givenUp, LogPoint lastWrite, FeedSpan rehearsed) {
  static final HeldWrites NONE = new HeldWrites(FeedSpan.NONE, FeedSpan.NONE, LogPoint.NONE);

  HeldWrites(FeedSpan checkpointed, FeedSpan givenUp, LogPoint lastWrite) {
    this(checkpointed, givenUp, lastWrite, FeedSpan.NONE);
  }

  HeldWrites rehearsedAs(FeedSpan span) {
    return new HeldWrites(checkpointed, givenUp, lastWrite, span);
  }

  /** The longer of the two. */
  FeedSpan feed() {
    return givenUp.end() > checkpointed.end() ? givenUp : checkpointed;
  }

  boolean isEmpty() {
    return feed().end() == 0 && lastWrite.equals(LogPoint.NONE);
  }

  /** Names the writes that a leader's log lacks, or is null if it lacks none. */
  @Nullable String beyond(Standing own, Answer leader) {
    /*
     * A leader has every committed entry that is not after its own last, and so has a child up to
     * the point that it kept. Earlier releases left no record of that point, but only a forced
     * recovery raises the term so far.
     */
    LogPoint kept = own.descent().sharedWith(leader.standing().descent(), leader.standing().end());
    boolean unrecorded = kept.term() - own.term() >= PeerStore.FORCED_TERMS;
    boolean later = (unrecorded ? LogPoint.NONE : kept).isBefore(lastWrite);
    FeedSpan feed = feed();
    if (later && !rehearsed.applied().isBefore(lastWrite)) {
      later = rehearsed.sharedWith(leader.feed()) < rehearsed.end();
    }
    long shared = feed.sharedWith(leader.feed());
    if (shared < feed.end()) {
      return "the writes after position %d, through %d%s"
          .formatted(shared, feed.end(), later ? " and some more in its Raft log" : "");
    }
    return later ? "writes in its Raft log, after position " + shared : null;
  }
}
