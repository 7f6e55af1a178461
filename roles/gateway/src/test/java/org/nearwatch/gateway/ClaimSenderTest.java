package org.nearwatch.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.TimeOfDay;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.SourceClaim;
import org.nearwatch.feed.SourceId;
import org.nearwatch.feed.Write;
import org.nearwatch.feed.WriteProtocol;
import org.nearwatch.gateway.json.SourceJson;
import org.nearwatch.log.Samples;
import org.nearwatch.log.SimLog;
import org.nearwatch.testkit.SimWorld;

class ClaimSenderTest {
  private final SimWorld world = new SimWorld(1);
  private final SimLog log = new SimLog(world, Settings.DEFAULTS);
  private Plan plan = Plan.EMPTY;

  @Test
  void aLooksPositionPassesNoClaimThatItsEpochLacks() {
    log.witness((_, next) -> plan = next);
    log.awaitReady();
    log.propose(Samples.firstPlan());
    var raise = new PlanChange(1, List.of(new Step.SetLevel(WriteProtocol.FENCE_LEVEL)));
    long before = log.propose(raise).position();
    var env = world.node(new Address("gateway", 1)).boot();
    var sender =
        new ClaimSender(
            new FeedWriter(env, log.addresses()), () -> plan, new TimeOfDay(env.loop()));
    assertThat(sender.time()).as("the time, before any host is heard").isNull();
    SourceId source = SourceJson.source("load");
    List<Long> told = new ArrayList<>();

    sender.send(
        new Write(SourceClaim.lookAt(source).toRecord(), null),
        (look, position) -> told.addAll(List.of(look.position(), position)));
    sender.send(
        SourceJson.claim(source, "{}".getBytes(UTF_8), 2),
        (claim, _) -> told.add(claim.position()));
    world.await("both answers", 10_000, () -> told.size() == 3);

    assertThat(told).containsExactly(0L, before, before + 1);
  }
}
