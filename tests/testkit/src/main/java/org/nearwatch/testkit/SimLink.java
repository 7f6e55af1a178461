package org.nearwatch.testkit;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.wire.WireReader;

/**
 * One end of a link, with what is on its way to it. A malformed message is not caught here: in a
 * simulation it is always a bug.
 */
final class SimLink implements Link {
  private enum Kind {
    OPEN,
    MESSAGE,
    CLOSE
  }

  private record Packet(Kind kind, byte[] data, long dueNanos) {}

  private final SimWorld world;
  private final SimProcess owner;
  private final Address remote;
  private final Queue<Packet> inbound = new ArrayDeque<>();
  private LinkHandler handler = (_, _) -> {};
  private @Nullable SimLink peer;
  private SimNetwork.@Nullable Tap tap;
  private int version;
  private long unsentBytes;
  private long lastDueNanos;
  private long heardAtMillis;
  private boolean open;
  private boolean closed;
  private boolean congested;

  SimLink(SimWorld world, SimProcess owner, Address remote) {
    this.world = world;
    this.owner = owner;
    this.remote = remote;
    heardAtMillis = world.nowMillis();
  }

  void listen(LinkHandler listener) {
    handler = listener;
  }

  void join(SimLink accepted, int agreed, SimNetwork.@Nullable Tap shared) {
    version = agreed;
    accepted.version = agreed;
    tap = shared;
    accepted.tap = shared;
    peer = accepted;
    accepted.peer = this;
    enqueue(Kind.OPEN, new byte[0]);
  }

  void accept(Function<Link, LinkHandler> acceptor) {
    open = true;
    handler = acceptor.apply(this);
    if (!closed) {
      handler.onOpen(this);
    }
  }

  boolean belongsTo(SimProcess process) {
    return owner == process;
  }

  boolean touches(Address address) {
    return remote.equals(address) || owner.address().equals(address);
  }

  @Override
  public void send(byte[] data, int from, int length) {
    if (length < 1 || length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException("a message cannot have " + length + " bytes");
    }
    if (!isOpen() || peer == null) {
      return;
    }
    byte[] sent = Arrays.copyOfRange(data, from, from + length);
    byte[] message = tap == null ? sent : tap.pass(owner.address(), remote, sent);
    unsentBytes += message.length;
    congested |= unsentBytes > world.network().writableBytes();
    peer.enqueue(Kind.MESSAGE, message);
    if (unsentBytes > MAX_UNSENT_BYTES) {
      fail();
    }
  }

  @Override
  public boolean isOpen() {
    return open && !closed;
  }

  @Override
  public int version() {
    return version;
  }

  @Override
  public boolean isWritable() {
    return isOpen() && !congested;
  }

  @Override
  public void close() {
    handler = (_, _) -> {};
    abandon(true);
  }

  void abandon(boolean tellsPeer) {
    if (!closed && tellsPeer && peer != null) {
      peer.enqueue(Kind.CLOSE, new byte[0]);
    }
    closed = true;
    inbound.clear();
    world.network().forget(this);
  }

  void fail() {
    if (!closed) {
      abandon(true);
      owner.execute(() -> handler.onClosed(this));
    }
  }

  void checkSilence() {
    if (peer != null && !peer.closed && !world.network().isCut(remote, owner.address())) {
      // One that has woken only between two looks has sent its pulse all the same.
      long awakeAt = peer.owner.isAwake() ? world.nowMillis() : peer.owner.wokeAtMillis();
      heardAtMillis = Math.max(heardAtMillis, awakeAt);
    }
    if (owner.isAwake() && world.nowMillis() - heardAtMillis > SILENCE_MILLIS) {
      fail();
    }
  }

  private void enqueue(Kind kind, byte[] data) {
    if (!closed) {
      long delay =
          world.network().delayNanos() + world.network().extraNanos(remote, owner.address());
      lastDueNanos = Math.max(lastDueNanos, world.nowNanos() + delay);
      inbound.add(new Packet(kind, data, lastDueNanos));
      world.afterNanos(lastDueNanos - world.nowNanos(), this::deliver);
    }
  }

  /** Tries again to deliver what a cut or a pause has held back. */
  void poll() {
    if (!inbound.isEmpty()) {
      world.afterNanos(world.network().delayNanos(), this::deliver);
    }
  }

  private void deliver() {
    while (!inbound.isEmpty()
        && inbound.element().dueNanos() <= world.nowNanos()
        && owner.isAwake()
        && !world.network().isCut(remote, owner.address())) {
      Packet packet = inbound.remove();
      owner.run(() -> receive(packet));
    }
  }

  private void receive(Packet packet) {
    if (closed || peer == null) {
      return;
    }
    switch (packet.kind()) {
      case OPEN -> {
        open = true;
        handler.onOpen(this);
      }
      case MESSAGE -> {
        peer.sent(packet.data().length);
        handler.onMessage(this, new WireReader(packet.data()));
      }
      case CLOSE -> fail();
    }
  }

  private void sent(int bytes) {
    unsentBytes -= bytes;
    if (congested && unsentBytes <= world.network().writableBytes() / 2) {
      congested = false;
      owner.execute(
          () -> {
            if (isWritable()) {
              handler.onWritable(this);
            }
          });
    }
  }
}
