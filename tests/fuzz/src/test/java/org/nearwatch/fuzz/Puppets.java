package org.nearwatch.fuzz;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.io.Services;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;

/**
 * A node's network whose peers say only what they are cued to. As in production, a malformed
 * message closes its link only if it is noticed while it is being heard.
 */
final class Puppets implements Network {
  private final Dials dials = new Dials();
  private final Loop loop;
  private final Tally tally;
  private final Services services = new Services();
  private final List<Puppet> links = new ArrayList<>();

  Puppets(Loop loop, Tally tally) {
    this.loop = loop;
    this.tally = tally;
  }

  @Override
  public Link connect(Address address, Format service, LinkHandler handler) {
    Puppet link = new Puppet(service, dials.next(address, service));
    link.handler = handler;
    loop.execute(link::open);
    return link;
  }

  @Override
  public void serve(Format service, Function<Link, LinkHandler> acceptor) {
    services.add(service, acceptor);
  }

  void play(Cue cue) {
    Puppet link = find(cue);
    if (link == null) {
      return;
    }
    if (cue.message().length == 0) {
      link.fail();
      return;
    }
    try {
      link.handler.onMessage(link, new WireReader(cue.message()));
      tally.taken().merge(cue.service(), 1, Integer::sum);
    } catch (MalformedException e) {
      tally.refusals().add(cue.service() + ": " + e.getMessage());
      link.fail();
    }
  }

  /** A node picks some peers at random, so any link of the service will do for one not dialled. */
  private Puppet find(Cue cue) {
    Puppet other = null;
    for (Puppet link : links) {
      if (link.service.equals(cue.service())) {
        if (link.peer == cue.peer()) {
          return link;
        }
        if (link.peer < Cue.CALLER && (other == null || Dials.samePeer(link.peer, cue.peer()))) {
          other = link;
        }
      }
    }
    Services.Served served = services.find(cue.service());
    if (cue.peer() < Cue.CALLER || served == null) {
      return other;
    }
    Puppet accepted = new Puppet(served.format(), cue.peer());
    accepted.handler = served.acceptor().apply(accepted);
    accepted.open();
    return accepted.isOpen() ? accepted : null;
  }

  private final class Puppet implements Link {
    final String service;
    final int version;
    final int peer;
    LinkHandler handler;
    private boolean closed;

    Puppet(Format format, int peer) {
      service = format.name();
      version = format.version();
      this.peer = peer;
    }

    void open() {
      if (!closed) {
        links.add(this);
        handler.onOpen(this);
      }
    }

    void fail() {
      if (!closed) {
        close();
        handler.onClosed(this);
      }
    }

    @Override
    public void send(byte[] data, int from, int length) {
      if (length < 1 || length > MAX_MESSAGE_BYTES) {
        throw new IllegalArgumentException("a message cannot have " + length + " bytes");
      }
    }

    @Override
    public int version() {
      return version;
    }

    @Override
    public boolean isOpen() {
      return links.contains(this);
    }

    @Override
    public boolean isWritable() {
      return isOpen();
    }

    @Override
    public void close() {
      closed = true;
      links.remove(this);
    }
  }
}
