package org.nearwatch.delivery.server;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.delivery.Bodies;
import org.nearwatch.delivery.DeliveryProtocol;
import org.nearwatch.delivery.Hindsight;
import org.nearwatch.delivery.Slicer;
import org.nearwatch.engine.Engine;

/**
 * Serves a matcher's copies to the gateways. Confined to the matcher's loop.
 *
 * <p>Between the loop's tasks, each engine must stand exactly at the position last given for it.
 * The server alone calls its {@code setWatched} and {@code drainChanged}.
 */
public final class DeliveryServer {
  /** New watches of all gateways together, at about 130 bytes each. See {@link Places}. */
  public static final int MAX_REQUESTS = 2_000_000;

  /** Often enough to keep heartbeats within half of their time while the feed rests. */
  private static final int PATROL_MILLIS = DeliveryProtocol.HEARTBEAT_MILLIS / 2;

  /** Requests may take a sixteenth of the heap, so this makes an eighth. */
  private static final long UNPAID_BYTES_A_REQUEST = 256;

  /** Several reads of bodies that the kernel has in memory. */
  private static final int SHARING_MILLIS = 2;

  final Places places;
  final Credit.Total unpaid;

  private final Loop loop;
  private final Bodies bodies;
  private final Hindsight hindsight;
  private final OverdueMatches overdue;
  private final Int2ObjectMap<ServedCopy> byGroup = new Int2ObjectLinkedOpenHashMap<>();
  private final Int2ObjectMap<ServedCopy> bySerial = new Int2ObjectOpenHashMap<>();
  private final List<GatewayTrunk> gateways = new ArrayList<>();

  /** Those of all gateways, in the order in which they get the room that a fetch leaves. */
  private final Set<GatewayLink> channels = new LinkedHashSet<>();

  private final List<CopyObserver> observers = new ArrayList<>();
  private final ServerTally tally = new ServerTally();
  private final Slicer answers;
  private final Loop.Timer patrol;
  private Loop.@Nullable Timer nextFrame;
  private int serials;
  private int links;
  private int copiesVersion;
  private long steps;
  private long leaptTo;
  private BooleanSupplier reachesStore = () -> true;
  private boolean isStoreReached = true;
  private boolean wakesSoon;
  private boolean closed;

  /** Starts to accept gateways. */
  public DeliveryServer(Env env, Bodies bodies) {
    this(env, bodies, Hindsight.none(env.loop()), MAX_REQUESTS);
  }

  /** The same, with a store, and perhaps a lower limit than {@link #MAX_REQUESTS}. */
  public DeliveryServer(Env env, Bodies bodies, Hindsight hindsight, int maxRequests) {
    this.hindsight = hindsight;
    this.loop = env.loop();
    this.bodies = bodies;
    overdue = new OverdueMatches(loop);
    places = new Places(maxRequests);
    unpaid = new Credit.Total(UNPAID_BYTES_A_REQUEST * maxRequests);
    answers = new Slicer(loop, this::answerSome, this::flush);
    patrol =
        loop.every(
            PATROL_MILLIS,
            () -> {
              isStoreReached =
                  env.level().current() < DeliveryProtocol.STORE_LEVEL
                      || reachesStore.getAsBoolean();
              flush();
            });
    env.network().serve(DeliveryProtocol.SERVICE, link -> new GatewayTrunk(this, link));
  }

  /** Gateways are told while this is false, and turn to copies that can ask the store. */
  public void tellWhether(BooleanSupplier storeIsReached) {
    reachesStore = storeIsReached;
  }

  boolean isStoreReached() {
    return isStoreReached;
  }

  public Hindsight hindsight() {
    return hindsight;
  }

  public OverdueMatches overdue() {
    return overdue;
  }

  /** To be called before any copy is added. */
  public void observe(CopyObserver observer) {
    observers.add(observer);
  }

  /** Offers a copy that has applied the feed through {@code position}, in place of any earlier. */
  public void add(int group, Engine engine, long position) {
    overdue.reached(position);
    remove(group);
    ServedCopy copy =
        new ServedCopy(++serials, group, engine, position, new Recalls(loop, hindsight));
    byGroup.put(group, copy);
    bySerial.put(copy.serial, copy);
    observers.forEach(each -> each.add(group, engine, position));
    copiesChanged();
  }

