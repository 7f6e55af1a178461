package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Extent;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Renewal;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.storage.Pins;
import org.nearwatch.storage.Stored;
import org.nearwatch.storage.StoredMatch;
import org.nearwatch.store.index.Contents;
import org.nearwatch.testkit.KnownBug;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;

/** A few posts that no node can read cost nobody else anything. */
class LastingDamageTest {
  private final Rig rig = Rig.trimmed("a");

  @Test
  void theLogIsTrimmedAndTheOtherSegmentsAreMerged() {
    damageTheOnlyCopy();
    for (int round = 0; round < 30; round++) {
      rig.churn(30);
      rig.world.runFor(2500);
    }

    rig.trimPast(rig.end);
    assertThat(rig.segments("s0")).filteredOn(name -> ShardDraft.owns(0, name)).hasSizeLessThan(12);
    rig.awaitProblem("no node can read the records at positions");
  }

  @Test
  void theQuestionsThatAreAskedWithOneThatNeedsThemAreAnswered() {
    damageTheOnlyCopy();
    List<Truth.Asked> asked = Stream.generate(rig.truth::question).limit(200).toList();
    var questions = asked.stream().map(Truth.Asked::question).toList();

    Rig.Heard<List<Optional<List<StoredMatch>>>> heard =
        rig.call(reply -> rig.client.nearest(questions, rig.end, reply));

    assertThat(heard.answer).as("the answers").hasSameSizeAs(asked);
    assertThat(heard.answer).anyMatch(Optional::isEmpty).anyMatch(Optional::isPresent);
    for (int i = 0; i < asked.size(); i++) {
      if (heard.answer.get(i).isPresent()) {
        assertThat(heard.answer.get(i)).contains(rig.truth.nearest(asked.get(i), Rig.SHARDS));
      }
    }
    var needy = questions.get(heard.answer.indexOf(Optional.<List<StoredMatch>>empty()));
    Rig.Heard<List<StoredMatch>> alone =
        rig.call(reply -> rig.client.nearestAtAnyCost(needy, rig.end, reply));
    assertThat(alone.unavailable).isZero();
  }

  @Test
  void aListOfThemThatIsCutShortSaysSo() {
    damageTheOnlyCopy();
    Stream.of(0.05, 0.15, 0.2, 0.25, 0.3).forEach(where -> rig.damage("s0", 0, where));

    rig.awaitProblem(" and more, ");
  }

  @Test
  void aNewNodeGetsTheRestAndAnOldDiskStillMendsBoth() throws IOException {
    SimDisk old = damageTheOnlyCopy();
    int readable = readablePosts();
    rig.join("s1", "b");
    rig.awaitWhole();
    rig.churn(3);
    rig.trimPast(rig.end);

    rig.machine("s0").kill();
    assertThat(readablePosts()).isBetween(readable, rig.truth.live.size() - 1);

    rig.restartOn("s0", old);
    rig.await("every post", () -> readablePosts() == rig.truth.live.size());
    rig.awaitWhole();
    rig.checkFiles();
  }

  @Test
  void aBackupGetsTheRestAndSaysSo() {
    damageTheOnlyCopy();
    int readable = readablePosts();
    SimNode machine = rig.world.node(new Address("backup", 1));
    List<ShardBackup.Taken> taken = backUpTo(machine);
    assertThat(taken).doesNotContainNull();
    assertThat(taken)
        .extracting(ShardBackup.Taken::isScarred)
        .containsExactly(true, false, false, false);

    rig.restartOn("s0", machine.disk().copy());
    rig.awaitWhole();

    assertThat(readablePosts()).isEqualTo(readable);
  }

  @Test
  void aPostThatTheFeedStillHasIsTakenFromThere() throws IOException {
    Rig pair = Rig.trimmed("a", "b");
    pair.machine("s1").kill();
    List<String> older = pair.segments("s0");
    pair.churn(40);
    pair.world.runFor(5000);
    pair.machine("s0").kill();
    for (String name : pair.segments("s0")) {
      for (int bit = 0; !older.contains(name) && bit < 4; bit++) {
        pair.machine("s0").disk().flipBit(name, 20, bit);
      }
    }

    pair.start("s0");
    pair.await("the mends", () -> pair.figure("s0", "shard_mends_total") >= Rig.SHARDS);

    pair.start("s1");
    pair.checkFiles();
  }

