package org.nearwatch.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nearwatch.log.Samples.posts;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

class SoleConsensusTest {
  private static final NodeSpec SELF = SimLog.nodes(1).getFirst();
  private static final ClusterSpec SPEC = new ClusterSpec(List.of(SELF), Settings.DEFAULTS);

  static LongStream seeds() {
    return LongStream.range(0, 40);
  }

  /** The reader outlives the cuts, and stops if the feed's checksum ever changes under it. */
  @ParameterizedTest
  @MethodSource("seeds")
  void whatWasAcknowledgedOrReadSurvivesCutsInTheMiddleOfAnyWrite(long seed) {
    var log = new Lone(seed);
    log.disk.setLosesOutOfOrder(true);
    Tail witness = log.tail("witness");

    log.writeThroughCrashes(25);
    for (int more = 0; more < 5 && log.acknowledged.size() <= 200; more++) {
      log.writeThroughCrashes(5);
    }

    assertThat(log.acknowledged.size()).isGreaterThan(200);
    log.assertHasAll();
    assertThat(witness.records.keySet()).containsAll(log.acknowledged.keySet());
  }

  @Test
  void thatTestNoticesADiskWhichSkipsItsSyncs() {
    var log = new Lone(1);
    log.disk.setSkipsSyncs(true);

    assertThatThrownBy(
        () -> {
          log.writeThroughCrashes(25);
          log.assertHasAll();
        });
  }

  @Test
  void anIdleLogWritesNoEntryAndSoonKeepsNoOldOne() throws IOException {
    var log = new Lone(1);
    log.append(posts("secret", 3));
    String before = log.entries();
    assertThat(before).contains("secret1");

    log.world.runFor(60_000);
    assertThat(log.entries()).isEqualTo(before);
    log.world.runFor(90_000);
    assertThat(log.entries()).isEmpty();

    log.append(posts("later", 3));
    log.restart();
    log.assertHasAll();
  }

  @Test
  void aFullDiskAndAFailedSyncOnlyDelayAWrite() {
    var log = new Lone(1);
    log.append(posts("a", 3));
    log.disk.failNextSync(EntryFiles.PREFIX);
    log.append(posts("b", 3));

    log.disk.setCapacityBytes(log.disk.usedBytes());
    log.send(posts("c", 3));
    log.world.runFor(1000);
    assertThat(log.acknowledged).hasSize(6);
    log.disk.setCapacityBytes(SimDisk.AMPLE_BYTES);
    log.world.runFor(1000);
    log.append(posts("c", 3));

    log.restart();
    assertThat(log.acknowledged).hasSize(9);
    log.assertHasAll();
  }

