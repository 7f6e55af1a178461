package org.nearwatch.gateway.share;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.gateway.share.Pipeline.Poster;

/** Nobody is refused for a lag that comes from a restart or a delay, and a flood still is. */
class RestartSharesTest {
  private Pipeline pipeline = new Pipeline(2);

  /** Sends 200 writes a second in small batches, and 400 at once every 5 s. */
  private Poster modestly(Poster poster) {
    pipeline.loop.every(80, () -> poster.send(16, _ -> {}));
    pipeline.loop.every(5000, () -> poster.send(400, _ -> {}));
    return poster;
  }

  /** The writers need 6% of a warm matcher, and up to 84% of the cold one. */
  @ParameterizedTest
  @CsvSource({
    "0.07, 600, 0",
    "0.1, 600, 1500",
    "0.1, 100, 4000",
    "0.15, 100, 4000",
    "0.15, 300, 8000"
  })
  void aRestartRefusesNoWriterThatTheNodesCanKeepUpWith(double speed, int log, int way) {
    Poster subscribes = modestly(pipeline.subscriber(0.2)).withoutKey();
    Poster posts = pipeline.poster(300, 0.05).withoutKey().steadily(50);

    restart(speed, log, way);

    assertThat(subscribes.refused + posts.refused).isZero();
  }

  /** Writes cost fifty times as much for 8 s, as in a cluster that has just started. */
  @Test
  void aColdSpellThatLeavesResultsUnderTenSecondsLateRefusesNobody() {
    long refused = 0;
    for (int log : new int[] {100, 600}) {
      for (int way : new int[] {0, 1000}) {
        refused += refusedInColdSpell(log, way);
      }
    }
    assertThat(refused).as("writes refused").isZero();
  }

  private long refusedInColdSpell(int logMillis, int wayMillis) {
    pipeline = new Pipeline(2);
    Poster subscribes = modestly(pipeline.subscriber(0.2)).withoutKey();
    Poster posts = pipeline.poster(300, 0.05).withoutKey().steadily(50);
    pipeline.run(20);

    pipeline.isWarmingUp = true;
    pipeline.speed = 0.02;
    pipeline.logMillis = logMillis;
    pipeline.wayMillis = wayMillis;
    pipeline.run(8);
    pipeline.speed = 1;
    pipeline.logMillis = 25;
    pipeline.wayMillis = 0;
    pipeline.run(20);
    return subscribes.refused + posts.refused;
  }

  /** They need 59% of the cold matcher. */
  @Test
  void norDoesItIfTheyHaveTokensOfTheirOwn() {
    assertTokensAreNotRefused(0.1);
  }

  @Test
  void norIfThoseNeedThreeQuartersOfIt() {
    assertTokensAreNotRefused(0.08);
  }

  private void assertTokensAreNotRefused(double speed) {
    Poster subscribes = modestly(pipeline.subscriber(0.2));
    Poster posts = pipeline.poster(300, 0.05).steadily(50);

    restart(speed, 100, 4000);

    assertThat(subscribes.refused + posts.refused).as("writes refused").isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {800, 1000, 5000})
  void aFloodDoesNotKeepUpTheLagOfARestart(int aSecond) {
    pipeline.isWarmingUp = true;
    Poster other = pipeline.poster(60, 0.015).steadily(20_000);
    pipeline.poster(900, 1).steadily(aSecond);
    pipeline.run(10);

    pipeline.wayMillis = 4000;
    pipeline.run(15);
    pipeline.wayMillis = 0;
    pipeline.run(20);
    other.forget();
    pipeline.run(30);

    assertThat(other.worstMillis).isLessThan(2000);
  }

  /** 800 posts a second for a matcher of 200. */
  @Test
  void aLoadThatNoBillShowsIsUnderFifteenSecondsBehindInARestartToo() {
    pipeline.isWarmingUp = true;
    pipeline.billsShowTheLoad = false;
    Poster posts = pipeline.poster(60, 5).steadily(800);

    pipeline.run(100);

    assertThat(posts.worstLagMillis).isLessThan(15_000);
  }

  /** It is small by its size, but unlike the other's its writes are dear. */
  @ParameterizedTest
  @CsvSource({"true, 300", "false, 2000"})
  void aDearFloodDoesNotPassForColdCode(boolean hasKeys, long mostMillis) {
    pipeline.isWarmingUp = true;
    Poster other = pipeline.poster(300, 0.07).steadily(1000);
    Poster flood = pipeline.poster(60, 1).steadily(1500);
    if (!hasKeys) {
      other.withoutKey();
      flood.withoutKey();
    }
    pipeline.run(10);
    other.forget();

    pipeline.run(30);

    assertThat(other.worstMillis).isLessThan(mostMillis);
    assertThat(flood.refused).isPositive();
  }

  private void restart(double speed, int log, int way) {
    pipeline.run(20);

    pipeline.isWarmingUp = true;
    pipeline.speed = speed;
    pipeline.logMillis = log;
    pipeline.wayMillis = way;
    pipeline.run(30);
    pipeline.speed = 1;
    pipeline.wayMillis = 0;
    pipeline.run(30);
  }

  @ParameterizedTest
  @ValueSource(ints = {3500, 4500, 6000})
  void aLongWayToIdleMatchersRefusesNobody(int wayMillis) {
    Poster posts = modestly(pipeline.poster(60, 0.05)).withoutKey();
    pipeline.run(10);

    for (; pipeline.wayMillis < wayMillis; pipeline.wayMillis += 250) {
      pipeline.run(1);
    }
    pipeline.run(60);

    assertThat(posts.refused).isZero();
  }

  /** The other caller leaves time for 700 of the flood's posts a second. */
  @ParameterizedTest
  @CsvSource({"1, 800", "1, 1000", "1, 5000", "2, 800", "8, 800", "8, 5000"})
  void aFloodDuringARestartIsRefusedAndLeavesOthersFresh(int gateways, int aSecond) {
    pipeline = new Pipeline(gateways);
    pipeline.isWarmingUp = true;
    Poster other = pipeline.poster(60, 0.015).steadily(20_000);
    pipeline.run(10);

    Poster flood = pipeline.poster(900, 1).steadily(aSecond);
    pipeline.run(8);
    other.forget();
    pipeline.run(90);

    assertThat(other.worstMillis).isLessThan(2000);
    assertThat(other.refused).isZero();
    assertThat(flood.refused).isPositive();
  }
}
