package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.store.AlertDesk.ALERTING;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tags;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.store.AlertDesk.Sent;
import org.nearwatch.store.index.Blanks;
import org.nearwatch.store.index.Contents;
import org.nearwatch.testkit.SimDisk;

/** Each post is judged by the searches of its time, however late its alerts are read. */
class FormerSearchesTest {
  private static final int KEEP_REMOVED_MILLIS = 1000;
  private static final int SMALL_HEAP_BYTES = 24 << 20;
  private static final int DATA_BYTES = 4000;

  private Rig rig;
  private AlertDesk desk;

  private void start(Settings settings, long heapBytes) {
    var sizes =
        new StoreSizes(16 << 10, 0, 1 << 20, KEEP_REMOVED_MILLIS, KEEP_REMOVED_MILLIS, heapBytes);
    rig = new Rig(1, settings, each -> each.sizes = sizes, "a");
    rig.awaitWhole();
    desk = new AlertDesk(rig);
  }

  @Test
  void aLateReaderGetsWhatALiveOneGotFromAnyCopy() {
    start(Rig.SETTINGS, 1 << 30);
    long begin = rig.committed;
    AlertDesk.Reader live = desk.readAfter(begin);
    SubscriptionKey changed = subscribe("red");
    SubscriptionKey paused = subscribe("red");
    SubscriptionKey ended = subscribe("red");
    long red = desk.post("red");
    desk.post("blue");
    live.awaitEnd();
    revise(changed, "blue", ALERTING);
    revise(paused, "red", ALERTING.with(Tags.Tag.PAUSED, new byte[0]));
    unsubscribe(List.of(ended));
    desk.post("red");
    long blue = desk.post("blue");
    live.awaitEnd();
    revise(changed, "green", ALERTING);
    revise(paused, "red", ALERTING);
    long redAgain = desk.post("red");
    live.awaitEnd();
    live.close();
    List<Sent> owed =
        List.of(
            new Sent(red, changed.position()),
            new Sent(red, paused.position()),
            new Sent(red, ended.position()),
            new Sent(blue, changed.position()),
            new Sent(redAgain, paused.position()));
    assertThat(live.sent).containsExactlyInAnyOrderElementsOf(owed);
    rig.world.runFor(10 * KEEP_REMOVED_MILLIS);

    assertThat(desk.readAllAfter(begin).sent).containsExactlyInAnyOrderElementsOf(owed);

    for (int round = 0; round < 2; round++) {
      IntStream.range(0, 10).forEach(_ -> rig.churn(200));
      rig.world.runFor(10 * KEEP_REMOVED_MILLIS);
      assertThat(rig.figure("s0", "segment_merges_total")).isPositive();
      rig.restartOn("s0", rig.machine("s0").disk());
      rig.awaitWhole();
    }
    assertThat(alertsThrough(begin, redAgain)).containsExactlyInAnyOrderElementsOf(owed);

    rig.join("s1", "b");
    rig.await("the copies", () -> rig.figure("s1", "shards_live") == Rig.SHARDS);
    rig.machine("s0").kill();
    assertThat(alertsThrough(begin, redAgain)).containsExactlyInAnyOrderElementsOf(owed);
  }

  private List<Sent> alertsThrough(long after, long last) {
    return desk.readAllAfter(after).sent.stream().filter(each -> each.post() <= last).toList();
  }

  @Test
  void aSearchThatWasOverdueWhenAPostCameIsNotAlertedThoughNothingHadSweptIt() {
    start(Rig.SETTINGS, 1 << 30);
    long begin = rig.committed;
    SubscriptionKey lasting = subscribe("red");
    SubscriptionKey expiring =
        subscribe("red", ALERTING.expiring(rig.wallMillis() + 5000), 1).getFirst();
    long early = desk.post("red");
    rig.machine("s0").kill();
    rig.world.runFor(15_000);
    long late = desk.post("red");
    rig.start("s0");

    assertThat(desk.readAllAfter(begin).sent)
        .containsExactlyInAnyOrder(
            new Sent(early, lasting.position()),
            new Sent(early, expiring.position()),
            new Sent(late, lasting.position()));
  }

