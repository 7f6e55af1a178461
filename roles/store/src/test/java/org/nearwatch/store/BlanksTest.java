package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.nearwatch.core.record.Renewal;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.Write;
import org.nearwatch.storage.Sharding;
import org.nearwatch.store.index.Contents;
import org.nearwatch.testkit.KnownBug;
import org.nearwatch.testkit.SimDisk;

/** A shard that damage has stopped on every node answers nothing, but still erases. */
class BlanksTest {
  private static final String STOPPED = "or tell enough of them to answer";
  private static final long FAR_MILLIS = 4_000_000_000_000L;
  private static final int BLOCK_BYTES = 256;

  /** What is lost beside a record. */
  enum Loss {
    LAST_LINE,
    POSITION,
    KEY_OF_A_RENEWAL
  }

  /** What is lost that tells the removed records from the live ones. */
  enum Ruin {
    CHECKPOINT,
    SEGMENT
  }

  private final Rig rig = Rig.trimmed("a");

  /** The first shard's posts, each of which has been renewed. */
  private final List<Long> posts;

  private SimDisk sound;

  BlanksTest() {
    rig.world.runFor(5000);
    posts =
        rig.truth.live.keySet().stream()
            .filter(post -> Sharding.ofPost(idOf(post), post, Rig.SHARDS) == 0)
            .sorted()
            .toList();
    posts.forEach(post -> renew(post, FAR_MILLIS));
    rig.trimPast(rig.committed);
    rig.world.runFor(5000);
    rig.machine("s0").kill();
    sound = rig.machine("s0").disk().copy();
  }

  @ParameterizedTest
  @EnumSource
  void removedPostsLeaveItsFilesAndTheLog(Loss loss) throws IOException {
    stop(loss);

    assertErasedOnceRemoved();
    rig.trimPast(rig.end);
  }

  private void assertErasedOnceRemoved() throws IOException {
    List<Long> leaving = posts.stream().filter(rig.truth.live::containsKey).skip(9).toList();
    List<String> ids = leaving.stream().map(post -> rig.truth.live.get(post).id()).toList();

    remove(leaving);
    rig.world.runFor(2 * Rig.SMALL.keepRemovedMillis() + 10_000);

    StringBuilder files = new StringBuilder();
    for (String name : rig.segments("s0")) {
      files.append(contentOf(name));
    }
    // An id follows its length.
    assertThat(ids)
        .hasSizeGreaterThan(20)
        .as("removed posts in the files")
        .noneMatch(id -> files.indexOf((char) id.length() + id) >= 0);
  }

  @ParameterizedTest
  @EnumSource
  void itAnswersNothingAfterARestartAndNoOtherNodeTakesIt(Loss loss) throws IOException {
    stop(loss);
    rig.world.runFor(5000);

    rig.restartOn("s0", rig.machine("s0").disk());
    rig.join("s1", "b");
    rig.world.runFor(30_000);

    assertThat(rig.figure("s0", "shards_live")).isEqualTo(Rig.SHARDS - 1);
    assertThat(rig.figure("s1", "shards_live")).isEqualTo(Rig.SHARDS - 1);
    assertThat(rig.answers()).isFalse();
  }

  /** The renewals that come back have been replaced meanwhile, or their posts have left. */
  @ParameterizedTest
  @EnumSource(names = {"LAST_LINE", "KEY_OF_A_RENEWAL"})
  void anOldFolderMendsItThoughTheLogHasBeenTrimmed(Loss loss) throws IOException {
    stop(loss);
    List<Long> live = posts.stream().filter(rig.truth.live::containsKey).toList();
    live.forEach(post -> renew(post, FAR_MILLIS + 1));
    remove(live.stream().filter(post -> post % 2 == 0).toList());
    rig.trimPast(rig.committed);

    rig.join("s1", "b");
    rig.restartOn("s1", sound);
    rig.awaitWhole();

    rig.await("a checkpoint", () -> rig.status("s0").durablePosition() >= rig.end);
    rig.checkAlone("s0");
    SimDisk disk = rig.machine("s0").disk();
    Contents contents =
        Contents.open(0, ShardCheckpoint.load(0, disk, Shelf.checkpointName(0)).image(), disk);
    assertThat(contents.sweptThrough(Long.MAX_VALUE)).isEqualTo(FAR_MILLIS);
    List<Long> due = new ArrayList<>();
    contents.visitExpired(FAR_MILLIS + 1, post -> due.add(post.position()));
    assertThat(due)
        .containsExactlyInAnyOrderElementsOf(live.stream().filter(post -> post % 2 != 0).toList());
  }

