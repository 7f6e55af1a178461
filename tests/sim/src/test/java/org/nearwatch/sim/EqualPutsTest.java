package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.storage.Stored;

/** A post that was put after a leap can be told from one that has only come back. */
class EqualPutsTest {
  private static final byte[] ID = {'1'};
  private static final Write PUT = Write.draft(ID, Bazaar.lamp(1).record(), null, ID);

  private final Bazaar bazaar = new Bazaar();

  @Test
  void onlyTheFirstEqualPutAfterALeapLeavesATrace() {
    bazaar.write(PUT);
    bazaar.write(PUT);
    Stored before = live();
    assertThat(before.renewedAt()).isZero();
    bazaar.cluster.log.consensus().leap();
    bazaar.heal();
    assertThat(live().renewedAt()).isZero();

    long note = bazaar.write(PUT);
    bazaar.write(PUT);

    Stored after = live();
    assertThat(after.renewedAt()).isEqualTo(note - 1);
    assertThat(after.position()).isEqualTo(before.position());
    assertThat(after.record()).isEqualTo(before.record());
  }

  private Stored live() {
    List<Object> answers = new ArrayList<>();
    bazaar.cluster.call(
        bazaar.gateway, node -> node.livePost(ID, GatewayNode.NEWEST, answers::add, answers::add));
    bazaar.await("the post", () -> !answers.isEmpty());
    return (Stored) answers.getFirst();
  }
}
