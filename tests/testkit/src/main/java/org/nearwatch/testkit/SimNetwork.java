package org.nearwatch.testkit;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Services;
import org.nearwatch.core.wire.Format;

/** Links with seeded delays. A cut holds messages back, as TCP would, until the link times out. */
public final class SimNetwork {
  private static final long SWEEP_MILLIS = 500;

  private record Path(Address from, Address to) {}

  /** Sees each message as it is sent, and gives what arrives in its place. */
  public interface Tap {
    byte[] pass(Address from, Address to, byte[] message);
  }

  private final SimWorld world;
  private final Map<String, Supplier<Tap>> taps = new HashMap<>();
  private final Set<Path> cuts = new HashSet<>();
  private final Map<Path, Long> extraNanos = new HashMap<>();
  private final Set<SimLink> links = new LinkedHashSet<>();
  private int writableBytes = Link.WRITABLE_BYTES;
  private long slowestNanos = 2 * SimWorld.MILLIS;

  SimNetwork(SimWorld world) {
    this.world = world;
    world.after(SWEEP_MILLIS, this::sweep);
  }

  /** Each message takes up to this long. */
  public void setSlowestMillis(long millis) {
    slowestNanos = millis * SimWorld.MILLIS;
  }

  /** Each later message from one node to the other takes so much longer. */
  public void delayOneWay(Address from, Address to, long millis) {
    extraNanos.put(new Path(from, to), millis * SimWorld.MILLIS);
  }

  long extraNanos(Address from, Address to) {
    return extraNanos.isEmpty() ? 0 : extraNanos.getOrDefault(new Path(from, to), 0L);
  }

  /** Makes links congested sooner, so that little traffic meets what much would. */
  public void setWritableBytes(int bytes) {
    writableBytes = bytes;
  }

  int writableBytes() {
    return writableBytes;
  }

  /** Puts a tap on each later link of a service. One tap sees both directions of its link. */
  public void tap(String service, Supplier<Tap> forEachLink) {
    taps.put(service, forEachLink);
  }

  /** Stops what {@code from} sends to {@code to}. */
  public void cutOneWay(Address from, Address to) {
    cuts.add(new Path(from, to));
  }

  public void cut(Address a, Address b) {
    cutOneWay(a, b);
    cutOneWay(b, a);
  }

  public void healOneWay(Address from, Address to) {
    cuts.remove(new Path(from, to));
    retryAll();
  }

  public void heal() {
    cuts.clear();
    retryAll();
  }

  /** Breaks every link of a node at once, losing what was in flight. */
  public void resetLinks(Address address) {
    for (SimLink link : List.copyOf(links)) {
      if (link.touches(address)) {
        link.fail();
      }
    }
  }

  public boolean isCut(Address from, Address to) {
    return !cuts.isEmpty() && cuts.contains(new Path(from, to));
  }

  long delayNanos() {
    return 50_000 + world.random().nextLong(slowestNanos + 1);
  }

  Link connect(SimProcess caller, Address address, Format service, LinkHandler handler) {
    SimLink link = new SimLink(world, caller, address);
    link.listen(handler);
    links.add(link);
    world.afterNanos(delayNanos(), () -> knock(link, caller, address, service));
    return link;
  }

  private void knock(SimLink link, SimProcess caller, Address address, Format service) {
    if (!links.contains(link)) {
      return;
    }
    SimNode node = world.find(address);
    SimProcess callee = node == null ? null : node.process();
    if (isCut(caller.address(), address)
        || isCut(address, caller.address())
        || (callee != null && !callee.isAwake())) {
      world.after(200, () -> knock(link, caller, address, service));
      return;
    }
    Services.Served served = callee == null ? null : callee.served(service.name());
    OptionalInt version =
        served == null
            ? OptionalInt.empty()
            : served.format().agree(service.oldest(), service.version());
    if (callee == null || served == null || version.isEmpty()) {
      link.fail();
      return;
    }
    SimLink accepted = new SimLink(world, callee, caller.address());
    links.add(accepted);
    Supplier<Tap> tap = taps.get(service.name());
    link.join(accepted, version.getAsInt(), tap == null ? null : tap.get());
    callee.run(() -> accepted.accept(served.acceptor()));
  }

  void forget(SimLink link) {
    links.remove(link);
  }

  void ended(SimProcess process, boolean closesLinks) {
    for (SimLink link : List.copyOf(links)) {
      if (link.belongsTo(process)) {
        link.abandon(closesLinks);
      }
    }
  }

  void retryAll() {
    List.copyOf(links).forEach(SimLink::poll);
  }

  private void sweep() {
    for (SimLink link : List.copyOf(links)) {
      link.checkSilence();
    }
    world.after(SWEEP_MILLIS, this::sweep);
  }
}
