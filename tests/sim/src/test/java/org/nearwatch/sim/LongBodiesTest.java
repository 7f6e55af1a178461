package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.sim.Bazaar.each;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.delivery.ReadOutcome;

/** With a store, no matcher writes a long post to its disk. */
class LongBodiesTest {
  private static final int BYTES = 2000;

  private final Bazaar bazaar = new Bazaar();

  @Test
  void aNewPostIsShownWithNoHelpFromTheStore() {
    Subscription nearest = bazaar.subscribe(false);
    bazaar.cut(bazaar.cluster.all(Role.MATCHER), Role.STORE);

    long lamp = bazaar.write(Bazaar.lampOf(1, BYTES));

    assertThat(bazaar.result(nearest)).containsExactly(lamp);
  }

  @Test
  void afterAPowerCutMatchesAndSparesComeFromTheStoreAndAreNoDamage() {
    Subscription nearest = bazaar.subscribe(false);
    List<Long> lamps = bazaar.write(each(1, 3, steps -> Bazaar.lampOf(steps, BYTES)));
    bazaar.awaitCheckpoints(bazaar.subscribe(false));
    assertThat(bazaar.cluster.total("bodies")).as("two copies of each subscribe").isEqualTo(4);

    List<NodeSpec> matchers = bazaar.cluster.all(Role.MATCHER);
    bazaar.cut(matchers, Role.STORE);
    matchers.forEach(each -> bazaar.cluster.machine(each).cutPower());
    matchers.forEach(bazaar.cluster::start);
    bazaar.world.runFor(5000);
    assertThat(bazaar.read(nearest, 0)).isInstanceOf(ReadOutcome.Unavailable.class);
    assertThat(bazaar.cluster.total("bodies_missing")).isZero();
    bazaar.heal();

    assertThat(bazaar.result(nearest)).containsExactly(lamps.get(0));
    bazaar.write(Bazaar.withdrawal(1));
    assertThat(bazaar.result(nearest)).containsExactly(lamps.get(1));
  }

  @Test
  void aPostFromAFillIsNotStocked() {
    long lamp = bazaar.write(Bazaar.lampOf(1, BYTES));

    assertThat(bazaar.result(bazaar.subscribe(true))).containsExactly(lamp);

    bazaar.world.runFor(5000);
    assertThat(bazaar.cluster.total("bodies_stocked_total")).isZero();
  }
}
