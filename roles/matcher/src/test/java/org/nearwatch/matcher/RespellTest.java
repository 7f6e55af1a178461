package org.nearwatch.matcher;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;

/** Subscriptions gain spellings among the posts, and every copy takes just the later ones. */
class RespellTest {
  private static final List<String> SPELLINGS = List.of("bike", "tandem", "red couch", "e cargo");

  private final BackEnd cluster = new BackEnd(1, BackEnd.PATIENT);

  @Test
  void copiesThatAreLiveAndOnesThatReplayAgree() {
    cluster.node("m2").kill();
    respellAll();
    cluster.start("m2");

    cluster.assertExact();
  }

  @Test
  void theSpellingsOutlastSplitsMovesAndRestarts() {
    respellAll();
    List<Integer> west = cluster.split(1, 3);
    cluster.merge(west.get(0), west.get(1));
    cluster.change(new Step.AddCopy(2, "m3", "test"));
    cluster.awaitCopies();
    for (String name : List.of("r1", "r2", "m1", "m2", "m3")) {
      cluster.restartOn(name, cluster.node(name).disk());
    }
    postAll();

    cluster.assertExact();
  }

  @Test
  void aGroupThatIsRebuiltFromTheFeedHasThem() {
    respellAll();
    cluster.split(1, 2);
    cluster.wipe("m1", "m2");
    postAll();

    cluster.assertExact();
  }

  private void respellAll() {
    cluster.change(new Step.SetLevel(Records.RESPELL_LEVEL));
    int turn = 0;
    for (SubscriptionKey key : cluster.history.standing()) {
      postAll();
      cluster.history.respell(key, SPELLINGS.get(turn++ % SPELLINGS.size()));
      postAll();
      cluster.world.runFor(100);
    }
    cluster.world.runFor(2000);
  }

  private void postAll() {
    SPELLINGS.forEach(cluster.history::post);
  }
}
