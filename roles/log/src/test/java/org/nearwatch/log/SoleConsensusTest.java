package org.nearwatch.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static org.nearwatch.log.Samples.posts;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceReporter;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.ShardState;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.Damage;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

class SoleConsensusTest {
  private static final NodeSpec SELF = SimLog.nodes(1).getFirst();

  static LongStream seeds() {
    return LongStream.range(0, 40);
  }

  /** The reader outlives the cuts, and stops if the feed's checksum ever changes under it. */
  @ParameterizedTest
  @MethodSource("seeds")
  void whatWasAcknowledgedOrReadSurvivesCutsInTheMiddleOfAnyWrite(long seed) {
    var log = new Lone(seed);
    log.disk.setLosesOutOfOrder(true);
    if (seed % 2 == 0) {
      log.found();
    }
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

  @ParameterizedTest
  @EnumSource
  void damageToAnEntryThatCountsStopsTheStartWhicheverByteItHits(Damage damage) throws IOException {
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
      damage.hit(damaged.disk, file, at);
      assertThatThrownBy(() -> damaged.world.runFor(1000))
          .hasStackTraceContaining(file)
          .hasStackTraceContaining("restore a backup");
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void damageToTheLastWriteBeforeAPowerCutIsNotTakenForATornFrame(long seed) throws IOException {
    var log = new Lone(seed);
    log.disk.setLosesOutOfOrder(seed % 2 == 0);
    log.world.runFor(1500);
    log.append(posts("a", 1));
    log.append(posts("last", 1));
    log.machine.cutPower();
    log.hit(Damage.FLIPPED_BIT, log.files().getLast(), "last0");

    try {
      log.restart();
    } catch (RuntimeException | AssertionError stop) {
      assertThat(stop).hasStackTraceContaining("--drop-damaged-entries");
      return;
    }
    log.assertHasAll();
  }

  @ParameterizedTest
  @EnumSource
  void aRecoveryKeepsTheFileThatItGivesUpUntilThatMustBeErased(Damage damage) throws IOException {
    var log = new Lone(1, new SimDisk(), Settings.DEFAULTS.with(Setting.ERASE_SECONDS, 640));
    log.found();
    log.world.runFor(1100);
    log.append(posts("lost", 1));
    log.append(posts("sound", 1));
    log.machine.kill();
    String file = log.files().getLast();
    log.hit(damage, file, "lost0");
    SoleConsensus.orderRecovery(log.disk);

    log.restart();

    assertThat(log.disk.list()).contains("dropped-" + file);
    log.world.runFor(320_000);
    assertThat(log.disk.list()).noneMatch(name -> name.startsWith("dropped-"));
  }

  @Test
  void aRecoveryDeletesNoEntryIfNoneIsDamaged() throws IOException {
    var log = new Lone(1);
    log.append(posts("sound", 1));
    log.machine.kill();
    SoleConsensus.orderRecovery(log.disk);

    log.restart();

    assertThat(log.entries()).contains("sound0");
  }

  static Stream<Arguments> damagesToTheFeed() {
    return Stream.of(LogCheckpoint.TICKS, LogCheckpoint.KEYS, LogCheckpoint.FILE)
        .flatMap(file -> Stream.of(Damage.values()).map(damage -> arguments(file, damage)));
  }

  @ParameterizedTest
  @MethodSource("damagesToTheFeed")
  void aDamagedOrMissingFileOfTheFeedIsMendedFromItsSecondCopy(String prefix, Damage damage) {
    var log = new Lone(1);
    log.found();
    log.append(posts("a", 3));
    log.restart();
    log.append(posts("b", 3));
    log.world.runFor(150_000);
    log.machine.cutPower();
    damage.hit(log.disk, log.newest(prefix), 60);

    log.restart();
    log.append(posts("c", 3));
    log.world.runFor(2000);
    log.machine.cutPower();
    log.disk.delete(log.newest(prefix));
    log.disk.syncNames();

    log.restart();
    log.assertHasAll();
    log.append(posts("a", 3));
    assertThat(log.acknowledged).hasSize(9);
  }

  @ParameterizedTest
  @EnumSource
  void aTickThatRotsUnderARunningLogIsMended(Damage damage) throws IOException {
    var log = new Lone(1);
    log.found();
    log.append(posts("a", 3));
    log.world.runFor(150_000);

    log.hit(damage, log.newest(LogCheckpoint.TICKS), "a1");

    log.assertHasAll();
  }

  @Test
  void aTickThatIsDamagedBeforeItsCheckpointIsMadeAgainFromEntries() throws IOException {
    var log = new Lone(1);
    log.found();
    log.world.runFor(1100);
    log.append(posts("a", 1));
    log.append(posts("fresh", 1));
    log.world.runFor(150);
    log.hit(Damage.FLIPPED_BIT, log.newest(LogCheckpoint.TICKS), "fresh0");

    assertThatThrownBy(() -> log.world.runFor(5000)).hasStackTraceContaining("start again");

    log.restart();
    log.assertHasAll();
  }

  @ParameterizedTest
  @EnumSource
  void aSecondCopyThatIsMissingOrDamagedIsMadeAnew(Damage damage) throws IOException {
    var log =
        new Lone(1, new SimDisk(), Settings.DEFAULTS.with(Setting.RETRY_WINDOW_POSITIONS, 2000));
    log.append(posts("from before there were copies", 200));
    log.append(posts("and more", 200));
    log.world.runFor(2000);
    log.found();
    log.world.runFor(2000);
    String full = log.named(LogCheckpoint.KEYS).getFirst();
    String copy = SecondCopies.PREFIX + full;
    assertThat(log.disk.readAll(copy)).isEqualTo(log.disk.readAll(full));

    damage.hit(log.disk, copy, 60);
    log.restart();
    log.world.runFor(11_000);

    assertThat(log.disk.readAll(copy)).isEqualTo(log.disk.readAll(full));
  }

  @Test
  void onlyTheTicksThatAHolderWouldReplayAreKeptTwice() {
    var log = new Lone(1, new SimDisk(), Settings.DEFAULTS.with(Setting.RETENTION_BYTES, 160_000));
    log.found();
    for (int batch = 0; batch < 30; batch++) {
      log.append(posts(batch + " ", 100));
    }
    log.world.runFor(2000);
    List<String> ticks = log.named(LogCheckpoint.TICKS);
    assertThat(log.named(SecondCopies.PREFIX + LogCheckpoint.TICKS)).hasSameSizeAs(ticks);

    log.startHolders(log.node.position());
    log.world.runFor(12_000);

    assertThat(log.named(LogCheckpoint.TICKS)).hasSizeGreaterThan(2).isEqualTo(ticks);
    assertThat(log.named(SecondCopies.PREFIX + LogCheckpoint.TICKS)).hasSize(1);
  }

  @Test
  void noWriteIsTakenAndNoEntryDeletedWhileTheStoreCannotPassAHole() throws IOException {
    var log = new Lone(1);
    log.found();
    log.append(posts("lost", 1));
    log.append(posts("later", 1));
    log.world.runFor(2000);
    log.machine.cutPower();
    String file = log.newest(LogCheckpoint.TICKS);
    log.hit(Damage.FLIPPED_BIT, file, "lost0");
    log.hit(Damage.FLIPPED_BIT, SecondCopies.PREFIX + file, "lost0");

    log.restart();
    log.world.runFor(5000);
    List<Outcome> outcomes = log.send(posts("unseen", 1));
    log.world.runFor(400_000);

    assertThat(outcomes).singleElement().returns(false, Outcome::isInFeed);
    assertThat(outcomes.getFirst().reason()).contains(file, "restore a backup");
    assertThat(log.entries()).contains("lost0");
    log.startHolders(log.node.position());
    log.world.runFor(2000);
    log.append(posts("seen", 1));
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

  @ParameterizedTest
  @EnumSource
  void damageThatACheckpointCoversIsHarmless(Damage damage) {
    var log = new Lone(1);
    log.append(posts("a", 30));
    log.world.runFor(2000);
    log.append(posts("b", 3));
    damage.hit(log.disk, log.files().getLast(), 2);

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
    private final ClusterSpec spec;
    private final FeedWriter writer;
    LogNode node;
    private int sent;

    Lone(long seed) {
      this(seed, new SimDisk());
    }

    Lone(long seed, SimDisk disk) {
      this(seed, disk, Settings.DEFAULTS);
    }

    Lone(long seed, SimDisk disk, Settings settings) {
      spec = new ClusterSpec(List.of(SELF), settings);
      this.disk = disk;
      world = new SimWorld(seed);
      machine = world.node(SELF.address());
      machine.replaceDisk(disk);
      writer = new FeedWriter(world.node(new Address("writer", 1)).boot(), spec.logAddresses());
      start();
    }

    void start() {
      Env env = machine.boot();
      node = new LogNode(env, spec, SELF, replica -> new SoleConsensus(env, replica));
    }

    /** Gives it a plan with a store, at the level of second copies. */
    void found() {
      List<Outcome> answers = new ArrayList<>();
      writer.propose(Samples.firstPlanWithStore(), answers::add);
      writer.propose(
          new PlanChange(1, List.of(new Step.SetLevel(SecondCopies.LEVEL))), answers::add);
      world.await("the plan", 30_000, () -> answers.size() == 2);
      assertThat(answers).allMatch(Outcome::isInFeed);
    }

    /** Has the store and the matcher say that they have a checkpoint at a position. */
    void startHolders(long position) {
      var store = new NodeSpec("store", Role.STORE, "store", new Address("store", 1), 0);
      for (NodeSpec holder : List.of(store, Samples.MATCHER)) {
        PresenceReporter.start(
            world.node(holder.address()).boot(),
            spec,
            holder,
            status ->
                status
                    .durablePosition(position)
                    .liveGroups(new int[] {1, 2})
                    .shards(List.of(new ShardState(0, 1, true, position, position))));
      }
    }

    void hit(Damage damage, String file, String text) throws IOException {
      damage.hit(disk, file, new String(disk.readAll(file), ISO_8859_1).lastIndexOf(text));
    }

    String newest(String prefix) {
      return named(prefix).getLast();
    }

    List<String> named(String prefix) {
      return disk.list().stream().filter(name -> name.startsWith(prefix)).toList();
    }

    void restart() {
      machine.cutPower();
      start();
      world.await("the log to be ready", 30_000, node::isReady);
    }

    Tail tail(String name) {
      return new Tail(world.node(new Address(name, 1)).boot(), spec.logAddresses(), 0);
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
      return named(EntryFiles.PREFIX);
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
