package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.feed.Outcome.Status.DUPLICATE;
import static org.nearwatch.feed.Outcome.Status.OUTDATED;
import static org.nearwatch.feed.Outcome.Status.STORED;
import static org.nearwatch.feed.Outcome.Status.UNKNOWN;
import static org.nearwatch.log.Samples.post;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.feed.WriteProtocol;
import org.nearwatch.testkit.SimWorld;

/** The log takes a write only at the format level that it was prepared for. */
class LevelsTest {
  private static final int NEW = WriteProtocol.NAMING_LEVEL;
  private static final int OLD = NEW - 1;

  private final SimWorld world = new SimWorld(1);
  private final SimLog log = new SimLog(world, Settings.DEFAULTS);
  private final NodeSpec leader = log.awaitReady();

  LevelsTest() {
    log.propose(new PlanChange(0, List.of(new Step.SetLevel(OLD))));
  }

  @Test
  void afterTheFinalizeAnOldWriteIsTurnedAwayUnlessItIsARetry() {
    assertThat(statuses(post("early").preparedFor(OLD))).containsExactly(STORED);
    log.propose(finalizing());

    assertThat(statuses(post("early").preparedFor(OLD), post("late").preparedFor(OLD), post("b")))
        .containsExactly(DUPLICATE, OUTDATED, OUTDATED);
    assertThat(statuses(post("late").preparedFor(NEW), post("b"))).containsOnly(STORED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 6, 12})
  void soIsOneThatTheLeaderTookBeforeItHadAppliedTheFinalize(int afterMillis) {
    List<Outcome> outcomes = new ArrayList<>();
    log.writer().propose(finalizing(), _ -> {});
    world.runFor(afterMillis);
    log.writer().append(List.of(post("late").preparedFor(OLD)), outcomes::addAll);
    world.await("the answer", 5000, () -> !outcomes.isEmpty());

    assertThat(outcomes.getFirst().status()).isEqualTo(OUTDATED);
  }

  @Test
  void aWriteOfALevelThatTheLogLacksIsNotStored() {
    assertThat(statuses(post("a").preparedFor(NEW))).containsExactly(UNKNOWN);
    assertThat(log.node(leader).position()).isEqualTo(1);
  }

  @Test
  void aPostFromAReleaseThatNamesNoLevelIsOld() {
    sendAsTheLastRelease(post("early"));
    assertThat(log.node(leader).position()).isEqualTo(2);
    log.propose(finalizing());

    sendAsTheLastRelease(post("late"));
    assertThat(log.node(leader).position()).isEqualTo(3);
  }

  private void sendAsTheLastRelease(Write write) {
    WireWriter request = new WireWriter().varint(0).varint(1);
    request.i64(write.key()).i64(write.check()).i64(write.digest()).bytes(write.record());
    world
        .node(new Address("gateway-" + write.key(), 1))
        .boot()
        .network()
        .connect(
            leader.address(),
            WriteProtocol.SERVICE.at(OLD),
            new LinkHandler() {
              @Override
              public void onOpen(Link link) {
                link.send(request);
              }

              @Override
              public void onMessage(Link link, WireReader in) {}

              @Override
              public void onClosed(Link link) {}
            });
    world.runFor(500);
  }

  private static PlanChange finalizing() {
    return new PlanChange(1, List.of(new Step.SetLevel(NEW)));
  }

  private List<Outcome.Status> statuses(Write... writes) {
    return log.append(List.of(writes)).stream().map(Outcome::status).toList();
  }
}
