package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.nearwatch.routing.RouteTap.skipNumbers;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.delivery.DeliveryProtocol;
import org.nearwatch.delivery.Parcels;
import org.nearwatch.log.SimLog;
import org.nearwatch.routing.RouteTap;
import org.nearwatch.testkit.SimNetwork;

/**
 * Bugs planted from outside, on the disks and the links, each as the code would behave if it had
 * that bug. The messages stay well formed, so only the promises can tell.
 */
final class PlantedBugs {
  private PlantedBugs() {}

  /** No node of the role syncs anything. */
  static void skipSyncs(Simulation simulation, Role role) {
    for (NodeSpec node : simulation.cluster.all(role)) {
      simulation.cluster.machine(node).disk().setSkipsSyncs(true);
    }
  }

  /** Two log nodes miss the same entry, so they vouch for each other and outvote the sound one. */
  static void forkTwoLogNodes(Simulation simulation) {
    SimLog log = simulation.cluster.log;
    simulation.world.after(
        2000, () -> log.addresses().subList(0, 2).forEach(log.consensus()::hideNextWrites));
  }

  /** Matchers narrow each box to its middle half, as if results had come that are yet to come. */
  static void narrowEarly(Simulation simulation) {
    RouteTap.plant(
        simulation.world,
        () ->
            new RouteTap() {
              @Override
              protected long narrowed(long box) {
                int height = Box.height(box);
                return Box.of(
                    Box.south(box) + height / 4, height / 2, Box.west(box), Box.width(box));
              }
            });
  }

  /** A copy that takes over from a snapshot misses the posts made while it was on its way. */
  static void loseHandOvers(Simulation simulation) {
    RouteTap.plant(simulation.world, () -> new HandOverLoss(simulation.feed));
  }

  private static final class HandOverLoss extends RouteTap {
    private final Feed feed;
    private final Map<Integer, Long> lostThroughByGroup = new HashMap<>();

    HandOverLoss(Feed feed) {
      this.feed = feed;
    }

    @Override
    protected void opens(String matcher, int id) {
      Group group = feed.plan().groups().get(id);
      Group.Holder holder = group == null ? null : group.holder(matcher);
      if (holder != null && holder.since() > group.bornAt()) {
        lostThroughByGroup.put(id, feed.end());
      }
    }

    @Override
    protected boolean losesPosts(int group, long end) {
      return end <= lostThroughByGroup.getOrDefault(group, 0L);
    }
  }

  /** A copy that is fed from a later summary takes itself for exact, and goes on answering. */
  static void ignoreInexactness(Simulation simulation) {
    RouteTap.plant(
        simulation.world,
        () ->
            new RouteTap() {
              @Override
              protected long inexactFor(long positions) {
                return 0;
              }
            });
  }

  /** A summary leaves out its phrases, so a router knows only those subscribed since. */
  static void forgetPhrases(Simulation simulation) {
    RouteTap.plant(
        simulation.world,
        () ->
            new RouteTap() {
              @Override
              protected byte[] phrase(byte[] phrase) {
                return "never posted".getBytes(UTF_8);
              }
            });
  }

  /** Matchers answer each watch once, and then report new positions but not the changes. */
  static void claimFalseProgress(Simulation simulation) {
    simulation.world.network().tap("nearwatch-delivery", ChangeLoss::new);
  }

  private static final class ChangeLoss implements SimNetwork.Tap {
    private final Set<List<Long>> answered = new HashSet<>();

    @Override
    public byte[] pass(Address from, Address to, byte[] message) {
      if (!isMatcher(from)) {
        return message;
      }
      WireWriter out = new WireWriter();
      Parcels.unpack(
          new WireReader(message), (channel, in) -> out.varint(channel).bytes(spoil(channel, in)));
      return out.toBytes();
    }

    private byte[] spoil(long channel, WireReader in) {
      // Later entries refer to the bodies of earlier ones, so a change is kept, under no one's id.
      byte[] frame = in.array();
      WireWriter out = new WireWriter();
      while (in.hasMore()
          && frame[in.offset()] != DeliveryProtocol.COPIES
          && frame[in.offset()] != DeliveryProtocol.POSITIONS) {
        int kind = in.u8();
        if (kind == DeliveryProtocol.MARK) {
          out.u8(kind);
          continue;
        }
        long first = in.varlong();
        boolean isResult = kind == DeliveryProtocol.RESULT || kind == DeliveryProtocol.GAINED;
        out.u8(kind).varint(isResult && !answered.add(List.of(channel, first)) ? 0 : first);
        int rest = in.offset();
        skipRestOfEntry(in, kind);
        out.raw(frame, rest, in.offset() - rest);
      }
      return out.raw(frame, in.offset(), in.remaining()).toBytes();
    }

    private static void skipRestOfEntry(WireReader in, int kind) {
      if (kind == DeliveryProtocol.CUT) {
        skipNumbers(in, 2);
      } else if (kind == DeliveryProtocol.RESULT
          || kind == DeliveryProtocol.GAINED
          || kind == DeliveryProtocol.FOUND) {
        in.skip(kind == DeliveryProtocol.FOUND ? in.varint() : 0);
        int count = in.u8();
        skipNumbers(in, kind == DeliveryProtocol.GAINED ? 0 : count);
        for (int bodies = Integer.bitCount(in.varint()); bodies > 0; bodies--) {
          if (in.varint() == 0) {
            skipNumbers(in, 1);
            in.skip(in.varint());
          }
        }
      }
    }
  }

  private static boolean isMatcher(Address address) {
    return address.host().startsWith(Role.MATCHER.label());
  }
}
