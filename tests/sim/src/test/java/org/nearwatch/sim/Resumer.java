package org.nearwatch.sim;

import static org.nearwatch.sim.Promise.POSITIONS_NEVER_GO_BACK;
import static org.nearwatch.sim.Promise.PROGRESS_IS_TRUE;
import static org.nearwatch.sim.Promise.RESULTS_ARE_EXACT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.EventSink;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.delivery.Watching;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.HistoryGuard;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Resume;

/** A client that keeps its results whatever becomes of the cluster, and resumes with them. */
final class Resumer {
  private final Cluster cluster;
  private final Lineages truth;
  private final Dice dice;
  private final int progressMillis;
  private final boolean sendsRun;
  private final Map<SubscriptionKey, List<Long>> results = new LinkedHashMap<>();

  /** An event may overtake the answer to a write, so it is checked later. */
  private final List<Runnable> checks = new ArrayList<>();

  private Stream stream;
  private long position;
  private long knownAt;
  private String lastRun;

  Resumer(Cluster cluster, Lineages truth, Dice dice, List<SubscriptionKey> keys) {
    this.cluster = cluster;
    this.truth = truth;
    this.dice = dice;
    // With rare progress, it holds results from well after the position that it resumes with.
    progressMillis = dice.of(50, 2000);
    sendsRun = dice.oneIn(2);
    keys.forEach(key -> results.put(key, null));
    position = truth.highest();
    resumeIfBroken();
  }

  boolean hasReached(long end) {
    return results.isEmpty() || knownAt >= end;
  }

  /** Call it while no write is under way. */
  void check() {
    checks.forEach(Runnable::run);
    checks.clear();
  }

  private void resumeIfBroken() {
    if (!results.isEmpty() && (stream == null || stream.isBroken())) {
      stream = new Stream(dice.any(cluster.all(Role.GATEWAY)));
    }
    cluster.world.after(dice.between(50, 500), this::resumeIfBroken);
  }

  private final class Stream implements EventSink {
    private final List<SubscriptionKey> keys = List.copyOf(results.keySet());
    private final NodeSpec node;
    private final GatewayNode run;
    private boolean refused;

    Stream(NodeSpec node) {
      this.node = node;
      run = cluster.gateway(node);
      cluster.call(node, _ -> judge(() -> run.history().attempt(this::judge, this::open)));
    }

    private void judge(Runnable work) {
      try {
        work.run();
      } catch (Problem unsure) {
        refused = true;
      }
    }

    private void open(HistoryGuard.Asked asked) {
      var resume = new Resume(position, knownAt, sendsRun ? lastRun : null);
      HistoryGuard.Start start = run.history().start(resume, asked);
      Watching request =
          new Watching(new ArrayList<>(keys), start.least(), start.knownAt(), true, progressMillis);
      cluster.watch(node, request, this, _ -> {});
    }

    boolean isBroken() {
      return refused || !cluster.isRunning(node, run);
    }

    private void reach(long at) {
      POSITIONS_NEVER_GO_BACK.require(at >= position, () -> at + " came after " + position);
      position = at;
    }

    @Override
    public void result(int index, long at, long[] order, List<SharedPost> matches) {
      reach(at);
      List<Long> told = Arrays.stream(order).boxed().toList();
      results.put(keys.get(index), told);
      checks.add(() -> truth.checkResult(RESULTS_ARE_EXACT, keys.get(index), at, told));
    }

    @Override
    public void end(int index, long at, Ending reason) {
      reach(at);
      results.remove(keys.get(index));
      checks.add(() -> truth.checkFate(keys.get(index), at, Lineages.Fate.valueOf(reason.name())));
    }

    @Override
    public void progress(long at) {
      reach(at);
      knownAt = at;
      lastRun = run.history().run();
      results.forEach(
          (key, held) -> checks.add(() -> truth.checkResult(PROGRESS_IS_TRUE, key, at, held)));
    }

    @Override
    public void flush() {}

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void finished() {}

    @Override
    public void refused(String reason) {
      refused = true;
    }
  }
}