  @Test
  void aMendOfTheOnlyCopyKeepsThoseThatItCanRead() throws IOException {
    start(
        Rig.SETTINGS.with(Setting.STORE_SHARDS, 1).with(Setting.ALERT_RETENTION_SECONDS, 60),
        1 << 30);
    byte[] junk = "J".repeat(12_000).getBytes(ISO_8859_1);
    Tags large = Tags.NONE.with(Tags.Tag.DATA, junk);
    var facts = new SubscribeFacts(1, false, 1, 1, new int[0], new byte[0], new byte[0], large);
    List<SubscriptionKey> keys =
        append(
                Stream.of(
                        AlertDesk.search(0, "red", ALERTING, 1),
                        AlertDesk.search(1, "red", ALERTING, 1),
                        Records.subscribe(0, 0, 1, new byte[] {'a'}, facts, new byte[1]))
                    .map(record -> new Write(record, null))
                    .toList())
            .stream()
            .map(Outcome::key)
            .toList();
    IntStream.range(0, 20).forEach(_ -> rig.pad());
    rig.world.runFor(65_000);
    rig.trimPast(keys.getLast().position());
    rig.sizes = Rig.SMALL;
    rig.restartOn("s0", rig.machine("s0").disk());
    long post = desk.post("red");
    unsubscribe(List.of(keys.getFirst(), keys.getLast()));
    long end = rig.committed;
    rig.await("a checkpoint", () -> rig.status("s0").durablePosition() >= end);
    rig.machine("s0").kill();
    flipInJunk(4, junk.length);
    rig.start("s0");
    rig.await("the mend", () -> rig.figure("s0", "shard_mends_total") > 0);

    assertThat(desk.readAllAfter(post - 1).alerted())
        .containsExactly(keys.get(0).position(), keys.get(1).position());
  }

  /** If nothing has the record, nothing can tell which alerts it called for. */
  @ParameterizedTest
  @CsvSource({"1, true, true", "4, false, true", "4, true, false"})
  void oneThatIsDamagedIsCorrectedOrReadFromTheFeedOrElseItsReaderIsTold(
      int bits, boolean isTrimmed, boolean isServed) throws IOException {
    start(
        Rig.SETTINGS.with(Setting.STORE_SHARDS, 1).with(Setting.ALERT_RETENTION_SECONDS, 60),
        1 << 30);
    byte[] junk = "J".repeat(12_000).getBytes(ISO_8859_1);
    SubscriptionKey lasting = subscribe("red");
    letTheFeedGo();
    SubscriptionKey ended = subscribe("red", ALERTING.with(Tags.Tag.DATA, junk), 1).getFirst();
    if (isTrimmed) {
      letTheFeedGo();
    }
    long post = desk.post("red");
    unsubscribe(List.of(ended));
    long end = rig.committed;
    rig.await("a checkpoint", () -> rig.status("s0").durablePosition() >= end);
    rig.machine("s0").kill();
    flipInJunk(bits, junk.length);
    rig.start("s0");
    rig.await(
        "a new copy",
        () -> rig.figure("s0", "shard_damages_total") > 0 && rig.problems().isEmpty());
    rig.world.runFor(5000);

    AlertDesk.Reader reader = desk.readAllAfter(post - 1);

    assertThat(reader.oldest).isEqualTo(isServed ? 0 : end);
    assertThat(reader.alerted())
        .isEqualTo(isServed ? List.of(lasting.position(), ended.position()) : List.of());
  }

  private void letTheFeedGo() {
    long end = rig.committed;
    IntStream.range(0, 20).forEach(_ -> rig.pad());
    rig.world.runFor(65_000);
    rig.trimPast(end);
  }

  private void flipInJunk(int bits, int length) throws IOException {
    SimDisk disk = rig.machine("s0").disk();
    for (String name : rig.segments("s0")) {
      int at = new String(disk.readAll(name), ISO_8859_1).indexOf("J".repeat(100));
      for (int bit = 0; at >= 0 && bit < bits; bit++) {
        disk.flipBit(name, at + length / 2, bit);
      }
    }
  }

  @Test
  void theyAreKeptBeforeTheFinalizeInACheckpointThatTheLastReleaseReads() throws IOException {
    Contents contents = Contents.empty(0);
    contents.writeAt(() -> 3);
    byte[] search = AlertDesk.search(0, "red", ALERTING, 1);
    contents.add(1, search);
    contents.unsubscribe(Records.key(search, 0, 1), 2);
    Contents.Snapshot snapshot = contents.snapshot();
    SimDisk disk = new SimDisk();
    snapshot.rewrite().write(disk, "segment", 1, 0);
    byte[] saved =
        new ShardCheckpoint(0, 2, 0, snapshot.image()).writeAll(new WireWriter()).toBytes();

    Contents loaded =
        Contents.open(0, ShardCheckpoint.readAll(0, new WireReader(saved)).image(), disk);

    assertThat(loaded.formerSearches().after(0).version().record()).isEqualTo(search);
    assertThat(loaded.level()).isEqualTo(3);
    WireReader asOfOld = new WireReader(saved);
    assertThat(ShardCheckpoint.read(0, asOfOld).image().files()).hasSize(1);
    assertThat(Blanks.read(asOfOld).areAny()).isFalse();
  }

