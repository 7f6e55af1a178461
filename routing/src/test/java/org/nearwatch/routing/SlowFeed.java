package org.nearwatch.routing;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Function;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;

/** A router's network, on which the links that it dials can be slowed to a trickle. */
final class SlowFeed implements Network {
  /** The time between one message and the next, or 0 for full speed. */
  long gapMillis;

  private final Env real;
  private final Queue<Runnable> waiting = new ArrayDeque<>();

  SlowFeed(Env real) {
    this.real = real;
    trickle();
  }

  Env env() {
    return new Env(real.loop(), this, real.disk());
  }

  private void trickle() {
    for (int left = gapMillis == 0 ? waiting.size() : 1; left > 0 && !waiting.isEmpty(); left--) {
      waiting.remove().run();
    }
    real.loop().schedule(Math.max(1, gapMillis), this::trickle);
  }

  @Override
  public Link connect(Address address, Format service, LinkHandler handler) {
    LinkHandler slowed =
        new LinkHandler() {
          @Override
          public void onOpen(Link link) {
            handler.onOpen(link);
          }

          @Override
          public void onMessage(Link link, WireReader message) {
            waiting.add(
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
    return real.network().connect(address, service, slowed);
  }

  @Override
  public void serve(Format service, Function<Link, LinkHandler> acceptor) {
    real.network().serve(service, acceptor);
  }
}
