package org.nearwatch.matcher.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.replica.Frames;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

class StorageTest {
  private static final byte[] STATE = new WireWriter().string("an engine's state").toBytes();

  private final SimWorld world = new SimWorld(1);
  private final SimNode node = world.node(new Address("matcher", 1));
  private Storage storage = open();

  @Test
  void bodiesOfACheckpointSurviveAPowerCutAtAnyMoment() {
    int withCheckpoint = 0;
    for (int events = 1; events < 40; events++) {
      node.kill();
      node.replaceDisk(new SimDisk());
      storage = open();
      put(1, 50);
      storage.save(snapshot(1, 50, range(1, 50)), 1, _ -> {}, () -> {});
      int[] left = {events / 4};
      world.runUntil(() -> left[0]-- <= 0, 1000);
      node.cutPower();
      storage = open();

      assertThat(incomplete()).isEmpty();
      if (!storage.checkpoints().isEmpty()) {
        withCheckpoint++;
        assertStored(range(1, 50));
      }
    }
    assertThat(withCheckpoint).isBetween(1, 38);
  }

  @Test
  void noCheckpointReachesTheDiskBeforeItsMark() {
    for (int position = 1; position < 40; position++) {
      storage.feedMark().saw(position, 7);
      storage.save(snapshot(1, position), 1, _ -> {}, () -> {});
      List<String> before = node.disk().list();
      world.await(
          "the checkpoint",
          1000,
          () ->
              node.disk().list().stream()
                  .anyMatch(name -> name.matches("checkpoint-\\w+") && !before.contains(name)));
      node.kill();
      storage = open();

      assertThat(storage.feedMark().atStart()).endsWith(new FeedMark.Point(position, 7));
    }
  }

  @Test
  void onlyTheMarksOfCheckpointsOnTheDiskAreKept() {
    GroupCheckpoint last = null;
    for (int position = 1; position <= 20; position++) {
      storage.feedMark().saw(position, 7);
      GroupCheckpoint saved = save(position == 1 ? 1 : 2, position);
      if (last != null && last.group() == saved.group()) {
        storage.delete(last);
      }
      last = saved;
    }
    restart();

    assertThat(storage.feedMark().atStart())
        .extracting(FeedMark.Point::position)
        .containsExactly(1L, 19L, 20L);
  }

  @Test
  void onlyBodiesThatAreNeitherRecentNorJustReadComeFromTheDisk() {
    put(1, 100);
    save(1, 100, range(1, 100));
    assertStored(range(1, 100));
    assertStored();
    assertThat(storage.bodies().diskReads()).isZero();

    restart();
    assertThat(storage.bodies().peek(7)).isNull();
    assertStored(7, 9);
    assertThat(storage.bodies().peek(7)).isEqualTo(body(7));
    assertStored(9, 8, 7);
    assertThat(storage.bodies().diskReads()).isEqualTo(3);
    assertThat(fetch(101, 1)).isDeepEqualTo(new byte[][] {null, body(1)});
  }

  @Test
  void bodiesOnCachedPagesAreReadAtOnceUnlessTheDiskFails() {
    for (int first = 1; first < 900; first += 300) {
      put(first, first + 299);
      save(first, first + 299, range(first, first + 299));
    }
    restart();
    int found = 0;
    for (int i = 0; i < 900; i++) {
      long position = 1 + (i * 301L) % 900;
      byte[] record = storage.bodies().readAtOnce(position);
      if (record != null) {
        assertThat(record).isEqualTo(body(position));
        found++;
      }
    }
    assertThat(found).isBetween(400, 500);
    assertThat(storage.bodies().readAtOnce(901)).isNull();

    node.disk().failReads("bodies");
    assertThat(LongStream.of(range(1, 900)).mapToObj(storage.bodies()::readAtOnce))
        .containsOnlyNulls();
  }

