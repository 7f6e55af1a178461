package org.nearwatch.lab.engine;

import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Tuning;
import org.nearwatch.workload.Tidewell;
import org.nearwatch.workload.WorkloadOptions;

/**
 * What all trials have in common.
 *
 * @param warmPosts the posts that pass between loading and measuring
 * @param tickPosts the posts in a batch
 */
record Trials(WorkloadOptions workload, int warmPosts, int tickPosts, PrintWriter out) {
  /** An engine and the traffic that it has had so far. */
  record Warm(Engine engine, BatchTraffic traffic) {}

  BatchTraffic traffic() {
    return new BatchTraffic(new Tidewell(workload), _ -> true);
  }

  Warm warm(int subscriptions, Tuning tuning) {
    BatchTraffic traffic = traffic();
    Engine engine = new Engine(tuning);
    traffic.load(subscriptions, 0, engine::apply);
    for (int posts = 0; posts < warmPosts; posts += tickPosts) {
      engine.apply(traffic.tick(tickPosts));
    }
    return new Warm(engine, traffic);
  }

  /**
   * The processor time that this thread spends on the work. The collector's threads are left out.
   */
  static double cpuSeconds(Runnable work) {
    var threads = ManagementFactory.getThreadMXBean();
    long start = threads.getCurrentThreadCpuTime();
    work.run();
    return (threads.getCurrentThreadCpuTime() - start) / 1e9;
  }

  static double median(double[] values) {
    return Arrays.stream(values).sorted().toArray()[values.length / 2];
  }

  void print(String line) {
    out.println(line);
    out.flush();
  }
}
