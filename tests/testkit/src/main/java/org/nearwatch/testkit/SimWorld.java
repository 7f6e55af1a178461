package org.nearwatch.testkit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;

/** Simulated time and all that happens in it. The same seed and calls give the same history. */
public final class SimWorld {
  private static final long EPOCH_MILLIS = 1_800_000_000_000L;
  static final long MILLIS = 1_000_000;

  private record Event(long atNanos, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return atNanos == other.atNanos
          ? Long.compare(order, other.order)
          : Long.compare(atNanos, other.atNanos);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<Address, SimNode> nodes = new HashMap<>();
  private final List<Runnable> invariants = new ArrayList<>();
  private final SplittableRandom random;
  private final SimNetwork network;
  private Consumer<Address> beforeTask = _ -> {};
  private long nowNanos;
  private long scheduled;

  public SimWorld(long seed) {
    random = new SplittableRandom(seed);
    network = new SimNetwork(this);
  }

  public SplittableRandom random() {
    return random;
  }

  public SimNetwork network() {
    return network;
  }

  public long nowNanos() {
    return nowNanos;
  }

  /** The true time of day. */
  public long wallMillis() {
    return EPOCH_MILLIS + nowMillis();
  }

  public long nowMillis() {
    return nowNanos / MILLIS;
  }

  /** The process that listens at an address. It is made, not yet running, on first use. */
  public SimNode node(Address address) {
    return nodes.computeIfAbsent(address, _ -> new SimNode(this, address));
  }

  @Nullable SimNode find(Address address) {
    return nodes.get(address);
  }

  /** Runs a check after every event. */
  public void afterEachEvent(Runnable invariant) {
    invariants.add(invariant);
  }

  /** Says whose task is about to run, so that a trace can name the node. */
  public void beforeEachTask(Consumer<Address> listener) {
    beforeTask = listener;
  }

  void startsTask(Address node) {
    beforeTask.accept(node);
  }

  /** Runs an action that belongs to no node. */
  public void after(long delayMillis, Runnable action) {
    afterNanos(delayMillis * MILLIS, action);
  }

  void afterNanos(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + delayNanos, scheduled++, action));
  }

  public void runFor(long millis) {
    runUntil(() -> false, millis);
  }

  /** Runs until the condition holds or the time is up, and says whether it holds. */
  public boolean runUntil(BooleanSupplier condition, long limitMillis) {
    long deadline = nowNanos + limitMillis * MILLIS;
    while (!condition.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.atNanos() > deadline) {
        nowNanos = deadline;
        return false;
      }
      events.remove();
      nowNanos = next.atNanos();
      next.action().run();
      invariants.forEach(Runnable::run);
    }
    return true;
  }

  /** Runs until the condition holds, and fails if that takes longer than the limit. */
  public void await(String what, long limitMillis, BooleanSupplier condition) {
    if (!runUntil(condition, limitMillis)) {
      throw new AssertionError("waited " + limitMillis + " simulated ms for " + what);
    }
  }
}
