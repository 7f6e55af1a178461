package org.nearwatch.lab.delivery;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.Bodies;
import org.nearwatch.delivery.Watching;
import org.nearwatch.delivery.client.DeliveryClient;
import org.nearwatch.delivery.server.DeliveryServer;
import org.nearwatch.engine.Engine;
import org.nearwatch.gateway.Seal;
import org.nearwatch.gateway.json.Events;
import org.nearwatch.gateway.json.WatchRequest;
import org.nearwatch.gateway.json.WriteParser;
import org.nearwatch.lab.TimedEnv;
import org.nearwatch.testkit.SimWorld;
import org.nearwatch.workload.BatchLines;
import org.nearwatch.workload.GeneratedSubscription;
import org.nearwatch.workload.Tidewell;

/**
 * Some matchers and one gateway, with every subscription watched from the moment that it is made.
 */
final class DeliveryRun {
  /** The totals since the run began. Times leave out matching and sockets. */
  record Totals(long progresses, long linkBytes, double matcherSeconds, double gatewaySeconds) {}

  private record Matcher(NodeSpec spec, TimedEnv timer, DeliveryServer server) {}

  static final int TICK_MILLIS = 20;

  /** Matchers end their steps this long after the tick on average, and some a whole tick later. */
  private static final double STEP_MILLIS = 6;

  /** A simulated loop is never busy, so it is told what a real one measures in a surge. */
  private static final double BUSY = 0.4;

  final Readers readers;

  private final Tidewell workload;
  private final SimWorld world = new SimWorld(1);
  private final List<Matcher> matchers = new ArrayList<>();
  private final TimedEnv gateway = new TimedEnv(world.node(address("g")).boot());
  private final List<byte[]> feed = new ArrayList<>();

  /** When each record was made. */
  private final LongList madeMillis = new LongArrayList();

  private final List<Engine> engines = new ArrayList<>();
  private final Seal seal = new Seal(new byte[32]);
  private final WriteParser parser = new WriteParser(new SplittableRandom(1), () -> seal);
  private final SplittableRandom steps = new SplittableRandom(1);
  private final long[] stepEndsMillis;
  private final Plan plan;
  private final DeliveryClient client;
  private List<String> unwatched = new ArrayList<>();
  private long ticks;
  private long posts;
  private long arrivals;

  /** The number of groups must be a power of two. Each has one copy. */
  DeliveryRun(Tidewell workload, int matcherCount, int groups) {
    this.workload = workload;
    readers = new Readers(at -> world.nowMillis() - madeMillis.getLong((int) at - 1));
    stepEndsMillis = new long[matcherCount];
    for (int m = 0; m < matcherCount; m++) {
      NodeSpec spec = new NodeSpec("m" + m, Role.MATCHER, "m" + m, address("m" + m), 0);
      TimedEnv timer = new TimedEnv(world.node(spec.address()).boot());
      Bodies bodies = Bodies.inMemory(timer.env().loop(), at -> feed.get((int) at - 1));
      matchers.add(new Matcher(spec, timer, new DeliveryServer(timer.env(), bodies)));
    }
    for (int group = 1; group <= groups; group++) {
      engines.add(new Engine());
      holder(group).server().add(group, engines.getLast(), 0);
    }
    plan = plan();
    client = new DeliveryClient(gateway.env(), 0);
    client.follow(plan);
    client.loopWasBusy(BUSY);
    world.runFor(1000);
  }

  /** Plays one tick: posts, then newcomers, who share streams of {@code streamSize}. */
  void tick(
      int postCount, int newcomers, LongFunction<GeneratedSubscription> source, int streamSize) {
    var batch = new RecordBatch();
    for (int n = postCount; n > 0; n--) {
      append(new BatchLines("bench-", 1).post(workload.post(posts++, 0)), batch);
    }
    for (int n = 0; n < newcomers; n++) {
      append(new BatchLines("bench-", 1).subscribe(source.apply(arrivals++)), batch);
      unwatched.add(seal.idOf(Records.key(feed.getLast(), 0, feed.size())));
      if (unwatched.size() == streamSize) {
        gateway.time(this::watch);
        unwatched = new ArrayList<>();
      }
    }
    match(batch);
    world.runFor(TICK_MILLIS);
  }

