package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tags;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.Write;
import org.nearwatch.storage.Stored;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Image;
import org.nearwatch.store.index.Rewrite;
import org.nearwatch.store.index.SegmentFile;
import org.nearwatch.testkit.SimDisk;

/** A changed search's first form is erased like its others, and no stub is taken for a search. */
class FirstSearchTest {
  private static final byte[] OWNER = {'o'};
  private static final int ERASE_SECONDS = 300;
  private static final String FIRST = "F".repeat(12_000);
  private static final String OTHER = "O".repeat(12_000);

  private final SimDisk disk = new SimDisk();
  private int names;

  @Test
  void onlyTheLastSearchStaysAndTheSubscriptionLivesOn() throws IOException {
    Contents contents = Contents.empty(0);
    contents.add(1, search("bike"));
    save(contents);
    contents.revise(2, Revision.of(key(1), search("sofa")));
    contents.revise(3, Revision.of(key(1), search("piano")));
    save(contents);

    erase(contents);

    assertThat(files(contents)).contains("piano").doesNotContain("bike", "sofa");
    assertThat(contents.body(1)).isNull();
    List<Stored> listed = new ArrayList<>();
    var _ = contents.visitSubscribes(OWNER, 0, 3, listed::add);
    assertThat(listed).extracting(Stored::position).containsExactly(1L);
    assertThat(Revision.searchOf(listed.getFirst().record())).isEqualTo(search("piano"));
    contents.unsubscribe(key(1), 4);
    assertThat(contents.subscribes()).isZero();
  }

  @Test
  void thoseOfAnEarlierLevelGoOnceTheyHaveBeenLoadedAtThisOne() throws IOException {
    Contents old = Contents.empty(0);
    old.writeAt(() -> 3);
    for (int position = 1; position <= 1000; position++) {
      old.add(position, search(position % 2 == 0 ? "bike" : "lamp"));
    }
    for (int position = 2; position <= 1000; position += 2) {
      old.revise(1000 + position, Revision.of(key(position), search("piano")));
    }
    save(old);
    erase(old);
    assertThat(files(old)).contains("bike");

    Contents contents = Contents.open(0, save(old), disk);
    IntStream.range(0, 10).forEach(_ -> contents.firstSearches().step());
    assertThat(contents.keepsGoneDocs(_ -> true)).isTrue();
    erase(contents);

    assertThat(files(contents)).contains("lamp", "piano").doesNotContain("bike");
    Contents again = Contents.open(0, save(contents), disk);
    IntStream.range(0, 10).forEach(_ -> again.firstSearches().step());
    assertThat(again.keepsGoneDocs(_ -> true)).isFalse();
  }

  @Test
  void soDoesOneThatIsChangedDuringARewrite() throws IOException {
    Contents contents = Contents.empty(0);
    contents.add(1, search("bike"));
    Contents.Snapshot snapshot = contents.snapshot();
    contents.revise(2, Revision.of(key(1), search("piano")));
    write(contents, snapshot.rewrite());

    erase(contents);

    assertThat(files(contents)).doesNotContain("bike");
  }

