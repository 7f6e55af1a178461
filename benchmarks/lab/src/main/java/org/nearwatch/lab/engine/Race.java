package org.nearwatch.lab.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.engine.Engine;

/** Gives a warm engine and its rivals the same batches, round after round, and times each. */
final class Race {
  static final String ENGINE = "engine";
  static final String FLAT = "flat list";
  static final String FLAT_BY_WORD = "flat list, by word";
  static final String LUCENE = "Lucene grid";

  /** Rounds that let the compiler, and a rival's fresh index, settle. */
  private static final int UNTIMED_ROUNDS = 2;

  private record Contender(String name, Consumer<RecordBatch> apply, SampleAudit.Reader reader) {}

  private final Trials trials;
  private final Engine engine;
  private final BatchTraffic traffic;
  private final List<Contender> contenders = new ArrayList<>();

  Race(Trials trials, Trials.Warm warm) {
    this.trials = trials;
    engine = warm.engine();
    traffic = warm.traffic();
    contenders.add(new Contender(ENGINE, engine::apply, engine::result));
  }

  Race withRivals() {
    int capacity = engine.size() + 1;
    enter(FLAT, new FlatList(capacity, false));
    enter(FLAT_BY_WORD, new FlatList(capacity, true));
    enter(LUCENE, new LuceneGrid(capacity, /* postsLeave= */ false));
    return this;
  }

  private void enter(String name, Rival rival) {
    rival.adopt(
        traffic::forEachLive,
        (post, vector) -> Sphere.unitVector(traffic.latE7(post), traffic.lonE7(post), vector, 0),
        engine);
    contenders.add(new Contender(name, rival::apply, rival::result));
  }

  /** Returns each contender's median posts a second. */
  Map<String, Double> run(int rounds, int postsPerRound) {
    int ticks = Math.ceilDiv(postsPerRound, trials.tickPosts());
    double[][] rates = new double[contenders.size()][rounds];
    long posts = engine.postsProbed();
    long candidates = engine.candidates();
    long insertions = engine.insertions();
    for (int round = -UNTIMED_ROUNDS; round < rounds; round++) {
      List<RecordBatch> batches =
          Stream.generate(() -> traffic.tick(trials.tickPosts())).limit(ticks).toList();
      for (int i = 0; i < contenders.size(); i++) {
        Contender contender = contenders.get(i);
        double seconds = Trials.cpuSeconds(() -> batches.forEach(contender.apply));
        rates[i][Math.max(0, round)] = (double) ticks * trials.tickPosts() / seconds;
      }
    }

    double measured = (double) (engine.postsProbed() - posts);
    trials.print(
        "%,d subscriptions: %.0f bytes each; %.1f candidates and %.1f insertions a post"
            .formatted(
                engine.size(),
                (double) engine.bytes() / engine.size(),
                (double) (engine.candidates() - candidates) / measured,
                (double) (engine.insertions() - insertions) / measured));
    Map<String, Double> medians = new LinkedHashMap<>();
    for (int i = 0; i < contenders.size(); i++) {
      Contender contender = contenders.get(i);
      int checked = traffic.audit.check(contender.name, contender.reader);
      var range = Arrays.stream(rates[i]).summaryStatistics();
      double median = Trials.median(rates[i]);
      medians.put(contender.name, median);
      trials.print(
          "  %-20s %,9.0f posts/s (%,.0f to %,.0f), %,d results exact"
              .formatted(contender.name, median, range.getMin(), range.getMax(), checked));
    }
    return medians;
  }
}
