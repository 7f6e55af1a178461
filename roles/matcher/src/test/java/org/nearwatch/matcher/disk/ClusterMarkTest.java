package org.nearwatch.matcher.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.plan.Shard;
import org.nearwatch.feed.ClusterKey;
import org.nearwatch.replica.ClusterMark;
import org.nearwatch.testkit.SimWorld;

class ClusterMarkTest {
  private static final ClusterKey ORIGIN = key(1);

  private final SimWorld world = new SimWorld(1);
  private final Env env = world.node(new Address("matcher", 1)).boot();

  @Test
  void aRestoredFolderFitsOnlyItsBackupsClusterAndThenOnlyTheRestoreThatItJoined()
      throws IOException {
    FeedMark.Point end = new FeedMark.Point(70, 9);
    for (var file : FeedMark.ofBackup(ORIGIN, end).entrySet()) {
      env.disk().writeAtomically(file.getKey(), file.getValue(), file.getValue().length);
    }
    assertThat(new FeedMark(env).atStart()).containsExactly(end);
    assertRefuses(key(2));

    new ClusterMark(env).require(ORIGIN.restoredAt(1000));
    world.runFor(1000);

    new ClusterMark(env).require(ORIGIN.restoredAt(1000));
    assertRefuses(ORIGIN.restoredAt(2000));
    assertRefuses(ORIGIN);
  }

  @Test
  void aStoreThatWasMadeForAnotherNumberOfShardsOrLifetimeIsRefused() throws IOException {
    var file = ClusterMark.ofBackup(ORIGIN, new ClusterMark.Source(70, 16, 600));
    env.disk().writeAtomically(file.getKey(), file.getValue(), file.getValue().length);
    ClusterKey restored = ORIGIN.restoredAt(1000);

    assertThatThrownBy(() -> new ClusterMark(env).require(restored, Losses.NONE, shards(8, 600)))
        .hasMessageContaining("store_shards at 16, and the log nodes' with 8");
    assertThatThrownBy(() -> new ClusterMark(env).require(restored, Losses.NONE, shards(16, 0)))
        .hasMessageContaining("--lifetime 600, and the log nodes' with 0");
    new ClusterMark(env).require(restored, Losses.NONE, shards(16, 600));
  }

  private static List<Shard> shards(int count, long lifetime) {
    return Collections.nCopies(count, new Shard(0, List.of(), Shard.Choice.FIRST, lifetime));
  }

  private void assertRefuses(ClusterKey cluster) {
    assertThatThrownBy(() -> new ClusterMark(env).require(cluster))
        .hasMessageContaining("another cluster");
  }

  private static ClusterKey key(int fill) {
    byte[] secret = new byte[ClusterKey.SECRET_BYTES];
    Arrays.fill(secret, (byte) fill);
    return new ClusterKey(secret);
  }
}
