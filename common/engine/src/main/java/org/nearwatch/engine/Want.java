package org.nearwatch.engine;

import java.util.Arrays;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Widen;

/**
 * What a subscription needs from the feed to get more spares: a widen, or the fill of its open one.
 *
 * @param subscription its position
 * @param widen the position of its open widen, or 0 if it needs one
 * @param rank how far the widen should go, or how far the store must be asked; it may be infinite
 * @param places how many posts the store must be asked for
 * @param after only posts at later positions count
 * @param subscribe its record, with the pin, the words and the filters, and no owner or body
 * @param terms those of its words
 * @param isAsleep its widen is to wake it
 * @param isDormant no copy wants this unless it has a watcher; see {@link Engine#setLazy}
 */
public record Want(
    long subscription,
    long widen,
    double rank,
    int places,
    long after,
    byte[] subscribe,
    int[] terms,
    boolean isShort,
    boolean isWatched,
    boolean isAsleep,
    boolean isDormant) {
  /** The rank of 100 m. A reach of no size would never grow by doubling. */
  private static final double LEAST_RANK = Math.pow(100 / Sphere.RADIUS_METERS, 2);

  public boolean needsWiden() {
    return widen == 0;
  }

  /** The length of its words. */
  public int wordBytes() {
    return Records.wordsTo(subscribe, 0) - Records.wordsFrom(subscribe, 0);
  }

  /** Its part of a widen record. */
  public Widen.Entry widenEntry() {
    return widenEntry(rank);
  }

  /** The same, out to another rank. */
  public Widen.Entry widenEntry(double to) {
    return new Widen.Entry(
        subscription,
        Records.latE7(subscribe, 0),
        Records.lonE7(subscribe, 0),
        to,
        terms,
        isAsleep ? wordsOf(subscribe) : new byte[0]);
  }

  private static byte[] wordsOf(byte[] subscribe) {
    return Arrays.copyOfRange(
        subscribe, Records.wordsFrom(subscribe, 0), Records.wordsTo(subscribe, 0));
  }

  /** That of a record which {@link Wants#isWanting}. */
  static Want of(Store store, byte[] page, int at, boolean isDormant) {
    long position = Subscriptions.position(page, at);
    long widen = Spares.widen(page, at);
    double reach = ResultSlots.rank(Subscriptions.reachKey(page, at));
    return new Want(
        position,
        widen,
        widen == 0 ? widened(page, at, reach) : reach,
        Subscriptions.places(page, at),
        Subscriptions.after(page, at),
        store.subscribeOf(page, at),
        store.termsOf(page, at),
        Subscriptions.has(page, at, Subscriptions.SHORT),
        Subscriptions.has(page, at, Subscriptions.WATCHED),
        Subscriptions.isAsleep(page, at),
        isDormant);
  }

  /** Twice as far, but all the way for one that waits, so that a single fill ends that. */
  private static double widened(byte[] page, int at, double reach) {
    double rank = Math.max(LEAST_RANK, 4 * reach);
    double cap = ResultSlots.rank(Spares.cap(page, at));
    return rank >= 4 || Subscriptions.has(page, at, Subscriptions.SHORT)
        ? cap
        : Math.min(rank, cap);
  }
}
