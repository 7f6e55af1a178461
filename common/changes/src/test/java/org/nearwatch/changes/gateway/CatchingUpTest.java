package org.nearwatch.changes.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nearwatch.changes.protocol.Page;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.testkit.MarketSearch;

/** A reader that catches up needs old posts, which are slow to fetch. */
class CatchingUpTest {
  private static final class Idler implements ChangeSink {
    @Override
    public void started(ChangeStream stream) {}

    @Override
    public void changes(Page page) {}

    @Override
    public void progress(long position) {}

    @Override
    public void refused(String reason) {
      throw new AssertionError(reason);
    }
  }

  @Test
  void readersThatCatchUpDoNotHoldUpOneThatIsInStep() throws Plan.RejectedException {
    MarketRig rig = new MarketRig(1, 1 << 20);
    rig.market.subscribe(0, 0, MarketSearch.Wish.plain(1, 1, "bike"));
    rig.market.post(0, 0, "bike", MarketSearch.ANY_PRICE);
    rig.world.runFor(10_000);
    for (MarketRig.Copy copy : rig.copies) {
      copy.cold = true;
      copy.fetchMillis = 20_000;
    }
    for (int n = 0; n < 20; n++) {
      rig.client.open(0, false, Part.WHOLE, 1000, new Idler());
    }
    rig.world.runFor(1000);
    long end = rig.market.committed();

    rig.world.runFor(1000);

    assertThat(rig.progress.getLast()).isGreaterThanOrEqualTo(end);
  }
}