  @Test
  void aShortFetchOvertakesALongOne() {
    put(1, 5000);
    save(1, 5000, range(1, 5000));
    restart();
    List<byte[][]> all = new ArrayList<>();
    storage.bodies().fetch(range(1, 4999), all::add);

    assertStored(5000);
    assertThat(storage.bodies().diskReads()).isLessThan(1000);
    world.await("the long fetch", 1000, () -> !all.isEmpty());
    assertBodies(all.getFirst(), range(1, 4999));
  }

  @Test
  void aFetchFindsBodiesThatCompactionMovesUnderIt() {
    long[] named = LongStream.rangeClosed(1, 1000).map(i -> 3 * i).toArray();
    for (int round = 0; round < 30; round++) {
      node.kill();
      node.replaceDisk(new SimDisk());
      storage = open();
      put(1, 3000);
      save(1, 3000, named.clone());
      restart();
      node.disk().setSlowestMillis(20);
      storage.compact(storage.checkpoints(), Claims.after(3000), Thoroughness.USUAL, 0, () -> {});
      assertStored(named);
      world.runFor(200);
      assertThat(storage.bodies().count()).isEqualTo(1000);
    }
  }

  @Test
  void aSaveGivesWayToAFetchedCheckpointThatIsBeingWritten() {
    List<String> outcomes = new ArrayList<>();
    storage.install(snapshot(1, 900), List.of(), 1, _ -> {}, () -> {});
    storage.save(snapshot(1, 100), 1, _ -> outcomes.add("saved"), () -> outcomes.add("failed"));
    world.runFor(100);
    restart();

    assertThat(storage.checkpoints()).extracting(GroupCheckpoint::position).containsExactly(900L);
    assertThat(outcomes).containsExactly("failed");
  }

  @Test
  void aLargeCheckpointsBodiesAreWeighedByASample() {
    put(1, 9000);
    GroupCheckpoint third = save(1, 9000, range(1, 3001));

    assertThat(storage.bytesWithBodies(third) - third.fileBytes())
        .isEqualTo(3001L * (body(1).length + Integer.BYTES));
  }

  @Test
  void diskFollowsTheResultsAndNotTheFeed() {
    GroupCheckpoint last = save(1, 0);
    long early = 0;
    for (int round = 1; round <= 60; round++) {
      long end = round * 1000L;
      put(end - 999, end);
      // The newest hundred, and one veteran of each of the last ten rounds.
      long[] named =
          LongStream.concat(
                  LongStream.rangeClosed(end - 99, end),
                  LongStream.rangeClosed(Math.max(1, round - 9), round).map(old -> old * 1000))
              .toArray();
      GroupCheckpoint next = save(1, end, named.clone());
      storage.delete(last);
      last = next;
      assertThat(compact(end)).isEmpty();
      assertStored(named);
      early = round == 15 ? node.disk().usedBytes() : early;
    }
    assertThat(node.disk().usedBytes()).isLessThan(early * 5 / 4);
    assertThat(storage.bodies().count()).isLessThan(200);
  }

  @Test
  void compactionKeepsAllThatCameAfterTheOldestCheckpoint() {
    put(1, 100);
    save(1, 100, 7);
    save(2, 60, 9);
    compact(60);
    restart();

    assertStored(7, 9);
    assertStored(range(61, 100));
    assertThat(storage.bodies().count()).isEqualTo(42);
  }

  @Test
  void aCensusOfSeveralWindowsKeepsEachNamedBodyOnceAndFindsAMissingOne() {
    long last = Census.WINDOW + 100;
    put(1, last);
    save(1, last, range(1, last));
    put(1, last);
    GroupCheckpoint lacking = save(2, last + 1, last, last + 1);

    assertThat(compact(last + 1)).containsExactly(lacking);
    assertThat(storage.bodies().count()).isEqualTo(last);
    assertStored(1, Census.WINDOW, Census.WINDOW + 1, last);
  }