  @Test
  void damageToAnEntryThatCountsStopsTheStartWhicheverByteItHits() throws IOException {
    var log = new Lone(1);
    log.world.runFor(11_000);
    log.append(posts("a", 1));
    String file = log.files().getLast();
    int from = log.disk.readAll(file).length;
    log.append(posts("b", 1));
    log.append(posts("c", 1));
    int to = log.disk.readAll(file).length;
    SimDisk sound = log.disk.copy();

    for (int at = from; at < to; at++) {
      var damaged = new Lone(at, sound.copy());
      damaged.disk.flipBit(file, at, at % 8);
      assertThatThrownBy(() -> damaged.world.runFor(1000))
          .hasStackTraceContaining("restore a backup");
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anOrderedRecoveryLeapsPastTheLostWritesWhereverItIsCutShort(long seed) throws IOException {
    var log = new Lone(seed);
    log.disk.setLosesOutOfOrder(true);
    log.world.runFor(11_000);
    log.append(posts("kept", 2));
    String file = log.files().getLast();
    int at = log.disk.readAll(file).length;
    Map<Long, byte[]> kept = Map.copyOf(log.acknowledged);
    log.append(posts("lost", 2));
    log.append(posts("behind the damage", 2));
    log.machine.kill();
    log.disk.flipBit(file, at + 20, 0);
    SoleConsensus.orderRecovery(log.disk);
    var after = new Lone(seed, log.disk.copy());
    after.disk.setLosesOutOfOrder(true);
    after.disk.crashAfter((int) seed, after.machine::cutPower);
    after.world.runFor(300);
    after.disk.crashAfter(0, null);

    after.restart();
    after.append(posts("new", 2));

    assertThat(after.acknowledged.keySet()).allMatch(position -> position > 1L << 40);
    after.acknowledged.putAll(kept);
    long end = after.node.position();
    after.restart();
    assertThat(after.node.position()).isEqualTo(end);
    after.assertHasAll();
  }

  @Test
  void damageThatACheckpointCoversIsHarmless() {
    var log = new Lone(1);
    log.append(posts("a", 3));
    log.world.runFor(2000);
    log.append(posts("b", 3));
    log.disk.flipBit(log.files().getLast(), 2, 1);

    log.restart();

    log.assertHasAll();
  }

  @Test
  void aFeedWhoseEntriesAreGoneIsNotServed() {
    var log = new Lone(1);
    log.append(posts("a", 3));
    log.world.runFor(2000);
    log.append(posts("b", 3));
    log.files().forEach(log.disk::delete);
    log.disk.syncNames();

    assertThatThrownBy(log::restart).hasStackTraceContaining("restore a backup");
  }

  @Test
  void aDamagedCheckpointIsNeverTakenForAnEmptyFeed() {
    var log = new Lone(1);
    log.append(posts("a", 3));
    log.world.runFor(150_000);
    log.machine.cutPower();
    log.disk.flipBit(LogCheckpoint.FILE, 30, 1);

    log.start();
    log.world.runFor(10_000);

    var status = new NodeStatus.Builder(SELF);
    log.node.report(status);
    assertThat(log.node.isReady()).isFalse();
    assertThat(status.build().troubles().toString()).contains("cannot open its feed");
  }

  /** A log of one node, and a writer that notes what it is told. */
  private static final class Lone {
    final SimWorld world;
    final SimNode machine;
    final SimDisk disk;
    final Map<Long, byte[]> acknowledged = new TreeMap<>();
    private final FeedWriter writer;
    LogNode node;
    private int sent;

    Lone(long seed) {
      this(seed, new SimDisk());
    }

    Lone(long seed, SimDisk disk) {
      this.disk = disk;
      world = new SimWorld(seed);
      machine = world.node(SELF.address());
      machine.replaceDisk(disk);
      writer = new FeedWriter(world.node(new Address("writer", 1)).boot(), SPEC.logAddresses());
      start();
    }

    void start() {
      Env env = machine.boot();
      node = new LogNode(env, SPEC, SELF, replica -> new SoleConsensus(env, replica));
    }

    void restart() {
      machine.cutPower();
      start();
      world.await("the log to be ready", 30_000, node::isReady);
    }

    Tail tail(String name) {
      return new Tail(world.node(new Address(name, 1)).boot(), SPEC.logAddresses(), 0);
    }

    /** Some runs are long enough for old entries to be dropped, and some end while they start. */
    void writeThroughCrashes(int crashes) {
      var random = world.random();
      for (int crash = 0; crash < crashes; crash++) {
        if (random.nextInt(8) == 0) {
          world.runFor(random.nextInt(115_000, 140_000));
        }
        disk.crashAfter(
            random.nextInt(random.nextBoolean() ? 8 : 120),
            random.nextInt(3) == 0 ? machine::kill : machine::cutPower);
        while (machine.isRunning()) {
          send(posts(sent++ + "-", 1 + random.nextInt(3)));
          world.runFor(random.nextInt(random.nextInt(10) == 0 ? 2000 : 30));
        }
        disk.crashAfter(0, null);
        start();
      }
      world.runFor(10_000);
    }

    List<Outcome> send(List<Write> writes) {
      List<Outcome> outcomes = new ArrayList<>();
      writer.append(
          writes,
          answers -> {
            outcomes.addAll(answers);
            for (int i = 0; i < writes.size(); i++) {
              if (answers.get(i).isInFeed()) {
                byte[] record = writes.get(i).record();
                byte[] before = acknowledged.put(answers.get(i).position(), record);
                assertThat(before == null ? record : before).isEqualTo(record);
              }
            }
          });
      return outcomes;
    }

    void append(List<Write> writes) {
      List<Outcome> outcomes = send(writes);
      world.await("an append", 30_000, () -> !outcomes.isEmpty());
      assertThat(outcomes).allMatch(Outcome::isInFeed);
    }

    void assertHasAll() {
      Tail tail = tail("reader");
      world.runFor(3000);
      acknowledged.forEach((at, record) -> assertThat(tail.records.get(at)).isEqualTo(record));
    }

    List<String> files() {
      return disk.list().stream().filter(name -> name.startsWith(EntryFiles.PREFIX)).toList();
    }

    String entries() throws IOException {
      var all = new StringBuilder();
      for (String file : files()) {
        all.append(new String(disk.readAll(file), ISO_8859_1));
      }
      return all.toString();
    }
  }
}
