package org.nearwatch.lab.engine;

import java.util.Arrays;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Tuning;

/** Times the calls that go through a whole group. */
record UpkeepTimings(Trials trials) {
  /** The median then comes from compiled code. */
  private static final int REPEATS = 15;

  void run(int subscriptions) {
    Trials.Warm warm = trials.warm(subscriptions, Tuning.DEFAULT);
    Engine engine = warm.engine();
    WireWriter out = new WireWriter();
    engine.write(out);
    byte[] snapshot = out.toBytes();
    Engine.Halves halves = engine.split(key -> key.position() % 2 == 0);
    trials.print(
        "A group of %,d: %,d terms, %,d bytes, %,d in a snapshot"
            .formatted(engine.size(), engine.termCount(), engine.bytes(), snapshot.length));
    time("write", () -> engine.write(new WireWriter((int) engine.bytes())));
    time("read", () -> Engine.read(new WireReader(snapshot)));
    time("split", () -> engine.split(key -> key.position() % 2 == 0));
    time("merge", () -> Engine.merge(halves.matching(), halves.rest()));
    time("summarize", () -> engine.summarize((term, box) -> out.truncate(0).i32(term).i64(box)));
    time("referencedPositions", engine::referencedPositions);
    SampleAudit audit = warm.traffic().audit;
    audit.check("a snapshot", Engine.read(new WireReader(snapshot))::result);
    audit.check("a merge", Engine.merge(halves.matching(), halves.rest())::result);
  }

  private void time(String name, Runnable call) {
    double[] millis = new double[REPEATS];
    Arrays.setAll(millis, _ -> 1e3 * Trials.cpuSeconds(call));
    trials.print(
        "  %-20s %5.1f ms (the first call: %.1f)"
            .formatted(name, Trials.median(millis), millis[0]));
  }
}
