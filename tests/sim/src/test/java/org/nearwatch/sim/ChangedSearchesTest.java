package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.sim.Bazaar.lamp;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.GatewayNode;

/** A changed search meets the procedures that are older than changes are. */
class ChangedSearchesTest {
  private final Bazaar bazaar = new Bazaar();
  private final Cluster cluster = bazaar.cluster;

  /** The matchers compare their newest records with the log's, and one of them is the change. */
  @Test
  void matchersRunOnThroughAForcedRecovery() {
    // Read as a subscribe, a revision has a length where its subscription's position is.
    Write sofa = new Write(Records.post(0, 0, "sofa".getBytes(UTF_8), new byte[1]), null);
    while (bazaar.feed.end() < 1 << 15) {
      bazaar.write(Collections.nCopies(1000, sofa));
    }
    Subscription changed = bazaar.subscribe(false);
    byte[] search = Bazaar.search(5, false).record();
    bazaar.write(
        Write.draftOfSearch(Revision.of(changed.key, search), "1".getBytes(UTF_8), search));
    long lamp = bazaar.write(lamp(1));
    bazaar.awaitCheckpoints(changed);

    cluster.log.witness((_, _) -> {});
    cluster.log.consensus().leapAt(cluster.log.addresses().getFirst());
    GatewayNode gateway = cluster.gateway(bazaar.gateway);
    bazaar.await("the leap", () -> gateway.view().plan().losses().leaptTo() > 0);
    bazaar.heal();

    List<ReadOutcome> read = new ArrayList<>();
    cluster.call(bazaar.gateway, _ -> gateway.read(changed.key, GatewayNode.NEWEST, read::add));
    bazaar.await("a read", () -> !read.isEmpty());
    assertThat(((ReadOutcome.Found) read.getFirst()).matches())
        .map(post -> post.position())
        .containsExactly(lamp);
  }
}
