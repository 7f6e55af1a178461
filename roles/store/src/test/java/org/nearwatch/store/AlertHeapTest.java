package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.store.AlertDesk.ALERTING;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.alerts.index.PostSampler;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Tags;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.store.AlertDesk.Sent;

/** Alerts keep within their parts of a store node's heap. */
class AlertHeapTest {
  private static final int HEAP_BYTES = 24 << 20;
  private static final int ROOM_BYTES = HEAP_BYTES / 3;

  private Rig rig;
  private AlertDesk desk;
  private final List<Outcome> searches = new ArrayList<>();

  private void start(int shards, String... hosts) {
    var sizes = new StoreSizes(1 << 20, 0, 4 << 20, 600_000, 600_000, HEAP_BYTES);
    rig = new Rig(1, shards, each -> each.sizes = sizes, hosts);
    rig.awaitWhole();
    desk = new AlertDesk(rig);
  }

  @Test
  void whatWasAdmittedFitsOnceAHostsOtherNodeIsLost() {
    start(Rig.SHARDS, "a", "b", "c", "a", "b", "c");
    while (rig.stores.keySet().stream().allMatch(store -> roomLeft(store) > 500_000)) {
      subscribe(100, 4000);
    }

    rig.machine("s3").kill();
    rig.await("the repair", () -> rig.figure("s0", "shards_live") == Rig.SHARDS);
    rig.world.runFor(1000);

    assertThat(rig.figure("s0", "alert_searches")).isEqualTo(searches.size());
    assertThat(rig.figure("s0", "alert_index_bytes")).isBetween(0.9 * ROOM_BYTES, 1.0 * ROOM_BYTES);
  }

  @Test
  void overfullNodesNameTheirHeapsAndBetweenThemStillGiveEveryAlert() {
    start(Rig.SHARDS, "a", "b", "c");
    IntStream.range(0, 8).forEach(_ -> subscribe(400, 4000));
    rig.stores.keySet().forEach(store -> rig.restartOn(store, rig.machine(store).disk()));

    rig.awaitProblem("its heap is too small for the searches that alert");
    long post = desk.post("red");
    assertThat(desk.readAllAfter(post - 1).sent).containsExactlyInAnyOrderElementsOf(owed(post));
    for (String store : rig.stores.keySet()) {
      assertThat(rig.figure(store, "alert_index_bytes")).isLessThan(1.2 * ROOM_BYTES);
      assertThat(roomLeft(store)).isNegative();
    }

    var ending = searches.subList(0, searches.size() / 2).stream().map(Outcome::key);
    rig.log.append(ending.map(key -> new Write(Records.unsubscribe(key), null)).toList());
    rig.await(
        "room again", () -> rig.stores.keySet().stream().allMatch(store -> roomLeft(store) > 0));
  }

  @Test
  void manyShardsShareAFewReadingsOfTheFeedAndNoReaderHoldsUpALiveOne() {
    start(24, "a");
    subscribe(48, 200);
    List<Long> posts = new ArrayList<>();
    var post = new Write(Records.post(0, 0, "red".getBytes(UTF_8), new byte[10_000]), null);
    for (int batch = 0; batch < 10; batch++) {
      rig.log.append(Collections.nCopies(50, post)).forEach(each -> posts.add(each.position()));
    }
    AlertDesk.Reader live = desk.readAllAfter(rig.committed);
    List<AlertDesk.Reader> late =
        IntStream.range(0, 5).mapToObj(i -> desk.readAfter(posts.get(50 * i) - 1)).toList();
    late.getFirst().setStalled(true);

    while (late.stream().skip(1).anyMatch(each -> each.progress < posts.getLast())) {
      long fresh = desk.post("blue");
      rig.world.runFor(500);
      assertThat(live.progress).isGreaterThanOrEqualTo(fresh);
      assertThat(rig.figure("s0", "alert_readings")).isBetween(1.0, 3.0);
      assertThat(fresh).as("the time that they take").isLessThan(posts.getLast() + 120);
    }

    late.getFirst().setStalled(false);
    for (AlertDesk.Reader reader : late) {
      reader.awaitEnd();
      long owed = posts.stream().filter(each -> each > reader.after).count() * searches.size();
      assertThat(reader.sent).hasSize((int) owed);
      assertThat(reader.sent.stream().distinct().count()).isEqualTo(owed);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60_000})
  void aStalledReaderOfManyShardsCostsItsGatewayLittleAndThenMissesNothing(int postBytes) {
    start(48, "a");
    subscribe(480, 1000);
    AlertDesk.Reader reader = desk.readAllAfter(rig.committed);
    reader.setStalled(true);
    var post = new Write(Records.post(0, 0, "red".getBytes(UTF_8), new byte[postBytes]), null);
    List<Sent> owed = new ArrayList<>();
    rig.log
        .append(Collections.nCopies(8, post))
        .forEach(each -> owed.addAll(owed(each.position())));
    rig.world.runFor(3000);

    assertThat(reader.sent).as("those that are parsed").hasSizeLessThan(200);
    rig.machine("s0").setPaused(true);
    reader.setStalled(false);
    rig.world.runFor(500);
    assertThat(reader.bytes).as("all that the gateway had").isBetween(500_000L, 2L << 20);

    rig.machine("s0").setPaused(false);
    reader.awaitEnd();
    assertThat(reader.sent).containsExactlyInAnyOrderElementsOf(owed);
  }

  @Test
  void oneThatTheTrimmingOvertakesIsEnded() {
    start(Rig.SHARDS, "a");
    subscribe(400, 4000);
    AlertDesk.Reader reader = desk.readAllAfter(rig.committed);
    reader.setStalled(true);
    long first = desk.post("red");
    long second = desk.post("red");
    desk.trimmed = first - 1;
    rig.world.runFor(3000);
    assertThat(reader.oldest).isZero();

    desk.trimmed = second;
    rig.world.runFor(200);

    assertThat(reader.oldest).isEqualTo(second);
  }

  @Test
  void aSampleHasFewerPostsIfTheyAreLongAndStillTellsTheOutput() {
    start(Rig.SHARDS, "a");
    Env env = rig.world.node(new Address("sampler", 1)).boot();
    var sampler = new PostSampler(env, rig.spec.logAddresses(), HEAP_BYTES);
    env.loop().every(250, sampler::review);
    var post = new Write(Records.post(0, 0, "red".getBytes(UTF_8), new byte[4000]), null);
    long beganMillis = rig.world.nowMillis();
    int posts = 0;
    for (; rig.world.nowMillis() < beganMillis + 15_000; posts += 4) {
      rig.log.append(Collections.nCopies(4, post));
    }

    assertThat(sampler.bytes()).isBetween(1L, HEAP_BYTES / 16L);
    assertThat(sampler.sample().priceOf(AlertDesk.search(0, "red", ALERTING, 1)).output())
        .isBetween(0.7 * posts / 15, 1.3 * posts / 15);
  }

  private List<Sent> owed(long post) {
    return searches.stream().map(each -> new Sent(post, each.position())).toList();
  }

  private double roomLeft(String store) {
    return rig.status(store).get(Signal.ROOM_LEFT_BYTES);
  }

  private void subscribe(int count, int dataBytes) {
    Tags tags = ALERTING.with(Tags.Tag.DATA, new byte[dataBytes]);
    List<Outcome> outcomes =
        rig.log.append(
            IntStream.range(0, count)
                .mapToObj(each -> new Write(AlertDesk.search(each, "red", tags, 1), null))
                .toList());
    assertThat(outcomes).allMatch(Outcome::isInFeed);
    searches.addAll(outcomes);
    rig.world.runFor(300);
  }
}
