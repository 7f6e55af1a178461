package org.nearwatch.placement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Picks;
import org.nearwatch.placement.LoadProtocol.ToMatcher;
import org.nearwatch.placement.LoadProtocol.ToPlanner;
import org.nearwatch.placement.cost.CostModel;
import org.nearwatch.placement.meter.CopyStates;
import org.nearwatch.placement.meter.LoadReport;
import org.nearwatch.placement.meter.MatcherMeter;
import org.nearwatch.placement.meter.SplitAsk;
import org.nearwatch.placement.meter.SplitOffer;

/** Meters a matcher's copies, and serves load reports and split prices. Confined to its loop. */
public final class LoadMeter {
  /** What only the matcher knows about its copies. */
  public interface Copies extends CopyStates {}

  /** Many ticks, so that a report is steady, and still prompt when a hotspot jumps. */
  private static final long INTERVAL_MILLIS = 1000;

  /** Small beside an interval, so that each ends about on time. */
  private static final long LOOK_MILLIS = 100;

  /** Requests past this many are dropped, and the planner asks again. */
  private static final int MAX_WAITING_ASKS = 64;

  private record Waiting(Link link, SplitAsk ask) {}

  private final Loop loop;
  private final MatcherMeter meter;
  private final List<Link> planners = new ArrayList<>();
  private final Queue<Waiting> asks = new ArrayDeque<>();
  private long closedAtMillis;
  private long cpuNanos;
  private long reportedState;

  public LoadMeter(Env env, Copies copies, LongSupplier roomBytes) {
    loop = env.loop();
    closedAtMillis = loop.nowMillis();
    cpuNanos = loop.cpuNanos();
    meter = new MatcherMeter(copies, roomBytes, closedAtMillis);
    env.network().serve(LoadProtocol.SERVICE, _ -> new FromPlanner());
    loop.every(LOOK_MILLIS, this::look);
  }

  /** Starts on a copy once it has state. */
  public void add(int group, Engine engine) {
    meter.add(group, engine, loop.nowMillis());
  }

  public void remove(int group) {
    meter.remove(group);
  }

  /** Counts the records of one step, once for all the copies that share them. */
  public void received(int records) {
    meter.received(records);
  }

  /** See {@link MatcherMeter#observe}. */
  public void observe(
      int group, RecordBatch batch, Picks picks, long endPosition, long feedMillis) {
    meter.observe(group, batch, picks, endPosition, feedMillis);
  }

  /** See {@link MatcherMeter#charge}. */
  public void charge(int group, long cpuNanos) {
    meter.charge(group, cpuNanos);
  }

  /** See {@link MatcherMeter#sentChanges}. */
  public void sentChanges(int group, int changes) {
    meter.sentChanges(group, changes);
  }

  /** See {@link MatcherMeter#ran}. */
  public void ran(long cpuNanos, long nanos) {
    meter.ran(cpuNanos, nanos);
  }

  /** See {@link LoadReport#core}. */
  public double core() {
    return meter.core();
  }

  /** The cores that the cost model expects the matcher's loop to need. */
  public double expectedLoad() {
    return meter.expectedLoad();
  }

  /** The cores that the loop used over about the last ten seconds. */
  public double measuredLoad() {
    return meter.measuredLoad();
  }

  /** All the work counted so far, in seconds at fixed prices: the same on any processor. */
  public double countedWork() {
    return CostModel.USUAL.cost(meter.totalWork());
  }

  private void look() {
    long state = meter.stateDigest();
    if (loop.nowMillis() - closedAtMillis >= INTERVAL_MILLIS) {
      long cpuBefore = cpuNanos;
      cpuNanos = loop.cpuNanos();
      closedAtMillis = loop.nowMillis();
      send(meter.close(closedAtMillis, (cpuNanos - cpuBefore) / 1e9));
    } else if (state != reportedState) {
      send(meter.interim());
    }
    reportedState = state;
  }

  private void send(LoadReport report) {
    WireWriter message = LoadProtocol.message(ToPlanner.REPORT);
    report.write(message);
    planners.stream().filter(Link::isWritable).forEach(link -> link.send(message));
  }

  /** One price in a turn of the loop, so that matching goes on between them. */
  private void priceNext() {
    Waiting waiting = asks.remove();
    SplitOffer offer = meter.price(waiting.ask(), loop.random());
    if (offer != null) {
      WireWriter message = LoadProtocol.message(ToPlanner.OFFER);
      offer.write(message);
      waiting.link().send(message);
    }
    if (!asks.isEmpty()) {
      loop.schedule(0, this::priceNext);
    }
  }

  private final class FromPlanner implements LinkHandler {
    @Override
    public void onOpen(Link link) {
      planners.add(link);
    }

    @Override
    public void onMessage(Link link, WireReader in) {
      switch (in.oneOf(ToMatcher.values())) {
        case PRICES -> meter.setModel(CostModel.read(in));
        case ASK -> {
          Waiting waiting = new Waiting(link, SplitAsk.read(in));
          if (asks.isEmpty()) {
            loop.schedule(0, LoadMeter.this::priceNext);
          }
          if (asks.size() < MAX_WAITING_ASKS) {
            asks.add(waiting);
          }
        }
      }
    }

    @Override
    public void onClosed(Link link) {
      planners.remove(link);
    }
  }
}
