package org.nearwatch.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.HashSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TidewellTest {
  private static final int DRAWS = 50_000;

  private static Tidewell with(Consumer<WorkloadOptions> change) {
    var options = new WorkloadOptions();
    change.accept(options);
    return new Tidewell(options);
  }

  private static double share(LongPredicate test) {
    return (double) LongStream.range(0, DRAWS).filter(test).count() / DRAWS;
  }

  private static boolean has(int[] words, int word) {
    return Arrays.stream(words).anyMatch(w -> w == word);
  }

  @Test
  void anItemDependsOnTheSeedAndItsNumberAlone() {
    Tidewell used = with(_ -> {});
    GeneratedPost unrelated = used.post(5);
    assertThat(used.post(77)).usingRecursiveComparison().isEqualTo(with(_ -> {}).post(77));
    assertThat(used.post(77).latE7())
        .isNotIn(unrelated.latE7(), with(o -> o.seed = 2).post(77).latE7());
  }

  @Test
  void anotherRoundHasOtherItemsOnTheSameMap() {
    Tidewell first = with(_ -> {});
    Tidewell next = with(o -> o.round = 1);
    assertThat(next.atlas().center(3)).isEqualTo(first.atlas().center(3));
    assertThat(next.post(77).latE7()).isNotEqualTo(first.post(77).latE7());
    assertThat(next.subscription(77).latE7()).isNotEqualTo(first.subscription(77).latE7());
  }

  @Test
  void ranksAreDrawnByTheirWeights() {
    for (int offset : new int[] {0, 10, 1000}) {
      var table = new ZipfTable(50, offset);
      var dice = new Dice(1, Dice.Purpose.POST, offset);
      var counts = new int[50];
      for (int i = 0; i < 2_000_000; i++) {
        counts[table.draw(dice)]++;
      }
      double total = IntStream.rangeClosed(1, 50).mapToDouble(i -> 1.0 / (i + offset)).sum();
      for (int rank = 0; rank < 50; rank++) {
        assertThat(counts[rank] / 2e6 * total * (rank + 1 + offset)).isCloseTo(1, within(0.05));
      }
    }
  }

  @Test
  void everyWordHasItsOwnLowerCaseSpelling() {
    var seen = new HashSet<String>();
    IntStream.range(0, 800_000).forEach(word -> seen.add(Spelling.of(word)));
    assertThat(seen.size()).isEqualTo(800_000);
    assertThat(Spelling.of(Integer.MAX_VALUE)).matches("[a-z]{10}");
  }

  @Test
  void theHotspotHoldsItsShareAndMovesAtEachJump() {
    Tidewell tidewell = with(o -> o.citySpread = 100);
    Atlas atlas = tidewell.atlas();
    int city = atlas.hotspotCity(61);
    double near =
        share(
            n -> {
              GeneratedPost post = tidewell.post(n, 61);
              return atlas.inHotspot(city, post.latE7(), post.lonE7());
            });
    assertThat(near).isCloseTo(0.3 * (1 - Math.exp(-2)), within(0.01));
    for (int jump = 0; jump < 100; jump++) {
      assertThat(atlas.hotspotCity(60.0 * jump + 60)).isNotEqualTo(atlas.hotspotCity(60.0 * jump));
    }
  }

  @Test
  void loadingRisesEvenlyToItsRate() {
    Schedule schedule =
        with(o -> {
              o.loadRate = 1000;
              o.loadRamp = 10;
            })
            .schedule();
    assertThat(IntStream.of(0, 2, 10, 11).mapToLong(schedule::loadedBefore))
        .containsExactly(0L, 200L, 5000L, 6000L);
  }

  @Test
  void aFlippingHotspotVisitsTwoCities() {
    Atlas atlas = with(o -> o.hotspotFlips = true).atlas();
    assertThat(IntStream.range(0, 20).map(jump -> atlas.hotspotCity(60.0 * jump)).distinct())
        .hasSize(2);
  }

  @Test
  void dormantWordsAreSubscribedToButNotPostedUntilTheyWake() {
    Tidewell tidewell = with(o -> o.dormantWords = 1);
    assertThat(share(n -> has(tidewell.subscription(n).words(), 200_000)))
        .isCloseTo(0.05, within(0.01));
    assertThat(share(n -> has(tidewell.post(n, 59).words(), 200_000))).isZero();
    assertThat(share(n -> has(tidewell.post(n, 60).words(), 200_000)))
        .isCloseTo(0.05, within(0.01));
  }

  @Test
  void aWaveMovesPostsFromEastToWest() {
    Tidewell tidewell =
        with(
            o -> {
              o.waveSeconds = 100;
              o.hotspotShare = 0;
            });
    assertThat(share(n -> tidewell.post(n, 25).lonE7() > -955_000_000)).isGreaterThan(0.6);
    assertThat(share(n -> tidewell.post(n, 75).lonE7() > -955_000_000)).isLessThan(0.4);
  }

  @Test
  void aBurstRaisesTheRateAndLeansOnOneWord() {
    Tidewell tidewell = with(o -> o.burstRate = 600_000);
    Schedule schedule = tidewell.schedule();
    long first = schedule.postsBefore(60);
    assertThat(schedule.postsBefore(71) - first).isEqualTo(6_020_000);
    for (double seconds : new double[] {0, 59, 65, 70, 99}) {
      assertThat(schedule.secondsOfPost(schedule.postsBefore(seconds)))
          .isCloseTo(seconds, within(1e-4));
    }
    assertThat(share(n -> has(tidewell.post(first + n).words(), 0))).isCloseTo(0.81, within(0.01));
  }

  @Test
  void crowdsStandCloseTogetherOnTheBusiestWords() {
    Tidewell spot = with(_ -> {});
    Location center = spot.atlas().center(spot.atlas().crowdCity(0));
    for (int i = 0; i < 1000; i++) {
      GeneratedSubscription member = spot.surgeSubscription(i);
      assertThat(Math.abs(member.latE7() - center.latE7()) / 1e7 * 111_195).isLessThan(301);
      assertThat(Arrays.stream(member.words())).hasSizeBetween(1, 3).allMatch(word -> word < 10);
    }
    Tidewell pins =
        with(
            o -> {
              o.surgeShape = WorkloadOptions.SurgeShape.PIN;
              o.surgeCrowds = 2;
            });
    assertThat(IntStream.range(0, 100).map(i -> pins.surgeSubscription(i).latE7()).distinct())
        .hasSize(2);
  }

  @Test
  void aBadOptionIsNamedWithItsRule() {
    assertThatThrownBy(() -> with(o -> o.maxK = 50))
        .hasMessage("--max-k must be between 1 and 20, got 50");
  }
}