  /**
   * The first node's record is damaged, and the other's is a stub. A reader from before the change
   * gets the alert that it is owed, or is told that it cannot.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMendThatBorrowsAStubHidesNoAlert(boolean hasSeenTheChange) throws IOException {
    Settings settings =
        Rig.SETTINGS
            .with(Setting.STORE_SHARDS, 1)
            .with(Setting.ALERT_RETENTION_SECONDS, 10)
            .with(Setting.ERASE_SECONDS, ERASE_SECONDS);
    Rig rig = new Rig(1, settings, _ -> {}, "a", "b", "c");
    rig.awaitWhole();
    AlertDesk desk = new AlertDesk(rig);
    SubscriptionKey key = subscribeWith(rig, FIRST);
    long other = subscribeWith(rig, OTHER).position();
    rig.world.runFor(15_000);
    rig.trimPast(other);
    // The log keeps the feed for it from here on.
    stop(rig, "s2");
    long post = desk.post("red");
    if (!hasSeenTheChange) {
      stop(rig, "s0");
    }
    byte[] revision = Revision.of(key, AlertDesk.search(0, "blue", AlertDesk.ALERTING, 1));
    rig.log.append(
        List.of(new Write(Edit.ofSearch(rig.committed, false, revision).toRecord(), null)));
    if (hasSeenTheChange) {
      stop(rig, "s0");
    }
    rig.world.runFor(1000L * ERASE_SECONDS);
    rig.machine("s1").kill();
    assertThat(spoil(rig, "s1", FIRST)).as("the first search on the node that was up").isFalse();
    assertThat(spoil(rig, "s1", OTHER) && spoil(rig, "s0", FIRST)).isTrue();
    rig.machine("s1").disk().setCapacityBytes(rig.machine("s1").disk().usedBytes());
    rig.start("s1");
    rig.start("s0");
    rig.await("the mend", () -> rig.figure("s0", "shard_mends_total") > 0);
    rig.machine("s1").kill();

    AlertDesk.Reader reader = desk.readAllAfter(post - 1);

    assertThat(rig.oldestPosition()).isLessThan(post);
    assertThat(reader.oldest >= post || reader.alerted().contains(key.position())).isTrue();
  }

  private static SubscriptionKey subscribeWith(Rig rig, String data) {
    Tags tags = AlertDesk.ALERTING.with(Tags.Tag.DATA, data.getBytes(ISO_8859_1));
    var write = new Write(AlertDesk.search(0, "red", tags, 1), null);
    return rig.log.append(List.of(write)).getFirst().key();
  }

  private static void stop(Rig rig, String store) {
    long end = rig.committed;
    rig.await("a checkpoint", () -> rig.status(store).durablePosition() >= end);
    rig.machine(store).kill();
  }

  /** Says whether the node had that data. */
  private static boolean spoil(Rig rig, String store, String data) throws IOException {
    SimDisk files = rig.machine(store).disk();
    boolean hadIt = false;
    for (String name : rig.segments(store)) {
      int at = new String(files.readAll(name), ISO_8859_1).indexOf(data.substring(0, 100));
      for (int bit = 0; at >= 0 && bit < 4; bit++) {
        files.flipBit(name, at + data.length() / 2, bit);
      }
      hadIt |= at >= 0;
    }
    return hadIt;
  }

  private Image save(Contents contents) throws IOException {
    Contents.Snapshot snapshot = contents.snapshot();
    write(contents, snapshot.rewrite());
    return snapshot.image();
  }

  private void erase(Contents contents) throws IOException {
    contents.age();
    contents.age();
    for (Rewrite due; (due = contents.dueMerge(1 << 20, _ -> true)) != null; ) {
      assertThat(names).as("the rewrites").isLessThan(20);
      write(contents, due);
    }
  }

  private void write(Contents contents, Rewrite rewrite) throws IOException {
    rewrite.write(disk, "segment-" + names++, 1, 0);
    contents.replace(rewrite);
  }

  private String files(Contents contents) throws IOException {
    StringBuilder files = new StringBuilder();
    for (SegmentFile file : contents.files()) {
      files.append(new String(disk.readAll(file.name()), ISO_8859_1));
    }
    return files.toString();
  }

  private static SubscriptionKey key(long position) {
    return Records.key(search("any"), 0, position);
  }

  private static byte[] search(String word) {
    byte[] words = word.getBytes(ISO_8859_1);
    Tags data = Tags.NONE.with(Tags.Tag.DATA, words);
    var facts = new SubscribeFacts(4, false, 1, 1, new int[0], OWNER, new byte[0], data);
    return Records.subscribe(0, 0, 1, words, facts, words);
  }
}
