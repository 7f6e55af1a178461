package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.delivery.ReadOutcome;

/** A matcher reports and matches as ever, but its copies are of no use to any gateway. */
class UnreachedMatcherTest extends FourMatchers {
  private List<Address> unanswered = List.of();

  /** The simulated network does not report calls in vain, as the real one does. */
  @Override
  Node reporting(NodeSpec self, Node node, Env env) {
    return self.role() == Role.GATEWAY
        ? status -> node.report(status.unanswered(unanswered))
        : node;
  }

  @Test
  void itsGroupsGetCopiesThatGatewaysReach() {
    add("other-gateway", Role.GATEWAY);
    begin(Settings.DEFAULTS);
    String unreached = holders().getFirst();

    cluster
        .withRole(Role.GATEWAY)
        .forEach(each -> world.network().cut(each.address(), address(unreached)));
    unanswered = List.of(address(unreached));
    world.runFor(LIMIT_MILLIS);

    assertThat(problems()).containsPattern(unreached + " at \\S+ is up, but out of reach of");
    assertThat(read(first)).isInstanceOf(ReadOutcome.Found.class);
    assertThat(holders().stream().filter(each -> !each.equals(unreached)))
        .as("the holders within reach")
        .hasSize(2);
  }
}
