package org.nearwatch.matcher.disk;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nearwatch.feed.History;
import org.nearwatch.feed.Runs;

/**
 * Where each stretch of the feed ends from which a folder has bodies: a copy's steps, a fetched
 * snapshot, a rebuild, or what was found at the start. A checksum speaks for all before it, but not
 * for another stretch, which may be of another history. An end is kept until the log has passed it.
 */
public final class StretchEnds {
  /** The end of one stretch. */
  public static final class End {
    private FeedMark.Point point;

    /** The last run that the stretch is known to have been in. */
    private long run;

    /** The run that its last tick named, which the folder may not have heard of yet. */
    private long named = Runs.UNNAMED;

    private int refusals;

    private End(FeedMark.Point point, long run) {
      this.point = point;
      this.run = run;
    }

    public FeedMark.Point point() {
      return point;
    }

    /**
     * Notes that the log has trimmed it, and returns how often it has said so since the last step.
     */
    public int refuse() {
      return ++refusals;
    }

    /** Whether it goes on past the end that its run has in a history, and not just into a gap. */
    public boolean outruns(History log) {
      long end = log.runs().endOf(run);
      return point.position() > end && !log.hasLeaptPast(end);
    }

    /** The log has shown the checksum that the stretch had in this run. */
    public void confirm(long itsRun) {
      run = itsRun;
    }

    /**
     * Whether it is known to lie in the run that these have at its position. Two feeds that have a
     * position in the same run are the same up to it, so a tick's word settles that.
     */
    public boolean settle(Runs runs) {
      long theirs = runs.at(point.position());
      run = named == theirs && named != Runs.UNNAMED ? named : run;
      return run == theirs;
    }
  }

  private final Map<FeedMark.Point, End> byPoint = new LinkedHashMap<>();
  private final Provenance provenance;

  StretchEnds(Provenance provenance) {
    this.provenance = provenance;
  }

  public void begin(FeedMark.Point point, long run) {
    if (!byPoint.containsKey(point)) {
      put(new End(point, run));
    }
  }

  /**
   * The feed went on from one point to another, by a tick of this run. Stretches that meet are one
   * from there.
   */
  public void step(FeedMark.Point from, FeedMark.Point to, long run) {
    End moved = byPoint.remove(from);
    End end = byPoint.getOrDefault(to, moved);
    end = end == null ? new End(from, provenance.runs().at(from.position())) : end;
    end.point = to;
    end.named = run;
    end.refusals = 0;
    end.settle(provenance.runs());
    put(end);
  }

  private void put(End end) {
    byPoint.put(end.point, end);
    long runEnd = provenance.runs().endOf(end.run);
    // A backup follows no runs.
    if (runEnd >= 0 && end.point.position() > runEnd) {
      provenance.doubtAfter(runEnd);
    }
  }

  /**
   * The last run that a state at this point may have seen. A tick names its run before the log
   * tells the folder of it.
   */
  public long lastRunAt(FeedMark.@Nullable Point point) {
    End end = byPoint.get(point);
    Runs known = provenance.vouched();
    return end != null && known.endOf(end.named) < 0 ? end.named : known.last();
  }

  /** One that lies in another of this log's runs than it was last known in, if there is any. */
  public @Nullable End inDoubt(History log) {
    return byPoint.values().stream()
        .filter(end -> !end.settle(log.runs()))
        .findFirst()
        .orElse(null);
  }

  public void forgetThrough(long position) {
    byPoint.keySet().removeIf(point -> point.position() <= position);
  }
}
