package org.nearwatch.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.delivery.CopyLag;
import org.nearwatch.testkit.KnownBug;

class ThrottleTest {
  /** Gateways in front of one queue, which they see 200 ms late. Rates are a second. */
  private static final class Model {
    private static final int STEP_MILLIS = 50;
    private static final int STEPS = 1000 / STEP_MILLIS;

    final List<Throttle> gateways;
    final List<Long> ends = new ArrayList<>(List.of(1L));
    final List<Long> applied = new ArrayList<>(List.of(1L));
    int capacity;
    boolean otherCopyKeepsUp;
    boolean allGroupsLag;
    long worstPositions;
    long subscribes;
    long refusedSubscribes;
    long refusedPosts;
    long worstMillis;

    Model(int gatewayCount, int capacity) {
      gateways = Stream.generate(() -> new Throttle(0)).limit(gatewayCount).toList();
      this.capacity = capacity;
    }

    void run(int seconds, int subscribeRate, int postRate) {
      int parts = STEPS * gateways.size();
      for (int step = 0; step < seconds * STEPS; step++) {
        long end = ends.getLast();
        CopyLag lag = lag();
        worstMillis = Math.max(worstMillis, lag.ageMillis());
        worstPositions = Math.max(worstPositions, end - applied.getLast());
        for (Throttle gateway : gateways) {
          long now = (long) ends.size() * STEP_MILLIS;
          gateway.review(
              lag,
              otherCopyKeepsUp ? CopyLag.NONE : lag,
              allGroupsLag ? lag : CopyLag.NONE,
              ends.getLast(),
              now);
          int taken = gateway.admit(subscribeRate / parts, 0) == null ? subscribeRate / parts : 0;
          int posted = gateway.admit(0, postRate / parts) == null ? postRate / parts : 0;
          subscribes += taken;
          refusedSubscribes += subscribeRate / parts - taken;
          refusedPosts += postRate / parts - posted;
          end += taken + posted;
        }
        ends.add(end);
        applied.add(Math.min(end, applied.getLast() + capacity / STEPS));
      }
    }

    CopyLag lag() {
      int seen = Math.max(0, applied.size() - 4);
      long position = applied.get(seen);
      int past = ends.size();
      while (ends.get(past - 1) > position) {
        past--;
      }
      long speed = position - applied.get(Math.max(0, seen - STEPS));
      return new CopyLag(
          (long) (ends.size() - past) * STEP_MILLIS, ends.getLast() - position, speed);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aBulkLoadGoesAtTheSpeedOfTheSlowestCopyAndPostsPass(int gateways) {
    Model model = new Model(gateways, 140_000);
    model.otherCopyKeepsUp = true;
    model.run(60, 200_000, 6000);
    model.worstMillis = 0;
    long before = model.subscribes;
    model.run(100, 200_000, 6000);
    assertThat(model.subscribes - before).isGreaterThan(100 * 130_000);
    assertThat(model.worstMillis).as("near the target of 2.5 s").isBetween(2000L, 3000L);
    assertThat(model.refusedPosts).isZero();
  }

  @Test
  void churnAndAWholeSurgeOnOneGatewayPassThoughACopyLags() {
    Model model = new Model(1, 30_000);
    model.otherCopyKeepsUp = true;
    model.run(200, 2500, 60_000);
    model.run(10, 32_500, 60_000);
    model.run(60, 2500, 60_000);
    assertThat(model.refusedSubscribes + model.refusedPosts).isZero();
  }

  @Test
  void postsBeyondWhatAnyCopyCanMatchAreRefusedAndTheLagStaysBounded() {
    Model model = new Model(8, 250_000);
    model.run(10, 2500, 60_000);
    model.run(10, 2500, 600_000);
    assertThat(model.refusedPosts).isPositive();
    model.run(50, 2500, 600_000);
    assertThat(model.worstMillis).as("the first peak").isLessThan(15_000);
    model.worstMillis = 0;
    model.run(140, 2500, 600_000);
    assertThat(model.worstMillis).as("once settled").isLessThan(8000);
    model.run(10, 2500, 60_000);
    assertThat(model.lag().ageMillis()).isLessThan(300);
  }

  @Test
  void postsThatAreMatchedByHundredsASecondAreSlowedToThat() {
    Model model = new Model(2, 200);
    model.run(300, 0, 800);
    model.worstMillis = 0;
    long before = model.applied.getLast();
    model.run(100, 0, 800);
    assertThat(model.worstMillis).isLessThan(15_000);
    assertThat(model.applied.getLast() - before).isGreaterThan(100 * 150);
  }

  @Test
  @KnownBug(
      value = "posts are slowed only once a group is many seconds behind",
      failsWith = "to be less than: 2000L")
  void postsAreSlowedBeforeResultsAreTwoSecondsBehind() {
    Model model = new Model(8, 100_000);
    model.run(10, 2500, 60_000);
    model.capacity = 35_000;
    model.run(10, 2500, 60_000);
    assertThat(model.worstMillis).isLessThan(2000);
  }

  @Test
  void aGroupThatIsSomeSecondsBehindAfterAHotspotJumpRefusesNothing() {
    Model model = new Model(8, 100_000);
    model.run(10, 2500, 60_000);
    for (int capacity : new int[] {35_000, 35_000, 35_000, 62_500, 62_500, 62_500, 100_000}) {
      model.capacity = capacity;
      model.run(3, 2500, 60_000);
    }
    assertThat(model.worstMillis).isGreaterThan(4000);
    assertThat(model.refusedSubscribes + model.refusedPosts).isZero();
  }

  @Test
  void aFloodIsMetBeforeItOutrunsARoutersMemoryAndKeepsTheClusterBusy() {
    Model model = new Model(12, 200_000);
    model.allGroupsLag = true;
    model.run(10, 2400, 60_000);
    long before = model.applied.getLast();
    model.run(30, 2400, 400_000);
    assertThat(model.worstPositions).isLessThan(400_000);
    assertThat(model.applied.getLast() - before).isGreaterThan(30 * 150_000);
    assertThat(model.refusedSubscribes).isZero();
    model.run(10, 2400, 60_000);
    model.refusedPosts = 0;
    model.run(10, 2400, 150_000);
    assertThat(model.refusedPosts).isZero();
  }

  @Test
  void aBulkLoadThatFloodsTheClusterGivesWayToPosts() {
    Model model = new Model(8, 140_000);
    model.allGroupsLag = true;
    model.run(60, 200_000, 6400);
    long before = model.subscribes;
    model.run(100, 200_000, 6400);
    assertThat(model.subscribes - before).isGreaterThan(100 * 125_000);
    assertThat(model.refusedPosts).isZero();
  }

  @Test
  void aBacklogThatAStallLeftBehindIsNoFlood() {
    Model model = new Model(8, 300_000);
    model.run(5, 0, 240_000);
    model.capacity = 0;
    model.otherCopyKeepsUp = true;
    model.run(2, 0, 240_000);
    model.capacity = 300_000;
    model.allGroupsLag = true;
    model.run(20, 0, 240_000);
    assertThat(model.refusedPosts).isZero();
  }

  @Test
  void catchingUpAfterAFaultRefusesNoPost() {
    Model model = new Model(8, 0);
    model.otherCopyKeepsUp = true;
    model.run(20, 0, 60_000);
    model.capacity = 90_000;
    model.run(2, 0, 60_000);
    model.otherCopyKeepsUp = false;
    model.run(60, 0, 60_000);
    assertThat(model.refusedPosts).isZero();
  }
}
