package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.plan.Rehousing;
import org.nearwatch.core.record.Records;
import org.nearwatch.log.FeedBackup;
import org.nearwatch.storage.Sharding;
import org.nearwatch.testkit.SimDisk;

/** A cluster gets its store by a restore, in which only every other post stays live. */
class ConversionTest {
  private final Rig old = new Rig(1);

  @Test
  void aNodeThatWasLeftOutDoesNotMakeTheShardsFromTheOldFeed() throws IOException {
    Rig.LogImage backup = postAndBackUp();
    SimDisk founded = found(backup);
    Rig rig = restore(backup, new SimDisk(), new SimDisk());
    rig.world.runFor(40_000);
    assertThat(rig.oldestPosition()).isZero();
    assertThat(rig.answers()).isFalse();

    rig.restartOn("s1", founded);
    LeapTest.checkEachAndGoOn(rig);
  }

  @Test
  void aNodeThatWasGivenAnEarlierBackupFetchesTheOthersCopies() throws IOException {
    SimDisk early = found(postAndBackUp());
    Rig.LogImage backup = postAndBackUp();
    LeapTest.checkEachAndGoOn(restore(backup, early, found(backup)));
  }

  private Rig.LogImage postAndBackUp() throws IOException {
    old.await("a plan", () -> old.plan().barsStores());
    old.churn(8);
    old.truth.live.keySet().removeIf(position -> position % 2 == 0);
    return old.backUpLog();
  }

  private SimDisk found(Rig.LogImage backup) throws IOException {
    var origin =
        FeedBackup.Origin.decode(backup.disks().getFirst().readAll(FeedBackup.Origin.FILE));
    SimDisk disk = new SimDisk();
    for (int shard = 0; shard < Rig.SHARDS; shard++) {
      try (ShardDraft draft = new ShardDraft(shard, disk, Rig.SMALL, origin.wallMillis())) {
        for (var post : old.truth.live.entrySet()) {
          byte[] record = post.getValue().record();
          if (Sharding.ofPost(Records.id(record, 0, record.length), post.getKey(), Rig.SHARDS)
              == shard) {
            draft.add(post.getKey(), record);
          }
        }
        draft.save(origin.end(), origin.checksum());
      }
    }
    return disk;
  }

  private Rig restore(Rig.LogImage backup, SimDisk first, SimDisk second) throws IOException {
    SimDisk log = backup.disks().getFirst();
    byte[] state = log.readAll(FeedBackup.Origin.FILE);
    ClusterSpec cluster = new Rig(2, "a", "b").spec;
    state =
        FeedBackup.withPlan(
            state, Rehousing.onto(cluster, FeedBackup.Origin.decode(state).plan(), 0));
    log.writeAtomically(FeedBackup.Origin.FILE, state, state.length);
    Rig restored =
        new Rig(
            2,
            rig -> {
              rig.rollBackTo(backup);
              rig.machine("s0").replaceDisk(first);
              rig.machine("s1").replaceDisk(second);
              rig.truth.inherit(old.truth);
            },
            "a",
            "b");
    restored.await("the leap", () -> restored.plan().losses().leaptTo() > 0);
    restored.end = restored.plan().losses().leaptTo();
    return restored;
  }
}