  /**
   * Notes that a copy now stands at the end of a tick. Call it after every step, even an empty one,
   * in the same task, once the step's bodies can be read. A group not on offer is ignored.
   */
  public void advanced(int group, long tick, long position) {
    advanced(group, tick, position, 0);
  }

  /**
   * The same for a copy whose next ticks have come already. The more they are, the more of its
   * changes it skips, so a matcher that is behind has less to do, and so have its gateways.
   */
  public void advanced(int group, long tick, long position, int ticksWaiting) {
    overdue.reached(position);
    ServedCopy copy = byGroup.get(group);
    if (copy == null) {
      return;
    }
    copy.stride = Integer.highestOneBit(Math.clamp(ticksWaiting / 2, 1, Tick.LONGEST_STRIDE));
    if (copy.position != position) {
      copy.advance(tick, position, loop.nowMillis());
      steps++;
    }
    for (CopyObserver observer : observers) {
      observer.advanced(group, tick, position);
    }
  }

  /**
   * Notes where the feed has leapt to, before any copy is advanced or added past that. What the
   * gateways have had may be lost, so they must dial again, and are then told first of all.
   */
  public void leapt(long position) {
    if (position > leaptTo) {
      leaptTo = position;
      List.copyOf(gateways).forEach(GatewayTrunk::close);
    }
  }

  long leaptTo() {
    return leaptTo;
  }

  /** Sends the frames that are due, and sees to the rest. Call it after a step's last copy. */
  public void flush() {
    long now = loop.nowMillis();
    long soonest = Long.MAX_VALUE;
    for (GatewayTrunk gateway : gateways) {
      soonest = Math.min(soonest, gateway.flush(byGroup.values(), copiesVersion, steps, now));
    }
    if (soonest != Long.MAX_VALUE && nextFrame == null) {
      nextFrame =
          loop.schedule(
              soonest - now,
              () -> {
                nextFrame = null;
                flush();
              });
    }
  }

  /** Stops offering a group, if it is on offer, and leaves its engine with no watches. */
  public void remove(int group) {
    ServedCopy copy = byGroup.remove(group);
    if (copy != null) {
      bySerial.remove(copy.serial);
      observers.forEach(each -> each.remove(group));
      channels.forEach(channel -> channel.forgetChanges(copy));
      copy.requests().forEach(request -> request.gateway.forget(request));
      copiesChanged();
    }
  }

  /** How many watches this matcher's copy of a group serves. */
  public int watchers(int group) {
    ServedCopy copy = byGroup.get(group);
    return copy == null ? 0 : copy.watchers();
  }

  /** The watches and waiting reads that it holds. */
  public int requests() {
    return tally.requests;
  }

  public void report(NodeStatus.Builder status) {
    tally.report(status);
  }

  /** Drops every gateway, now and later. */
  public void close() {
    closed = true;
    patrol.cancel();
    List.copyOf(gateways).forEach(GatewayTrunk::close);
  }

  void opened(GatewayTrunk gateway) {
    if (closed) {
      gateway.close();
    } else {
      gateways.add(gateway);
    }
  }

  /** Opens a channel, whose first frame will list the copies. */
  GatewayLink open(Consumer<WireWriter> channel) {
    wake();
    var link = new GatewayLink(this, links++, loop, channel, bodies, tally);
    channels.add(link);
    return link;
  }

  void goesLast(GatewayLink channel) {
    if (channels.remove(channel)) {
      channels.add(channel);
    }
  }

  void closed(GatewayLink channel) {
    channels.remove(channel);
  }

  void closed(GatewayTrunk gateway) {
    gateways.remove(gateway);
  }

  @Nullable ServedCopy copy(int serial) {
    return bySerial.get(serial);
  }

  /** Has first answers and due frames sent soon. */
  void wake() {
    answers.wake();
  }

  /** The same, once answers that are about to be ready have had time to share the packet. */
  void wakeSoon() {
    if (!wakesSoon) {
      wakesSoon = true;
      loop.schedule(
          SHARING_MILLIS,
          () -> {
            wakesSoon = false;
            wake();
          });
    }
  }

  private void copiesChanged() {
    copiesVersion++;
    wake();
  }

  private int answerSome() {
    int answered = 0;
    for (GatewayLink channel : channels) {
      answered += channel.answerOne() ? 1 : 0;
    }
    return answered;
  }
}
