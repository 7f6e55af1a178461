package org.nearwatch.replica;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Offers the copies that the plan no longer gives to this node to their holders.
 *
 * <p>The plan alone is no ground for dropping one: it may be stale, and its holders may have lost
 * their disks since. A holder that has the copy, live and durable, says so; one that lacks it
 * learns where to fetch it.
 */
public final class Handover {
  /** Hears that a holder has a group, or a shard. */
  public interface Listener {
    /** The answer holds only while the plan is still of the version that the offer named. */
    void onSafeElsewhere(int group, long planVersion);

    /** The same, for all but what a holder has {@linkplain Lender.Holdings#lacks said} it lacks. */
    default void onSafeElsewhereBut(byte[] lacking, int shard, long planVersion) {}
  }

  private final Env env;
  private final NodeSpec self;
  private final Listener listener;

  /** The holders that have yet to answer. A link that stays silent closes by itself. */
  private final Set<String> asked = new HashSet<>();

  public Handover(Env env, NodeSpec self, Listener listener) {
    this.env = env;
    this.self = self;
    this.listener = listener;
  }

  /** Asks once. Call it again for as long as there are spare copies, each with its holders. */
  public void offer(Plan plan, Map<Integer, List<String>> spares) {
    SortedMap<String, List<Integer>> byHolder = new TreeMap<>();
    for (Map.Entry<Integer, List<String>> spare : new TreeMap<>(spares).entrySet()) {
      for (String holder : spare.getValue()) {
        byHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(spare.getKey());
      }
    }
    byHolder.forEach(
        (holder, groups) -> {
          Member member = plan.members().get(holder);
          if (member != null && asked.add(holder)) {
            Offer offer = new Offer(holder, plan.version(), groups);
            env.network().connect(member.node().address(), Message.SERVICE, offer);
          }
        });
  }

  private final class Offer implements LinkHandler {
    private final String holder;
    private final long planVersion;
    private final List<Integer> groups;

    Offer(String holder, long planVersion, List<Integer> groups) {
      this.holder = holder;
      this.planVersion = planVersion;
      this.groups = groups;
    }

    @Override
    public void onOpen(Link link) {
      WireWriter message = Message.OFFER.start();
      self.write(message);
      link.send(message.varint(planVersion).list(groups, (group, out) -> out.varint(group)));
    }

    @Override
    public void onMessage(Link link, WireReader in) {
      if (Message.read(in) != Message.SAFE) {
        throw new MalformedException("an offer got no answer of its kind");
      }
      List<Integer> safe = in.list(WireReader::varint);
      Map<Integer, byte[]> lacking = new TreeMap<>();
      while (in.hasMore()) {
        lacking.put(in.varint(), in.bytes());
      }
      link.close();
      onClosed(link);
      lacking.keySet().retainAll(groups);
      lacking.forEach((shard, what) -> listener.onSafeElsewhereBut(what, shard, planVersion));
      groups.stream()
          .filter(safe::contains)
          .forEach(group -> listener.onSafeElsewhere(group, planVersion));
    }

    @Override
    public void onClosed(Link link) {
      asked.remove(holder);
    }
  }
}