  @Test
  void itServesAgainOnceWhatItLacksHasBeenRemoved() throws IOException {
    spoil(Arrays.copyOf(rig.truth.live.get(posts.getFirst()).record(), 20), 1);
    rig.damage("s0", 0, 1);
    rig.start("s0");
    rig.awaitProblem(STOPPED);

    remove(posts);

    rig.awaitWhole();
    rig.checkAlone("s0");
  }

  @Test
  void nothingIsLeftOutWhileTheDiskRefusesReads() throws IOException {
    rig.damage("s0", 0, 1);
    rig.machine("s0").disk().failReads("shard-0-");
    rig.start("s0");
    rig.world.runFor(60_000);

    rig.machine("s0").disk().failReads(null);

    rig.awaitWhole();
    rig.checkAlone("s0");
  }

  @ParameterizedTest
  @CsvSource({"0.1, 0.9", "0.4, 0.6", "0, 0.75"})
  void itServesAndErasesThoughEachHalfOfItsCheckpointIsDamaged(double one, double other)
      throws IOException {
    SimDisk disk = rig.machine("s0").disk();
    byte[] file = disk.readAll(Shelf.checkpointName(0));
    for (double share : new double[] {one, other}) {
      for (int i = 0; i < 8; i++) {
        file[(int) (share * file.length) + i] ^= (byte) 0x5a;
      }
    }
    disk.writeAtomically(Shelf.checkpointName(0), file, file.length);
    rig.start("s0");

    rig.awaitWhole();
    rig.checkAlone("s0");
    assertErasedOnceRemoved();
  }

  @Test
  @KnownBug(
      value = "only the checkpoint tells which records are removed",
      failsWith = "[removed posts in the files]")
  void itErasesThoughItsCheckpointIsLost() throws IOException {
    ruin(Ruin.CHECKPOINT);

    assertErasedOnceRemoved();
  }

  @Test
  void itErasesInTheOthersThoughASegmentHasLostItsLastLineAndItsRows() throws IOException {
    String name = ruin(Ruin.SEGMENT);
    byte[] remains = rig.machine("s0").disk().readAll(name);

    assertErasedOnceRemoved();
    assertThat(rig.machine("s0").disk().readAll(Shelf.UNREAD + name)).isEqualTo(remains);
  }

  @ParameterizedTest
  @EnumSource
  void anOldFolderBringsItBackHoweverLongItHasBeenRuined(Ruin ruin) throws IOException {
    ruin(ruin);
    rig.world.runFor(10_000);
    rig.restartOn("s0", rig.machine("s0").disk());
    churnForAWhile();
    assertThat(rig.answers()).isFalse();

    rig.join("s1", "b");
    rig.restartOn("s1", sound);
    rig.awaitWhole();

    rig.stores.keySet().forEach(rig::checkAlone);
    rig.trimPast(rig.end);
    assertThat(rig.machine("s0").disk().list()).noneMatch(name -> name.startsWith(Shelf.UNREAD));
  }

  /** So nothing that a store node keeps can stand in for the feed, of this shard or of another. */
  @ParameterizedTest
  @EnumSource
  void soDoesOneThatTakesTheRuinedFoldersPlace(Ruin ruin) throws IOException {
    ruin(ruin);
    churnForAWhile();

    rig.restartOn("s0", sound);
    rig.awaitWhole();

    rig.checkAlone("s0");
  }

