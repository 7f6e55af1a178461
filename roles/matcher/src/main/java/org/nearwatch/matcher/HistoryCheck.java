package org.nearwatch.matcher;

import java.util.List;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.feed.FeedCheck;
import org.nearwatch.matcher.store.FeedMark;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the log, before any checkpoint is loaded, whether its feed is the one that this disk has
 * seen. It is not if two log disks forgot writes at once, or the folder is from a copy of the
 * cluster. The matcher then serves nothing and deletes nothing, since its disk may be the right
 * one.
 */
final class HistoryCheck implements FeedCheck.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryCheck.class);

  /** A log that has the position answers within a reader's round of all its nodes. */
  private static final long ANSWER_MILLIS = 5000;

  private static final String REMEDY =
      ", so it serves nothing: the log has lost acknowledged writes, or the folder is from a copy"
          + " of the cluster. Put the right folders back, or start it on an empty one";

  private final Env env;
  private final List<Address> logs;
  private final Runnable passed;
  private List<FeedMark.Point> marks;
  private final long askedAtMillis;
  private boolean differs;

  HistoryCheck(Env env, List<Address> logs, List<FeedMark.Point> marks, Runnable passed) {
    this.env = env;
    this.marks = marks;
    this.passed = passed;
    askedAtMillis = env.loop().nowMillis();
    this.logs = logs;
    ask();
  }

  private void ask() {
    var _ = new FeedCheck(env, logs, marks.getLast().position(), marks.getLast().checksum(), this);
  }

  @Override
  public void onCompared(boolean same) {
    differs = !same;
    if (differs) {
      LOG.error(
          "the log's feed differs from this folder's at position {}", marks.getLast().position());
    } else {
      passed.run();
    }
  }

  /**
   * Trimmed or leapt over. A route will say the same of each checkpoint that this concerns, but an
   * older one may be from before the leap, and must be checked by its own point.
   */
  @Override
  public void onGone(long oldestPosition) {
    marks = marks.subList(0, marks.size() - 1);
    if (marks.isEmpty() || marks.getLast().position() < oldestPosition) {
      passed.run();
    } else {
      ask();
    }
  }

  /**
   * Call it only until the check has passed. The position keeps a shorter log from using it again.
   */
  void report(NodeStatus.Builder status) {
    status.position(marks.getLast().position());
    if (differs) {
      status.trouble(Trouble.Harm.LOST, "its folder has seen another feed than the log's" + REMEDY);
    } else if (env.loop().nowMillis() - askedAtMillis > ANSWER_MILLIS) {
      status.trouble(
          Trouble.Harm.NO_READS,
          "no log node has shown the last position that its folder has seen. If the log stays up"
              + " and this stays so, the log has lost acknowledged writes");
    }
  }
}