  @Test
  void theyLeaveWhenTheirIdsAreUsedAgain() {
    damageTheOnlyCopy();
    rig.log.append(
        rig.truth.live.values().stream().map(each -> new Write(each.record(), null)).toList());
    rig.world.runFor(30_000);

    assertThat(rig.swept.size()).as("posts that were replaced").isEqualTo(rig.truth.live.size());
  }

  /** The further damage is in the records, and in the rows. */
  @ParameterizedTest
  @ValueSource(doubles = {0.25, 0.45})
  void aBackupHasEveryPostThatSomeNodeCanRead(double where) {
    damageTheOnlyCopy();
    rig.join("s1", "b");
    rig.await("its copies", () -> rig.figure("s1", "shards_live") == Rig.SHARDS);
    rig.damage("s0", 0, where);
    rig.restartOn("s0", rig.machine("s0").disk());
    rig.world.runFor(30_000);
    int readable = readablePosts();
    SimNode machine = rig.world.node(new Address("backup", 1));
    assertThat(backUpTo(machine)).doesNotContainNull();

    rig.machine("s1").kill();
    rig.restartOn("s0", machine.disk().copy());
    rig.world.runFor(10_000);

    assertThat(rig.figure("s0", "shards_live")).isEqualTo(Rig.SHARDS);
    assertThat(readablePosts()).as("posts in the backup").isEqualTo(readable);
  }

  @Test
  void aHolderWhoseFeedIsTrimmedGetsTheRest() {
    damageTheOnlyCopy();
    SimDisk stale = rig.machine("s0").disk().copy();
    rig.join("s1", "b");
    rig.awaitWhole();
    rig.churn(3);
    rig.trimPast(rig.end);

    rig.restartOn("s0", stale);
    rig.world.runFor(60_000);

    assertThat(rig.figure("s0", "shards_live"))
        .as("live shards of the stale holder")
        .isEqualTo(Rig.SHARDS);
  }

  @Test
  void aStaleCopyGoesOnlyOnceAnotherHasAllThatItAloneCouldRead() {
    damageTheOnlyCopy();
    SimDisk stale = rig.machine("s0").disk().copy();
    addSecondNode();
    rig.trimPast(rig.committed);
    int readable = readablePosts();
    rig.machine("s0").kill();
    rig.damage("s1", 0, 0.25);
    rig.restartOn("s1", rig.machine("s1").disk());
    rig.world.runFor(10_000);
    assertThat(readablePosts()).isLessThan(readable);

    rig.restartOn("s0", stale);
    rig.awaitWhole();
    rig.machine("s1").kill();

    assertThat(readablePosts()).isEqualTo(readable);
  }

  @Test
  void aStaleCopyThatCannotBeReadForAWhileIsKept() throws IOException {
    SimDisk sound = damageTheOnlyCopy();
    addSecondNode();
    rig.churn(3);
    rig.trimPast(rig.end);

    sound.failReads("shard-0-");
    rig.restartOn("s0", sound);
    rig.world.runFor(60_000);
    sound.failReads(null);

    rig.await("every post", () -> readablePosts() == rig.truth.live.size());
    rig.awaitWhole();
    rig.checkFiles();
  }

  @Test
  void aSpareThatLacksTheSameRecordsIsDeleted() {
    damageTheOnlyCopy();
    int readable = readablePosts();
    addSecondNode();
    rig.join("s2", "a");
    rig.drain("s0");
    rig.world.runFor(60_000);

    assertThat(Shelf.checkpointed(rig.machine("s0").disk().list())).isEmpty();
    assertThat(rig.drainObstacles("s0")).isEmpty();
    assertThat(readablePosts()).isEqualTo(readable);
  }

