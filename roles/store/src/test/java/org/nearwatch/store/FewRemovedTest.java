package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.store.index.Contents;
import org.nearwatch.testkit.SimDisk;

/** Removed posts are kept for longer while they are few, but never beyond erasure's steps. */
class FewRemovedTest {
  private static final long KEEP_MILLIS = 2000;

  /** A sixteenth of {@code erase_seconds}. */
  private static final long STEP_MILLIS = 30_000;

  /** Two ageings, and a checkpoint. */
  private static final long SOON_MILLIS = 5 * KEEP_MILLIS;

  private final Rig rig =
      new Rig(
          1,
          Rig.SETTINGS.with(Setting.ERASE_SECONDS, 16 * STEP_MILLIS / 1000),
          each ->
              each.sizes = new StoreSizes(16 << 10, 0, 1 << 20, KEEP_MILLIS, 3_600_000, 1 << 30),
          "a");

  private final List<Long> posts;

  FewRemovedTest() {
    rig.awaitWhole();
    rig.churn(900);
    rig.world.runFor(SOON_MILLIS);
    posts = rig.truth.live.keySet().stream().sorted().toList();
  }

  @Test
  void oneStaysForAStepAndNoMoreThanTwo() throws IOException {
    rig.remove(posts.subList(0, 1));

    run(STEP_MILLIS - KEEP_MILLIS);
    assertThat(isKept(posts.getFirst())).isTrue();
    run(STEP_MILLIS + SOON_MILLIS);
    assertThat(isKept(posts.getFirst())).isFalse();
  }

  @Test
  void manyLeaveSoon() throws IOException {
    rig.remove(posts.subList(0, posts.size() / 4));

    run(SOON_MILLIS);

    assertThat(isKept(posts.getFirst())).isFalse();
  }

  @Test
  void soDoesOneAfterARestart() throws IOException {
    rig.remove(posts.subList(0, 1));
    run(SOON_MILLIS);

    rig.restartOn("s0", rig.machine("s0").disk());
    run(SOON_MILLIS);

    assertThat(isKept(posts.getFirst())).isFalse();
  }

  /** The feed moves meanwhile, so checkpoints are made. */
  private void run(long millis) {
    for (long end = rig.world.nowMillis() + millis; rig.world.nowMillis() < end; ) {
      rig.churn(1);
      rig.world.runFor(500);
    }
  }

  private boolean isKept(long post) throws IOException {
    SimDisk disk = rig.machine("s0").disk().copy();
    for (int shard = 0; shard < Rig.SHARDS; shard++) {
      ShardCheckpoint saved = ShardCheckpoint.load(shard, disk, Shelf.checkpointName(shard));
      if (Contents.open(shard, saved.image(), disk).body(post) != null) {
        return true;
      }
    }
    return false;
  }
}
