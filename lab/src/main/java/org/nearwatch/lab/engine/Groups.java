package org.nearwatch.lab.engine;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.engine.Engine;
import org.nearwatch.workload.Tidewell;

/**
 * The shape of a matcher: many small engines, split by area, each given only the posts that its
 * summary lets through. Applying and draining the narrowings are timed; the routing is not.
 */
final class Groups {
  private static final int SAMPLE = 100_000;

  private final Trials trials;
  private final Traffic traffic;
  private final int side;

  /** Equal counts: strips of longitude, and in each strip bands of latitude. */
  private final int[] stripEnds;

  private final int[][] bandEnds;
  private final List<Engine> engines;
  private final List<IntArrayList> picks;
  private final Int2ObjectOpenHashMap<long[]> boxesByTerm = new Int2ObjectOpenHashMap<>();

  private double applying;
  private double draining;
  private long narrowings;

  /** Makes {@code side} times {@code side} groups. */
  Groups(Trials trials, int side) {
    this.trials = trials;
    this.side = side;
    traffic = trials.traffic();
    var tidewell = new Tidewell(trials.workload());
    var sample = IntStream.range(0, SAMPLE).mapToObj(tidewell::subscription).toList();
    stripEnds = ends(sample.stream().mapToInt(s -> s.lonE7()));
    bandEnds = new int[side][];
    Arrays.setAll(
        bandEnds,
        strip ->
            ends(
                sample.stream()
                    .filter(s -> partOf(stripEnds, s.lonE7()) == strip)
                    .mapToInt(s -> s.latE7())));
    engines = Stream.generate(Engine::new).limit((long) side * side).toList();
    picks = Stream.generate(IntArrayList::new).limit(engines.size()).toList();
  }

  private int[] ends(IntStream values) {
    int[] sorted = values.sorted().toArray();
    return IntStream.range(1, side).map(i -> sorted[i * sorted.length / side]).toArray();
  }

  private static int partOf(int[] ends, int value) {
    int found = Arrays.binarySearch(ends, value);
    return found < 0 ? -found - 1 : found;
  }

  private int groupOf(int latE7, int lonE7) {
    int strip = partOf(stripEnds, lonE7);
    return strip * side + partOf(bandEnds[strip], latE7);
  }

  /** Returns the processor microseconds for each post that reaches a group. */
  double run(int subscriptions, int posts) {
    traffic.load(subscriptions, this::step);
    play(trials.warmPosts());
    applying = 0;
    draining = 0;
    narrowings = 0;
    long before = engines.stream().mapToLong(Engine::postsProbed).sum();
    long insertions = engines.stream().mapToLong(Engine::insertions).sum();
    long played = play(posts);
    double deliveries = (double) (engines.stream().mapToLong(Engine::postsProbed).sum() - before);
    insertions = engines.stream().mapToLong(Engine::insertions).sum() - insertions;
    int checked =
        traffic.audit.check(
            "a group",
            (position, out) ->
                engines
                    .get(groupOf(traffic.latE7(position), traffic.lonE7(position)))
                    .result(position, out));
    double micros = 1e6 * (applying + draining) / deliveries;
    trials.print(
        """
        %,d subscriptions in %d groups: %.0f bytes each; a post reaches %.1f groups
          %,.0f posts/s, %,d results exact
          for each post and group: %.2f us, %.2f of them on %.2f narrowings; %.1f insertions\
        """
            .formatted(
                subscriptions,
                engines.size(),
                (double) engines.stream().mapToLong(Engine::bytes).sum() / subscriptions,
                deliveries / (double) played,
                (double) played / (applying + draining),
                checked,
                micros,
                1e6 * draining / deliveries,
                (double) narrowings / deliveries,
                (double) insertions / deliveries));
    return micros;
  }

  private long play(int posts) {
    long played = 0;
    for (; played < posts; played += trials.tickPosts()) {
      step(traffic.tick(trials.tickPosts()));
    }
    return played;
  }

  private void step(RecordBatch batch) {
    picks.forEach(IntArrayList::clear);
    for (int i = 0; i < batch.size(); i++) {
      route(batch, i);
    }
    LongArrayList narrowed = new LongArrayList();
    for (int group = 0; group < engines.size(); group++) {
      Engine engine = engines.get(group);
      IntArrayList own = picks.get(group);
      narrowed.clear();
      // The thread's own clock is too slow to read for spans this short.
      long start = System.nanoTime();
      engine.apply(batch, own.elements(), own.size());
      long applied = System.nanoTime();
      engine.drainNarrowings(
          (term, box) -> {
            narrowed.add(term);
            narrowed.add(box);
          });
      draining += (System.nanoTime() - applied) / 1e9;
      applying += (applied - start) / 1e9;
      narrowings += narrowed.size() / 2;
      for (int i = 0; i < narrowed.size(); i += 2) {
        boxes((int) narrowed.getLong(i))[group] = narrowed.getLong(i + 1);
      }
    }
  }

  private void route(RecordBatch batch, int i) {
    if (batch.kind(i) != Records.POST) {
      int group = groupOf(batch.latE7(i), batch.lonE7(i));
      picks.get(group).add(i);
      for (int t = batch.firstTerm(i); t < batch.firstTerm(i + 1); t++) {
        boxes(batch.term(t))[group] = Box.EVERYWHERE;
      }
      return;
    }
    int row = Box.row(batch.latE7(i));
    int column = Box.column(batch.lonE7(i));
    for (int t = batch.firstTerm(i); t < batch.firstTerm(i + 1); t++) {
      long[] boxes = boxes(batch.term(t));
      for (int group = 0; group < boxes.length; group++) {
        if (Box.containsCell(boxes[group], row, column)) {
          IntArrayList own = picks.get(group);
          if (own.isEmpty() || own.topInt() != i) {
            own.add(i);
          }
        }
      }
    }
  }

  private long[] boxes(int term) {
    return boxesByTerm.computeIfAbsent(
        term,
        (int _) -> {
          long[] boxes = new long[engines.size()];
          Arrays.fill(boxes, Box.EMPTY);
          return boxes;
        });
  }
}
