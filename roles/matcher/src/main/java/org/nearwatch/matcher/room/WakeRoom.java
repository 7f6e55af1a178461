package org.nearwatch.matcher.room;

import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Loop;
import org.nearwatch.engine.SleepingTerms;
import org.nearwatch.engine.Want;
import org.nearwatch.routing.WakeCredit;

/**
 * Says which sleepers may wake. Subscribes are admitted only while all could, so normally any may.
 * But a heap may have been made smaller since, or been filled by a release that kept no such room.
 * Then only those that are watched wake, and only while this heap and the routers' have room.
 */
public final class WakeRoom {
  /** Longer than a wake takes to show in the engines. */
  private static final long REVIEW_MILLIS = 1000;

  private final Loop loop;
  private final RoomMeter room;
  private final WakeCredit routers;
  private boolean fitsAllHere = true;
  private long creditBytes;
  private long waitsUntilMillis = Long.MIN_VALUE;

  public WakeRoom(Loop loop, RoomMeter room, WakeCredit routers) {
    this.loop = loop;
    this.room = room;
    this.routers = routers;
    loop.every(REVIEW_MILLIS, this::review);
  }

  /** Call it when a copy has come. */
  public void review() {
    fitsAllHere = room.spareOnceAwakeBytes() >= 0;
    routers.tellOverfull(!fitsAllHere && room.keepsAnyToWake());
    // The other copies of its groups wake some too.
    creditBytes = fitsAllHere ? 0 : room.leftToWakeBytes() / 4;
  }

  /** Whether all the sleepers could wake. */
  public boolean fitsAll() {
    return fitsAllHere && routers.fitsAll();
  }

  /** What the wants of waking sleepers may take meanwhile. */
  public long spareBytes() {
    return room.spareOnceAwakeBytes();
  }

  /** Whether one more may wake. */
  public boolean isOpen() {
    return (fitsAllHere || creditBytes > 0) && routers.isLeft();
  }

  public void spend(Want sleeper) {
    creditBytes -= SleepingTerms.mostBytesOf(sleeper);
    routers.spend(sleeper);
  }

  /** To be called often while a wake waits for room. */
  public void noteWait() {
    waitsUntilMillis = loop.nowMillis() + REVIEW_MILLIS;
  }

  public void report(NodeStatus.Builder status) {
    if (loop.nowMillis() < waitsUntilMillis && !fitsAll()) {
      status.trouble(
          Trouble.Harm.LATE,
          fitsAllHere
              ? "results that sleep wait to wake, since a router's or another matcher's heap is too"
                  + " small for them all: give the node that is full more heap"
              : "results that sleep wait to wake, since its heap is too small for them all: add"
                  + " matchers, or give it more heap");
    }
  }
}
