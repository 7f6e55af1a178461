package org.nearwatch.feed;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.SubscriptionKey;

/**
 * What became of one write.
 *
 * @param position where it stands, or where the first write with its retry key does. If it is
 *     {@link Status#FENCED}, the feed's end, or for a claim its source's epoch. If it is {@link
 *     Status#WITHHELD}, that of its note. Otherwise 0
 * @param key of a subscribe that is stored or a duplicate; otherwise null
 * @param reason why it was {@link Status#REFUSED}, {@link Status#UNSERVED} or {@link
 *     Status#DISK_FULL}, in words for its sender; otherwise empty
 * @param effect of an edit that is stored or a duplicate; otherwise null
 * @param lifeEndMillis when the cluster's lifetime removes the post that a put has stored or kept;
 *     otherwise 0
 * @param ageMillis of a fenced claim, how long ago its source's newest job began; otherwise 0
 * @param beganByMillis of a fenced claim, the time of day that the last claim named; otherwise 0
 * @param stray of a stale write, the request of which another sending may yet reach the log;
 *     otherwise null. See {@link Write#after}
 */
public record Outcome(
    Status status,
    long position,
    @Nullable SubscriptionKey key,
    String reason,
    Edit.@Nullable Effect effect,
    long lifeEndMillis,
    long ageMillis,
    long beganByMillis,
    @Nullable Stray stray) {
  /**
   * How a write was named in a request that was sent more than once.
   *
   * @param seen how far the feed was known to go before the first sending
   */
  public record Stray(long attempt, long seen) {}

  /** The kinds of outcome. */
  public enum Status {
    /** A majority of log nodes has synced it. */
    STORED,
    /** The same key and record were stored before. */
    DUPLICATE,
    /** The same key was stored before with another record. Nothing was stored. */
    CONFLICT,
    /** The plan has no group for it yet, or a change does not extend it. Nothing was stored. */
    REJECTED,
    /** A new subscribe, which the cluster cannot take just now. Nothing was stored. */
    REFUSED,
    /** A new subscribe that falls into a group which cannot serve it. Nothing was stored. */
    UNSERVED,
    /** A log node's disk is nearly full. Nothing was stored. */
    DISK_FULL,
    /** The store must be asked again, for this write or for one before it. Nothing was stored. */
    STALE,
    /** The store did not answer a lookup, for this write or one before it. Nothing was stored. */
    NO_STORE,
    /** It waited too long for its caller's share of the cluster. Nothing was stored. */
    OVER_SHARE,
    /** Its {@link WriteFence} does not hold. Nothing was stored. */
    FENCED,
    /** An edit with no key that could be a late repeat, and would undo a write. Nothing changed. */
    WITHHELD,
    /** A new subscribe or revision whose expiry has passed. Nothing was stored. */
    EXPIRED,
    /** A revision of a subscription that has ended. Nothing was stored. */
    ENDED,
    /** A revision that names another owner than its subscription's. Nothing was stored. */
    OTHER_OWNER,
    /** It, or a write beside it, was prepared for another format level. Nothing was stored. */
    OUTDATED,
    /** No leader answered in time. It may have been stored, or may yet be. */
    UNKNOWN
  }

  public Outcome(
      Status status,
      long position,
      @Nullable SubscriptionKey key,
      String reason,
      Edit.@Nullable Effect effect) {
    this(status, position, key, reason, effect, 0, 0, 0, null);
  }

  public Outcome(Status status, long position, @Nullable SubscriptionKey key, String reason) {
    this(status, position, key, reason, null);
  }

  public Outcome(Status status, long position, @Nullable SubscriptionKey key) {
    this(status, position, key, "");
  }

  public Outcome withLifeEnd(long millis) {
    return new Outcome(
        status, position, key, reason, effect, millis, ageMillis, beganByMillis, stray);
  }

  Outcome withNewestJob(long age, long beganBy) {
    return new Outcome(status, position, key, reason, effect, lifeEndMillis, age, beganBy, stray);
  }

  static Outcome stale(Stray stray) {
    return new Outcome(Status.STALE, 0, null, "", null, 0, 0, 0, stray);
  }

  /** The first that {@link #stopsLaterWrites}, or null. Duplicates may follow it. */
  public static @Nullable Outcome firstStop(List<Outcome> outcomes) {
    for (Outcome outcome : outcomes) {
      if (outcome.stopsLaterWrites()) {
        return outcome;
      }
    }
    return null;
  }

  /** Whether the write is in the feed, at {@link #position}. */
  public boolean isInFeed() {
    return status == Status.STORED || status == Status.DUPLICATE;
  }

  /** Later writes must not overtake one that may yet be stored, or that is to be sent again. */
  public boolean stopsLaterWrites() {
    return status == Status.UNKNOWN
        || status == Status.STALE
        || status == Status.OUTDATED
        || status == Status.NO_STORE
        || status == Status.OVER_SHARE
        || status == Status.DISK_FULL;
  }
}
