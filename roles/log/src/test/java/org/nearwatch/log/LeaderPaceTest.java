package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A leader that answers an entry every 20 ms, in order, as fast as its capacity allows. */
class LeaderPaceTest {
  private static final int USUAL = 200_000;
  private static final int AMPLE = 3 * USUAL;

  private long now;
  private long backlog;
  private final LeaderPace pace = new LeaderPace(now);

  @Test
  void aLeaderThatCannotCarryWhatItDidHasSlowedUntilItCan() {
    assertThat(run(10, USUAL, AMPLE)).isFalse();
    assertThat(run(1, USUAL, USUAL / 2)).isFalse();
    assertThat(run(3, USUAL, USUAL / 2)).isTrue();
    run(2, USUAL, AMPLE);
    assertThat(pace.hasSlowed(now)).isFalse();
  }

  @Test
  void soHasOneThatIsLateAtItsUsualRate() {
    run(10, USUAL, AMPLE);
    for (int tick = 0; tick < 50 * 30; tick++) {
      now += 20;
      pace.answered(USUAL, 2500, now);
    }

    assertThat(pace.hasSlowed(now)).as("has slowed").isTrue();
  }

  @Test
  void anOverloadedLeaderHasNot() {
    run(10, USUAL, AMPLE);
    assertThat(run(30, 2 * AMPLE, AMPLE)).isFalse();
    assertThat(run(60, USUAL, AMPLE)).as("nor as it recovers").isFalse();
  }

  @Test
  void norHasOneThatWasAlreadyAtItsLimit() {
    run(10, USUAL, USUAL);
    assertThat(run(30, 2 * USUAL, USUAL * 95 / 100)).isFalse();
  }

  @Test
  void norHasOneThatPausesAndCatchesUp() {
    run(10, USUAL, AMPLE);
    for (int pause = 0; pause < 20; pause++) {
      now += 900;
      backlog += 45L * USUAL;
      assertThat(run(1, USUAL, AMPLE)).isFalse();
    }
  }

  /** As when all three share a disk that stalls. */
  @Test
  void norHasOneThatIsCatchingUpAfterSeveralStalls() {
    run(10, USUAL, AMPLE);
    for (int stall = 0; stall < 3; stall++) {
      now += 1000;
      backlog += 49L * USUAL;
      pace.answered(USUAL, 20 * backlog / USUAL, now);
    }
    assertThat(run(5, USUAL, AMPLE)).isFalse();
  }

  @Test
  void norHasOneThatIsSentLess() {
    run(10, USUAL, AMPLE);
    assertThat(run(10, USUAL / 10, USUAL / 2)).isFalse();
  }

  /** So when all machines are slow, the lead moves once and stays. */
  @Test
  void norHasOneThatHasHardlyBeenOnTime() {
    run(LeaderPace.USUAL_WINDOWS - 1, USUAL, AMPLE);
    assertThat(run(60, USUAL, USUAL / 2)).isFalse();
  }

  /** Says whether it counted as slowed at any time. The rates are bytes in 20 ms. */
  private boolean run(int seconds, int offered, int capacity) {
    boolean slowed = false;
    for (int tick = 0; tick < 50 * seconds; tick++) {
      now += 20;
      backlog += offered;
      long waitMillis = 20 * backlog / offered;
      int taken = (int) Math.min(backlog, capacity);
      backlog -= taken;
      pace.answered(taken, waitMillis, now);
      slowed |= pace.hasSlowed(now);
    }
    return slowed;
  }
}
