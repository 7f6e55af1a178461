package org.nearwatch.testkit;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.io.Services;
import org.nearwatch.core.wire.Format;

/** One run of a node. Its tasks wait while it is paused, and vanish when it ends. */
final class SimProcess implements Loop, Network {

  private static final long CPU_NANOS_A_READING = 20_000;

  private final SimWorld world;
  private final SimNode node;
  private final RandomGenerator random;
  private final Services services = new Services();
  private final Queue<Runnable> held = new ArrayDeque<>();
  private boolean paused;
  private long wokeAtMillis = Long.MIN_VALUE;
  private boolean ended;
  private long cpuNanos;
  private long suspendedAtNanos;
  private long sleptNanos;

  SimProcess(SimWorld world, SimNode node) {
    this.world = world;
    this.node = node;
    random = world.random().split();
  }

  Address address() {
    return node.address();
  }

  /** When its last pause ended, or the least long. */
  long wokeAtMillis() {
    return wokeAtMillis;
  }

  boolean isAwake() {
    return !paused && !ended;
  }

  void setPaused(boolean value) {
    wokeAtMillis = paused && !value ? world.nowMillis() : wokeAtMillis;
    paused = value;
    execute(() -> {});
  }

  /** Pauses it, and stops its steady clock. */
  void suspend() {
    suspendedAtNanos = world.nowNanos();
    setPaused(true);
  }

  void resume() {
    sleptNanos += world.nowNanos() - suspendedAtNanos;
    setPaused(false);
  }

  void end() {
    ended = true;
    held.clear();
  }

  Services.@Nullable Served served(String service) {
    return services.find(service);
  }

  /** Runs a task now, after any that a pause has held back. */
  void run(Runnable task) {
    if (!ended) {
      held.add(task);
    }
    while (isAwake() && !held.isEmpty()) {
      world.startsTask(address());
      try {
        held.remove().run();
      } catch (SimDisk.Interruption interruption) {
        node.disk().crashAfter(0, null);
        interruption.crash.run();
      } catch (Format.UnknownVersionException refusal) {
        node.refuse(refusal);
      }
    }
  }

  @Override
  public long nowNanos() {
    return world.nowNanos() - sleptNanos;
  }

  @Override
  public long wallMillis() {
    return world.wallMillis() + node.clockOffsetMillis();
  }

  /** Tasks take no simulated time, so each reading counts as a little work. */
  @Override
  public long cpuNanos() {
    cpuNanos += CPU_NANOS_A_READING;
    return cpuNanos;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    world.afterNanos(0, () -> run(task));
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    return new SimTimer(delayMillis, false, task).arm();
  }

  @Override
  public Timer every(long periodMillis, Runnable task) {
    return new SimTimer(periodMillis, true, task).arm();
  }

  @Override
  public <T> void offload(Work<T> work, Consumer<T> done, Consumer<IOException> failed) {
    afterDisk(
        () -> {
          try {
            T result = work.call();
            afterDisk(() -> done.accept(result));
          } catch (IOException e) {
            node.disk().noteFailure(e);
            afterDisk(() -> failed.accept(e));
          }
        });
  }

  private void afterDisk(Runnable task) {
    long delay = 1 + world.random().nextLong(node.disk().slowestMillis() * SimWorld.MILLIS);
    world.afterNanos(delay, () -> run(task));
  }

  @Override
  public Link connect(Address address, Format service, LinkHandler handler) {
    return world.network().connect(this, address, service, handler);
  }

  @Override
  public void serve(Format service, Function<Link, LinkHandler> acceptor) {
    services.add(service, acceptor);
  }

  private final class SimTimer implements Timer {
    private final long delayMillis;
    private final boolean repeats;
    private final Runnable task;
    private boolean cancelled;

    SimTimer(long delayMillis, boolean repeats, Runnable task) {
      this.delayMillis = Math.max(0, delayMillis);
      this.repeats = repeats;
      this.task = task;
    }

    SimTimer arm() {
      long lateNanos = 1 + world.random().nextLong(200_000);
      world.afterNanos(delayMillis * SimWorld.MILLIS + lateNanos, () -> run(this::fire));
      return this;
    }

    private void fire() {
      if (!cancelled) {
        task.run();
      }
      if (repeats && !cancelled) {
        arm();
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
    }
  }
}
