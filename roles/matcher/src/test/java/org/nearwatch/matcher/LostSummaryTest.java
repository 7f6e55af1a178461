package org.nearwatch.matcher;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.log.SimLog;

/** A router has seen nothing of a lost history, but its matchers have. */
class LostSummaryTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itFeedsNoCopyByNarrowingsThatComeAfterTheLeap(long seed) {
    BackEnd cluster = new BackEnd(seed, BackEnd.PATIENT);
    cluster.setLoaded(false);
    cluster.await("the writes", cluster.history::isQuiet);
    cluster.stopWatching();
    cluster.world.runFor(1000);
    Plan survivor = cluster.plan();
    long kept = cluster.entries();
    long from = cluster.history.position();
    cluster.cutFromLog("r1");
    cluster.world.runFor(2000);
    delayTowardsRouter(cluster, 4500);
    for (int i = 0; i < 200; i++) {
      cluster.history.post();
    }
    cluster.await("the posts", cluster.history::isQuiet);
    long lost = cluster.history.position();
    LongStream.rangeClosed(from + 1, lost).forEach(cluster.history::forget);
    cluster.await("m1 to see them", () -> cluster.status("m1").position() == lost);
    cluster.await("m2 to see them", () -> cluster.status("m2").position() == lost);
    cluster.world.runFor(200);
    cluster.node("r2").kill();
    SimLog.threeNodes().forEach(log -> cluster.world.network().resetLinks(log.address()));

    cluster.loseAfter(kept, survivor);
    cluster.world.network().heal();
    cluster.leap();
    delayTowardsRouter(cluster, 0);
    cluster.world.runFor(5000);
    cluster.setLoaded(true);
    cluster.world.runFor(2000);

    cluster.assertExact();
  }

  @Test
  void copiesThatSawOneLostTickGoBackThoughTheFeedRests() {
    BackEnd cluster = new BackEnd(1, BackEnd.PATIENT);
    cluster.setLoaded(false);
    cluster.await("the writes", cluster.history::isQuiet);
    cluster.stopWatching();
    cluster.world.runFor(1000);
    Plan survivor = cluster.plan();
    long kept = cluster.entries();
    cluster.cutFromLog("r1");
    cluster.history.post();
    cluster.await("the post", cluster.history::isQuiet);
    long lost = cluster.history.position();
    cluster.await("m1 to see it", () -> cluster.status("m1").position() == lost);
    cluster.node("r2").kill();
    SimLog.threeNodes().forEach(log -> cluster.world.network().resetLinks(log.address()));

    cluster.loseAfter(kept, survivor);
    cluster.world.network().heal();
    long leaptTo = cluster.leap();

    cluster.awaitCopies();
    cluster.await("m1 to leap", () -> cluster.status("m1").position() == leaptTo);
  }

  private static void delayTowardsRouter(BackEnd cluster, long millis) {
    for (String matcher : BackEnd.MATCHERS) {
      cluster.world.network().delayOneWay(BackEnd.address(matcher), BackEnd.address("r1"), millis);
    }
  }
}