  @ParameterizedTest
  @EnumSource
  @KnownBug(
      value = "only the feed can bring an old folder's copy up to date",
      failsWith = "[the log's oldest position]")
  void theOtherShardsRemovedPostsLeaveTheLog(Ruin ruin) throws IOException {
    ruin(ruin);
    rig.churn(30);
    long removed = rig.end;

    churnForAWhile();

    assertThat(rig.oldestPosition()).as("the log's oldest position").isGreaterThan(removed);
  }

  private void churnForAWhile() {
    for (int round = 0; round < 10; round++) {
      rig.churn(30);
      IntStream.range(0, 10).forEach(_ -> rig.pad());
      rig.world.runFor(3000);
    }
  }

  /** Gives the file that it has spoilt. A segment is one of a few new posts. */
  private String ruin(Ruin ruin) throws IOException {
    SimDisk disk = rig.machine("s0").disk();
    String name = Shelf.checkpointName(0);
    if (ruin == Ruin.SEGMENT) {
      rig.start("s0");
      List<String> older = rig.segments("s0");
      rig.churn(30);
      rig.trimPast(rig.end);
      rig.machine("s0").kill();
      sound = disk.copy();
      name = ShardCheckpoint.load(0, disk, name).image().files().getLast().name();
      assertThat(older).doesNotContain(name);
    }
    byte[] file = disk.readAll(name);
    Arrays.fill(file, ruin == Ruin.SEGMENT ? BLOCK_BYTES : 0, file.length, (byte) 0x5a);
    disk.writeAtomically(name, file, file.length);
    rig.start("s0");
    return name;
  }

  private void stop(Loss loss) throws IOException {
    long post = posts.get(posts.size() / 2);
    switch (loss) {
      case LAST_LINE -> {
        spoil(Arrays.copyOf(rig.truth.live.get(post).record(), 20), 1);
        spoil(Renewal.of(post, idOf(post), FAR_MILLIS), 1);
        rig.damage("s0", 0, 1);
      }
      case POSITION -> {
        byte[] position = new WireWriter().i64(post).toBytes();
        assertThat(spoil(position, 2)).isGreaterThan(1);
      }
      case KEY_OF_A_RENEWAL -> {
        spoil(Renewal.of(post, idOf(post), FAR_MILLIS), 1);
        spoil(new WireWriter().i64(Terms.mix(post) & ~1L).toBytes(), 1);
      }
    }
    remove(List.of(post));
    rig.start("s0");
    rig.awaitProblem(STOPPED);
  }

  /** Spoils the first so many places with these bytes in each of the shard's segments. */
  private int spoil(byte[] bytes, int most) throws IOException {
    String sought = new String(bytes, ISO_8859_1);
    int places = 0;
    for (String name : rig.segments("s0")) {
      String content = ShardDraft.owns(0, name) ? contentOf(name) : "";
      int at = content.indexOf(sought);
      for (int left = most; left > 0 && at >= 0; left--, at = content.indexOf(sought, at + 1)) {
        places++;
        for (int bit = 0; bit < 4; bit++) {
          rig.machine("s0").disk().flipBit(name, at + at / BLOCK_BYTES * Integer.BYTES, bit);
        }
      }
    }
    assertThat(places).isPositive();
    return places;
  }

  /** Without the checksum that follows each block. */
  private String contentOf(String segment) throws IOException {
    byte[] file = rig.machine("s0").disk().readAll(segment);
    StringBuilder content = new StringBuilder();
    for (int at = 0; at < file.length; at += BLOCK_BYTES + Integer.BYTES) {
      content.append(new String(file, at, Math.min(BLOCK_BYTES, file.length - at), ISO_8859_1));
    }
    return content.toString();
  }

  private void remove(List<Long> leaving) {
    rig.end = rig.committed;
    rig.remove(leaving);
  }

  private byte[] idOf(long post) {
    return rig.truth.live.get(post).id().getBytes(UTF_8);
  }

  private void renew(long post, long expiry) {
    Edit edit =
        new Edit(rig.committed, new Edit.Name(post, 1), false, post, List.of(), null)
            .renewing(Renewal.of(post, idOf(post), expiry));
    assertThat(rig.log.append(List.of(new Write(edit.toRecord(), null))).getFirst().isInFeed())
        .isTrue();
  }
}
