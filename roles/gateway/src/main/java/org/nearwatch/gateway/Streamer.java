package org.nearwatch.gateway;

import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.nearwatch.alerts.client.AlertClient;
import org.nearwatch.alerts.client.AlertSink;
import org.nearwatch.changes.gateway.ChangeClient;
import org.nearwatch.changes.gateway.ChangeSink;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.delivery.EventSink;
import org.nearwatch.delivery.Watching;
import org.nearwatch.delivery.client.DeliveryClient;
import org.nearwatch.delivery.client.WatchStream;
import org.nearwatch.feed.FeedWriter;

/**
 * Serves the streams of one of a gateway's threads, over channels of its own to the matchers. The
 * node's loop hands it their frames unread, and tells it of the plan and the feed's end.
 *
 * <p>Call the public methods on that thread's loop, and the others on the node's.
 */
public final class Streamer {
  /** As often as its client reviews what it has served. */
  private static final int PUBLISH_MILLIS = 100;

  private final Loop loop;
  private final Loop nodeLoop;
  private final Consumer<LongConsumer> barrier;
  private final Supplier<DeliveryClient> newClient;
  private final ChangeClient changes;
  private final AlertClient alerts;
  private DeliveryClient client;
  private int level;
  private volatile long served;
  private volatile int lingerMillis;
  private volatile Map<String, Long> counts = Map.of();

  /** {@code barrier} asks the log where the feed ends, and is called on the node's loop. */
  Streamer(
      Loop loop,
      Loop nodeLoop,
      Consumer<LongConsumer> barrier,
      Supplier<DeliveryClient> newClient,
      ChangeClient changes,
      AlertClient alerts) {
    this.changes = changes;
    this.alerts = alerts;
    this.loop = loop;
    this.nodeLoop = nodeLoop;
    this.barrier = barrier;
    this.newClient = newClient;
    client = start();
    changes.findCopiesIn(group -> client.copiesOf(group));
    changes.proveRestBy(position -> client.feedRestsAt(position));
    alerts.proveRestBy(position -> client.feedRestsAt(position));
    loop.every(PUBLISH_MILLIS, () -> counts = client.counts());
  }

  /** Whether a stream of this many subscriptions would be taken just now. */
  public boolean hasRoomToWatch(int count) {
    return client.hasRoomFor(count);
  }

  /**
   * Starts a stream, whose least position may be {@link GatewayNode#NEWEST}. Either {@code started}
   * is called, before any event, or the sink is refused.
   */
  public void watch(Watching request, EventSink sink, Consumer<WatchStream> started) {
    if (request.minPosition() != GatewayNode.NEWEST) {
      open(request, sink, started);
      return;
    }
    findEnd(
        position -> {
          client.committed(position);
          open(request.from(position), sink, started);
        },
        () -> sink.refused(GatewayNode.NO_LEADER + "; min_position needs none"));
  }

  /** Starts a stream of all changes after a position, which may be {@link GatewayNode#NEWEST}. */
  public void changes(long after, Part part, int everyMillis, ChangeSink sink) {
    if (after != GatewayNode.NEWEST) {
      changes.open(after, /* isPresent= */ false, part, everyMillis, sink);
      return;
    }
    findEnd(
        end -> changes.open(Math.max(1, end), /* isPresent= */ true, part, everyMillis, sink),
        () -> sink.refused(GatewayNode.NO_LEADER + "; after needs none"));
  }

  /** The same for alerts. The feed must be known to have come to any other position. */
  public void alerts(long after, Part part, AlertSink sink) {
    if (after != GatewayNode.NEWEST) {
      alerts.open(after, part, sink);
      return;
    }
    findEnd(
        end -> alerts.open(end, part, sink),
        () -> sink.refused(GatewayNode.NO_LEADER + "; after needs none"));
  }

  /** The format level of the plan that it last heard. */
  public int level() {
    return level;
  }

  /** Notes for what share of its time this thread has lately had work, from 0 to 1. */
  public void wasBusy(double share) {
    client.loopWasBusy(share);
    lingerMillis = client.lingerMillis();
  }

  int lingerMillis() {
    return lingerMillis;
  }

  /** The position through which it has shown its results, to every reader that keeps up. */
  long served() {
    return Math.min(served, changes.served());
  }

  Map<String, Long> counts() {
    return counts;
  }

  void follow(Plan plan) {
    loop.execute(
        () -> {
          level = plan.level();
          client.follow(plan);
          changes.follow(plan);
          alerts.follow(plan);
        });
  }

  void planIsComplete(long through) {
    loop.execute(() -> changes.planIsComplete(through));
  }

  void feedEnded(long position, long askedAtMillis) {
    loop.execute(
        () -> {
          long ageMillis = nodeLoop.nowMillis() - askedAtMillis;
          client.feedEnded(position, loop.nowMillis() - ageMillis);
          changes.feedEnded(position);
          alerts.feedEnded(position);
        });
  }

  void startOver() {
    loop.execute(
        () -> {
          DeliveryClient old = client;
          client = start();
          old.close();
          changes.startOver();
          alerts.startOver();
        });
  }

  private void findEnd(LongConsumer found, Runnable noLeader) {
    LongConsumer answered =
        end -> loop.execute(end == FeedWriter.NO_ANSWER ? noLeader : () -> found.accept(end));
    nodeLoop.execute(() -> barrier.accept(answered));
  }

  private DeliveryClient start() {
    DeliveryClient started = newClient.get();
    served = 0;
    started.onServed(position -> served = position);
    return started;
  }

  private void open(Watching request, EventSink sink, Consumer<WatchStream> started) {
    if (client.hasRoomFor(request.keys().size())) {
      started.accept(client.watch(request, sink));
    } else {
      sink.refused("this gateway has no room to watch " + request.keys().size() + " more");
    }
  }
}