  @Test
  void theyAreErasedInTime() throws IOException {
    int eraseSeconds = 300;
    start(Rig.SETTINGS.with(Setting.ERASE_SECONDS, eraseSeconds), 1 << 30);
    subscribe("lasting", ALERTING, 100);
    SubscriptionKey changed = subscribe("private");
    revise(changed, "secretive", ALERTING);
    revise(changed, "last", ALERTING);
    unsubscribe(List.of(subscribe("confidential")));

    rig.world.runFor(1000L * eraseSeconds / 3);
    assertThat(files()).contains("private", "secretive", "confidential");
    rig.world.runFor(1000L * eraseSeconds / 3 * 2);

    assertThat(files()).contains("lasting").doesNotContain("private", "secretive", "confidential");
    assertThat(rig.figure("s0", "alert_former_bytes")).isZero();
  }

  private String files() throws IOException {
    SimDisk disk = rig.machine("s0").disk();
    var all = new StringBuilder();
    for (String name : disk.list()) {
      all.append(new String(disk.readAll(name), ISO_8859_1));
    }
    return all.toString();
  }

  @Test
  void beyondTheHeapTheOldestGoAndAReaderFromBeforeIsTold() {
    start(Rig.SETTINGS, SMALL_HEAP_BYTES);
    long begin = rig.committed;
    List<Sent> owed = new ArrayList<>();
    for (int round = 0; round < 8; round++) {
      owed.addAll(comeAndGo());
    }

    assertThat(rig.figure("s0", "alert_former_bytes")).isLessThan(SMALL_HEAP_BYTES / 3);
    assertThat(rig.status("s0").get(Signal.ROOM_LEFT_BYTES)).isEqualTo(SMALL_HEAP_BYTES / 3);
    assertThat(rig.status("s0").get(Signal.ALERT_PAST_SHORT)).isOne();
    long oldest = desk.readAllAfter(begin).oldest;
    assertThat(oldest).isGreaterThan(begin);
    assertThat(desk.readAllAfter(oldest).sent)
        .hasSizeGreaterThan(1000)
        .containsExactlyInAnyOrderElementsOf(
            owed.stream().filter(each -> each.post() > oldest).toList());
  }

  @Test
  void thoseThatAConnectedReaderNeedsTakeTheRoomOfNewOnes() {
    start(Rig.SETTINGS, SMALL_HEAP_BYTES);
    AlertDesk.Reader reader = desk.readAllAfter(rig.committed);
    reader.setStalled(true);
    List<Sent> owed = new ArrayList<>();
    for (int round = 0; rig.status("s0").get(Signal.ROOM_LEFT_BYTES) > 0; round++) {
      assertThat(round).isLessThan(20);
      owed.addAll(comeAndGo());
    }

    reader.setStalled(false);
    reader.awaitEnd();

    assertThat(reader.sent).containsExactlyInAnyOrderElementsOf(owed);
    assertThat(rig.status("s0").get(Signal.ROOM_LEFT_BYTES)).isEqualTo(SMALL_HEAP_BYTES / 3);
  }

  /** Some large searches are alerted once, and end. */
  private List<Sent> comeAndGo() {
    var keys = subscribe("red", ALERTING.with(Tags.Tag.DATA, new byte[DATA_BYTES]), 320);
    long post = desk.post("red");
    unsubscribe(keys);
    rig.world.runFor(200);
    return keys.stream().map(key -> new Sent(post, key.position())).toList();
  }

  private SubscriptionKey subscribe(String word) {
    return subscribe(word, ALERTING, 1).getFirst();
  }

  private List<SubscriptionKey> subscribe(String word, Tags tags, int count) {
    List<Write> writes =
        IntStream.range(0, count)
            .mapToObj(each -> new Write(AlertDesk.search(each, word, tags, 1), null))
            .toList();
    return append(writes).stream().map(Outcome::key).toList();
  }

  private void revise(SubscriptionKey key, String word, Tags tags) {
    byte[] first = AlertDesk.search(0, "red", ALERTING, 1);
    Records.stamp(first, 0, key.anchor(), key.lane(), 0);
    byte[] revision = Revision.following(key.position(), first, AlertDesk.search(0, word, tags, 1));
    append(List.of(new Write(Edit.ofSearch(rig.committed, false, revision).toRecord(), null)));
  }

  private void unsubscribe(List<SubscriptionKey> keys) {
    append(keys.stream().map(key -> new Write(Records.unsubscribe(key), null)).toList());
  }

  private List<Outcome> append(List<Write> writes) {
    List<Outcome> outcomes = rig.log.append(writes);
    assertThat(outcomes).allMatch(Outcome::isInFeed);
    return outcomes;
  }
}
