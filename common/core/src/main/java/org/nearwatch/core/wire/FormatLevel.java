package org.nearwatch.core.wire;

import java.util.function.IntPredicate;

/**
 * Which formats this process writes. The plan holds one level for the whole cluster, and a release
 * that changes any format does so at a new level. Until an operator raises the plan's, it writes
 * what the release before it wrote, so the two run together and any node can go back. See
 * journal/upgrades-in-turn.md. Safe on any thread.
 */
public final class FormatLevel {
  /** That of release 0.4.0, which also takes all that earlier ones have stored to be at it. */
  public static final int FIRST = 1;

  /** Why a cluster at that level is not upgraded in turn. */
  public static final String NOT_IN_TURN =
      "a cluster at format level 1 cannot be upgraded in turn. Stop all its nodes, and start them"
          + " all on the new release. Or finalize it on 0.5.0 first";

  /** The highest that this release knows. */
  private static final int NEWEST = 4;

  private final int newest;
  private final IntPredicate mark;
  private volatile int marked;
  private volatile int current;

  /** The level of a process that has no folder to mark, in a release that knows so many. */
  public FormatLevel(int newest) {
    this(newest, FIRST, _ -> true);
  }

  /**
   * @param marked the level with which the node's folder is marked
   * @param mark durably closes the folder to releases that lack a level, and says whether it could
   */
  public FormatLevel(int newest, int marked, IntPredicate mark) {
    this.newest = newest;
    this.marked = marked;
    this.mark = mark;
    current = marked;
  }

  /** The level of a process of this release that has no folder to mark. */
  public static FormatLevel ofThisRelease() {
    return new FormatLevel(NEWEST);
  }

  /** The highest level that this process knows. */
  public int newest() {
    return newest;
  }

  /** The level that writers obey. It may trail the plan's, so readers take every level. */
  public int current() {
    return current;
  }

  /** The highest level that this process or its folder has met. */
  public int highestMet() {
    return Math.max(marked, current);
  }

  /** Whether this process or its folder has met a later level than the first. */
  public boolean isPastFirst() {
    return highestMet() > FIRST;
  }

  /** What stops a node whose log is kept by an earlier release, at the first level. */
  public static Format.UnknownVersionException notInTurn() {
    return new Format.UnknownVersionException(
        "the log runs an earlier release, and " + NOT_IN_TURN);
  }

  /** Throws {@link Format.UnknownVersionException}, which stops a node, if it lacks that level. */
  public void require(int level, String ofWhat) {
    if (level > newest) {
      throw new Format.UnknownVersionException(
          ("%s is at format level %d, and this release knows only up to level %d. There is no way"
                  + " back once an upgrade is finalized: use the newer release")
              .formatted(ofWhat, level, newest));
    }
  }

  /**
   * Gets ready to be sent what is of this level. That blocks for one sync in each upgrade, since
   * the mark must be on the disk before anything new is. A disk that refuses is asked again at the
   * next call, and until then each file's own version keeps older releases out.
   */
  public void expect(int level) {
    require(level, "the cluster");
    if (level > marked && mark.test(level)) {
      marked = level;
    }
  }

  /** Goes to a level that the feed has come to, unless word of a later one came first. */
  public synchronized void reach(int level) {
    follow(Math.max(level, current));
  }

  /** Goes to the level of the log's own plan, which is lower if the log has lost a finalize. */
  public synchronized void follow(int level) {
    expect(level);
    current = level;
  }
}
