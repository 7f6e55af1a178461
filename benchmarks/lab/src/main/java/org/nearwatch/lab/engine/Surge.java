package org.nearwatch.lab.engine;

import java.util.List;
import java.util.stream.Stream;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Tuning;

/** A crowd that subscribes all at once, has one second of the feed, and leaves all at once. */
record Surge(Trials trials, int crowd, int posts) {
  /** Returns the processor seconds from the crowd's first subscribe to the end of the posts. */
  double run(String label, Trials.Warm warm, int tickPosts) {
    Engine engine = warm.engine();
    BatchTraffic traffic = warm.traffic();
    RecordBatch arrivals = traffic.crowd(crowd);
    List<RecordBatch> ticks =
        Stream.generate(() -> traffic.tick(tickPosts))
            .limit(Math.ceilDiv(posts, tickPosts))
            .toList();
    long insertions = engine.insertions();
    double arriving = Trials.cpuSeconds(() -> engine.apply(arrivals));
    double matching = Trials.cpuSeconds(() -> ticks.forEach(engine::apply));
    int checked = traffic.audit.check(label, engine::result);
    RecordBatch departures = traffic.departure(arrivals);
    double leaving = Trials.cpuSeconds(() -> engine.apply(departures));
    trials.print(
        "  %-34s %5.2f s (%.2f to subscribe), %5.1f insertions each, %.2f s to leave, %,d exact"
            .formatted(
                label,
                arriving + matching,
                arriving,
                (double) (engine.insertions() - insertions) / crowd,
                leaving,
                checked));
    return arriving + matching;
  }

  /** Runs it on an empty engine for several lengths of tick and points at which to switch. */
  void comparePushAndPull() {
    trials.print("A surge of %,d on an empty engine, then %,d posts".formatted(crowd, posts));
    run("(warming up)", empty(Tuning.DEFAULT), Math.ceilDiv(posts, 10));
    for (int ticks : new int[] {600, 60, 10, 2}) {
      int tickPosts = Math.ceilDiv(posts, ticks);
      run("%,d posts a tick, push".formatted(tickPosts), empty(Tuning.PUSH_ONLY), tickPosts);
      for (int visits : new int[] {16, 4, 2, 1}) {
        Trials.Warm empty = empty(new Tuning(true, Tuning.DEFAULT.crowdLeaves(), visits));
        run("%,d posts a tick, pull at %d".formatted(tickPosts, visits), empty, tickPosts);
      }
    }
  }

  Trials.Warm empty(Tuning tuning) {
    return new Trials.Warm(new Engine(tuning), trials.traffic());
  }
}