  /** The holders have met more damage, but their last mends have not. */
  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1400})
  void aSpareIsNotDeletedOnTheWordOfAnOldMend(int phaseMillis) {
    damageTheOnlyCopy();
    int readable = readablePosts();
    addSecondNode();
    rig.machine("s0").setPaused(true);
    rig.replace("s0", "s2");
    rig.drain("s0");
    rig.world.runFor(20_000 + phaseMillis);

    List.of("s1", "s2").forEach(holder -> rig.damage(holder, 0, 0.25));
    for (Truth.Draft post : rig.truth.live.values()) {
      rig.client.lookUp(post.id().getBytes(UTF_8), rig.end, new Rig.Heard<>());
    }
    rig.world.runFor(100);
    rig.machine("s0").setPaused(false);
    rig.world.runFor(60_000);

    assertThat(readablePosts()).isEqualTo(readable);
  }

  @Test
  void aSpareIsKeptIfTheHoldersLackTablesThatItHas() {
    damageTheOnlyCopy();
    addSecondNode();
    // So much that it loses something of an unreadable post. The rest it would work out again.
    IntStream.range(70, 85).forEach(percent -> rig.damage("s1", 0, percent / 100.0));
    rig.world.runFor(20_000);
    rig.join("s2", "a");
    rig.drain("s0");
    rig.await("the move", () -> rig.plan().shards().getFirst().holder("s0") == null);
    // It may have got sound tables from the spare.
    rig.machine("s2").kill();

    rig.world.runFor(5000);

    assertThat(Shelf.checkpointed(rig.machine("s0").disk().list())).contains(0);
  }

  @Test
  void aSpareThatCannotBeReadForAWhileIsKept() throws IOException {
    SimDisk sound = damageTheOnlyCopy();
    addSecondNode();
    rig.machine("s0").kill();
    rig.replace("s0", "s2");
    rig.drain("s0");

    sound.failReads("shard-0-");
    rig.restartOn("s0", sound);
    rig.world.runFor(60_000);
    assertThat(Shelf.checkpointed(sound.list())).containsExactly(0);
    sound.failReads(null);

    rig.await("every post", () -> readablePosts() == rig.truth.live.size());
  }

  @Test
  void postsWhoseRowsAreDamagedKeepNoOtherFromExpiringOrBeingReplaced() throws IOException {
    SimDisk disk = new SimDisk();
    List<byte[]> posts = new ArrayList<>();
    try (ShardDraft draft = new ShardDraft(0, disk, new StoreSizes(1 << 20, 1 << 20, 0), 0)) {
      while (posts.size() < 600) {
        posts.add(PostFacts.expiring(rig.truth.lasting().record(), 1000));
        draft.add(posts.size(), posts.getLast());
      }
      draft.save(posts.size(), 0);
      int amongTheRows = posts.stream().mapToInt(post -> post.length + 10).sum();
      for (int bit = 0; bit < 4; bit++) {
        disk.flipBit(draft.contents().files().getLast().name(), amongTheRows, bit);
      }
    }
    Contents contents = contentsOf(disk);

    List<Stored> expired = new ArrayList<>();
    contents.visitExpired(1000, expired::add);
    for (int i = 0; i < posts.size(); i++) {
      contents.add(posts.size() + 1L + i, posts.get(i));
    }
    List<Stored> replaced = new ArrayList<>();
    contents.visitSuperseded(replaced::add);

    assertThat(expired)
        .hasSizeBetween(300, 599)
        .allMatch(each -> Arrays.equals(each.record(), posts.get((int) each.position() - 1)));
    assertThat(replaced)
        .map(Stored::position)
        .hasSameElementsAs(expired.stream().map(Stored::position).toList());
  }

  @Test
  void theRemovedPostsBesideThemAreErased() throws IOException {
    SimDisk old = damageTheOnlyCopy();
    addSecondNode();

    assertErasedOnceRemoved(readablePositions());

    rig.awaitProblem("no node can read the records at positions");
    rig.awaitWhole();
    rig.restartOn("s0", old);
    rig.await("every post", () -> readablePosts() == rig.truth.live.size());
  }

  @Test
  void soTheyAreIfTheIndexIsDamagedToo() throws IOException {
    damageTheOnlyCopy();
    List<Long> readable = readablePositions();
    rig.damage("s0", 0, 0.9);

    assertErasedOnceRemoved(readable);
  }

  /** The removals are in the feed before any mend, and meet the bad block in some table. */
  @ParameterizedTest
  @ValueSource(doubles = {0.45, 0.5, 0.55, 0.6})
  void soTheyAreIfThatKeepsTheCopyFromRunning(double where) throws IOException {
    damageTheOnlyCopy();
    String scarred =
        rig.segments("s0").stream()
            .filter(name -> ShardDraft.owns(0, name))
            .max(Comparator.comparingLong(name -> rig.machine("s0").disk().open(name).size()))
            .orElseThrow();
    rig.churn(3);
    List<Long> readable = readablePositions();
    List<String> ids = idsOf(readable);
    rig.machine("s0").kill();
    SimDisk disk = rig.machine("s0").disk();
    for (int bit = 0; bit < 4; bit++) {
      disk.flipBit(scarred, (int) (where * disk.open(scarred).size()), bit);
    }
    rig.remove(readable);
    rig.start("s0");

    rig.await("every shard", () -> rig.figure("s0", "shards_live") == Rig.SHARDS);
    assertErased(ids);
  }

  @Test
  void soTheyAreIfItHasLostItsLastLine() throws IOException {
    damageTheOnlyCopy();
    List<Long> readable = readablePositions();
    rig.damage("s0", 0, 1);
    rig.restartOn("s0", rig.machine("s0").disk());

    assertErasedOnceRemoved(readable);
  }

  private List<String> idsOf(List<Long> posts) {
    return posts.stream().map(each -> rig.truth.live.get(each).id()).toList();
  }

  private void assertErasedOnceRemoved(List<Long> posts) throws IOException {
    List<String> ids = idsOf(posts);
    rig.churn(3);
    rig.remove(posts.stream().filter(rig.truth.live::containsKey).toList());
    assertErased(ids);
  }

  private void assertErased(List<String> ids) throws IOException {
    rig.world.runFor(2 * Rig.SMALL.keepRemovedMillis() + 10_000);

    StringBuilder files = new StringBuilder();
    for (String store : rig.stores.keySet()) {
      for (String name : rig.segments(store)) {
        files.append(new String(rig.machine(store).disk().readAll(name), ISO_8859_1));
      }
    }
    // An id follows its length.
    assertThat(ids)
        .filteredOn(id -> files.indexOf((char) id.length() + id) >= 0)
        .as("removed posts in the files")
        .isEmpty();
  }

  @Test
  void recordsAreBorrowedBesideRowsThatNoNodeCanRead() {
    rig.world.runFor(5000);
    addSecondNode();
    rig.stores.keySet().forEach(store -> rig.machine(store).kill());
    rig.stores.keySet().forEach(store -> rig.damage(store, 0, 0.45));
    rig.damage("s0", 0, 0.05);
    rig.stores.keySet().forEach(rig::start);

    rig.await("the loan", () -> rig.figure("s0", "shard_mends_total") > 0);
    rig.awaitProblem("no node can read the records at positions");
    rig.awaitWhole();
  }

  @Test
  @KnownBug(
      value =
          "with no last line nothing is known of an unreadable record, so any answer may lack it",
      failsWith = "[live shards]")
  void aSegmentThatHasAlsoLostItsLastLineStopsNothingElse() {
    damageTheOnlyCopy();
    rig.damage("s0", 0, 1);
    rig.restartOn("s0", rig.machine("s0").disk());
    rig.world.runFor(30_000);

    assertThat(rig.figure("s0", "shards_live")).as("live shards").isEqualTo(Rig.SHARDS);
  }

  @Test
  void aRestoreLeavesOutJustWhatTheBackupLacks() throws IOException {
    damageTheOnlyCopy();
    int readable = readablePosts();
    SimNode machine = rig.world.node(new Address("backup", 1));
    assertThat(backUpTo(machine)).doesNotContainNull();
    SimDisk restored = machine.disk().copy();

    var result = new ShardSalvage(machine.disk(), 0).write(restored, rig.wallMillis());
    rig.restartOn("s0", restored);
    rig.world.runFor(10_000);

    assertThat(result.leftOut().size()).isEqualTo(rig.truth.live.size() - readable);
    rig.truth.live.keySet().removeIf(post -> result.leftOut().meets(post, post));
    assertThat(rig.figure("s0", "stored_posts")).isEqualTo(readable);
    assertThat(readablePosts()).isEqualTo(readable);
    assertThat(rig.status("s0").troubles()).isEmpty();
  }

  @Test
  @KnownBug(
      value = "a group is rebuilt with all of its subscribes or not at all",
      failsWith = "[a page of the other subscribes]")
  void aSubscribeThatNoNodeCanReadKeepsNoOtherFromBeingRebuilt() throws IOException {
    damageSomeSubscribes();

    assertThat(listSubscribes()).as("a page of the other subscribes").isNotNull();
  }

  @Test
  void aRestoreLeavesOutASubscribeThatNoNodeCanRead() throws IOException {
    int subscribes = damageSomeSubscribes();
    assertThat(listSubscribes()).isNull();
    rig.awaitProblem("no node can read the records at positions");
    SimNode machine = rig.world.node(new Address("backup", 1));
    assertThat(backUpTo(machine)).doesNotContainNull();
    SimDisk restored = machine.disk().copy();

    new ShardSalvage(machine.disk(), 0).write(restored, rig.wallMillis());
    rig.restartOn("s0", restored);
    rig.awaitWhole();

    assertThat(listSubscribes()).hasSizeBetween(subscribes - 2, subscribes - 1);
  }

  @Test
  void aRestoreLeavesOutASearchWhoseChangeNoNodeCanRead() throws IOException {
    SimDisk disk = shardWithChangedSearches(/* damagedSegment= */ 1);

    var result = new ShardSalvage(disk.copy(), 0).write(disk, 0);

    List<Stored> listed = searchesOn(disk);
    assertThat(listed)
        .hasSizeBetween(38, 39)
        .allMatch(each -> RecordKind.REVISE.isAt(each.record(), 0));
    assertThat(result.leftOut().size()).isEqualTo(2L * (40 - listed.size()));
  }

  @Test
  void aRestoreKeepsAChangedSearchWhoseSubscribeNoNodeCanRead() throws IOException {
    SimDisk disk = shardWithChangedSearches(/* damagedSegment= */ 0);

    var result = new ShardSalvage(disk.copy(), 0).write(disk, 0);

    assertThat(searchesOn(disk))
        .hasSize(40)
        .allMatch(each -> RecordKind.REVISE.isAt(each.record(), 0));
    assertThat(result.leftOut().isEmpty()).isTrue();
    Contents contents = contentsOf(disk);
    for (int position = 1; position <= 40; position++) {
      contents.unsubscribe(Records.key(search(position, "bike"), 0, position), 1 << 20);
    }
    assertThat(contents.digest()).as("what is left once all have ended").isZero();
  }

  /** The first of its two segments has the subscribes, and the second their revisions. */
  private static SimDisk shardWithChangedSearches(int damagedSegment) throws IOException {
    SimDisk disk = new SimDisk();
    try (ShardDraft draft = new ShardDraft(0, disk, new StoreSizes(1 << 20, 1 << 20, 0), 0)) {
      for (int position = 1; position <= 40; position++) {
        draft.add(position, search(position, "bike"));
      }
      draft.save(40, 0);
      for (int position = 1; position <= 40; position++) {
        SubscriptionKey key = Records.key(search(position, "bike"), 0, position);
        draft.contents().revise(40 + position, Revision.of(key, search(-position, "sofa")));
      }
      draft.save(80, 0);
      for (int bit = 0; bit < 4; bit++) {
        disk.flipBit(draft.contents().files().get(damagedSegment).name(), 0, bit);
      }
    }
    return disk;
  }

  private static byte[] search(int latE7, String word) {
    return Records.subscribe(
        latE7, 0, 1, word.getBytes(UTF_8), SubscribeFacts.plain(4, false, 1), new byte[600]);
  }

  private static Contents contentsOf(SimDisk disk) throws IOException {
    return Contents.open(0, ShardCheckpoint.load(0, disk, Shelf.checkpointName(0)).image(), disk);
  }

  private static List<Stored> searchesOn(SimDisk disk) throws IOException {
    List<Stored> listed = new ArrayList<>();
    contentsOf(disk).visitSubscribes(null, 0, Long.MAX_VALUE, listed::add);
    return listed;
  }

  /** Gives how many the page had. */
  private int damageSomeSubscribes() throws IOException {
    byte[] subscribe =
        Records.subscribe(
            0, 0, 1, "red".getBytes(UTF_8), SubscribeFacts.plain(4, false, 1), new byte[600]);
    assertThat(rig.log.append(Collections.nCopies(40, new Write(subscribe, null))))
        .allMatch(Outcome::isInFeed);
    rig.trimPast(rig.committed);
    rig.world.runFor(5000);
    List<Stored> page = listSubscribes();
    SimDisk disk = rig.machine("s0").disk();
    assertThat(page).hasSizeGreaterThan(2);
    String head = new String(page.getFirst().record(), 0, 25, ISO_8859_1);
    for (String name : rig.segments("s0")) {
      int at = new String(disk.readAll(name), ISO_8859_1).indexOf(head);
      for (int bit = 0; at >= 0 && ShardDraft.owns(0, name) && bit < 4; bit++) {
        disk.flipBit(name, at + 300, bit);
      }
    }
    return page.size();
  }

  /** Those of the first shard, or null if it refuses a page. */
  private List<Stored> listSubscribes() {
    var all = new Extent.Range(Integer.MIN_VALUE, Integer.MAX_VALUE);
    List<Stored> subscribes = new ArrayList<>();
    var lanes =
        rig.plan().groups().values().stream()
            .flatMap(group -> Extent.of(rig.plan(), group, group.bornAt()).stream())
            .map(Extent::lane);
    for (int lane : lanes.distinct().toList()) {
      var extent = new Extent(lane, all, all, new Extent.Range(0, rig.committed));
      Rig.Heard<Pins> page =
          rig.call(
              to -> rig.client.pins(0, extent, Pins.Cursor.START, extent.positions().most(), to));
      if (page.answer == null) {
        return null;
      }
      subscribes.addAll(page.answer.subscribes());
    }
    return subscribes;
  }

  @Test
  void aPostWhoseRenewalIsLeftOutStillExpires() throws IOException {
    SimDisk disk = shardWithUnreadableRenewals();

    assertThat(new ShardSalvage(disk.copy(), 0).write(disk, 0).leftOut().size()).isPositive();

    List<Stored> expired = new ArrayList<>();
    contentsOf(disk).visitExpired(2000, expired::add);
    assertThat(expired).hasSize(40);
  }

  @Test
  void soDoesOneWhoseRenewalNoNodeCanRead() throws IOException {
    SimDisk disk = shardWithUnreadableRenewals();
    Contents contents = contentsOf(disk);

    List<Stored> expired = new ArrayList<>();
    contents.visitExpired(2000, expired::add);

    assertThat(expired)
        .map(Stored::position)
        .as("posts that are due")
        .containsExactlyInAnyOrderElementsOf(LongStream.rangeClosed(1, 40).boxed().toList());
    assertThat(contents.sweptThrough(5000))
        .as("the time before their renewed expiry")
        .isEqualTo(1999);
  }

  private SimDisk shardWithUnreadableRenewals() throws IOException {
    SimDisk disk = new SimDisk();
    try (ShardDraft draft = new ShardDraft(0, disk, new StoreSizes(1 << 20, 1 << 20, 0), 0)) {
      for (long post = 1; post <= 40; post++) {
        draft.add(post, PostFacts.expiring(rig.truth.lasting().record(), 1000));
      }
      draft.save(40, 0);
      for (long post = 1; post <= 40; post++) {
        draft.contents().renew(40 + post, Renewal.of(post, new byte[1], 2000));
      }
      draft.save(80, 0);
      for (int bit = 0; bit < 4; bit++) {
        disk.flipBit(draft.contents().files().getLast().name(), 0, bit);
      }
    }
    return disk;
  }

  private void addSecondNode() {
    rig.join("s1", "b");
    rig.await("its copies", () -> rig.figure("s1", "shards_live") == Rig.SHARDS);
    rig.awaitWhole();
  }

  private List<ShardBackup.Taken> backUpTo(SimNode machine) {
    ShardBackup backup = new ShardBackup(machine.boot());
    rig.world.runFor(100);
    List<ShardBackup.Taken> taken = new ArrayList<>();
    while (taken.size() < Rig.SHARDS) {
      int shard = taken.size();
      backup.take(rig.plan(), shard, rig.machine("s0").address(), 0, taken::add);
      rig.await("the try to end", () -> taken.size() > shard);
    }
    return taken;
  }

  /** Gives its disk as it was. */
  private SimDisk damageTheOnlyCopy() {
    rig.world.runFor(5000);
    rig.machine("s0").kill();
    SimDisk sound = rig.machine("s0").disk().copy();
    rig.damage("s0", 0, 0.1);
    rig.start("s0");
    rig.world.runFor(10_000);
    assertThat(readablePosts()).isBetween(rig.truth.live.size() - 15, rig.truth.live.size() - 1);
    return sound;
  }

  private int readablePosts() {
    return readablePositions().size();
  }

  /** Looks all up. An answer must be right. */
  private List<Long> readablePositions() {
    List<Truth.Draft> posts = List.copyOf(rig.truth.live.values());
    List<Rig.Heard<List<Stored>>> heard = new ArrayList<>();
    for (Truth.Draft post : posts) {
      heard.add(new Rig.Heard<>());
      rig.client.lookUp(post.id().getBytes(UTF_8), rig.end, heard.getLast());
    }
    rig.world.runFor(2500);
    List<Long> readable = new ArrayList<>();
    for (int i = 0; i < posts.size(); i++) {
      if (heard.get(i).position >= 0) {
        assertThat(heard.get(i).answer)
            .extracting(Stored::record)
            .containsExactly(posts.get(i).record());
        readable.add(heard.get(i).answer.getFirst().position());
      }
    }
    return readable;
  }
}
