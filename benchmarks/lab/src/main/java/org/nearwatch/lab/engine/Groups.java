package org.nearwatch.lab.engine;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Picks;
import org.nearwatch.engine.SummarySink;
import org.nearwatch.workload.Tidewell;

/**
 * One of 30 matchers, each with a fifteenth of the areas as its groups. A group is given only the
 * words that its summary lets through. Applying and narrowing are timed; the routing is not.
 *
 * <p>Subscriptions are loaded while posts flow at a tenth of the peak, which then begins at once.
 * Every box that is due is worked out, where a matcher would ration its time.
 */
final class Groups {
  /** Squared, it gives about as many groups as the full size has. */
  private static final int SIDE = 32;

  /** With two copies, each of 30 matchers holds one group in 15. */
  private static final int SHARE = 15;

  private static final int COUNT = Math.ceilDiv(SIDE * SIDE, SHARE);

  /** About a hundred pins for each area, enough to cut them evenly. */
  private static final int SAMPLE = 100_000;

  /** 200,000 subscribes a second beside 6,000 posts. */
  private static final int POSTS_PER_LOAD_BATCH = BatchTraffic.LOAD_BATCH * 6 / 200;

  private static final int TICKS_PER_SECOND = 50;

  // A group narrows every 200 ms.
  private static final int NARROWING_LOAD_BATCHES = 4;
  private static final int NARROWING_TICKS = 10;

  /** The seconds of the peak at which a line is printed. */
  private static final int[] MARKS = {0, 2, 10, 30};

  private final Trials trials;
  private final Areas areas;
  private final BatchTraffic traffic;
  private final List<Engine> engines = Stream.generate(Engine::new).limit(COUNT).toList();
  private final List<Picks> picks = Stream.generate(Picks::new).limit(COUNT).toList();
  private final Int2ObjectOpenHashMap<long[]> boxesByTerm = new Int2ObjectOpenHashMap<>();

  private int steps;
  private double applying;
  private double narrowing;

  Groups(Trials trials) {
    this.trials = trials;
    var tidewell = new Tidewell(trials.workload());
    areas = new Areas(IntStream.range(0, SAMPLE).mapToObj(tidewell::subscription).toList(), SIDE);
    traffic = new BatchTraffic(tidewell, s -> areas.of(s.latE7(), s.lonE7()) % SHARE == 0);
  }

  /** Returns the processor microseconds for each post that reaches a group, at the end. */
  double run(int subscriptions, int postsPerSecond) {
    traffic.load(subscriptions, POSTS_PER_LOAD_BATCH, batch -> step(batch, NARROWING_LOAD_BATCHES));
    long held = total(Engine::size);
    trials.print(
        "%,d subscriptions in %d groups: %d bytes each; loaded in %.1f s, and %.1f of narrowing"
            .formatted(held, COUNT, total(Engine::bytes) / held, applying, narrowing));
    double micros = 0;
    for (int i = 1; i < MARKS.length; i++) {
      micros = play(MARKS[i - 1], MARKS[i], Math.ceilDiv(postsPerSecond, TICKS_PER_SECOND));
    }
    SampleAudit.Reader reader =
        (position, out) ->
            engines
                .get(groupOf(traffic.latE7(position), traffic.lonE7(position)))
                .result(position, out);
    trials.print("  %,d results exact".formatted(traffic.audit.check("a group", reader)));
    return micros;
  }

  private double play(int fromSecond, int toSecond, int tickPosts) {
    applying = 0;
    narrowing = 0;
    long deliveries = -total(Engine::postsProbed);
    long insertions = -total(Engine::insertions);
    int seconds = toSecond - fromSecond;
    for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
      step(traffic.tick(tickPosts), NARROWING_TICKS);
    }
    deliveries += total(Engine::postsProbed);
    insertions += total(Engine::insertions);
    trials.print(
        "  %2d to %2d s: %.2f cores and %.2f to narrow, for %,d deliveries and %,d insertions a second"
            .formatted(
                fromSecond,
                toSecond,
                applying / seconds,
                narrowing / seconds,
                deliveries / seconds,
                insertions / seconds));
    return 1e6 * (applying + narrowing) / (double) deliveries;
  }

  private long total(ToLongFunction<Engine> figure) {
    return engines.stream().mapToLong(figure).sum();
  }

  private int groupOf(int latE7, int lonE7) {
    return areas.of(latE7, lonE7) / SHARE;
  }

  private void step(RecordBatch batch, int narrowingSteps) {
    picks.forEach(Picks::clear);
    for (int i = 0; i < batch.size(); i++) {
      route(batch, i);
    }
    applying +=
        Trials.cpuSeconds(
            () ->
                IntStream.range(0, COUNT).forEach(i -> engines.get(i).apply(batch, picks.get(i))));
    for (int group = steps++ % narrowingSteps; group < COUNT; group += narrowingSteps) {
      narrow(group);
    }
  }

  private void narrow(int group) {
    LongArrayList narrowed = new LongArrayList();
    SummarySink sink =
        (term, box) -> {
          narrowed.add(term);
          narrowed.add(box);
        };
    narrowing += Trials.cpuSeconds(() -> engines.get(group).drainNarrowings(sink));
    for (int i = 0; i < narrowed.size(); i += 2) {
      boxes((int) narrowed.getLong(i))[group] = narrowed.getLong(i + 1);
    }
  }

  private void route(RecordBatch batch, int i) {
    if (batch.kind(i) != RecordKind.POST) {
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
      for (int group = 0; group < COUNT; group++) {
        if (Box.containsCell(boxes[group], row, column)) {
          picks.get(group).addTerm(i, t);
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