  private void watch() {
    var events = new Events(new WatchRequest(unwatched, feed.size(), true, true, 0, null), seal);
    client.committed(feed.size());
    client.watch(
        new Watching(events.keys(), feed.size(), 0, true, true, 0),
        readers.sink(events, feed.size()));
  }

  Totals totals() {
    long bytes = 0;
    double seconds = 0;
    for (Matcher matcher : matchers) {
      NodeStatus.Builder status = new NodeStatus.Builder(matcher.spec());
      matcher.server().report(status);
      bytes += status.build().figures().getOrDefault("delivery_bytes_total", 0.0).longValue();
      seconds += matcher.timer().seconds();
    }
    return new Totals(readers.progresses, bytes, seconds, gateway.seconds());
  }

  private Matcher holder(int group) {
    return matchers.get(group % matchers.size());
  }

  private void append(BatchLines line, RecordBatch batch) {
    byte[] record = parser.parse(null, line.array(), 0, line.size() - 1).write().record();
    feed.add(record);
    madeMillis.add(world.nowMillis());
    batch.add(feed.size(), record);
  }

  private void match(RecordBatch batch) {
    long tick = ++ticks;
    long position = feed.size();
    int[] groups = new int[batch.size()];
    for (int i = 0; i < batch.size(); i++) {
      if (batch.kind(i) == RecordKind.SUBSCRIBE) {
        SubscriptionKey key = Records.key(batch.array(i), 0, batch.position(i));
        groups[i] = Objects.requireNonNull(plan.locate(key)).id();
      }
    }
    for (int m = 0; m < matchers.size(); m++) {
      int number = m;
      long ends = world.nowMillis() + Math.round(STEP_MILLIS * steps.nextExponential());
      stepEndsMillis[m] = Math.max(stepEndsMillis[m] + 1, ends);
      world.after(
          stepEndsMillis[m] - world.nowMillis(), () -> step(number, batch, groups, tick, position));
    }
  }

  private void step(int number, RecordBatch batch, int[] groups, long tick, long position) {
    Matcher matcher = matchers.get(number);
    int[] own =
        IntStream.iterate(number, group -> group <= engines.size(), g -> g + matchers.size())
            .filter(group -> group > 0)
            .toArray();
    for (int group : own) {
      int[] picks =
          IntStream.range(0, batch.size())
              .filter(i -> groups[i] == 0 || groups[i] == group)
              .toArray();
      engines.get(group - 1).apply(batch, picks, picks.length);
    }
    Runnable report =
        () -> {
          for (int group : own) {
            matcher.server().advanced(group, tick, position);
          }
          matcher.server().flush();
        };
    matcher.timer().time(report);
  }

  private static Address address(String host) {
    return new Address(host, 1);
  }

  private Plan plan() {
    List<Step> steps = new ArrayList<>();
    matchers.forEach(each -> steps.add(new Step.PutMember(new Member(each.spec(), false))));
    List<List<String>> holders = new ArrayList<>();
    for (int group = 1; group <= engines.size(); group++) {
      holders.add(List.of(holder(group).spec().name()));
    }
    steps.add(new Step.AddLane(tree(1, engines.size()), holders));
    try {
      return Plan.EMPTY.apply(new PlanChange(0, steps), 1);
    } catch (Plan.RejectedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Branch tree(int first, int count) {
    return count == 1
        ? new Branch.Leaf(first)
        : new Branch.Fork(
            new Split.Hash(count), tree(first, count / 2), tree(first + count / 2, count / 2));
  }
}
