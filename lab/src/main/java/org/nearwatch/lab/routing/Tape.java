package org.nearwatch.lab.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;

/** A network that records every message that its node receives, for a {@link Replay}. */
final class Tape implements Network {
  /** The link that the node itself dialled. A router hears only its feed that way. */
  static final int DIALLED = -1;

  /** {@code link} numbers the accepted links from 0, or is {@link #DIALLED}. */
  record Message(Format service, int link, byte[] bytes) {}

  private final Network inner;
  private List<Message> messages = new ArrayList<>();
  private int accepted;

  Tape(Network inner) {
    this.inner = inner;
  }

  /** What has come since the last call. */
  List<Message> take() {
    List<Message> taken = messages;
    messages = new ArrayList<>();
    return taken;
  }

  @Override
  public Link connect(Address address, Format service, LinkHandler handler) {
    return inner.connect(address, service, new Recorder(service, DIALLED, handler));
  }

  @Override
  public void serve(Format service, Function<Link, LinkHandler> acceptor) {
    inner.serve(service, link -> new Recorder(service, accepted++, acceptor.apply(link)));
  }

  private final class Recorder implements LinkHandler {
    private final Format service;
    private final int number;
    private final LinkHandler handler;

    Recorder(Format service, int number, LinkHandler handler) {
      this.service = service;
      this.number = number;
      this.handler = handler;
    }

    @Override
    public void onOpen(Link link) {
      handler.onOpen(link);
    }

    @Override
    public void onMessage(Link link, WireReader in) {
      byte[] bytes = Arrays.copyOfRange(in.array(), in.offset(), in.offset() + in.remaining());
      messages.add(new Message(service, number, bytes));
      handler.onMessage(link, in);
    }

    @Override
    public void onWritable(Link link) {
      handler.onWritable(link);
    }

    @Override
    public void onClosed(Link link) {
      handler.onClosed(link);
    }
  }
}
