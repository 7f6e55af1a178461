package org.nearwatch.core.cluster;

import java.util.Arrays;
import java.util.Locale;

/** One tunable number, with its default and its range. */
public enum Setting {
  /** How long the log's leader gathers writes into one tick. */
  TICK_MILLIS(20, 1, 500),

  /** Live copies of each group. */
  COPIES(2, 1, 3),

  /** How many shards the store has. Only a cluster's first plan goes by it. */
  STORE_SHARDS(4, 1, 255),
  /** After how long a post with no expiry of its own leaves; 0 for never. It needs a store. */
  POST_LIFETIME_SECONDS(0, 0, 1L << 32),

  /**
   * Within how long a removed post leaves every disk; see {@link Erasure}. The least outlasts the
   * two minutes for which Raft's entries are kept.
   */
  ERASE_SECONDS(4 * 86_400, 300, 1L << 32),

  /** How much of the newest feed is kept even when no checkpoint needs it. */
  RETENTION_BYTES(1L << 30, 0, Long.MAX_VALUE),

  /** For how long the feed is kept for readers of alerts, while any search alerts. */
  ALERT_RETENTION_SECONDS(86_400, 0, 1L << 32),

  /** The alerts a second past which searches that alert are refused, the broad ones first. */
  ALERT_OUTPUT_LIMIT(1_000_000, 0, 1L << 40),

  /** For how many positions a post's id or a subscribe's key is remembered. */
  RETRY_WINDOW_POSITIONS(16_000_000, 1, 1 << 28),

  /**
   * With a store, for how long a result is kept up after it was last watched, at most. With 0 none
   * ever sleeps. See journal/sleeping-subscriptions.md.
   */
  AWAKE_SECONDS(600, 0, 1L << 32),

  /** How often a copy is checkpointed while the feed moves. */
  CHECKPOINT_MILLIS(90_000, 10, 3_600_000),

  /** How many bytes of posts a matcher holds for a full or slow disk before it stops matching. */
  UNWRITTEN_BYTES(128L << 20, 0, 1L << 34),

  /** The size at which a group is split whatever its load. */
  GROUP_SUBSCRIPTIONS(60_000, 2, 10_000_000),

  /** How long two sibling groups must stay cold and small before they are merged. */
  MERGE_AFTER_MILLIS(120_000, 0, 86_400_000),

  /**
   * How much a router keeps of the ticks that it has routed, for copies that are a little behind.
   */
  ROUTER_RING_BYTES(1L << 30, 0, 1L << 34),

  /** Into how many sets the routers are divided; 0 goes by the numbers of routers and matchers. */
  ROUTER_SETS(0, 0, 64),

  /** Matchers whose mean load is less than this, in thousandths of a core, are balanced loosely. */
  BALANCE_FLOOR_MILLICORES(50, 0, 1000),

  /** The free space below which a log node refuses writes. */
  DISK_RESERVE_BYTES(256L << 20, 0, Long.MAX_VALUE);

  private final long defaultValue;
  private final long least;
  private final long most;

  Setting(long defaultValue, long least, long most) {
    this.defaultValue = defaultValue;
    this.least = least;
    this.most = most;
  }

  public long defaultValue() {
    return defaultValue;
  }

  /** The name that users see. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static Setting labelled(String label) {
    for (Setting setting : values()) {
      if (setting.label().equals(label)) {
        return setting;
      }
    }
    throw new IllegalArgumentException(
        "no setting is called \"%s\"; there are %s"
            .formatted(label, Arrays.stream(values()).map(Setting::label).toList()));
  }

  long checked(long value) {
    if (value < least || value > most) {
      throw new IllegalArgumentException(
          "%s must be from %d to %d, got %d".formatted(label(), least, most, value));
    }
    return value;
  }
}
