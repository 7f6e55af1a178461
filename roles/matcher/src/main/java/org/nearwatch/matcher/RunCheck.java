package org.nearwatch.matcher;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.feed.FeedCheck;
import org.nearwatch.feed.History;
import org.nearwatch.matcher.store.FeedMark;
import org.nearwatch.matcher.store.Storage;

/**
 * Keeps a running matcher's folder to the log's runs. A tick does not name its run, so one from
 * after a new run's start may be that run's, or lost. The folder takes the new runs only once the
 * log has shown the newest tick's checksum.
 */
final class RunCheck {
  private final Env env;
  private final List<Address> logs;
  private final Storage storage;
  private final Runnable followed;
  private History latest = History.UNKNOWN;
  private @Nullable Question open;

  /** {@code followed} is run whenever the folder has taken the latest history. */
  RunCheck(Env env, List<Address> logs, Storage storage, Runnable followed) {
    this.env = env;
    this.logs = logs;
    this.storage = storage;
    this.followed = followed;
  }

  boolean isAsking() {
    return open != null;
  }

  void onHistory(History log) {
    latest = log;
    FeedMark.Point seen = storage.feedMark().newest();
    if (!storage.provenance().leavesInDoubt(log, seen.position())) {
      close();
      storage.provenance().follow(log);
      followed.run();
    } else if (open == null) {
      open = new Question(log, seen);
    }
  }

  private void close() {
    if (open != null) {
      open.check.close();
      open = null;
    }
  }

  private final class Question implements FeedCheck.Listener {
    private final History log;
    private final long position;
    private final FeedCheck check;

    Question(History log, FeedMark.Point seen) {
      this.log = log;
      position = seen.position();
      check = new FeedCheck(env, logs, position, seen.checksum(), this);
    }

    @Override
    public void onCompared(boolean same) {
      if (!same) {
        throw stop("the log has lost acknowledged writes: it has another feed");
      }
      close();
      storage.provenance().follow(log);
      onHistory(latest);
    }

    @Override
    public void onGone(long oldestPosition) {
      throw stop("the log has had a new leader, and no longer has the feed");
    }

    private IllegalStateException stop(String why) {
      return new IllegalStateException(
          ("%s at position %d, so it cannot vouch for this node's last posts. Start this node"
                  + " again, on an empty folder if it then serves nothing")
              .formatted(why, position));
    }
  }
}
