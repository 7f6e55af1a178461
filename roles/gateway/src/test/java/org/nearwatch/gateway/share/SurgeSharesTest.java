package org.nearwatch.gateway.share;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.gateway.share.Pipeline.Poster;

/** Subscribes and withdrawals wait for what they cost, and the usual posts do not. */
class SurgeSharesTest {
  enum Callers {
    TWO_TOKENS,
    ONE_TOKEN,
    NO_KEYS,
    AT_OTHER_GATEWAYS
  }

  private Pipeline pipeline = new Pipeline(2);

  /** Makes each post dearer by so much for each subscribe of the last two seconds. */
  private void chargeForNewcomers(Poster posts, Poster subscribes, double millisForEach) {
    double alone = posts.millisEach;
    var counts = new ArrayDeque<Long>();
    pipeline.loop.every(
        100,
        () -> {
          counts.add(subscribes.sent);
          long before = counts.size() > 20 ? counts.removeFirst() : 0;
          posts.millisEach = alone + millisForEach * (double) (subscribes.sent - before);
        });
  }

  /** The posts take 65% of the matcher, and with all of the surge's newcomers would take 150%. */
  @ParameterizedTest
  @EnumSource
  void aSurgeThatCannotBeMatchedWaitsAndThePostsStayFresh(Callers callers) {
    Poster posts = pipeline.poster(40, 0.01).steadily(58_000);
    Poster subscribes = pipeline.subscriber(0.002).steadily(2500);
    chargeForNewcomers(posts, subscribes, 0.23e-6);
    switch (callers) {
      case TWO_TOKENS -> {}
      case ONE_TOKEN -> subscribes.caller = posts.caller;
      case NO_KEYS -> {
        posts.withoutKey();
        subscribes.withoutKey();
      }
      case AT_OTHER_GATEWAYS -> {
        posts.through = pipeline.gateways.subList(0, 1);
        subscribes.through = pipeline.gateways.subList(1, 2);
      }
    }
    pipeline.run(15);
    posts.forget();
    long before = subscribes.sent;

    subscribes.aSecond = 32_500;
    pipeline.run(30);

    assertThat(posts.worstMillis).isLessThan(2000);
    assertThat(posts.refused).isZero();
    assertThat(subscribes.sent - before)
        .as("of the 14,000 a second that fit")
        .isGreaterThan(30 * 9000);
  }

  /** The surge just fits, until the log has to elect a leader and an eighth of the time is gone. */
  @Test
  void aMachineThatIsLostInASurgeCostsThePostsLittleMoreThanItsPause() {
    Poster posts = pipeline.poster(40, 0.01).steadily(58_000);
    Poster subscribes = pipeline.subscriber(0.002).steadily(2500);
    chargeForNewcomers(posts, subscribes, 0.09e-6);
    pipeline.run(15);
    subscribes.aSecond = 32_500;
    pipeline.run(3);

    pipeline.speed = 0;
    pipeline.run(1);
    pipeline.speed = 0.875;
    pipeline.run(20);

    assertThat(posts.worstMillis).isLessThan(2500);
    assertThat(posts.refused).isZero();
  }

  /** The surge fits. But just before it, the posts were dear for a moment, and held the churn. */
  @Test
  void aSlowSpellThatHasPassedDoesNotKeepASurgeOut() {
    Poster posts = pipeline.poster(40, 0.005).steadily(58_000);
    Poster subscribes = pipeline.subscriber(0.002).steadily(4000);
    pipeline.run(15);
    posts.millisEach = 0.04;
    pipeline.run(1);
    posts.millisEach = 0.005;
    pipeline.run(3);
    subscribes.forget();

    subscribes.aSecond = 32_500;
    pipeline.run(10);

    assertThat(subscribes.refused).isZero();
    assertThat(subscribes.worstMillis).isLessThan(1000);
  }

