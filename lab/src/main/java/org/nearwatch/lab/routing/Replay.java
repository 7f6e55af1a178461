package org.nearwatch.lab.routing;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.routing.RouterNode;
import org.nearwatch.testkit.SimWorld;

/**
 * A fresh router that is played a {@link Tape}, so that it has the processor's caches to itself, as
 * on a machine of its own. What it sends is copied once and dropped.
 */
final class Replay implements Network {
  /** The thread's processor time, which leaves out the collector's threads. */
  record Timing(double seconds, double longestMessageMillis) {}

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final SimWorld world = new SimWorld(1);
  private final Map<Format, LinkHandler> dialled = new HashMap<>();
  private final Map<Format, Function<Link, LinkHandler>> acceptors = new HashMap<>();
  private final List<LinkHandler> accepted = new ArrayList<>();
  private final Sink sink = new Sink();
  private final RouterNode router;

  Replay() {
    NodeSpec self = RoutedFleet.spec("router", Role.ROUTER);
    Env env = world.node(self.address()).boot();
    ClusterSpec cluster = new ClusterSpec(List.of(RoutedFleet.LOG, self), Settings.DEFAULTS);
    router = new RouterNode(new Env(env.loop(), this, env.disk()), cluster, self);
  }

  RouterNode router() {
    return router;
  }

  Timing play(List<Tape.Message> messages) {
    long start = THREADS.getCurrentThreadCpuTime();
    long previous = start;
    long longest = 0;
    for (Tape.Message message : messages) {
      handlerOf(message).onMessage(sink, new WireReader(message.bytes()));
      world.runFor(0);
      long now = THREADS.getCurrentThreadCpuTime();
      longest = Math.max(longest, now - previous);
      previous = now;
    }
    return new Timing((previous - start) / 1e9, longest / 1e6);
  }

  private LinkHandler handlerOf(Tape.Message message) {
    if (message.link() == Tape.DIALLED) {
      return Objects.requireNonNull(dialled.get(message.service()));
    }
    // In the original order, on which the choice of newcomers to follow depends.
    while (accepted.size() <= message.link()) {
      accepted.add(Objects.requireNonNull(acceptors.get(message.service())).apply(sink));
    }
    return accepted.get(message.link());
  }

  @Override
  public Link connect(Address address, Format service, LinkHandler handler) {
    dialled.put(service, handler);
    return sink;
  }

  @Override
  public void serve(Format service, Function<Link, LinkHandler> acceptor) {
    acceptors.put(service, acceptor);
  }

  private static final class Sink implements Link {
    private final WireWriter copy = new WireWriter();

    @Override
    public void send(byte[] data, int from, int length) {
      copy.clear().raw(data, from, length);
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void close() {}
  }
}
