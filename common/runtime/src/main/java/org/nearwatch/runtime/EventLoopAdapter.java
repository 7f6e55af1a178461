package org.nearwatch.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.nearwatch.core.io.Hands;
import org.nearwatch.core.io.Loop;

/** A {@link Loop} on one Netty event loop, with a few threads for the disk. */
final class EventLoopAdapter implements Loop {
  /** They mostly wait, and a networked disk gives its full rate only to many reads at once. */
  private static final int DISK_THREADS = 16;

  /** Few, since chores share a core with the loop; but a long one must not hold up all others. */
  private static final int CHORE_THREADS = 3;

  /** Of each haste. Other nodes may share the machine. */
  private static final int MOST_COMPUTING_THREADS = 6;

  /** With three, most of a matcher's step is the part that only its loop can do. */
  private static final int MOST_HANDS = 3;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final EventLoop loop;
  private final ExecutorService diskThreads;
  private final ExecutorService choreThreads;
  private final ExecutorService awaitedThreads;
  private final ExecutorService spareThreads;
  private final ThreadHands hands;
  private final RandomGenerator random = new SecureRandom();
  private final long originNanos = System.nanoTime();
  private final Consumer<Throwable> fatal;

  EventLoopAdapter(Consumer<Throwable> fatal) {
    this.fatal = fatal;
    var threads = new DefaultThreadFactory("loop");
    loop = new MultiThreadIoEventLoopGroup(1, threads, NioIoHandler.newFactory()).next();
    diskThreads =
        Executors.newFixedThreadPool(DISK_THREADS, new DefaultThreadFactory("disk", true));
    choreThreads = Executors.newFixedThreadPool(CHORE_THREADS, new ChoreThreads("chore"));
    int cores = Runtime.getRuntime().availableProcessors();
    int computers = Math.min(MOST_COMPUTING_THREADS, cores);
    awaitedThreads =
        Executors.newFixedThreadPool(computers, new DefaultThreadFactory("compute", true));
    spareThreads = Executors.newFixedThreadPool(computers, new ChoreThreads("spare"));
    hands = new ThreadHands(Math.min(MOST_HANDS, cores));
  }

  /** On a loop that someone else will close, with the node's own threads for slow work. */
  EventLoopAdapter(EventLoop loop, EventLoopAdapter node) {
    this.loop = loop;
    fatal = node.fatal;
    diskThreads = node.diskThreads;
    choreThreads = node.choreThreads;
    awaitedThreads = node.awaitedThreads;
    spareThreads = node.spareThreads;
    hands = node.hands;
  }

  EventLoop netty() {
    return loop;
  }

  void fail(Throwable cause) {
    fatal.accept(cause);
  }

  @Override
  public long nowNanos() {
    return System.nanoTime() - originNanos;
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long cpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public Hands hands() {
    return hands;
  }

  @Override
  public void execute(Runnable task) {
    if (!loop.isShuttingDown()) {
      loop.execute(guarded(task));
    }
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    Future<?> pending = loop.schedule(guarded(task), delayMillis, MILLISECONDS);
    return () -> pending.cancel(false);
  }

  @Override
  public Timer every(long periodMillis, Runnable task) {
    Beat beat = new Beat(loop, this::nowNanos, periodMillis, guarded(task));
    beat.arm();
    return beat;
  }

  @Override
  public <T> void offload(Work<T> work, Consumer<T> done, Consumer<IOException> failed) {
    runOn(diskThreads, work, done, failed);
  }

  @Override
  public <T> void offloadChore(Work<T> work, Consumer<T> done, Consumer<IOException> failed) {
    runOn(choreThreads, work, done, failed);
  }

  @Override
  public <T> void compute(Haste haste, Supplier<T> work, Consumer<T> done) {
    runOn(haste == Haste.SPARE ? spareThreads : awaitedThreads, work::get, done, this::fail);
  }

  private <T> void runOn(
      ExecutorService threads, Work<T> work, Consumer<T> done, Consumer<IOException> failed) {
    threads.execute(
        guarded(
            () -> {
              try {
                T result = work.call();
                execute(() -> done.accept(result));
              } catch (IOException e) {
                execute(() -> failed.accept(e));
              }
            }));
  }

  void close() {
    loop.parent().shutdownGracefully(0, 1000, MILLISECONDS).syncUninterruptibly();
    diskThreads.close();
    choreThreads.close();
    awaitedThreads.close();
    spareThreads.close();
    hands.close();
  }

  /** Netty would log an exception and carry on, on top of a broken invariant. */
  private Runnable guarded(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        fatal.accept(e);
      }
    };
  }
}
