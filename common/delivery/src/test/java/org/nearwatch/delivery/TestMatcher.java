package org.nearwatch.delivery;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.delivery.server.DeliveryServer;
import org.nearwatch.engine.Engine;
import org.nearwatch.testkit.SimNode;

/** Real engines and a real server over a {@link TestFeed}. It can lag, skip ticks and stall. */
final class TestMatcher {
  final NodeSpec spec;
  final SimNode node;

  /** While the feed moves, it takes 2^skip ticks at a time and stays this many ticks behind. */
  int skip;

  int lagTicks;

  /** It gets no ticks, as with a frozen router, but still talks to gateways. */
  boolean stalled;

  boolean bodiesDamaged;

  /** Records up to this position are on the disk only, and a fetch takes {@link #diskMillis}. */
  long coldThrough;

  int diskMillis = 5;
  int coldReads;
  int mostFetches;
  int mostFetchedRecords;
  int maxRequests = DeliveryServer.MAX_REQUESTS;
  int bodiesRead;

  /** By position, the shard that a fetch named. */
  final Map<Long, Integer> shardsAsked = new TreeMap<>();

  private final TestFeed feed;
  private final Map<Integer, Engine> engines = new TreeMap<>();
  private DeliveryServer server;
  private int fetches;
  private int fetchedRecords;
  private int tick;
  private int newestSeen;
  private int quietPolls;

  TestMatcher(NodeSpec spec, SimNode node, TestFeed feed) {
    this.spec = spec;
    this.node = node;
    this.feed = feed;
  }

  /** Starts from a state some ticks old. */
  void boot(int ticksBack) {
    Env env = node.boot();
    server =
        new DeliveryServer(
            env,
            new TestBodies(env.loop()),
            feed instanceof MarketFeed market
                ? market.store(env.loop())
                : Hindsight.none(env.loop()),
            maxRequests);
    engines.clear();
    tick = Math.max(0, feed.ticks.size() - 1 - ticksBack);
    reconcile();
    env.loop().every(5, this::poll);
  }

  int watchers() {
    return engines.keySet().stream().mapToInt(server::watchers).sum();
  }

  long figure(String name) {
    NodeStatus.Builder status = new NodeStatus.Builder(spec);
    server.report(status);
    return status.build().figures().get(name).longValue();
  }

  private final class TestBodies implements Bodies {
    private final Loop loop;

    TestBodies(Loop loop) {
      this.loop = loop;
    }

    private byte[] read(long position) {
      bodiesRead++;
      return bodiesDamaged ? null : feed.record(position);
    }

    @Override
    public byte[] peek(int group, long position) {
      return position > coldThrough ? read(position) : null;
    }

    @Override
    public void fetch(int group, long[] positions, int[] shards, Consumer<byte[][]> done) {
      IntStream.range(0, shards.length).forEach(i -> shardsAsked.put(positions[i], shards[i]));
      fetch(group, positions, done);
    }

    @Override
    public void fetch(int group, long[] positions, Consumer<byte[][]> done) {
      coldReads += (int) LongStream.of(positions).filter(at -> at <= coldThrough).count();
      mostFetches = Math.max(mostFetches, ++fetches);
      fetchedRecords += positions.length;
      mostFetchedRecords = Math.max(mostFetchedRecords, fetchedRecords);
      loop.schedule(
          diskMillis,
          () -> {
            fetches--;
            fetchedRecords -= positions.length;
            if (bodiesDamaged) {
              server.remove(group);
            }
            done.accept(LongStream.of(positions).mapToObj(at -> read(at)).toArray(byte[][]::new));
          });
    }
  }

  private void poll() {
    int newest = feed.ticks.size() - 1;
    quietPolls = newest == newestSeen ? quietPolls + 1 : 0;
    newestSeen = newest;
    boolean resting = quietPolls > 20;
    int goal = resting ? newest : Math.max(0, newest - lagTicks) >> skip << skip;
    while (!stalled && tick < goal) {
      int end = tick + 1;
      while (feed.ticks.get(end).plan().version() == plan().version()
          && end < goal
          && (end & ((1 << skip) - 1)) != 0) {
        end++;
      }
      step(end, goal - end);
    }
  }

  private Plan plan() {
    return feed.ticks.get(tick).plan();
  }

  private long position() {
    return feed.ticks.get(tick).position();
  }

  private void step(int end, int ticksWaiting) {
    long to = feed.ticks.get(end).position();
    engines.forEach(
        (group, engine) -> {
          apply(engine, group, position(), to);
          server.advanced(group, end, to, ticksWaiting);
        });
    tick = end;
    reconcile();
    server.flush();
  }

  private void reconcile() {
    for (int group : List.copyOf(engines.keySet())) {
      Group planned = plan().groups().get(group);
      if (planned == null || planned.holder(spec.name()) == null) {
        engines.remove(group);
        server.remove(group);
      }
    }
    for (Group group : plan().groups().values()) {
      if (group.holder(spec.name()) != null && !engines.containsKey(group.id())) {
        Engine engine = new Engine();
        apply(engine, group.id(), 0, position());
        engines.put(group.id(), engine);
        server.add(group.id(), engine, position());
      }
    }
  }

  private void apply(Engine engine, int group, long after, long through) {
    RecordBatch batch = new RecordBatch();
    for (TestFeed.TickEnd end : feed.ticks) {
      if (end.position() > after && end.position() <= through) {
        for (long position = after + 1; position <= end.position(); position++) {
          if (concerns(group, feed.record(position), position)) {
            batch.add(position, feed.record(position));
          }
        }
        batch.endTick(end.position());
        after = end.position();
      }
    }
    engine.apply(batch);
  }

  private boolean concerns(int group, byte[] record, long position) {
    return switch (RecordKind.of(record, 0)) {
      case SUBSCRIBE, UNSUBSCRIBE -> plan().locate(Records.key(record, 0, position)).id() == group;
      case PLAN, NOTE -> false;
      default -> true;
    };
  }
}
