package org.nearwatch.delivery.server;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.PostFacts;

/**
 * Tells the matches that moved up when they should have been gone. A store that was away sweeps
 * shard by shard, and each remove lets in a spare that may have expired too. Such a result is exact
 * by the feed, but no stream is sent it: it waits for the rest of the sweep.
 *
 * <p>A matcher knows too little to be sure, so it holds a match until it is cleared. The store
 * clears a post whose lifetime was renewed, and the log one that entered before this process saw
 * it. See journal/bug-expired-posts-after-outage.md.
 */
public final class OverdueMatches {
  private static final long GRAIN_MILLIS = 500;

  /** Of each table: over an hour. */
  private static final int MOST_ROWS = 8192;

  /** What other nodes know. */
  public interface Witnesses {
    /** The time of day, or a later one. */
    long millis();

    /** Whether a time of day has passed. */
    boolean hasPassed(long millis);

    /** May lead to a later call of {@link #dated}. It is asked again while that is needed. */
    void askDate(long position);

    /** From now on, {@link #swept} is to be called all the time. */
    void followSweeps();
  }

  /** The positions from a key through this one were in the feed by that time of day. */
  private record Dating(long through, long millis) {}

  /** Of the posts up to this one, none that is live at a key expires by that time of day. */
  private record Sweep(long lastPost, long millis) {}

  private final Loop loop;

  /** When the first copy here went beyond each of these positions. */
  private final NavigableMap<Long, Long> passedAtMillis = new TreeMap<>();

  private final NavigableMap<Long, Dating> datings = new TreeMap<>();
  private final NavigableMap<Long, Sweep> sweeps = new TreeMap<>();
  private @Nullable Witnesses witnesses;
  private long highest;
  private long notedAtMillis = Long.MIN_VALUE / 2;

  public OverdueMatches(Loop loop) {
    this.loop = loop;
  }

  /** Until this is called, no match is overdue. */
  public void goBy(Witnesses others) {
    witnesses = others;
  }

  /** How far the first copy here has come. */
  public long highest() {
    return highest;
  }

  /** A copy stands at a position. */
  void reached(long position) {
    if (position > highest && loop.nowMillis() - notedAtMillis >= GRAIN_MILLIS) {
      notedAtMillis = loop.nowMillis();
      note(passedAtMillis, highest, notedAtMillis);
    }
    highest = Math.max(highest, position);
  }

  /** The log had these positions by a time of day, and can tell no better of the first. */
  public void dated(long from, long through, long millis) {
    if (datings.size() == MOST_ROWS) {
      // The lowest may be the one that is needed.
      datings.clear();
    }
    datings.put(from, new Dating(through, millis));
  }

  /** No post up to {@code lastPost} that is live at a position expires by a time of day. */
  public void swept(long lastPost, long position, long millis) {
    note(sweeps, position, new Sweep(lastPost, millis));
  }

  private static <T> void note(NavigableMap<Long, T> table, long position, T row) {
    table.put(position, row);
    if (table.size() > MOST_ROWS) {
      table.pollFirstEntry();
    }
  }

  /**
   * Whether a match may have been overdue when it entered its result.
   *
   * @param at the position of the result
   */
  public boolean includes(byte[] record, long post, long entered, long at) {
    Witnesses others = witnesses;
    if (others == null || entered == post) {
      return false;
    }
    long expiry = PostFacts.expiresAtMillis(record, 0);
    if (expiry >= others.millis()) {
      return false;
    }
    if (PostFacts.lifeEndMillis(record) != 0) {
      others.followSweeps();
      Map.Entry<Long, Sweep> sweep = sweeps.floorEntry(at);
      if (sweep != null && post <= sweep.getValue().lastPost()) {
        expiry = Math.max(expiry, sweep.getValue().millis());
      }
    }
    long lastMillis = expiry + PostFacts.OVERDUE_MILLIS;
    return others.hasPassed(lastMillis + millisSinceSeen(entered))
        && !wasInFeedBy(entered, lastMillis, others);
  }

  /** A load or a replay makes this less than the time since the position was written. */
  private long millisSinceSeen(long position) {
    Map.Entry<Long, Long> passed = passedAtMillis.lowerEntry(position);
    return loop.nowMillis() - (passed == null ? passedAtMillis.firstEntry() : passed).getValue();
  }

  /** False until the log has said so. */
  private boolean wasInFeedBy(long position, long millis, Witnesses others) {
    Map.Entry<Long, Dating> below = datings.floorEntry(position);
    if (below != null && position <= below.getValue().through()) {
      return below.getValue().millis() <= millis;
    }
    Map.Entry<Long, Dating> above = datings.higherEntry(position);
    if (above != null && above.getValue().millis() <= millis) {
      return true;
    }
    if (below == null || below.getValue().millis() <= millis) {
      others.askDate(position);
    }
    return false;
  }
}
