package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Renewal;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.Edit.Name;
import org.nearwatch.feed.Write;
import org.nearwatch.storage.Sharding;
import org.nearwatch.testkit.SimNode;

class ShardBackupTest {
  private final Rig rig = Rig.trimmed("a", "b");
  private final SimNode machine = rig.world.node(new Address("backup", 1));
  private final ShardBackup backup = new ShardBackup(machine.boot());
  private final List<ShardBackup.Taken> outcomes = new ArrayList<>();

  @BeforeEach
  void letItReadItsDisk() {
    rig.world.runFor(100);
  }

  @Test
  void itGetsTheSegmentsThatItsSourceMergesMeanwhile() {
    beginSlowly();
    List<String> offered = rig.segments("s0");
    while (outcomes.isEmpty()) {
      rig.churn(30);
    }
    rig.world.runFor(100);
    assertThat(offered)
        .anyMatch(file -> ShardDraft.owns(0, file) && !rig.segments("s0").contains(file));
    machine.disk().setSlowestMillis(1);

    List<String> files = new ArrayList<>(outcomes.getFirst().files());
    for (int shard = 1; shard < Rig.SHARDS; shard++) {
      files.addAll(take(shard, "s0", 0).files());
    }

    assertThat(machine.disk().list()).hasSameElementsAs(files);
  }

  @Test
  void afterItsSourceHasDiedAnotherGivesTheDiskOfAStoreNode() {
    beginSlowly();
    rig.machine("s0").cutPower();
    rig.await("the try to end", () -> !outcomes.isEmpty());
    assertThat(outcomes).containsOnlyNulls();

    for (int shard = 0; shard < Rig.SHARDS; shard++) {
      assertThat(take(shard, "s1", 0)).isNotNull();
    }
    rig.machine("s1").kill();
    rig.restartOn("s0", machine.disk().copy());

    rig.await("answers", rig::answers);
  }

  @Test
  void aSourceWhoseCheckpointIsTooOldMakesAnother() {
    for (int round = 0; round < 3; round++) {
      rig.churn(3);
      rig.world.runFor(100);
      take(0, "s0", rig.end);
      rig.world.runFor(200);

      assertThat(take(0, "s0", rig.end)).isNotNull();
    }
  }

  /** Its plan may say otherwise, if the log has lost its finalize. */
  @Test
  void aShardWithARenewalKeepsOutAReleaseThatKnowsNone() throws IOException {
    Rig rig = new Rig(1, old -> old.machine("s0").install(2, Assertions::fail), "a");
    rig.awaitWhole();
    rig.churn(300);
    rig.trimPast(rig.end);
    long post = rig.truth.anyLive();
    byte[] id = rig.truth.live.get(post).id().getBytes(StandardCharsets.UTF_8);
    int shard = Sharding.ofPost(id, post, Rig.SHARDS);
    List<Integer> marks = new ArrayList<>();
    SimNode other = rig.world.node(new Address("other", 1));
    Env env = other.boot();
    var marking =
        new ShardBackup(
            new Env(env.loop(), env.network(), env.disk(), new FormatLevel(2, 1, marks::add)));
    rig.world.runFor(100);
    marking.take(rig.plan(), shard, rig.machine("s0").address(), 0, outcomes::add);
    rig.await("the shard", () -> outcomes.size() == 1);
    assertThat(marks).isEmpty();

    byte[] renewal = Renewal.of(post, id, PostFacts.NEVER);
    Edit edit =
        new Edit(rig.committed, new Name(1, 1), false, post, List.of(), null).renewing(renewal);
    rig.log.append(List.of(new Write(edit.toRecord(), null)));
    long at = rig.committed;
    rig.await("a checkpoint", () -> rig.status("s0").durablePosition() >= at);
    marking.take(rig.plan(), shard, rig.machine("s0").address(), at, outcomes::add);
    rig.await("the shard", () -> outcomes.size() == 2);

    assertThat(marks).containsExactly(2);
    assertThat(other.disk().readAll(outcomes.getLast().files().getLast()))
        .containsSequence(new Format("nearwatch-segment", 2).write(new WireWriter()).toBytes());
  }

  @Test
  void soDoesOneWithDigestsOfIds() {
    List<Integer> marks = new ArrayList<>();
    Env env = rig.world.node(new Address("other", 1)).boot();
    var marking =
        new ShardBackup(
            new Env(env.loop(), env.network(), env.disk(), new FormatLevel(3, 2, marks::add)));
    rig.world.runFor(100);

    marking.take(rig.plan(), 0, rig.machine("s0").address(), 0, outcomes::add);
    rig.await("the shard", () -> outcomes.size() == 1);

    assertThat(marks).containsExactly(3);
  }

  @Test
  void aFullDiskStopsIt() {
    machine.disk().setCapacityBytes(100);

    assertThatThrownBy(() -> take(0, "s0", 0)).hasStackTraceContaining("takes no more");
  }

  /** Of a shard so large that its source must wait for credit. */
  private void beginSlowly() {
    for (int i = 0; i < 50; i++) {
      rig.churn(500);
    }
    machine.disk().setSlowestMillis(1000);
    begin(0, "s0", 0);
    rig.world.await("the first bytes", 1000, backup::isReceiving);
  }

  private void begin(int shard, String store, long leastPosition) {
    outcomes.clear();
    backup.take(rig.plan(), shard, rig.machine(store).address(), leastPosition, outcomes::add);
  }

  private ShardBackup.Taken take(int shard, String store, long leastPosition) {
    begin(shard, store, leastPosition);
    rig.await("the try to end", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }
}
