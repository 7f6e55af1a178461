package org.nearwatch.core.cluster;

import java.util.Locale;

/**
 * A figure on which nodes act. All others are only shown to operators, and a release may add or
 * drop them. These travel under their labels, so their names and meanings are formats. A log node
 * passes on those that it does not know.
 */
public enum Signal {
  /** The value of its {@link NameRank}. */
  NAME_RANK,
  /** The turn of that. */
  NAME_TURN,
  /** Its time of day, by which one host checks another's clock. */
  CLOCK_MILLIS,

  /** How long the process has run. */
  UPTIME_SECONDS,
  /** 1 while its process has lately spent much time on compiling its code, and so is slow. */
  WARMING_UP,
  /** How many log nodes its cluster file has. */
  LOG_NODES_LISTED,
  MACHINE_CORES,
  CPU_SECONDS_TOTAL,
  LOOP_CPU_SECONDS_TOTAL,
  /** Through where a log node has trimmed the feed. */
  FEED_TRIMMED_POSITION,
  /** After where it has the feed, with no hole. */
  FEED_OLDEST_POSITION,
  /** How many groups have no live copy, and cannot be rebuilt from its feed. */
  FEED_LOST_GROUPS,
  /** 1 while its disk has less than the reserve free. */
  FEED_DISK_SHORT,
  /** 1 while it has less than half of that. */
  FEED_DISK_SPENT,
  /** 1 while it sends its readers away. */
  FEED_SHEDDING_READERS,
  /** How long it has lately taken to apply entries, by the clock. */
  FEED_APPLY_NANOS_PER_BYTE,
  /** For how long an entry has lately been found waiting for its disk, on average. */
  FEED_SYNC_WAIT_MILLIS,
  /** How many groups the plan gives to a matcher that are not live there. */
  COPIES_AWAITED,
  /** How many it keeps only for other matchers to fetch. */
  COPIES_LENDING,
  /** With a store, how many groups it cannot replay, since they were too large for its heap. */
  COPIES_OUTGROWN,
  /**
   * The format level whose spellings a matcher or a store node has just given to all its live
   * copies.
   */
  RESPELLED_LEVEL,
  ROUTE_LAG_MILLIS,
  /** Among how many threads a matcher can share out its engines, if it has several. */
  ENGINE_THREADS,
  /** How late a gateway's posts are, of those that come no faster than they used to. */
  POSTS_CROWDED_MILLIS,
  /** How long requests wait for a gateway's own threads. */
  OWN_DELAY_MILLIS,
  /** For how long the result that has waited longest for the store has, on a matcher. */
  SHORT_WAIT_MILLIS,
  /**
   * The heap that a matcher, a router or a store node can still give to subscriptions; negative if
   * it has too many.
   */
  ROOM_LEFT_BYTES,
  /** By how much a matcher's largest copy may grow, and still be checkpointed and split. */
  GROUP_ROOM_LEFT_BYTES,
  HEAP_ROOM_BYTES,
  HEAP_NEED_BYTES,
  DISK_ROOM_BYTES,
  DISK_NEED_BYTES,
  /** 1 while its disk takes no writes. */
  DISK_FAILING,
  /** 1 while the disk of a matcher or a store node is too full for more posts. */
  DISK_SHEDDING,
  /** What a store node can still write before posts are refused. */
  DISK_LEFT_BYTES,
  /** What it needs free for a merge, beside the reserve. */
  DISK_MERGE_BYTES,
  /** 1 while its files keep removed posts that should have been erased by now. */
  ERASURE_LATE,
  /** 1 while files that only an operator may delete have removed posts that are due. */
  SET_ASIDE_OVERDUE,
  /** 1 while a search in a store node's shards may alert. */
  ALERTING,
  /** A store node's estimate of the alerts a second that the searches of all shards call for. */
  ALERT_OUTPUT,
  /** 1 while a log node cannot keep the feed for all of {@code alert_retention_seconds}. */
  ALERT_RETENTION_SHORT,
  /** A store node can judge the posts after this position by the searches of their time. */
  ALERT_HORIZON,
  /** 1 while that is later than the log's oldest feed, for want of heap. */
  ALERT_PAST_SHORT,
  STORED_BYTES,
  SHARDS;

  private final String label = name().toLowerCase(Locale.ROOT);

  /** Its name among a node's {@link Figures}. */
  public String label() {
    return label;
  }
}
