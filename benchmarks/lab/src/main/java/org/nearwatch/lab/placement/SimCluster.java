package org.nearwatch.lab.placement;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.Engine;
import org.nearwatch.routing.BoxPrice;

/** The routers, groups and matchers, and the passing of one tick through them. */
final class SimCluster {
  /** The default of a real cluster. */
  static final int COPIES = 2;

  static final int MATCHERS_A_ROUTER = 15;

  final List<SimMatcher> matchers = new ArrayList<>();

  private final ForkJoinPool pool;
  private final boolean broadcast;
  final RouterLoad routerLoad;
  private final List<SimRouter> routers = new ArrayList<>();
  private final Int2ObjectLinkedOpenHashMap<SimGroup> groups = new Int2ObjectLinkedOpenHashMap<>();
  private final BoxPrice price;
  private long ticks;
  private long boxes;
  private long position;
  private long nowMillis;

  SimCluster(
      int matcherCount, boolean broadcast, RouterLoad routerLoad, ForkJoinPool pool, long now) {
    this.routerLoad = routerLoad;
    this.broadcast = broadcast;
    this.pool = pool;
    nowMillis = now;
    price = new BoxPrice(matcherCount, now);
    price.shareRoutersAmong(routerLoad.sets);
    for (int i = 0; i < matcherCount; i++) {
      matchers.add(new SimMatcher("matcher-%04d".formatted(i), now));
    }
    for (int i = 0;
        i < Math.min(pool.getParallelism(), Math.ceilDiv(routersFor(matcherCount), COPIES));
        i++) {
      routers.add(new SimRouter(routerLoad.routers / routerLoad.sets));
    }
  }

  /** How many routers a real cluster of this size would have. */
  static int routersFor(int matchers) {
    return Math.max(3, Math.ceilDiv(matchers, MATCHERS_A_ROUTER));
  }

  /** How many narrowings the routers have been sent. */
  long boxes() {
    return boxes;
  }

  long nowMillis() {
    return nowMillis;
  }

  /** Gives the next record its position. */
  long nextPosition() {
    return ++position;
  }

  SimGroup open(int id, Engine engine) {
    SimGroup group = new SimGroup(id, engine);
    groups.put(id, group);
    routers.get(id % routers.size()).add(group);
    return group;
  }

  SimGroup group(int id) {
    return groups.get(id);
  }

  boolean has(int id) {
    return groups.containsKey(id);
  }

  int groupCount() {
    return groups.size();
  }

  void close(int id) {
    routers.get(id % routers.size()).remove(groups.remove(id));
  }

  void tick(RecordBatch batch, long endMillis) {
    long end = batch.size() == 0 ? position : batch.position(batch.size() - 1);
    long millis = endMillis - nowMillis;
    nowMillis = endMillis;
    List<SimGroup> all = List.copyOf(groups.values());
    all.forEach(group -> group.picks.clear());
    if (broadcast) {
      inParallel(all, group -> pickEveryPost(batch, group));
    } else if (batch.size() > 0) {
      Tick tick = tickOf(batch, end);
      inParallel(routers, router -> router.route(tick, batch, endMillis));
    }
    long boxesDue = endMillis + routerLoad.delayMillis();
    inParallel(all, group -> group.match(batch, end, price, boxesDue));
    int narrowed = all.stream().mapToInt(SimGroup::narrowed).sum();
    price.count((int) (narrowed * routerLoad.sourcesAGroup()), endMillis);
    boxes += narrowed;
    inParallel(matchers, matcher -> matcher.step(batch, end, endMillis));
    long posts =
        IntStream.range(0, batch.size()).filter(i -> batch.kind(i) == RecordKind.POST).count();
    long deliveries = matchers.stream().mapToLong(SimMatcher::lastDeliveries).sum();
    routerLoad.tick(millis, posts, deliveries, narrowed);
  }

  private Tick tickOf(RecordBatch batch, long end) {
    WireWriter out = new WireWriter();
    for (int i = 0; i < batch.size(); i++) {
      out.bytes(batch.array(i), batch.offset(i), batch.length(i));
    }
    return new Tick(++ticks, end, 0, batch.size(), out.array(), 0, out.size());
  }

  private static void pickEveryPost(RecordBatch batch, SimGroup group) {
    for (int i = 0; i < batch.size(); i++) {
      if (batch.kind(i) == RecordKind.POST) {
        for (int term = batch.firstTerm(i); term < batch.firstTerm(i + 1); term++) {
          group.picks.addTerm(i, term);
        }
      } else if (Records.group(batch.array(i), 0) == group.id) {
        group.picks.add(i);
      }
    }
  }

  <T> void inParallel(List<T> items, Consumer<T> action) {
    AtomicInteger next = new AtomicInteger();
    Runnable worker =
        () -> {
          for (int i = next.getAndIncrement(); i < items.size(); i = next.getAndIncrement()) {
            action.accept(items.get(i));
          }
        };
    IntStream.range(0, Math.min(items.size(), pool.getParallelism()))
        .mapToObj(_ -> pool.submit(worker))
        .toList()
        .forEach(ForkJoinTask::join);
  }
}
