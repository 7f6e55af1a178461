package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.storage.StoreClient;
import org.nearwatch.storage.Stored;

class LostFinalizeTest {
  private static final int OLD = 2;
  private static final int NEW = 4;

  @Test
  void aStoreNodeRepeatsAFinalizeThatARecoveryLostAndServesNoEditBeforeThat() {
    Rig rig = new Rig(1, each -> each.machine("s0").install(OLD, why -> fail(why)), "a");
    rig.awaitWhole();
    rig.machine("s0").kill();
    rig.machine("s0").install(NEW, why -> fail(why));
    rig.start("s0");
    rig.awaitWhole();
    Rig.LogImage unfinalized = rig.imageOfLog();
    rig.log.propose(new PlanChange(rig.plan().version(), List.of(new Step.SetLevel(NEW))));
    rig.await("the finalize", () -> rig.plan().level() == NEW);
    rig.world.runFor(1000);

    rig.forceRecoveryFrom(unfinalized);
    List<Integer> levels = new ArrayList<>();
    lookUpUntilAnswered(rig, levels);
    rig.await("a lookup", () -> !levels.isEmpty());

    assertThat(levels).containsExactly(NEW);
  }

  private static void lookUpUntilAnswered(Rig rig, List<Integer> levels) {
    rig.client.lookUp(
        "a".getBytes(UTF_8),
        rig.plan().position(),
        new StoreClient.Reply<>() {
          @Override
          public void onAnswer(List<Stored> live, long position) {
            rig.world.after(10, () -> levels.add(rig.plan().level()));
          }

          @Override
          public void onUnavailable(int shard) {
            lookUpUntilAnswered(rig, levels);
          }
        });
  }
}
