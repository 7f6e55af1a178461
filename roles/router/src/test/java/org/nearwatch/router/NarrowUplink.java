package org.nearwatch.router;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.routing.RouteProtocol.Reply;

/** A router's network that carries only so many deliveries a second, shared among its links. */
final class NarrowUplink implements Network {
  private static final int PULSE_MILLIS = 2;

  /** So many deliveries wait on a link before it is not writable. */
  private static final int WRITABLE_MESSAGES = 8;

  double deliveriesASecond = 1e9;
  long deliveries;

  private final Env real;
  private final List<Queued> links = new ArrayList<>();
  private double credit;

  NarrowUplink(Env real) {
    this.real = real;
    real.loop().every(PULSE_MILLIS, this::pulse);
  }

  Env env() {
    return real.with(this);
  }

  private void pulse() {
    credit = Math.min(credit, 1) + deliveriesASecond * PULSE_MILLIS / 1000;
    List<Queued> busy = new ArrayList<>(links);
    while (busy.removeIf(link -> link.unsent.isEmpty()) || (credit >= 1 && !busy.isEmpty())) {
      if (credit >= 1 && !busy.isEmpty()) {
        credit--;
        busy.get(real.loop().random().nextInt(busy.size())).release();
      }
    }
  }

  @Override
  public Link connect(Address address, Format service, LinkHandler handler) {
    return real.network().connect(address, service, handler);
  }

  @Override
  public void serve(Format service, Function<Link, LinkHandler> acceptor) {
    real.network().serve(service, link -> new Queued(link, acceptor));
  }

  private final class Queued implements Link, LinkHandler {
    final Queue<byte[]> unsent = new ArrayDeque<>();
    private final Link inner;
    private final LinkHandler handler;

    Queued(Link inner, Function<Link, LinkHandler> acceptor) {
      this.inner = inner;
      handler = acceptor.apply(this);
      links.add(this);
    }

    @Override
    public void send(byte[] data, int from, int length) {
      unsent.add(Arrays.copyOfRange(data, from, from + length));
      sendSmallOnes();
    }

    void release() {
      boolean wasWritable = isWritable();
      deliveries++;
      sendFirst();
      sendSmallOnes();
      if (!wasWritable && isWritable()) {
        handler.onWritable(this);
      }
    }

    private void sendSmallOnes() {
      while (!unsent.isEmpty() && unsent.element()[0] != Reply.DELIVERY.ordinal()) {
        sendFirst();
      }
    }

    private void sendFirst() {
      byte[] message = unsent.remove();
      inner.send(message, 0, message.length);
    }

    @Override
    public int version() {
      return inner.version();
    }

    @Override
    public boolean isOpen() {
      return inner.isOpen();
    }

    @Override
    public boolean isWritable() {
      return isOpen()
          && unsent.stream().filter(message -> message[0] == Reply.DELIVERY.ordinal()).count()
              < WRITABLE_MESSAGES;
    }

    @Override
    public void close() {
      inner.close();
    }

    @Override
    public void onMessage(Link link, WireReader message) {
      handler.onMessage(this, message);
    }

    @Override
    public void onClosed(Link link) {
      handler.onClosed(this);
    }
  }
}
