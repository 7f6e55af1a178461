package org.nearwatch.gateway.http;

import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;

/** Lets a real thread dial into a simulated network, which another thread drives. */
record BridgedNetwork(Executor own, Executor simulated, Network network) implements Network {
  @Override
  public Link connect(Address address, Format service, LinkHandler handler) {
    Bridge bridge = new Bridge(handler);
    simulated.execute(() -> bridge.inner = network.connect(address, service, bridge));
    return bridge;
  }

  @Override
  public void serve(Format service, Function<Link, LinkHandler> acceptor) {
    throw new UnsupportedOperationException();
  }

  private final class Bridge implements Link, LinkHandler {
    private final LinkHandler handler;
    private Link inner;
    private boolean open;
    private boolean closed;

    Bridge(LinkHandler handler) {
      this.handler = handler;
    }

    @Override
    public void send(byte[] data, int from, int length) {
      byte[] copy = Arrays.copyOfRange(data, from, from + length);
      if (isOpen()) {
        simulated.execute(() -> inner.send(copy, 0, length));
      }
    }

    @Override
    public int version() {
      return inner.version();
    }

    @Override
    public boolean isOpen() {
      return open && !closed;
    }

    @Override
    public boolean isWritable() {
      return isOpen();
    }

    @Override
    public void close() {
      closed = true;
      simulated.execute(() -> inner.close());
    }

    @Override
    public void onOpen(Link link) {
      tell(
          () -> {
            open = true;
            handler.onOpen(this);
          });
    }

    @Override
    public void onMessage(Link link, WireReader message) {
      tell(() -> handler.onMessage(this, message));
    }

    @Override
    public void onClosed(Link link) {
      tell(
          () -> {
            closed = true;
            handler.onClosed(this);
          });
    }

    private void tell(Runnable news) {
      own.execute(
          () -> {
            if (!closed) {
              news.run();
            }
          });
    }
  }
}
