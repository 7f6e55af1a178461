package org.nearwatch.routing;

/**
 * Says how many picks a step of live copies may have.
 *
 * <p>Without a store, long steps suit a crowd of newcomers, who then skip most insertions. With
 * one, engines take a tick at a time however long the step, and all else that a matcher does needs
 * turns of its loop: each fill and each body from the disk takes two or three, and only so many are
 * under way. So there a step must stay brief, or those would stall just when the matcher is behind.
 */
final class StepSize {
  static final int MOST_PICKS = 200_000;

  /** Two ticks, so that a matcher that is behind still shares out a step's fixed cost. */
  private static final double BRIEF_NANOS = 40_000_000;

  private boolean isBrief;
  private double nanosAPick;

  void keepBrief(boolean value) {
    isBrief = value;
  }

  void took(int picks, long nanos) {
    nanosAPick = (nanosAPick + (double) nanos / Math.max(1, picks)) / 2;
  }

  int picks() {
    return isBrief ? (int) Math.min(MOST_PICKS, BRIEF_NANOS / nanosAPick) : MOST_PICKS;
  }
}
