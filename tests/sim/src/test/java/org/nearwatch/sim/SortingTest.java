package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.plan.Annex;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.Bytes;

/** Crowds that stay and watch, which the seeds do not have. Every result meets the brute force. */
class SortingTest {
  private static final int LATITUDE = 100_000_000;
  private static final List<Integer> LONGITUDES = List.of(300_000_000, -1_200_000_000);
  private static final List<String> WORDS = List.of("bike", "lamp", "coffee", "table", "sofa");

  private Simulation simulation;

  @Test
  void surgesAreSortedInTheAnnexWhileTheyAreWatched() {
    start(1);

    for (int longitude : LONGITUDES) {
      long before = simulation.feed.end();
      subscribe(360, longitude);
      await("the lanes to close", () -> annex() != null && annex().before() > before);
      await("a sorted annex", () -> !cuts(annex().tree(), SortingTest::isByLaneOrPosition));
    }

    simulation.calm();
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2})
  void subscriptionsOnOnePinAreCutByKeywordWhileTheyAreWatched(long seed) {
    start(seed);

    subscribe(60, LONGITUDES.getFirst());

    await(
        "a cut by keyword",
        () -> cuts(simulation.feed.plan().lanes().getFirst(), Split.Keyword.class::isInstance));
    simulation.calm();
  }

  private void start(long seed) {
    // The first from there on that has room for crowds.
    simulation =
        LongStream.iterate(100 * seed, next -> next + 1)
            .mapToObj(Simulation::new)
            .filter(each -> each.cluster.scarce == null)
            .findFirst()
            .orElseThrow();
    simulation.calm();
    post();
    Dice dice = new Dice(new SplittableRandom(~seed));
    List<Subscription> crowd = simulation.writers.crowd();
    for (int i = 0; i < 4; i++) {
      new Watcher(simulation.cluster, simulation.feed, simulation.trace, dice.split(), crowd, true)
          .setFickle(true);
    }
  }

  /**
   * Posts at both pins, so that lanes are sent enough to be sorted. The crowd stays for as long as
   * anything is offered.
   */
  private void post() {
    byte[] words = String.join(" ", WORDS).getBytes(UTF_8);
    for (int longitude : LONGITUDES) {
      simulation.writers.offer(serial -> Records.post(LATITUDE, longitude, words, body(serial)));
    }
    simulation.world.after(250, this::post);
  }

  private void subscribe(int count, int longitude) {
    for (int i = 0; i < count; i++) {
      byte[] word = WORDS.get(i % WORDS.size()).getBytes(UTF_8);
      simulation.writers.offer(
          serial -> Records.subscribe(LATITUDE, longitude, 2, word, body(serial)));
    }
  }

  private static byte[] body(int serial) {
    byte[] body = new byte[Integer.BYTES];
    Bytes.setInt(body, 0, serial);
    return body;
  }

  private void await(String what, BooleanSupplier condition) {
    for (int seconds = 0; !condition.getAsBoolean(); seconds++) {
      assertThat(seconds).as("seconds until %s", what).isLessThan(300);
      simulation.world.runFor(1000);
    }
    simulation.recovery.checkFresh();
  }

  private Annex annex() {
    return simulation.feed.plan().annex();
  }

  private static boolean isByLaneOrPosition(Split split) {
    return split instanceof Split.Lane || split instanceof Split.Since;
  }

  private static boolean cuts(Branch branch, Predicate<Split> kind) {
    return branch instanceof Branch.Fork(Split split, Branch low, Branch high)
        && (kind.test(split) || cuts(low, kind) || cuts(high, kind));
  }
}