  /** The surge fits, but in its first second the posts take twice the time that there is. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesOneThatTheSurgeItselfBrings(boolean hasKeys) {
    Poster posts = pipeline.poster(40, 0.005).steadily(58_000);
    Poster subscribes = pipeline.subscriber(0.002).steadily(2500);
    if (!hasKeys) {
      posts.withoutKey();
      subscribes.withoutKey();
    }
    pipeline.run(15);

    subscribes.aSecond = 32_500;
    posts.millisEach = 0.034;
    pipeline.run(1);
    posts.millisEach = 0.005;
    pipeline.run(9);

    assertThat(subscribes.refused).isZero();
    assertThat(subscribes.worstMillis).isLessThan(2000);
    subscribes.forget();
    pipeline.run(1);
    assertThat(subscribes.worstMillis).as("by its end").isLessThan(100);
  }

  /**
   * A busy machine: the way is long, one copy is too slow, and the other needs three quarters of
   * its time after a first second that it cannot keep up with.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSurgeThatHasHadToWaitIsNoReasonToHoldThePostsThatItWaitsFor(boolean hasKey) {
    pipeline.slowerCopy(0.7);
    pipeline.logMillis = 100;
    pipeline.wayMillis = 100;
    Poster posts = pipeline.poster(40, 0.006).steadily(58_000);
    Poster subscribes = pipeline.subscriber(0.002).steadily(2500);
    subscribes.caller = posts.caller;
    if (!hasKey) {
      posts.withoutKey();
      subscribes.withoutKey();
    }
    pipeline.run(10);

    subscribes.aSecond = 32_500;
    posts.millisEach = 0.03;
    pipeline.run(1);
    posts.millisEach = 0.012;
    pipeline.run(9);
    subscribes.aSecond = 2500;
    posts.millisEach = 0.006;
    pipeline.run(4);

    assertThat(subscribes.refused + posts.refused).isZero();
    assertThat(posts.worstMillis).isLessThan(2000);
  }

  /**
   * As just after a mass wake. The store is slow for 2 s, and then has time for twice the surge.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void aSurgeIsNotHeldToTheFillsOfASlowMoment(int gateways) {
    pipeline = new Pipeline(gateways);
    pipeline.hasStuckResult = true;
    Poster subscribes = pipeline.newcomers(0.002).steadily(500);
    pipeline.run(10);

    pipeline.fillsASecond = 1000;
    subscribes.aSecond = 9000;
    pipeline.run(2);
    pipeline.fillsASecond = 18_000;
    pipeline.run(8);
    subscribes.forget();
    pipeline.run(1);

    assertThat(subscribes.refused).isZero();
    assertThat(subscribes.worstMillis).as("by its end").isLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void newcomersBeyondTheStoreGetAllItsFillsThoughAnOldResultIsStuck(int gateways) {
    pipeline = new Pipeline(gateways);
    pipeline.hasStuckResult = true;
    pipeline.fillsASecond = 10_000;
    Poster subscribes = pipeline.newcomers(0.002).steadily(20_000);
    pipeline.run(10);
    subscribes.sent = 0;

    pipeline.run(30);

    assertThat(subscribes.sent).isBetween(30 * 9000L, 30 * 11_000L);
    assertThat(subscribes.reason).contains("wait for the store");
  }

  /** Results are late by the way that they take, and no router or matcher is half busy. */
  @Test
  void aSurgeIsNotHeldForPostsThatAreLateOnIdleMatchers() {
    pipeline.logMillis = 400;
    pipeline.wayMillis = 1400;
    Poster posts = pipeline.poster(40, 0.007).steadily(58_000);
    Poster subscribes = pipeline.subscriber(0.002).steadily(2500);
    subscribes.caller = posts.caller;
    pipeline.run(20);
    subscribes.forget();

    subscribes.aSecond = 32_500;
    pipeline.run(10);

    assertThat(subscribes.refused).isZero();
    assertThat(subscribes.worstAnswerMillis).isLessThan(2000);
  }

  @Test
  void aFloodOfPostsIsNoReasonToHoldASurge() {
    Poster subscribes = pipeline.subscriber(0.005).steadily(2500);
    pipeline.poster(900, 1).greedily(8, 500);
    pipeline.run(15);
    subscribes.forget();

    subscribes.aSecond = 32_500;
    pipeline.run(10);

    assertThat(subscribes.refused).isZero();
    assertThat(subscribes.worstMillis).isLessThan(1000);
  }

  /**
   * The routers' network is the limit, which no bill shows. A post goes to every newcomer that its
   * matcher has yet to come to, so after one slow spell the lateness would keep itself up.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void latenessThatDrawsPostsToNewcomersDoesNotFeedItself(int gateways) {
    pipeline = new Pipeline(gateways);
    pipeline.billsShowTheLoad = false;
    Poster posts = pipeline.poster(40, 0.01).steadily(60_000);
    Poster subscribes = pipeline.subscriber(0.002).steadily(2500);
    pipeline.loop.every(
        10,
        () -> {
          double open = (double) subscribes.sent - subscribes.usedMillis / subscribes.millisEach;
          pipeline.speed = 1 / Math.min(3, 1 + open / 3000);
        });
    pipeline.run(15);
    assertThat(posts.worstMillis).isLessThan(500);

    posts.millisEach = 0.03;
    pipeline.run(3);
    posts.millisEach = 0.01;
    pipeline.run(90);
    posts.forget();
    pipeline.run(10);

    assertThat(posts.worstMillis).as("once the queue has gone").isLessThan(500);
    assertThat(pipeline.best.worstLagMillis).as("what a read may wait").isLessThan(5000);
  }

  @Test
  void anOverloadThatHasPassedDoesNotKeepABulkLoadSlow() {
    pipeline.logMillis = 80;
    Poster posts = pipeline.poster(40, 0.002).steadily(60_000);
    Poster load = pipeline.subscriber(0.002).greedily(16, 1000);
    pipeline.run(10);
    long alone = load.sent / 10;
    pipeline.speed = 0.05;
    pipeline.billsShowTheLoad = false;
    pipeline.run(10);
    pipeline.billsShowTheLoad = true;
    assertThat(posts.worstLagMillis).isGreaterThan(3000);
    pipeline.speed = 1;
    pipeline.run(30);

    load.sent = 0;
    pipeline.run(1);

    assertThat(load.sent).isGreaterThan(alone / 2);
  }

  @Test
  void aHeapOfWithdrawalsDelaysNobodyElse() {
    Poster other = pipeline.poster(60, 0.015).steadily(20_000);
    pipeline.run(10);
    other.forget();

    Poster heap = pipeline.withdrawer(0.02).greedily(16, 1000);
    pipeline.run(10);

    assertThat(other.worstMillis).isLessThan(1000);
    assertThat(other.refused + heap.refused).isZero();
    assertThat(heap.usedMillis).isGreaterThan(0.6 * 10_000);
  }
}
