package org.nearwatch.planner;

import java.util.Iterator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.RosterClient;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.PlanFollower;
import org.nearwatch.placement.LoadProtocol;
import org.nearwatch.placement.LoadProtocol.ToMatcher;
import org.nearwatch.placement.LoadProtocol.ToPlanner;
import org.nearwatch.placement.cost.CostCause;
import org.nearwatch.placement.meter.LoadReport;
import org.nearwatch.placement.meter.SplitOffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The planner role: feeds a {@link Planner} the plan, the roster and the matchers' reports, and
 * carries out its decisions. It keeps nothing on disk. The log accepts a change only on top of the
 * plan that it was made for, so two planners that both believe they lead cannot do harm.
 */
public final class PlannerNode implements Node {
  private static final Logger LOG = LoggerFactory.getLogger(PlannerNode.class);

  /** Small beside the second between load reports, so that each is acted on promptly. */
  private static final long ROUND_MILLIS = 200;

  /** Prices drift slowly, and each sending goes to every matcher. */
  private static final long PRICES_MILLIS = 3_000;

  /** After a longer gap between rounds, messages that have waited may be old news. */
  private static final long FROZEN_MILLIS = 2_000;

  private record Line(Address address, Redial link) {}

  private final Env env;
  private final String name;
  private final Settings settings;
  private final Planner planner;
  private final PlanFollower plans;
  private final RosterClient rosters;
  private final FeedWriter writer;
  private final SortedMap<String, Line> lines = new TreeMap<>();
  private boolean proposing;
  private long awaitedVersion;
  private long lastRoundMillis;
  private double roundSeconds;
  private long splits;
  private long merges;
  private long rebuilds;
  private long copiesAdded;

  public PlannerNode(Env env, ClusterSpec cluster, NodeSpec self) {
    this.env = env;
    name = self.name();
    settings = cluster.settings();
    planner = new Planner(cluster, name, PlannerRules.of(cluster.settings()));
    plans = new PlanFollower(env, cluster.logAddresses(), this::dialMatchers);
    rosters = new RosterClient(env, cluster);
    writer = new FeedWriter(env, cluster.logAddresses());
    lastRoundMillis = env.loop().nowMillis();
    env.loop().every(ROUND_MILLIS, this::round);
    env.loop().every(PRICES_MILLIS, this::sendPrices);
  }

  private void round() {
    long startNanos = env.loop().nowNanos();
    long now = env.loop().nowMillis();
    if (now - lastRoundMillis > FROZEN_MILLIS) {
      lines.forEach(this::startAfresh);
    }
    if (plans.isKnown() && rosters.isCurrent()) {
      Plan plan = plans.plan();
      Roster roster = rosters.roster();
      planner.observe(plan, roster, now);
      if (!proposing && plan.version() >= awaitedVersion) {
        carryOut(planner.decide(plan, roster, now));
        roundSeconds = (env.loop().nowNanos() - startNanos) / 1e9;
      }
    }
    lastRoundMillis = env.loop().nowMillis();
  }

  private void startAfresh(String matcher, Line line) {
    planner.onLost(matcher);
    line.link().redial();
  }

  private void carryOut(Planner.Decision decision) {
    for (Planner.Ask ask : decision.asks()) {
      Line line = lines.get(ask.matcher());
      if (line != null) {
        WireWriter message = LoadProtocol.message(ToMatcher.ASK);
        ask.split().write(message);
        line.link().send(message);
      }
    }
    PlanChange change = decision.change();
    if (change != null) {
      proposing = true;
      writer.propose(change, outcome -> proposed(change, outcome));
    }
  }

  /** After any other outcome the next round simply decides again, on whatever the plan then is. */
  private void proposed(PlanChange change, Outcome outcome) {
    proposing = false;
    if (!outcome.isInFeed()) {
      return;
    }
    awaitedVersion = change.base() + 1;
    for (Step step : change.steps()) {
      if (step instanceof Step.SplitGroup(int group, var into, String reason)) {
        splits++;
        LOG.info("split group {} into {}: {}", group, into.groups(), reason);
      } else if (step instanceof Step.MergeGroups(int low, int high, int merged, String reason)) {
        merges++;
        LOG.info("merge groups {} and {} into {}: {}", low, high, merged, reason);
      } else if (step instanceof Step.Rebuild(int group, int fresh, var matchers, String reason)) {
        rebuilds++;
        LOG.warn("rebuild group {} as {} on {}: {}", group, fresh, matchers, reason);
      } else if (step instanceof Step.AddCopy(int group, String matcher, String reason)) {
        copiesAdded++;
        LOG.info("copy group {} to {}: {}", group, matcher, reason);
      } else if (step instanceof Step.AddShardCopy(int shard, String store, String reason)) {
        LOG.info("copy shard {} to {}: {}", shard, store, reason);
      }
    }
  }

  private void sendPrices() {
    if (isActing()) {
      WireWriter message = LoadProtocol.message(ToMatcher.PRICES);
      planner.model().write(message);
      lines.values().stream()
          .filter(line -> line.link().isWritable())
          .forEach(line -> line.link().send(message));
    }
  }

  private void dialMatchers(Plan plan) {
    for (Iterator<Map.Entry<String, Line>> each = lines.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<String, Line> line = each.next();
      Member member = plan.members().get(line.getKey());
      if (member == null || !member.node().address().equals(line.getValue().address())) {
        planner.onLost(line.getKey());
        line.getValue().link().close();
        each.remove();
      }
    }
    for (Member member : plan.withRole(Role.MATCHER)) {
      Address address = member.node().address();
      lines.computeIfAbsent(
          member.name(),
          matcher ->
              new Line(
                  address,
                  new Redial(env, () -> address, LoadProtocol.SERVICE, new FromMatcher(matcher))));
    }
  }

  private boolean isActing() {
    return plans.plan().planner().equals(name);
  }

  @Override
  public void report(NodeStatus.Builder status) {
    status
        .ready(plans.isKnown())
        .leader(isActing())
        .position(plans.plan().position())
        .figure("groups", plans.plan().groups().size())
        .figure("expected_imbalance", planner.imbalance())
        .figure("expected_use_after_loss", planner.useAfterLoss())
        .figure("round_seconds", roundSeconds)
        .figure("splits_total", splits)
        .figure("merges_total", merges)
        .figure("rebuilds_total", rebuilds)
        .figure("copies_added_total", copiesAdded);
    for (CostCause cause : CostCause.ALL) {
      status.figure("price_" + cause.label() + "_seconds", planner.model().seconds(cause));
    }
    Long wanted = settings.overrides().get(Setting.STORE_SHARDS);
    int shards = plans.plan().shards().size();
    if (wanted != null && plans.plan().hasStore() && wanted != shards) {
      status.trouble(
          Trouble.Harm.AT_RISK,
          ("store_shards is set to %d, but the store was made with %d, and neither a restart nor a"
                  + " restore changes that: set it to %2$d")
              .formatted(wanted, shards));
    }
  }

  private final class FromMatcher implements LinkHandler {
    private final String matcher;

    FromMatcher(String matcher) {
      this.matcher = matcher;
    }

    @Override
    public void onMessage(Link link, WireReader in) {
      switch (in.oneOf(ToPlanner.values())) {
        case REPORT -> planner.onReport(matcher, LoadReport.read(in), env.loop().nowMillis());
        case OFFER -> planner.onOffer(SplitOffer.read(in));
      }
    }

    @Override
    public void onClosed(Link link) {
      planner.onHungUp(matcher);
    }
  }
}
