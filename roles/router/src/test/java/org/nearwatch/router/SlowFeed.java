package org.nearwatch.router;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;

/** A router's network, on which links can be slowed to a trickle. */
final class SlowFeed implements Network {
  /** The time between one message and the next, or 0 for full speed. */
  long gapMillis;

  /** Holds back the messages on links that are accepted meanwhile. */
  boolean deafToMatchers;

  /** As {@link #gapMillis}, for links that are accepted meanwhile. */
  long matchersGapMillis;

  private final Env real;
  private final Queue<Runnable> fromMatchers = new ArrayDeque<>();
  private final Queue<Runnable> unheard = new ArrayDeque<>();
  private final Queue<Runnable> waiting = new ArrayDeque<>();

  SlowFeed(Env real) {
    this.real = real;
    trickle(waiting, () -> gapMillis);
    trickle(fromMatchers, () -> matchersGapMillis);
    trickle(unheard, () -> deafToMatchers ? -1 : 0);
  }

  Env env() {
    return real.with(this);
  }

  /** A negative gap lets nothing through. */
  private void trickle(Queue<Runnable> queue, LongSupplier gapMillis) {
    long gap = gapMillis.getAsLong();
    for (int left = gap == 0 ? queue.size() : Long.signum(gap);
        left > 0 && !queue.isEmpty();
        left--) {
      queue.remove().run();
    }
    real.loop().schedule(Math.max(1, gap), () -> trickle(queue, gapMillis));
  }

  @Override
  public Link connect(Address address, Format service, LinkHandler handler) {
    return real.network().connect(address, service, queued(handler, waiting));
  }

  @Override
  public void serve(Format service, Function<Link, LinkHandler> acceptor) {
    real.network()
        .serve(
            service,
            link ->
                deafToMatchers || matchersGapMillis > 0
                    ? queued(acceptor.apply(link), deafToMatchers ? unheard : fromMatchers)
                    : acceptor.apply(link));
  }

  private static LinkHandler queued(LinkHandler handler, Queue<Runnable> queue) {
    return new LinkHandler() {
      @Override
      public void onOpen(Link link) {
        handler.onOpen(link);
      }

      @Override
      public void onMessage(Link link, WireReader message) {
        queue.add(
            () -> {
              if (link.isOpen()) {
                handler.onMessage(link, message);
              }
            });
      }

      @Override
      public void onClosed(Link link) {
        handler.onClosed(link);
      }
    };
  }
}
