package org.nearwatch.lab.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.wire.Format;
import org.nearwatch.testkit.Tap;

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
    return inner.connect(address, service, tap(service, DIALLED, handler));
  }

  @Override
  public void serve(Format service, Function<Link, LinkHandler> acceptor) {
    inner.serve(service, link -> tap(service, accepted++, acceptor.apply(link)));
  }

  private Tap tap(Format service, int link, LinkHandler handler) {
    return new Tap(handler, bytes -> messages.add(new Message(service, link, bytes)), () -> {});
  }
}
