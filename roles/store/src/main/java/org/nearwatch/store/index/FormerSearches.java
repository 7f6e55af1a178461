package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.storage.Stored;

/**
 * The versions of a shard's searches that alerted, and have since been changed or ended. A reader
 * of alerts that is behind is still owed what they call for, so their docs are {@link States#held}.
 * Confined to the loop. See journal/bug-late-reader-later-search.md.
 */
public final class FormerSearches {
  /**
   * The format level from which searches alert, and so from which they are kept. 0.6.0 passes over
   * their list at a checkpoint's end, and its own checkpoints say that none was kept.
   */
  public static final int LEVEL = Records.SEARCH_LEVEL;

  private static final long NEVER = Long.MAX_VALUE;

  /** So many docs are let go at a time, which takes the loop a few milliseconds. */
  private static final int MOST_RELEASED = 2000;

  /** A version, and the position of the record that ended it. */
  public record Former(Stored version, long until) {}

  /**
   * As a checkpoint has them.
   *
   * @param since see {@link FormerSearches#since}
   * @param horizon see {@link FormerSearches#horizon}
   * @param versions their positions
   * @param ends where each ended, in rising order
   */
  public record Saved(long since, long horizon, long[] versions, long[] ends) {
    public static final Saved NONE = new Saved(NEVER, 0, new long[0], new long[0]);

    /** Whether it says anything that 0.6.0 would not assume. */
    public boolean isAny() {
      return since != NEVER;
    }

    public void write(WireWriter out) {
      out.varint(since).varint(horizon).longs(versions, versions.length).longs(ends, ends.length);
    }

    public static Saved read(WireReader in) {
      var saved = new Saved(in.varlong(), in.varlong(), in.longs(), in.longs());
      if (saved.versions.length != saved.ends.length) {
        throw new MalformedException("a former search has no end");
      }
      return saved;
    }
  }

  private final List<Run> runs;
  private final LongArrayList versions;
  private final LongArrayList ends;
  private long since;
  private long horizon;

  /** So many of the first have been let go. */
  private int released;

  FormerSearches(List<Run> runs, Saved saved) {
    this.runs = runs;
    since = saved.since;
    horizon = saved.horizon;
    versions = new LongArrayList(saved.versions);
    ends = new LongArrayList(saved.ends);
  }

  /** Call it once the runs are open. It blocks. A mend may have left docs out. */
  void holdAll() {
    for (int i = 0; i < versions.size(); i++) {
      try {
        horizon = setHeld(versions.getLong(i), true) ? horizon : Math.max(horizon, ends.getLong(i));
      } catch (IOException _) {
        horizon = Math.max(horizon, ends.getLong(i));
      }
    }
  }

  /** Says whether there is such a doc. */
  private boolean setHeld(long version, boolean isHeld) throws IOException {
    for (Run run : runs) {
      int doc = run.find(version);
      if (doc >= 0 && !run.states.isGone(doc)) {
        run.states.held.set(doc, isHeld);
        return true;
      }
    }
    return false;
  }

  /** Every change from this position on has left the version before it here, if that alerted. */
  public long since() {
    return since;
  }

  boolean areKept() {
    return since != NEVER;
  }

  /** Some that ended here or before have been forgotten, so earlier posts cannot be judged. */
  public long horizon() {
    return horizon;
  }

  /** Whether the changes from a position on are to be told to it. */
  boolean keepsFrom(long position, int formatLevel) {
    since = formatLevel >= LEVEL ? Math.min(since, position) : since;
    return since <= position;
  }

  void add(Run run, int doc, long version, long until) {
    if (until > horizon) {
      run.states.held.set(doc);
      versions.add(version);
      ends.add(until);
    }
  }

  /** The first that ended after a position, if any did. */
  public @Nullable Former after(long position) throws IOException {
    int next = indexAfter(Math.max(position, horizon));
    if (next == ends.size()) {
      return null;
    }
    long version = versions.getLong(next);
    for (Run run : runs) {
      int doc = run.find(version);
      if (doc >= 0) {
        return new Former(new Stored(version, run.record(doc)), ends.getLong(next));
      }
    }
    throw new IllegalStateException("the search at " + version + " was held, and is gone");
  }

  private int indexAfter(long position) {
    int found = LongArrays.binarySearch(ends.elements(), 0, ends.size(), position);
    return found < 0 ? ~found : found + 1;
  }

  /** Forgets those that ended by a position. */
  public void forgetThrough(long position) {
    int last = indexAfter(position) - 1;
    horizon = last < 0 ? horizon : Math.max(horizon, ends.getLong(last));
  }

  /** The same for the one that {@link #after} would give. */
  public void forgetNextAfter(long position) {
    forgetThrough(ends.getLong(indexAfter(Math.max(position, horizon))));
  }

  /** It may never be told of some that end by a position. */
  public void distrustThrough(long position, int formatLevel) {
    horizon = keepsFrom(position, formatLevel) ? Math.max(horizon, position) : horizon;
  }

  /** Lets some of the docs of those that are forgotten age. Call it often. */
  public void release() throws IOException {
    for (int to = Math.min(indexAfter(horizon), released + MOST_RELEASED); released < to; ) {
      var _ = setHeld(versions.getLong(released), false);
      released++;
    }
    if (2 * released > ends.size()) {
      for (LongArrayList each : List.of(versions, ends)) {
        each.removeElements(0, released);
        each.trim();
      }
      released = 0;
    }
  }

  Saved save() {
    int first = indexAfter(horizon);
    return new Saved(
        since,
        horizon,
        versions.subList(first, ends.size()).toLongArray(),
        ends.subList(first, ends.size()).toLongArray());
  }
}
