package org.nearwatch.matcher.history;

import java.util.List;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.feed.FeedCheck;
import org.nearwatch.feed.History;
import org.nearwatch.matcher.disk.FeedMark;
import org.nearwatch.matcher.disk.Provenance;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.matcher.disk.StretchEnds;

/**
 * Keeps a running matcher's folder to the log's runs. The folder takes a history only once each of
 * its {@link StretchEnds} is known to be part of it: by the run that its last tick named, or else
 * by the log's checksum there.
 */
public final class RunCheck {
  /** In histories, of which about three come in a second. */
  private static final int PATIENCE = 30;

  private final Env env;
  private final List<Address> logs;
  private final Provenance provenance;
  private final StretchEnds stretchEnds;
  private final Runnable followed;
  private History latest = History.UNKNOWN;
  private boolean asking;

  /** {@code followed} is run whenever the folder has taken the latest history. */
  public RunCheck(Env env, List<Address> logs, Storage storage, Runnable followed) {
    this.env = env;
    this.logs = logs;
    provenance = storage.provenance();
    stretchEnds = storage.stretchEnds();
    this.followed = followed;
  }

  /** Whether the log has told its runs since the start, and the folder has taken the latest. */
  public boolean hasRuns() {
    return !latest.equals(History.UNKNOWN) && latest.runs().equals(provenance.runs());
  }

  public void onHistory(History log) {
    latest = log;
    provenance.requireShared(log);
    if (asking) {
      return;
    }
    StretchEnds.End doubted = stretchEnds.inDoubt(log);
    if (doubted == null) {
      provenance.follow(log);
      stretchEnds.forgetThrough(log.end());
      followed.run();
    } else {
      asking = true;
      FeedMark.Point point = doubted.point();
      Question question = new Question(log, doubted, point.position());
      var _ = new FeedCheck(env, logs, point.position(), point.checksum(), question);
    }
  }

  private final class Question implements FeedCheck.Listener {
    private final History log;
    private final StretchEnds.End doubted;
    private final long position;

    Question(History log, StretchEnds.End doubted, long position) {
      this.log = log;
      this.doubted = doubted;
      this.position = position;
    }

    @Override
    public void onCompared(boolean same) {
      if (!same) {
        throw stop("the log has lost acknowledged writes: it has another feed");
      }
      asking = false;
      doubted.confirm(log.runs().at(position));
      onHistory(latest);
    }

    /**
     * A router may keep ticks that the log has trimmed, so a stretch's end is given time to move
     * on.
     */
    @Override
    public void onGone(long oldestPosition) {
      if (log.end() < position) {
        // That history waited in a socket, and may lack the stretch's run. The next will do.
        asking = false;
        return;
      }
      boolean outruns = oldestPosition > 0 && doubted.outruns(latest);
      if (position > provenance.sharedWith(latest) || (outruns && doubted.refuse() == PATIENCE)) {
        throw stop("the log has had a new leader, and no longer has the feed");
      }
      asking = false;
      if (!outruns) {
        onCompared(true);
      } else if (hasRuns()) {
        followed.run();
      }
    }

    private IllegalStateException stop(String why) {
      return new IllegalStateException(
          ("%s at position %d, so it cannot vouch for this node's last posts. Start this node"
                  + " again, on an empty folder if it then serves nothing")
              .formatted(why, position));
    }
  }
}
