package org.nearwatch.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LivesTest {
  private static final int RATE = 2_400;
  private static final int STOCK = 40_000;

  /** Keeps the live posts in a map, for several lifetimes. */
  @ParameterizedTest
  @CsvSource({"0.16667, 0, 0.5", "0.5, 0.1, 0.5", "0.75, 0.5, 0.2"})
  void theStockStaysLevelAndEachWriteIsForALivePost(double edits, double equal, double withdrawn) {
    var options = new WorkloadOptions();
    options.postRate = RATE;
    options.market.stock = STOCK;
    options.market.editShare = edits;
    options.market.equalEditShare = equal;
    options.market.withdrawnShare = withdrawn;
    var tidewell = new Tidewell(options);
    Lives lives = tidewell.lives();
    Schedule schedule = tidewell.schedule();
    int runMillis = (int) (1e3 * schedule.plannedLoadSeconds());
    Map<Long, Long> versions = new HashMap<>();
    LongStream.range(0, lives.stockPieces())
        .flatMap(lives::stockPiece)
        .forEach(n -> versions.put(n, n));
    assertThat((long) versions.size()).isEqualTo(lives.stockLeft(0));
    double edited = 0;
    double unchanged = 0;
    double taken = 0;
    int writes = 200 * RATE;
    for (long n = 0; n < writes; n++) {
      if (n % RATE == 0) {
        long nowMillis = runMillis + n * 1000 / RATE;
        versions.keySet().removeIf(post -> schedule.expiryMillis(post, runMillis) < nowMillis);
        assertThat(versions.size()).isCloseTo(STOCK, withinPercentage(1));
      }
      Long old = versions.put(lives.listingOf(n), lives.versionOf(n));
      assertThat(old != null).isEqualTo(lives.isEdit(n));
      if (old != null) {
        assertThat(lives.editsOf(lives.listingOf(n)).toArray()).contains(n);
        edited++;
        unchanged += old == lives.versionOf(n) ? 1 : 0;
      }
      if (lives.isWithdrawal(n)) {
        assertThat(versions.remove(lives.withdrawnBy(n))).isNotNull();
        assertThat(lives.withdrawalOf(lives.withdrawnBy(n))).isEqualTo(n);
        taken++;
      }
    }
    assertThat(edited / writes).isCloseTo(edits, withinPercentage(1));
    assertThat(unchanged / edited).isCloseTo(equal, withinPercentage(1));
    assertThat(taken / (writes - edited)).isCloseTo(withdrawn, withinPercentage(1));
  }

  @Test
  void filtersHaveTheirShares() {
    var options = new WorkloadOptions();
    options.market.whereShare = 0.8;
    options.market.rareWhereShare = 0.05;
    options.market.withinShare = 0.5;
    options.market.existingShare = 0.3;
    var tidewell = new Tidewell(options);
    List<Filter> filters = LongStream.range(0, 5_000).mapToObj(tidewell::filter).toList();
    List<Attributes> posts = LongStream.range(0, 100_000).mapToObj(tidewell::attributes).toList();
    assertShare(filters, Filter::hasWhere, 0.8);
    assertShare(filters, f -> posts.stream().filter(f::passes).limit(100).count() < 100, 0.05);
    assertShare(filters, f -> f.withinMeters() != Filter.ANY, 0.5);
    assertShare(filters, Filter::existing, 0.3);
  }

  private static void assertShare(List<Filter> filters, Predicate<Filter> which, double share) {
    assertThat((double) filters.stream().filter(which).count() / filters.size())
        .isCloseTo(share, withinPercentage(15));
  }

  @Test
  void aHeapArrivesInHalfAWaveAndLeavesAtOnce() {
    var heap = new Heap(0, 100, 10, 4, 2, false);
    assertThat(List.of(0.0, 11.0, 12.0, 14.0, 15.0, 99.0).stream().map(heap::arrivalsBefore))
        .containsExactly(0L, 50L, 100L, 100L, 150L, 200L);
    assertThat(List.of(0.0, 14.0, 14.01, 18.01, 99.0).stream().map(heap::departuresBefore))
        .containsExactly(0L, 0L, 100L, 200L, 200L);
  }
}
