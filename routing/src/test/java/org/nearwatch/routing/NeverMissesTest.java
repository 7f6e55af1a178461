package org.nearwatch.routing;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Tick;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Picks;

/**
 * Drives a table with real engines whose routes lag, reopen, change shelves and narrow late, and
 * holds what each is given to a brute force.
 */
class NeverMissesTest {
  @Provide
  Arbitrary<Narrowing> policies() {
    return Arbitraries.of(
        Narrowing.MATCHER_ALONE,
        Narrowing.ROUTER_TOO,
        new Narrowing(6, 1000),
        new Narrowing(1000, 0),
        new Narrowing(1000, 40));
  }

  @Property(tries = 600)
  void everyCopyGetsAllThatItNeeds(@ForAll long seed, @ForAll("policies") Narrowing policy) {
    new Trial(seed, policy, 3, 2, 12).run(80);
  }

  @Property(tries = 40)
  void soDoManyCopiesWhoseBoxesAreScannedByVectors(
      @ForAll long seed, @ForAll("policies") Narrowing policy) {
    new Trial(seed, policy, 40, 2, 4).run(100);
  }

  @Example
  void theInputsHaveTiesAndLeaveSomethingToFilter() {
    Trial trial = new Trial(1, Narrowing.ROUTER_TOO, 3, 2, 12);
    trial.run(200);
    assertThat(trial.feed.truth.ties()).isGreaterThan(20);
    assertThat(trial.copies.getFirst().given.size()).isLessThan((int) trial.end() * 3 / 4);
  }

  private record Note(long stamp, Map<Integer, Long> boxes) {}

  private static final class Copy {
    final int group;
    final Engine engine = new Engine();

    /** Gets the same posts with all their words. */
    final Engine twin = new Engine();

    final ArrayDeque<Note> inFlight = new ArrayDeque<>();
    final Set<Long> given = new HashSet<>();
    int route;
    int nextTick;
    long position;

    Copy(int group) {
      this.group = group;
    }
  }

  private static final class Trial {
    final AwkwardFeed feed;
    final List<Copy> copies = new ArrayList<>();
    private final List<Tick> ticks = new ArrayList<>();
    private final SplittableRandom random;
    private final SummaryTable table;
    private final List<Shelf> shelves;
    private final int churn;

    Trial(long seed, Narrowing policy, int groups, int copiesEach, int churn) {
      this.churn = churn;
      feed = new AwkwardFeed(seed, groups);
      random = new SplittableRandom(~seed);
      table = new SummaryTable(policy);
      Shelf crowded = table.liveShelf;
      shelves = List.of(crowded, crowded, crowded, crowded, new Shelf(), new Shelf());
      for (int i = 0; i < groups * copiesEach; i++) {
        copies.add(new Copy(1 + i % groups));
        open(copies.getLast());
      }
    }

    long end() {
      return feed.builder.position();
    }

    void run(int length) {
      while (ticks.size() < length) {
        ticks.add(feed.next(16, churn));
        for (int pass = 0; pass < 3; pass++) {
          move(copies.get(random.nextInt(copies.size())).nextTick, 0.9);
          copies.forEach(this::disturb);
        }
      }
      for (int tick = 0; tick < length; tick++) {
        move(tick, 1);
      }
      for (Copy copy : copies) {
        assertThat(feed.truth.needed(copy.group)).allMatch(copy.given::contains);
        copy.twin.forEachSubscription(
            each ->
                assertThat(resultOf(copy.engine, each.position()))
                    .isEqualTo(resultOf(copy.twin, each.position())));
      }
    }

    private static long[] resultOf(Engine engine, long subscription) {
      long[] posts = new long[Records.MAX_K];
      return Arrays.copyOf(posts, engine.result(subscription, posts));
    }

    private Shelf anyShelf() {
      return shelves.get(random.nextInt(shelves.size()));
    }

    private void open(Copy copy) {
      copy.route = table.open(copy.group, copy.position, anyShelf());
      copy.engine.summarize((term, box) -> table.summarize(copy.route, term, box));
    }

    private void move(int index, double share) {
      Map<Integer, Picks> picks = new HashMap<>();
      List<Copy> moving =
          copies.stream().filter(c -> c.nextTick == index && random.nextDouble() < share).toList();
      if (index == ticks.size()) {
        return;
      }
      moving.forEach(copy -> picks.put(copy.route, new Picks()));
      Tick tick = ticks.get(index);
      RecordBatch batch = FeedBuilder.batchOf(tick);
      IntList routes = new IntArrayList(picks.keySet());
      table.route(
          batch,
          tick.endPosition(),
          routes,
          (route, i, words) -> listOf(picks, route).add(i, words));
      for (Copy copy : moving) {
        Picks own = listOf(picks, copy.route);
        for (int i = 0; i < own.size(); i++) {
          copy.given.add(batch.position(own.record(i)));
        }
        copy.engine.apply(batch, own);
        copy.twin.apply(batch, own.records(), own.size());
        copy.nextTick++;
        copy.position = tick.endPosition();
      }
    }

    private static Picks listOf(Map<Integer, Picks> picks, int route) {
      return Objects.requireNonNull(picks.get(route), "a route that stood still");
    }

    private void disturb(Copy copy) {
      int dice = random.nextInt(100);
      if (dice < 20) {
        Map<Integer, Long> boxes = new HashMap<>();
        copy.engine.drainNarrowings(boxes::put);
        copy.inFlight.add(new Note(copy.position, boxes));
      } else if (dice < 42 && !copy.inFlight.isEmpty()) {
        Note note = copy.inFlight.removeFirst();
        note.boxes.forEach((term, box) -> table.narrow(copy.route, note.stamp, term, box));
        assertThat(table.settle(copy.route, note.stamp)).isTrue();
      } else if (dice >= 80 && dice < 90) {
        table.shelve(copy.route, anyShelf());
      } else if (dice == 97) {
        int term = Terms.ofKeyword("bicycle");
        assertThat(table.narrow(copy.route, copy.position + 1, term, Box.EMPTY)).isFalse();
        assertThat(table.settle(copy.route, copy.position + 1)).isFalse();
      } else if (dice == 98) {
        table.close(copy.route);
        copy.inFlight.clear();
        open(copy);
      } else if (dice >= 90) {
        table.sweep();
      }
    }
  }
}
