package org.nearwatch.matcher.disk;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nearwatch.feed.History;
import org.nearwatch.feed.Runs;

/**
 * Where each stretch of the feed ends from which a folder has bodies: a copy's steps, a fetched
 * snapshot, a rebuild, or what was found at the start. A checksum speaks for all before it, but not
 * for another stretch, which may be of another history. A tip is kept until the log has passed it.
 */
public final class Tips {
  /** The end of one stretch. */
  public static final class Tip {
    private FeedMark.Point point;

    /** The last run that the stretch is known to have been in. */
    private long run;

    /** The run that its last tick named, which the folder may not have heard of yet. */
    private long named = Runs.UNNAMED;

    private int refusals;

    private Tip(FeedMark.Point point, long run) {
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

  private final Map<FeedMark.Point, Tip> tips = new LinkedHashMap<>();
  private final Provenance provenance;

  Tips(Provenance provenance) {
    this.provenance = provenance;
  }

  public void begin(FeedMark.Point point, long run) {
    if (!tips.containsKey(point)) {
      put(new Tip(point, run));
    }
  }

  /**
   * The feed went on from one point to another, by a tick of this run. Stretches that meet are one
   * from there.
   */
  public void step(FeedMark.Point from, FeedMark.Point to, long run) {
    Tip moved = tips.remove(from);
    Tip tip = tips.getOrDefault(to, moved);
    tip = tip == null ? new Tip(from, provenance.runs().at(from.position())) : tip;
    tip.point = to;
    tip.named = run;
    tip.refusals = 0;
    tip.settle(provenance.runs());
    put(tip);
  }

  private void put(Tip tip) {
    tips.put(tip.point, tip);
    long end = provenance.runs().endOf(tip.run);
    // A backup follows no runs.
    if (end >= 0 && tip.point.position() > end) {
      provenance.doubtAfter(end);
    }
  }

  /**
   * The last run that a state at this point may have seen. A tick names its run before the log
   * tells the folder of it.
   */
  public long lastRunAt(FeedMark.@Nullable Point point) {
    Tip tip = tips.get(point);
    Runs known = provenance.vouched();
    return tip != null && known.endOf(tip.named) < 0 ? tip.named : known.last();
  }

  /** One that lies in another of this log's runs than it was last known in, if there is any. */
  public @Nullable Tip inDoubt(History log) {
    return tips.values().stream().filter(tip -> !tip.settle(log.runs())).findFirst().orElse(null);
  }

  public void forgetThrough(long position) {
    tips.keySet().removeIf(point -> point.position() <= position);
  }
}