  @Test
  void aRestartDropsTheFilesThatItsReplayWillWriteAgain() {
    put(1, 100);
    save(1, 100, range(1, 100));
    put(101, 200);
    storage.bodies().seal();
    world.runFor(100);
    assertThat(storage.bodies().count()).isEqualTo(200);
    restart();

    assertThat(storage.bodies().count()).isEqualTo(100);
    assertStored(range(1, 100));
  }

  @Test
  void aRoundIsSpreadOverItsTimeUnlessItIsHurried() {
    storage.bodies().fitFilesTo(0);
    put(1, 4000);
    long[] named = LongStream.rangeClosed(1, 2000).map(half -> 2 * half).toArray();
    save(1, 4000, named.clone());

    storage.compact(storage.checkpoints(), Claims.NONE, Thoroughness.USUAL, 10_000, () -> {});
    world.runFor(5000);
    assertThat(storage.bodies().count()).isBetween(2800L, 3200L);
    storage.hurryCompaction();
    world.runFor(500);

    assertThat(storage.isCompacting()).isFalse();
    assertThat(storage.bodies().count()).isEqualTo(2000);
    assertStored(named);
  }

  @Test
  void aCheckpointSaysWhereItBecomesExactAndOneOfVersion1IsExact() throws IOException {
    WireWriter head = new Format("nearwatch-checkpoint", 1).write(new WireWriter());
    PositionList.of().write(head.varint(1).varint(50).varint(7));
    WireWriter file = new WireWriter();
    Frames.write(file, head.array(), 0, head.size());
    Frames.write(file, STATE, 0, STATE.length);
    node.disk().writeAtomically(new FileNames("checkpoint").next(), file.array(), file.size());
    restart();
    storage.save(
        new CopySnapshot(2, 60, 90, null, STATE, STATE.length, new long[0]), 8, _ -> {}, () -> {});
    world.runFor(100);
    restart();

    assertThat(storage.checkpoints())
        .extracting(
            GroupCheckpoint::position, GroupCheckpoint::exactAt, GroupCheckpoint::planPosition)
        .containsExactly(tuple(50L, 0L, 7L), tuple(60L, 90L, 8L));
  }

  @Test
  void compactionGoesOnInSmallStepsOnADiskThatIsNearlyFull() {
    for (long end = 100; end <= 2000; end += 100) {
      put(end - 99, end);
      storage.bodies().seal();
    }
    long[] named = LongStream.rangeClosed(1, 1000).map(half -> 2 * half).toArray();
    save(1, 2000, named.clone());
    node.disk().setCapacityBytes(node.disk().usedBytes() * 11 / 10);
    compact(2000);

    assertThat(storage.bodies().count()).isEqualTo(1000);
    assertStored(named);
  }

  @Test
  void aBodyThatARebuildNamesIsNotMissedWhileItIsStillInMemory() {
    put(1, 10);
    save(1, 10, 3, 11);
    put(20, 30);
    Claims rebuild = new Claims(List.of(), new long[] {11, 25});
    storage.compact(storage.checkpoints(), rebuild, Thoroughness.USUAL, 0, () -> {});
    world.await("the round", 1000, () -> !storage.isCompacting());

    assertThat(storage.bodies().missing().after(0, 10)).containsExactly(11);
  }

  @Test
  void compactionRemovesRepeats() {
    put(1, 100);
    save(1, 100, range(1, 100));
    restart();
    for (long position : range(1, 100)) {
      storage.bodies().missing().add(position);
      storage.bodies().mend(position, body(position), 0, body(position).length);
    }
    save(2, 100, range(1, 100));
    assertThat(storage.bodies().count()).isEqualTo(200);
    compact(100);

    assertThat(storage.bodies().count()).isEqualTo(100);
    assertStored(range(1, 100));
  }

