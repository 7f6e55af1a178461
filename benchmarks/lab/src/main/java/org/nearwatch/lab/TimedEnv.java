package org.nearwatch.lab;

import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;

/** Adds up the processor time that one simulated node spends in its tasks and on its messages. */
public final class TimedEnv implements Loop, Network {
  private final Env inner;
  private long spentNanos;

  public TimedEnv(Env inner) {
    this.inner = inner;
  }

  public Env env() {
    return new Env(this, this, inner.disk(), inner.level());
  }

  public double seconds() {
    return spentNanos / 1e9;
  }

  public void time(Runnable task) {
    long start = CpuClock.nanos();
    task.run();
    spentNanos += CpuClock.nanos() - start;
  }

  @Override
  public long nowNanos() {
    return inner.loop().nowNanos();
  }

  @Override
  public long wallMillis() {
    return inner.loop().wallMillis();
  }

  @Override
  public long cpuNanos() {
    return spentNanos;
  }

  @Override
  public RandomGenerator random() {
    return inner.loop().random();
  }

  @Override
  public void execute(Runnable task) {
    inner.loop().execute(() -> time(task));
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    return inner.loop().schedule(delayMillis, () -> time(task));
  }

  @Override
  public Timer every(long periodMillis, Runnable task) {
    return inner.loop().every(periodMillis, () -> time(task));
  }

  @Override
  public <T> void offload(Work<T> work, Consumer<T> done, Consumer<IOException> failed) {
    inner.loop().offload(work, result -> time(() -> done.accept(result)), failed);
  }

  @Override
  public Link connect(Address address, Format service, LinkHandler handler) {
    return inner.network().connect(address, service, timed(handler));
  }

  @Override
  public void serve(Format service, Function<Link, LinkHandler> acceptor) {
    inner.network().serve(service, link -> timed(acceptor.apply(link)));
  }

  private LinkHandler timed(LinkHandler handler) {
    return new LinkHandler() {
      @Override
      public void onOpen(Link link) {
        handler.onOpen(link);
      }

      @Override
      public void onMessage(Link link, WireReader message) {
        time(() -> handler.onMessage(link, message));
      }

      @Override
      public void onWritable(Link link) {
        handler.onWritable(link);
      }

      @Override
      public void onClosed(Link link) {
        handler.onClosed(link);
      }
    };
  }
}
