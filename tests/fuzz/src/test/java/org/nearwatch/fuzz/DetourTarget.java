package org.nearwatch.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.log.LogNode;
import org.nearwatch.log.ModelConsensus;
import org.nearwatch.testkit.SimWorld;

/** A log node as writers ask it for detours, and as the node at their far end answers. */
final class DetourTarget implements Target {
  private static final NodeSpec SELF = Stage.NODES.getFirst();
  private static final Address FAR = Stage.NODES.get(1).address();
  private static final ClusterSpec CLUSTER =
      new ClusterSpec(
          List.of(
              SELF,
              new NodeSpec("far", Role.LOG, "far", FAR, 0),
              new NodeSpec("third", Role.LOG, "third", new Address("third", 1), 0)),
          Settings.DEFAULTS.with(Setting.RETRY_WINDOW_POSITIONS, 1000));

  @Override
  public List<byte[]> seeds() {
    WireWriter far = new WireWriter().string(FAR.toString());
    byte[] passed = {1, 0};
    byte[] closing = {};
    return List.of(
        Parts.join(List.of(ask(far.toBytes()), ask(passed), answer(passed), ask(closing))),
        Parts.join(List.of(ask(far.toBytes()), answer(closing), ask(passed))));
  }

  @Override
  public void run(byte[] input) {
    SimWorld world = new SimWorld(1);
    Env env = world.node(SELF.address()).boot();
    Puppets puppets = new Puppets(env.loop(), new Tally());
    Env fenced = env.with(new Fence(puppets));
    var _ =
        new LogNode(
            fenced, CLUSTER, SELF, new ModelConsensus(world, 3).factory(env, SELF.address()));
    for (byte[] part : Parts.split(input, 1)) {
      Cue cue = Cue.read(part);
      world.runFor(cue.waitMillis() % 2);
      puppets.play(cue);
    }
  }

  private static byte[] ask(byte[] message) {
    return new Cue(1, "feed-detour", Cue.CALLER, message).toBytes();
  }

  private static byte[] answer(byte[] message) {
    return new Cue(1, "feed-write", 1, message).toBytes();
  }

  /** No input may make the node dial anything but another log node. */
  private record Fence(Network network) implements Network {
    @Override
    public Link connect(Address address, Format service, LinkHandler handler) {
      assertThat(address).isIn(CLUSTER.logAddresses()).isNotEqualTo(SELF.address());
      return network.connect(address, service, handler);
    }

    @Override
    public void serve(Format service, Function<Link, LinkHandler> acceptor) {
      network.serve(service, acceptor);
    }
  }
}
