package org.nearwatch.delivery.client;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.delivery.DeliveryProtocol;
import org.nearwatch.delivery.Parcels;

/**
 * Lets all the threads of a gateway reach each matcher over one link, a <em>trunk</em>. A packet
 * costs both machines far more than handing a frame to another thread does; see
 * journal/delivery-trunks.md.
 *
 * <p>To its thread, a channel of a trunk is a link like any other. Closing one closes the trunk,
 * and the other threads dial again: a channel is only given up when its matcher is silent or gone,
 * or when all the threads start anew.
 *
 * <p>The trunks belong to one loop, and each channel to its thread's. They meet only by tasks. What
 * waits for a thread is bounded by the credit that it has given.
 */
public final class Trunks {
  private static final byte[] NOTHING = {};

  /** A thread's place on the trunks, for one {@link DeliveryClient} at a time. */
  public static final class Berth {
    /** The thread's world, with a network whose links are channels. */
    final Env env;

    final Inbox inbox;

    private Berth(Env env, Inbox inbox) {
      this.env = env;
      this.inbox = inbox;
    }
  }

  private final Env owner;
  private final AtomicInteger borrowers = new AtomicInteger();
  private final Map<Address, Trunk> trunks = new HashMap<>();

  /** Keeps the trunks on this loop. */
  public Trunks(Env owner) {
    this.owner = owner;
  }

  /** The owner's place. */
  public Berth own() {
    return through(owner, 0);
  }

  /** The same for another thread, to be called once for each. Safe on any. */
  public Berth lendTo(Env thread) {
    return through(thread, borrowers.incrementAndGet());
  }

  private Berth through(Env thread, int seat) {
    Inbox inbox = new Inbox(thread.loop());
    Network channels =
        new Network() {
          @Override
          public Link connect(Address address, Format service, LinkHandler handler) {
            Channel channel = new Channel(seat == 0 ? null : inbox, handler);
            owner.loop().execute(() -> trunkTo(address, service).add(channel, seat));
            return channel;
          }

          @Override
          public void serve(Format service, Function<Link, LinkHandler> acceptor) {
            thread.network().serve(service, acceptor);
          }
        };
    return new Berth(thread.with(channels), inbox);
  }

  private Trunk trunkTo(Address address, Format service) {
    return trunks.computeIfAbsent(address, _ -> new Trunk(address, service));
  }

  /** Confined to the owner's loop. */
  private final class Trunk implements LinkHandler {
    private final Address address;
    private final Link link;
    private final Parcels parcels;
    private final Map<Integer, Channel> channels = new TreeMap<>();
    private boolean open;
    private boolean closed;

    /** What a thread could not read. Thrown here, it is logged and closes the link. */
    private @Nullable MalformedException malformed;

    Trunk(Address address, Format service) {
      this.address = address;
      link = owner.network().connect(address, service, this);
      parcels = new Parcels(link);
    }

    /** A thread has the same number on every trunk if it can, whichever dialled first. */
    void add(Channel channel, int seat) {
      channel.trunk = this;
      channel.number = seat;
      while (channels.putIfAbsent(channel.number, channel) != null) {
        channel.number++;
      }
      if (open) {
        announce(channel);
      }
    }

    void send(Channel channel, byte[] message) {
      if (parcels.isEmpty()) {
        owner.loop().execute(parcels::send);
      }
      parcels.add(channel.number, message, 0, message.length);
    }

    void close() {
      link.close();
      onClosed(link);
    }

    @Override
    public void onOpen(Link opened) {
      open = true;
      channels.values().forEach(this::announce);
    }

    @Override
    public void onMessage(Link from, WireReader in) {
      if (malformed != null) {
        throw malformed;
      }
      Parcels.unpack(in, this::receive);
    }

    @Override
    public void onClosed(Link lost) {
      if (!closed) {
        closed = true;
        trunks.remove(address);
        channels.values().forEach(channel -> channel.hand(channel::lose, Inbox.News.LINK));
      }
    }

    private void announce(Channel channel) {
      send(channel, NOTHING);
      int version = link.version();
      channel.hand(() -> channel.open(version), Inbox.News.LINK);
    }

    private void receive(int number, WireReader frame) {
      Channel channel = channels.get(number);
      if (channel == null) {
        throw new MalformedException("channel " + number + " was never opened");
      }
      boolean isBare =
          frame.hasMore() && frame.array()[frame.offset()] == DeliveryProtocol.POSITIONS;
      channel.hand(() -> channel.read(frame), isBare ? Inbox.News.POSITIONS : Inbox.News.RESULTS);
    }
  }

  /** Confined to its thread's loop, but where it says otherwise. */
  private final class Channel implements Link {
    /** Null for the owner's own, which hears its frames at once. */
    private final @Nullable Inbox inbox;

    private final LinkHandler handler;
    private boolean open;
    private boolean closed;
    private int version;

    // These belong to the owner's loop.
    private @Nullable Trunk trunk;
    private int number;

    Channel(@Nullable Inbox inbox, LinkHandler handler) {
      this.inbox = inbox;
      this.handler = handler;
    }

    @Override
    public void send(byte[] data, int from, int length) {
      if (open) {
        byte[] message = Arrays.copyOfRange(data, from, from + length);
        onTrunk(its -> its.send(this, message));
      }
    }

    @Override
    public boolean isOpen() {
      return open;
    }

    @Override
    public int version() {
      return version;
    }

    /** Requests are few and small, so a channel does not tell of congestion. */
    @Override
    public boolean isWritable() {
      return open;
    }

    @Override
    public void close() {
      open = false;
      closed = true;
      onTrunk(Trunk::close);
    }

    void open(int agreed) {
      if (!closed) {
        version = agreed;
        open = true;
        handler.onOpen(this);
      }
    }

    void read(WireReader frame) {
      if (open) {
        handler.onMessage(this, frame);
      }
    }

    /** Has its thread run a task. Called on the owner's loop. */
    void hand(Runnable task, Inbox.News brings) {
      if (inbox == null) {
        task.run();
        return;
      }
      inbox.add(
          () -> {
            try {
              task.run();
            } catch (MalformedException e) {
              lose();
              onTrunk(its -> its.malformed = e);
            }
          },
          brings);
    }

    void lose() {
      open = false;
      if (!closed) {
        closed = true;
        handler.onClosed(this);
      }
    }

    private void onTrunk(Consumer<Trunk> task) {
      owner.loop().execute(() -> task.accept(Objects.requireNonNull(trunk)));
    }
  }
}