  @Test
  void aReplayStoresAgainOnlyWhatIsUnvouchedForDoomedOrDamaged() throws IOException {
    put(1, 100);
    storage.feedMark().saw(90, 7);
    save(1, 50, range(1, 50));
    world.runFor(100);
    restart();
    storage.trustThrough(90, () -> {});
    world.runFor(100);
    assertThat(storage.bodies().count()).isEqualTo(90);
    put(51, 100);
    save(2, 50);
    assertThat(storage.bodies().count()).isEqualTo(100);

    storage.compact(storage.checkpoints(), Claims.after(70), Thoroughness.USUAL, 0, () -> {});
    put(51, 90);
    world.runFor(100);
    save(3, 90, range(51, 90));
    assertThat(compact(90)).isEmpty();
    assertStored(range(1, 100));

    restart();
    for (BodySegment file : storage.bodies().segments()) {
      node.disk().flipBit(file.name(), file.cursor().offset + file.recordBytes() - 1, 0);
    }
    assertThat(Arrays.asList(fetch(range(1, 100)))).containsNull();
    put(1, 100);
    assertStored(range(1, 100));
  }

  @Test
  void copiesThatReplayInTurnStoreEachBodyOnce() {
    for (int group = 1; group <= 3; group++) {
      put(1, 100);
      storage.bodies().seal();
      put(51, 150);
      save(group, 150, range(1, 150));
    }

    assertThat(storage.bodies().count()).isEqualTo(150);
    assertStored(range(1, 150));
  }

  @Test
  void bodiesThatNothingVouchedForStayGoneThroughRestartsAndCompaction() {
    put(1, 100);
    save(1, 10, range(1, 10));
    restart();
    storage.trustThrough(10, () -> {});
    world.runFor(100);
    storage.feedMark().saw(100, 7);
    save(2, 100);

    restart();
    assertThat(Arrays.asList(fetch(range(11, 100)))).containsOnlyNulls();
    storage.compact(storage.checkpoints(), Claims.after(0), Thoroughness.USUAL, 0, () -> {});
    world.runFor(100);
    restart();

    assertThat(storage.bodies().count()).isEqualTo(10);
    assertStored(range(1, 10));
  }

  @Test
  void noFlippedBitIsEverReturnedAsData() throws IOException {
    put(1, 3);
    save(1, 3, 1, 2, 3);
    BodySegment file = storage.bodies().segments().getFirst();
    int start = file.cursor().offset;
    BiPredicate<String, Integer> isSpare =
        (name, at) -> name.equals(file.name()) && (at < start || at >= start + file.recordBytes());
    SimDisk sound = node.disk().copy();
    for (String name : sound.list()) {
      for (int offset = 0; offset < sound.readAll(name).length; offset++) {
        node.kill();
        node.replaceDisk(sound.copy());
        node.disk().flipBit(name, offset, offset % 8);
        storage = open();

        int parts = countSoundParts();
        assertThat(parts == 4).as("%s at %d", name, offset).isEqualTo(isSpare.test(name, offset));
      }
    }
  }

  @Test
  void noFlippedBitInAFileOfBodiesCostsMoreThanOneBody() throws IOException {
    put(1, 3);
    save(1, 3, 1, 2, 3);
    SimDisk sound = node.disk().copy();
    String name = sound.list().getFirst();
    for (int bit = 0; bit < 8 * sound.readAll(name).length; bit++) {
      node.kill();
      node.replaceDisk(sound.copy());
      node.disk().flipBit(name, bit / 8, bit % 8);
      storage = open();
      assertThat(countSoundParts()).as("bit %d", bit).isGreaterThanOrEqualTo(3);
    }
  }

