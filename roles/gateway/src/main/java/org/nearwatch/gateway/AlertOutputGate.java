package org.nearwatch.gateway;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.alerts.index.OutputSample;
import org.nearwatch.alerts.index.PostSampler;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Revision;
import org.nearwatch.feed.Write;

/**
 * Refuses searches whose alerts would take the cluster past {@link Setting#ALERT_OUTPUT_LIMIT}. No
 * alert may be dropped, and all share their readers, so only here can a search that matches
 * everything be kept from delaying the others'. One that is not broad has no price.
 *
 * <p>As in a {@link RoomGate}, each gateway takes an equal share of what is left, and charges that
 * with its own searches until the store nodes' estimates have them.
 */
final class AlertOutputGate {
  /** Store nodes begin an estimate every 5 s, which takes a moment and must then be heard of. */
  private static final long CHARGED_MILLIS = 10_000;

  private record Charge(long atMillis, double output) {}

  private final Loop loop;
  private final long limit;
  private final PostSampler sampler;
  private final ArrayDeque<Charge> charges = new ArrayDeque<>();
  private OutputSample sample;
  private double charged;
  private double estimated;
  private int gateways = 1;
  private long refusals;

  AlertOutputGate(Env env, ClusterSpec cluster) {
    loop = env.loop();
    limit = cluster.settings().get(Setting.ALERT_OUTPUT_LIMIT);
    sampler = new PostSampler(env, cluster.logAddresses());
    sample = sampler.sample();
  }

  /** To be called a few times a second. */
  void review(Plan plan, Roster roster) {
    gateways = Math.max(1, plan.withRole(Role.GATEWAY).size());
    List<NodeStatus> stores =
        roster.sightings().values().stream()
            .filter(each -> each.up() && each.status().says(Signal.ALERT_OUTPUT))
            .map(Roster.Sighting::status)
            .toList();
    estimated =
        stores.stream()
            .mapToDouble(each -> each.get(Signal.ALERT_OUTPUT))
            .average()
            .orElse(estimated);
    while (!charges.isEmpty() && loop.nowMillis() - charges.element().atMillis > CHARGED_MILLIS) {
      charged -= charges.remove().output;
    }
    if (stores.stream().anyMatch(each -> each.get(Signal.ALERTING) > 0)) {
      resample();
    }
  }

  private void resample() {
    sample = sampler.review() ? sampler.sample() : sample;
  }

  /** Charges for the searches among some writes, or else says why they may not be stored. */
  RoomGate.@Nullable Refusal admit(List<Write> writes) {
    List<byte[]> searches =
        writes.stream()
            .map(Write::subject)
            .filter(each -> Revision.hasSearch(each) && Revision.alerts(each))
            .toList();
    if (searches.isEmpty()) {
      return null;
    }
    resample();
    double share = (limit - estimated) / gateways - charged;
    double output = 0;
    for (byte[] search : searches) {
      output += sample.outputIfBroad(search);
      if (output > Math.max(0, share)) {
        refusals++;
        return new RoomGate.Refusal(
            ("these searches match so many recent posts that they would add %.0f or more alerts a"
                    + " second, and this gateway's share of alert_output_limit has room for %.0f;"
                    + " narrow them. Nothing was stored")
                .formatted(output, Math.max(0, share)),
            null);
      }
    }
    if (output > 0) {
      charges.add(new Charge(loop.nowMillis(), output));
      charged += output;
    }
    return null;
  }

  void report(NodeStatus.Builder status) {
    status.figure("alert_output_refusals_total", refusals);
  }
}
