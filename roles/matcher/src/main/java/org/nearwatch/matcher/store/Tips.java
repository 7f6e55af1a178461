package org.nearwatch.matcher.store;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nearwatch.feed.History;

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

    private Tip(FeedMark.Point point, long run) {
      this.point = point;
      this.run = run;
    }

    public FeedMark.Point point() {
      return point;
    }

    /** The log has shown the checksum that the stretch had in this run. */
    public void confirm(long itsRun) {
      run = itsRun;
    }
  }

  private final Map<FeedMark.Point, Tip> tips = new LinkedHashMap<>();
  private final Provenance provenance;

  Tips(Provenance provenance) {
    this.provenance = provenance;
  }

  public void begin(FeedMark.Point point, long run) {
    tips.putIfAbsent(point, new Tip(point, run));
  }

  /** The feed went on from one point to another. Stretches that meet are one from there. */
  public void step(FeedMark.Point from, FeedMark.Point to) {
    Tip tip = tips.remove(from);
    if (!tips.containsKey(to)) {
      tip = tip == null ? new Tip(from, provenance.runs().at(from.position())) : tip;
      tip.point = to;
      tips.put(to, tip);
    }
  }

  /** One that lies in another of this log's runs than it was last known in, if there is any. */
  public @Nullable Tip inDoubt(History log) {
    return tips.values().stream()
        .filter(tip -> log.runs().at(tip.point.position()) != tip.run)
        .findFirst()
        .orElse(null);
  }

  public void forgetThrough(long position) {
    tips.keySet().removeIf(point -> point.position() <= position);
  }
}
