package org.nearwatch.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.feed.Write;
import org.nearwatch.log.Samples;
import org.nearwatch.log.SimLog;
import org.nearwatch.testkit.SimWorld;

class LateWritesTest {
  private static final byte[] NAME = "a".getBytes(UTF_8);

  private final SimWorld world = new SimWorld(1);
  private final SimLog log = new SimLog(world, window(1000));
  private final LateWrites late = new LateWrites(log.writer(), () -> Plan.EMPTY);
  private int batches;

  LateWritesTest() {
    log.awaitReady();
  }

  @Test
  void outsideATrialEveryWriteThatCanBeDoubledMustBeDated() {
    long end = write(3);
    for (Write write :
        List.of(
            Samples.post("b"), Samples.subscribe("k", 0), Write.keylessDraft(NAME, null, NAME))) {
      assertThat(late.refusalOfUndated(List.of(write)))
          .extracting(Problem::status, Problem::position)
          .containsExactly(428, end);
    }
  }

  @Test
  void aPutOrWithdrawalWithAKeyMustBeDated() {
    late.allowTrial();
    long end = write(3);
    for (byte[] post : new byte[][] {Samples.postRecord("new"), null}) {
      Write keyed = Write.draft(NAME, post, NAME, NAME);
      Problem refusal = late.refusalOfUndated(List.of(Samples.post("b"), keyed));

      assertThat(refusal).extracting(Problem::status, Problem::position).containsExactly(428, end);
      assertThat(refusal.detail()).contains("`Nearwatch-Seen: " + end + "`");
      assertThat(late.refusalOfUndated(List.of(Write.draft(NAME, post, null, NAME)))).isNull();
    }
    assertThat(late.refusalOfUndated(List.of(Samples.post("b"), Samples.subscribe("k", 0))))
        .isNull();
  }

  @Test
  void aWiderWindowAdmitsNoTryThatTheNarrowOneForgot() {
    long forgotten = write(1);
    long recent = write(1500);
    for (NodeSpec node : log.specs()) {
      world.node(node.address()).kill();
      log.start(node, window(100_000));
      log.awaitReady();
    }
    write(1);
    assertThat(late.refusal(0, forgotten)).extracting(Problem::status).isEqualTo(412);
    assertThat(late.refusal(0, recent)).isNull();

    long later = write(5000);
    write(3000);
    assertThat(late.refusal(0, forgotten)).extracting(Problem::status).isEqualTo(412);
    assertThat(late.refusal(0, later)).as("the window grows with what it holds").isNull();
  }

  /** Gives the feed's end, once that is some seconds old. */
  private long write(int posts) {
    long end = log.append(Samples.posts(batches++ + " ", posts)).getLast().position();
    world.runFor(5000);
    return end;
  }

  private static Settings window(int positions) {
    return Settings.DEFAULTS.with(Setting.RETRY_WINDOW_POSITIONS, positions);
  }
}
