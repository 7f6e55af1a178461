package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.RosterClient;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.feed.PlanFollower;
import org.nearwatch.testkit.SimWorld;

/** What a wide cluster costs the log nodes. */
class CrowdTest {
  private static final String PLAN_BYTES = "feed_plan_sent_bytes_total";
  private static final String ROSTER_BYTES = "roster_sent_bytes_total";

  private final SimWorld world = new SimWorld(5);
  private final SimLog log = new SimLog(world, Settings.DEFAULTS);
  private final NodeSpec leader = log.awaitReady();
  private final Env client = world.node(new Address("client", 1)).boot();
  private final Crowd crowd = new Crowd(200, 2000);

  @Test
  void theRosterHasEveryFigureThoughTheLeaderSendsNone() {
    crowd.startReporting(client, log.spec());
    RosterClient asker = new RosterClient(client, log.spec());
    world.runFor(3000);
    double before = log.figure(leader, ROSTER_BYTES);
    world.runFor(5000);

    // Each of a matcher's 20 copies takes two bytes each for its id, its heap and its disk.
    assertThat((log.figure(leader, ROSTER_BYTES) - before) / 10 / 200).isLessThan(80 + 20 * 6);
    Roster roster = asker.roster();
    assertThat(roster.sightings().values()).hasSize(203).allMatch(Roster.Sighting::up);
    NodeStatus status = roster.get("matcher-7").status();
    double reportedAt = status.figures().get("figure_24_total");
    assertThat(reportedAt).isBetween(status.position() - 1000.0, (double) status.position());
    assertThat(status.figures()).hasSize(40).containsEntry("figure_10_total", reportedAt / 7);
  }

  @Test
  void aFollowerThatLosesItsLogNodeGetsOnlyTheChangesThatItMissed() {
    log.propose(crowd.firstPlan());
    List<Long> versions = new ArrayList<>();
    var _ = new PlanFollower(client, log.addresses(), plan -> versions.add(plan.version()));
    world.await("the plan", 5000, () -> versions.contains(1L));
    NodeSpec source =
        log.specs().stream().filter(n -> log.figure(n, "feed_plan_followers") > 0).findAny().get();
    double before = planBytes();
    world.node(source.address()).kill();
    log.propose(new PlanChange(1, List.of(new Step.SetPaused(true))));
    crowd.follow(client, log.addresses(), 30, 1);
    log.propose(new PlanChange(2, List.of(new Step.SetPaused(false))));
    world.runFor(2000);

    assertThat(versions).containsExactly(1L, 2L, 3L);
    assertThat(planBytes() - before).isLessThan(10_000);
  }

  @Test
  void wholePlansLeaveAtASetPaceAndThoseWhoWaitDoNotGiveUp() {
    log.propose(new Crowd(1000, 10_000).firstPlan());
    List<Address> one = List.of(leader.address());
    crowd.follow(client, one, 200, -1);
    world.runFor(200);
    PlanFollower last = new PlanFollower(client, one, _ -> {});
    double before = planBytes();
    world.runFor(2000);

    assertThat(planBytes() - before).isLessThan(2200.0 * PlanServer.WHOLE_BYTES_A_MILLI);
    assertThat(last.isKnown()).isFalse();
    world.await("the plan", 5000, last::isKnown);
    assertThat(last.plan().groups()).hasSize(10_000);
  }

  private double planBytes() {
    return log.specs().stream().mapToDouble(node -> log.figure(node, PLAN_BYTES)).sum();
  }
}
