package org.nearwatch.gateway;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.alerts.index.OutputSample;
import org.nearwatch.alerts.index.PostSampler;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.RoleHeap;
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
 * everything be kept from delaying the others'.
 *
 * <p>As in a {@link RoomGate}, each gateway takes an equal share of what is left, and charges that
 * with its own searches until the store nodes' estimates have them. A broad search goes by the
 * present estimate. Any other goes by what has lasted, since an import is no reason to refuse it.
 * See journal/alert-output.md.
 */
final class AlertOutputGate {
  /** Store nodes begin an estimate every 5 s, which takes a moment and must then be heard of. */
  private static final long CHARGED_MILLIS = 10_000;

  private static final long LASTING_MILLIS = 300_000;

  /** Of the limit, so that broad searches cannot take all of the others' room. */
  private static final double NARROW_CEILING = 1.2;

  /** What each of the last seconds had. */
  private static final class Window {
    private final NavigableMap<Long, Double> bySecond = new TreeMap<>();
    private final long millis;

    Window(long millis) {
      this.millis = millis;
    }

    void note(long nowMillis, double output, BinaryOperator<Double> combine) {
      bySecond.headMap((nowMillis - millis) / 1000).clear();
      bySecond.merge(nowMillis / 1000, output, combine);
    }

    DoubleStream values() {
      return bySecond.values().stream().mapToDouble(each -> each);
    }
  }

  private final Loop loop;
  private final long limit;
  private final PostSampler sampler;
  private final Window broadCharges = new Window(CHARGED_MILLIS);
  private final Window narrowCharges = new Window(LASTING_MILLIS);
  private final Window estimates = new Window(LASTING_MILLIS);
  private OutputSample sample;
  private double estimated;
  private double broadRoom;
  private double narrowRoom;
  private int gateways = 1;
  private long refusals;
  private long reviewedAtMillis;

  /** The charges' clock. It stands still while no store node gives an estimate. */
  private long heardMillis;

  AlertOutputGate(Env env, ClusterSpec cluster) {
    loop = env.loop();
    limit = cluster.settings().get(Setting.ALERT_OUTPUT_LIMIT);
    sampler = new PostSampler(env, cluster.logAddresses(), RoleHeap.bytes(Role.GATEWAY));
    sample = sampler.sample();
    reviewedAtMillis = loop.nowMillis();
    estimates.note(loop.nowMillis(), 0, Math::min);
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
    estimates.note(loop.nowMillis(), estimated, Math::min);
    heardMillis += stores.isEmpty() ? 0 : loop.nowMillis() - reviewedAtMillis;
    reviewedAtMillis = loop.nowMillis();
    charge(0, 0);
    broadRoom = (limit - estimated) / gateways - broadCharges.values().sum();
    double lasting = estimates.values().min().orElseThrow();
    narrowRoom = (NARROW_CEILING * limit - lasting) / gateways - narrowCharges.values().sum();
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
    double broad = 0;
    double narrow = 0;
    for (byte[] search : searches) {
      OutputSample.Price price = sample.priceOf(search);
      broad += price.isBroad() ? price.output() : 0;
      narrow += price.isBroad() ? 0 : price.output();
      if (broad > Math.max(0, broadRoom)) {
        return refuse(broad, broadRoom, "narrow them");
      } else if (narrow > narrowRoom) {
        return refuse(narrow, narrowRoom, "raise that, or pause searches");
      }
    }
    charge(broad, narrow);
    return null;
  }

  private void charge(double broad, double narrow) {
    broadCharges.note(heardMillis, broad, Double::sum);
    narrowCharges.note(heardMillis, narrow, Double::sum);
    broadRoom -= broad;
    narrowRoom -= narrow;
  }

  private RoomGate.Refusal refuse(double output, double room, String remedy) {
    refusals++;
    return new RoomGate.Refusal(
        ("by the recent posts that they match, these searches would add %.0f or more alerts a"
                + " second, and this gateway's share of alert_output_limit has room for %.0f;"
                + " %s. Nothing was stored")
            .formatted(output, Math.max(0, room), remedy),
        null);
  }

  void report(NodeStatus.Builder status) {
    status.figure("alert_output_refusals_total", refusals);
  }
}
