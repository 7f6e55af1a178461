package org.nearwatch.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import org.nearwatch.core.io.Hands;

/** {@link Hands} on threads that start when they are first needed. */
final class ThreadHands implements Hands, AutoCloseable {
  private record Offer(AtomicBoolean closed, CompletableFuture<Void> ended) {}

  private final int count;
  private final ExecutorService threads;

  ThreadHands(int count) {
    this.count = count;
    threads =
        Executors.newFixedThreadPool(
            Math.max(1, count - 1), new DefaultThreadFactory("hand", true));
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  public void run(int hands, IntConsumer work) {
    List<Offer> offers = new ArrayList<>();
    for (int hand = 1; hand < hands; hand++) {
      offers.add(offer(hand, work));
    }
    work.accept(0);
    offers.removeIf(offer -> !offer.closed.getAndSet(true));
    offers.forEach(offer -> offer.ended.join());
  }

  private Offer offer(int hand, IntConsumer work) {
    AtomicBoolean closed = new AtomicBoolean();
    Runnable take =
        () -> {
          if (!closed.getAndSet(true)) {
            work.accept(hand);
          }
        };
    return new Offer(closed, CompletableFuture.runAsync(take, threads));
  }

  @Override
  public void close() {
    threads.close();
  }
}
