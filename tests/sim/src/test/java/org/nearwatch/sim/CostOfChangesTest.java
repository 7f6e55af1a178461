package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.nearwatch.changes.gateway.ChangeSink;
import org.nearwatch.changes.gateway.ChangeStream;
import org.nearwatch.changes.protocol.Page;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.placement.cost.CostCause;
import org.nearwatch.placement.cost.CostModel;

/** The planner can leave matchers time for the readers of all changes only if it is counted. */
class CostOfChangesTest {
  private static final int SEARCHES = 1500;
  private static final int READERS = 100;
  private static final long SPAN_MILLIS = 10_000;

  private final Bazaar bazaar = new Bazaar();
  private int changes;

  @Test
  void aChangeThatIsSentCountsAtLeastHalfAsMuchAsADelivery() {
    for (int first = 0; first < SEARCHES; first += 150) {
      bazaar.write(Bazaar.each(first, first + 149, north -> Bazaar.search(north, false)));
      bazaar.world.runFor(200);
    }
    long lamp = bazaar.write(Bazaar.lamp(1));
    bazaar.world.runFor(3000);
    double atRest = workOfASpan();

    for (int i = 0; i < READERS; i++) {
      bazaar.cluster.changes(bazaar.gateway, lamp - 1, Part.WHOLE, 1000, new Counter());
    }
    double withReaders = workOfASpan();

    assertThat(atRest).isPositive();
    assertThat(changes).isGreaterThanOrEqualTo(SEARCHES * READERS);
    assertThat(withReaders - atRest)
        .as("the seconds counted for the readers")
        .isGreaterThan(changes * CostModel.USUAL.seconds(CostCause.DELIVERY) / 2);
  }

  private double workOfASpan() {
    double before = workSeconds();
    bazaar.world.runFor(SPAN_MILLIS);
    return workSeconds() - before;
  }

  private double workSeconds() {
    return bazaar.cluster.all(Role.MATCHER).stream()
        .mapToDouble(node -> bazaar.cluster.status(node).figures().get("work_seconds_total"))
        .sum();
  }

  private final class Counter implements ChangeSink {
    private ChangeStream stream;

    @Override
    public void started(ChangeStream started) {
      stream = started;
    }

    @Override
    public void changes(Page page) {
      page.forEach(_ -> changes++);
      take();
    }

    @Override
    public void progress(long position) {
      take();
    }

    @Override
    public void refused(String reason) {
      fail(reason);
    }

    private void take() {
      bazaar.cluster.gateway(bazaar.gateway).loop().execute(stream::taken);
    }
  }
}
