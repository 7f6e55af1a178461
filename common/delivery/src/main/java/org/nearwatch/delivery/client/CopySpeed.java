package org.nearwatch.delivery.client;

import org.nearwatch.delivery.CopyLag;

/**
 * Times one copy's progress, to tell load from a fault. A copy with too much to do moves, but
 * slowly. One that is frozen or has lost its router does not move at all, and is timed afresh once
 * it does, so the standstill never counts against its speed. But one that stands still again and
 * again, and never catches up between, is just taking long steps.
 */
final class CopySpeed {
  /** Many ticks, since a copy moves in steps and a shorter sample would jump. */
  private static final int SAMPLE_MILLIS = 1000;

  /** An overloaded matcher's steps are mostly shorter than this. */
  private static final int STANDSTILL_MILLIS = 2500;

  /** So many standstills running are no fault. */
  private static final int LONG_STEPS = 2;

  private long position = -1;

  /** Its standstills since it last was near the end of the feed. */
  private int longSteps;

  private long lastStepMillis;
  private long movedMillis;
  private long sampledPosition;
  private long sampledMillis;
  private long perSecond;
  private boolean timed;
  private long ageMillis;
  private long behind;

  void review(long reported, FeedClock clock) {
    long now = clock.nowMillis();
    long stoodMillis = now - movedMillis;
    if (position >= 0 && reported != position) {
      countStep(stoodMillis, clock.ageMillis(reported));
    }
    long patience = longSteps < LONG_STEPS ? STANDSTILL_MILLIS : 2 * lastStepMillis;
    if (position < 0 || stoodMillis > patience) {
      timed = false;
      perSecond = 0;
      sampledPosition = reported;
      sampledMillis = now;
    }
    if (reported == position) {
      return;
    }
    position = reported;
    movedMillis = now;
    ageMillis = clock.ageMillis(reported);
    behind = clock.end() - reported;
    if (now - sampledMillis >= SAMPLE_MILLIS) {
      timed = true;
      perSecond = (reported - sampledPosition) * 1000 / (now - sampledMillis);
      sampledPosition = reported;
      sampledMillis = now;
    }
  }

  private void countStep(long stoodMillis, long newAgeMillis) {
    if (newAgeMillis < STANDSTILL_MILLIS) {
      longSteps = 0;
    } else if (stoodMillis > STANDSTILL_MILLIS) {
      longSteps++;
      lastStepMillis = stoodMillis;
    }
  }

  /** Its lag when it last moved, if it keeps moving. */
  CopyLag whileMoving() {
    return timed && ageMillis > 0 ? new CopyLag(ageMillis, behind, perSecond) : CopyLag.NONE;
  }

  /** Its lag now, whether it moves or not. */
  CopyLag now(FeedClock clock) {
    long age = clock.ageMillis(position);
    return age > 0 ? new CopyLag(age, clock.end() - position, perSecond) : CopyLag.NONE;
  }
}