  @Test
  void aFileWhoseFirstIndexCannotBeReadIsServedAndWrittenAgain() {
    put(1, 100);
    save(1, 100, range(1, 100));
    String name = node.disk().list().getFirst();
    node.disk().spoilSector(name, 20);
    restart();
    assertStored(range(1, 100));

    assertThat(compact(100)).isEmpty();
    assertThat(node.disk().list()).doesNotContain(name);
    restart();
    assertStored(range(1, 100));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rotInEitherIndexIsFoundAndMendedByTheScrub(boolean second) throws IOException {
    put(1, 100);
    save(1, 100, range(1, 100));
    String name = node.disk().list().getFirst();
    node.disk().flipBit(name, second ? node.disk().readAll(name).length - 20 : 20, 0);

    for (int round = 0; round <= 64; round++) {
      assertThat(compact(100)).isEmpty();
    }
    assertThat(node.disk().list()).doesNotContain(name);
    restart();
    assertStored(range(1, 100));
  }

  @Test
  void aRestartKeepsTheMendedBodyAndNotTheDamagedOne() {
    put(1, 100);
    save(1, 100, range(1, 100));
    BodySegment file = storage.bodies().segments().getFirst();
    node.disk().flipBit(file.name(), file.cursor().offset, 0);
    restart();
    storage.bodies().missing().add(1);
    storage.bodies().mend(1, body(1), 0, body(1).length);
    storage.bodies().seal();
    world.runFor(100);

    restart();
    assertStored(range(1, 100));
  }

  @Test
  void aFileOfVersion1GainsASecondIndex() throws IOException {
    WireWriter index = new Format("nearwatch-bodies", 1).write(new WireWriter());
    PositionList.of(7).write(index);
    byte[] body = body(7);
    index.varint(body.length);
    WireWriter file = new WireWriter();
    Frames.write(file, index.array(), 0, index.size());
    file.raw(body, 0, body.length).i32(Bytes.checksum(body, 0, body.length));
    save(1, 7, 7);
    node.disk().writeAtomically(new FileNames("bodies").next(), file.array(), file.size());
    restart();
    assertStored(7);

    compact(7);
    node.disk().flipBit(node.disk().list().getFirst(), 20, 0);
    restart();
    assertStored(7);
  }

  @Test
  void aFileWithNoSoundIndexStaysWhileItsBodiesAreMissing() throws IOException {
    put(1, 3);
    save(1, 3, 1, 2, 3);
    String name = node.disk().list().getFirst();
    int[] places = {20, node.disk().readAll(name).length - 20};
    Arrays.stream(places).forEach(place -> node.disk().flipBit(name, place, 0));
    restart();
    world.runFor(10_000);
    assertThat(incomplete()).hasSize(1);

    Arrays.stream(places).forEach(place -> node.disk().flipBit(name, place, 0));
    world.runFor(2000);
    assertStored(1, 2, 3);
  }

  @Test
  void anUnreadFileStaysForACheckpointThatIsReadBeforeIt() {
    put(1, 3);
    save(1, 3, 1, 2, 3);
    node.disk().failReads("");
    restart();
    node.disk().failReads("bodies");
    storage.readHead(storage.checkpoints().getFirst(), storage::identify, _ -> {});
    world.runFor(10_000);
    assertThat(storage.bodies().missing().size()).isEqualTo(3);

    node.disk().failReads(null);
    world.runFor(2000);
    assertStored(1, 2, 3);
  }

  @Test
  void readingACheckpointThatHasBeenDeletedLeavesNoFile() {
    put(1, 3);
    save(1, 3, 1, 2, 3);
    GroupCheckpoint gone = storage.checkpoints().getFirst();
    storage.delete(gone);
    world.runFor(100);
    storage.load(gone, _ -> true, _ -> {}, _ -> {});
    world.runFor(100);
    assertThat(node.disk().list()).doesNotContain(gone.file());
  }

  @Test
  void aTornFileIsDetected() throws IOException {
    put(1, 3);
    save(1, 3, 1, 2, 3);
    BodySegment file = storage.bodies().segments().getFirst();
    int bodiesEnd = file.cursor().offset + file.recordBytes();
    SimDisk sound = node.disk().copy();
    for (String name : sound.list()) {
      for (int size = 0; size < sound.readAll(name).length; size++) {
        node.kill();
        node.replaceDisk(sound.copy());
        node.disk().open(name).truncate(size);
        storage = open();

        boolean isSpare = name.equals(file.name()) && size >= bodiesEnd;
        assertThat(countSoundParts() == 4).as("%s cut to %d", name, size).isEqualTo(isSpare);
        if (name.startsWith("bodies")) {
          assertThat(incomplete()).hasSize(isSpare ? 0 : 1);
        }
      }
    }
  }

  @Test
  void nonsenseUnderAGoodChecksumIsRefusedOrHarmless() throws IOException {
    put(1, 3);
    save(1, 3, 1, 2, 3);
    SimDisk sound = node.disk().copy();
    int refused = 0;
    for (int trial = 0; trial < 2000; trial++) {
      node.kill();
      node.replaceDisk(sound.copy());
      String name = sound.list().get(trial % 2);
      byte[] file = sound.readAll(name);
      int length = Bytes.getInt(file, 0);
      // Past the format's name and version, which have a test of their own.
      int from = Frames.HEADER_BYTES + file[Frames.HEADER_BYTES] + 2;
      for (int edits = 1 + trial % 3; edits > 0; edits--) {
        file[world.random().nextInt(from, Frames.HEADER_BYTES + length)] =
            (byte) world.random().nextInt();
      }
      Bytes.setInt(file, Integer.BYTES, Bytes.checksum(file, Frames.HEADER_BYTES, length));
      node.disk().writeAtomically(name, file, file.length);

      storage = open();
      refused +=
          storage.checkpoints().getFirst().isUnknown() || storage.bodies().count() == 0 ? 1 : 0;
      compact(3);
    }
    assertThat(refused).isBetween(500, 1999);
  }

  @Test
  void rotThatNobodyReadsIsFoundByTheScrub() throws IOException {
    put(1, 100);
    GroupCheckpoint checkpoint = save(1, 100, range(1, 100));
    String file = node.disk().list().getFirst();
    node.disk().flipBit(file, node.disk().readAll(file).length / 2, 0);

    List<GroupCheckpoint> incomplete = List.of();
    for (int round = 0; round <= 64 && incomplete.isEmpty(); round++) {
      incomplete = compact(100);
    }
    assertThat(incomplete).containsExactly(checkpoint);
  }

  @ParameterizedTest
  @ValueSource(strings = {"bodies", "checkpoint"})
  void anUnknownVersionIsRefusedByNameAndLeftAlone(String kind) throws IOException {
    WireWriter head = new Format("nearwatch-" + kind, 99).write(new WireWriter());
    WireWriter file = new WireWriter();
    Frames.write(file, head.array(), 0, head.size());
    node.disk().writeAtomically(new FileNames(kind).next(), file.array(), file.size());

    assertThatThrownBy(this::restart)
        .isInstanceOf(Format.UnknownVersionException.class)
        .hasMessageContaining("nearwatch-" + kind + " version 99");
    assertThat(node.disk().list()).hasSize(1);
  }

  @Test
  void aFullDiskLosesNothingAndRecoversWhenThereIsRoom() {
    put(1, 10);
    save(1, 10, range(1, 10));
    node.disk().setCapacityBytes(node.disk().usedBytes());
    put(11, 20);
    List<GroupCheckpoint> saved = new ArrayList<>();
    storage.save(snapshot(1, 20, range(1, 20)), 1, saved::add, () -> {});
    world.runFor(5000);

    assertThat(storage.isFailing()).isTrue();
    assertThat(saved).isEmpty();
    assertStored(range(1, 20));

    node.disk().setCapacityBytes(1 << 20);
    world.await("the checkpoint", 5000, () -> !saved.isEmpty());
    restart();
    assertThat(storage.checkpoints()).extracting(GroupCheckpoint::position).containsExactly(20L);
    assertStored(range(1, 20));
  }

  /** Of the three bodies and the state, how many can be read. Each must be right if it can. */
  private int countSoundParts() {
    int parts = 0;
    for (long position = 1; position <= 3; position++) {
      byte[] record = fetch(position)[0];
      if (record != null) {
        assertThat(record).isEqualTo(body(position));
        parts++;
      }
    }
    List<String> states = new ArrayList<>();
    for (GroupCheckpoint checkpoint : storage.checkpoints()) {
      assertThat(checkpoint.position()).isEqualTo(checkpoint.isUnknown() ? 0 : 3);
      storage.load(checkpoint, WireReader::string, states::add, _ -> {});
    }
    world.runFor(10);
    assertThat(states).isSubsetOf("an engine's state");
    return parts + states.size();
  }

  private Storage open() {
    List<Storage> opened = new ArrayList<>();
    Env env = node.boot();
    Storage.open(env.with(closing(env.disk())), opened::add);
    world.await("the storage", 1000, () -> !opened.isEmpty());
    return opened.getFirst();
  }

  /** As on a real disk, a file that has been closed cannot be read. */
  private static Disk closing(Disk disk) {
    return proxy(
        Disk.class,
        (_, method, args) -> {
          Object result = invoke(disk, method, args);
          return result instanceof DiskFile file ? closing(file) : result;
        });
  }

  private static DiskFile closing(DiskFile file) {
    boolean[] closed = {false};
    return proxy(
        DiskFile.class,
        (_, method, args) -> {
          if (closed[0] && method.getName().equals("read")) {
            throw new ClosedChannelException();
          }
          closed[0] |= method.getName().equals("close");
          return invoke(file, method, args);
        });
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Object invoke(Object target, Method method, Object[] args) throws Throwable {
    try {
      return method.invoke(target, args);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private void restart() {
    node.cutPower();
    storage = open();
  }

  private void put(long first, long last) {
    for (long position = last; position >= first; position--) {
      storage.bodies().put(position, body(position), 0, body(position).length);
    }
  }

  private GroupCheckpoint save(int group, long position, long... named) {
    List<GroupCheckpoint> saved = new ArrayList<>();
    storage.save(snapshot(group, position, named), 1, saved::add, () -> {});
    world.await("the checkpoint", 1000, () -> !saved.isEmpty());
    return saved.getFirst();
  }

  private List<GroupCheckpoint> compact(long floor) {
    storage.compact(storage.checkpoints(), Claims.after(floor), Thoroughness.USUAL, 0, () -> {});
    world.runFor(100);
    return incomplete();
  }

  /** The checkpoints that name a body which is known to be missing. */
  private List<GroupCheckpoint> incomplete() {
    return storage.checkpoints().stream()
        .filter(
            each ->
                Arrays.stream(each.bodies().toArray())
                    .anyMatch(storage.bodies().missing()::contains))
        .toList();
  }

  private void assertStored(long... positions) {
    assertBodies(fetch(positions), positions);
  }

  private static void assertBodies(byte[][] records, long... positions) {
    assertThat(records.length).isEqualTo(positions.length);
    for (int i = 0; i < positions.length; i++) {
      assertThat(records[i]).isEqualTo(body(positions[i]));
    }
  }

  private byte[][] fetch(long... positions) {
    List<byte[][]> fetched = new ArrayList<>();
    storage.bodies().fetch(positions, fetched::add);
    assertThat(fetched).isEmpty();
    world.await("the bodies", 10_000, () -> !fetched.isEmpty());
    return fetched.getFirst();
  }

  private static CopySnapshot snapshot(int group, long position, long... named) {
    return new CopySnapshot(group, position, 0, null, STATE, STATE.length, named);
  }

  private static long[] range(long first, long last) {
    return LongStream.rangeClosed(first, last).toArray();
  }

  private static byte[] body(long position) {
    return "the post at %08d".formatted(position).getBytes(UTF_8);
  }
}
