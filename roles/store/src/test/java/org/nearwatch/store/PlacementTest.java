package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Shard;
import org.nearwatch.testkit.SimDisk;

class PlacementTest {
  @ParameterizedTest
  @CsvSource({"a, 1, 1", "a a a, 2, 1", "a a b, 2, 2", "a b c, 3, 3", "a a b c d, 3, 3"})
  void eachShardHasACopyOnEachOfUpToThreeHosts(String hosts, int copies, int onHosts) {
    Rig rig = new Rig(1, hosts.split(" "));
    rig.awaitWhole();

    for (Shard shard : rig.plan().shards()) {
      assertThat(shard.holders()).hasSize(copies);
      assertThat(Domain.HOST.of(rig.plan().nodes(shard.stores()))).hasSize(onHosts);
    }
  }

  @Test
  void aDeadNodesCopiesAreReplacedBeforeTheFeedIsTrimmedAgain() {
    Rig rig = Rig.trimmed("a", "b", "c", "d");
    rig.machine("s0").kill();
    rig.churn(100);

    rig.trimPast(rig.end);

    assertThat(held(rig, "s0")).isZero();
    rig.checkAlone("s3");
    rig.start("s0");
    rig.await("its share again", () -> held(rig, "s0") == 3);
    rig.awaitWhole();
  }

  @Test
  void newNodesGetTheirShareAndThenThePlanRests() {
    Rig rig = Rig.trimmed("a", "a");
    rig.join("s2", "a");
    rig.join("s3", "a");

    rig.await(
        "even shares", () -> rig.stores.keySet().stream().allMatch(each -> held(rig, each) == 2));
    long version = rig.plan().version();
    rig.world.runFor(20_000);

    assertThat(rig.plan().version()).isEqualTo(version);
    assertThat(rig.answers()).isTrue();
  }

  @Test
  void copiesThatShareAHostArePartedWhenAnotherJoins() {
    Rig rig = Rig.trimmed("a", "a");
    rig.join("s2", "b");

    rig.await("a copy of each on the new host", () -> held(rig, "s2") == Rig.SHARDS);
    rig.awaitWhole();

    rig.checkAlone("s2");
  }

  @Test
  void aLostZonesCopiesAreMadeOnOtherHostsAndGoBackWhenItReturns() {
    Rig rig = Rig.trimmed("a/1", "a/2", "b/1", "b/2", "c/1");
    assertThat(held(rig, "s4")).isEqualTo(Rig.SHARDS);

    rig.machine("s4").kill();
    rig.await("its copies to be replaced", () -> held(rig, "s4") == 0);
    assertThat(rig.plan().shards()).allMatch(shard -> shard.holders().size() == 3);

    rig.start("s4");
    rig.await(
        "a copy of each in each zone",
        () ->
            rig.stores.keySet().stream()
                .map(each -> held(rig, each))
                .toList()
                .equals(List.of(2L, 2L, 2L, 2L, 4L)));
    rig.awaitWhole();
    rig.drain("s4");
    rig.world.runFor(30_000);
    assertThat(held(rig, "s4")).isEqualTo(Rig.SHARDS);
    assertThat(rig.drainObstacles("s4")).anyMatch(line -> line.contains("3 copies in 3 zones"));
  }

  @Test
  void aDrainNeverCostsACopyOrAHost() {
    Rig rig = Rig.trimmed("a", "b", "c");
    rig.drain("s2");
    rig.join("s3", "a");
    rig.world.runFor(30_000);
    assertThat(held(rig, "s2")).isEqualTo(Rig.SHARDS);
    assertThat(rig.drainObstacles("s2")).anyMatch(line -> line.contains("3 copies on 3 hosts"));

    rig.join("s4", "c");
    rig.await("the drain", () -> rig.drainObstacles("s2").isEmpty());

    rig.await("its files to go", () -> rig.machine("s2").disk().list().equals(List.of("cluster")));
    rig.checkAlone("s4");
    rig.machine("s2").kill();
    rig.await("it to be forgotten", () -> !rig.plan().members().containsKey("s2"));
  }

  @Test
  void aRelievedNodeKeepsItsCopyWhileNoHolderHasOne() {
    Rig rig = Rig.trimmed("a", "b");
    rig.join("s2", "a");
    rig.await("even shares", () -> rig.status("s0").shards().size() == 2);
    rig.awaitWhole();
    long shards = held(rig, "s0");
    // It follows the feed, but no holder can tell it that its copies are safe.
    for (String holder : List.of("s1", "s2")) {
      rig.world
          .network()
          .cutOneWay(rig.stores.get("s0").address(), rig.stores.get(holder).address());
    }
    rig.drain("s0");
    rig.await("its copies to be replaced", () -> held(rig, "s0") == 0);
    rig.world.runFor(10_000);
    assertThat(rig.drainObstacles("s0")).contains("it has yet to hand over " + shards + " shards");
    rig.restartOn("s1", new SimDisk());
    rig.restartOn("s2", new SimDisk());

    rig.world.network().heal();

    rig.await("the shards that it had", () -> rig.figure("s1", "shards_live") == shards);
  }

  @Test
  void aFullNodeIsGivenNoCopy() {
    Rig rig = Rig.trimmed("a", "a");
    rig.world.node(new Address("s2", 1)).disk().setCapacityBytes(3 << 19);
    rig.join("s2", "a");
    rig.world.runFor(20_000);

    assertThat(held(rig, "s2")).isZero();
  }

  @Test
  void aRepairGivesANodeNoMoreCopiesThanItsDiskHolds() {
    Rig rig = Rig.trimmed("a", "b", "c");
    rig.machine("s2").kill();
    long shardBytes = (long) rig.figure("s0", "stored_bytes") / Rig.SHARDS;
    rig.world.node(new Address("s3", 1)).disk().setCapacityBytes((2 << 20) + 3 * shardBytes / 2);

    rig.join("s3", "d");
    rig.world.runFor(20_000);

    assertThat(held(rig, "s3")).isOne();
    assertThat(rig.figure("s3", Signal.DISK_SHEDDING.label())).isZero();
  }

  private static long held(Rig rig, String store) {
    return rig.plan().shards().stream().filter(shard -> shard.holder(store) != null).count();
  }
}
