package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Write;
import org.nearwatch.storage.Listing;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.Sharding;
import org.nearwatch.storage.Stored;
import org.nearwatch.storage.StoredMatch;
import org.nearwatch.testkit.SimDisk;

class AnswersTest {
  @Test
  void postsFromBeforeTheFirstPlanAreKept() {
    Rig rig = new Rig(1, "a", "a");
    rig.machine("s0").kill();
    rig.machine("s1").kill();
    rig.churn(100);
    for (int second = 0; second < 30; second++) {
      rig.churn(100);
      rig.world.runFor(1000);
    }
    assertThat(rig.plan().lanes()).as("no plan is made without the listed store").isEmpty();
    rig.start("s0");
    rig.start("s1");
    rig.awaitWhole();

    rig.checkAlone("s0");
    rig.checkAlone("s1");
  }

  @Test
  void aLookUpPassesCostlyQuestionsWhichAreAnsweredToo() {
    Rig rig = Rig.trimmed("a");
    assertThat(rig.answers()).isTrue();
    rig.machine("s0").disk().setSlowestMillis(5);
    Truth.Asked asked = rig.truth.question();
    List<Rig.Heard<List<Optional<List<StoredMatch>>>>> searches = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      searches.add(new Rig.Heard<>());
      rig.client.nearest(List.of(asked.question()), rig.end, searches.getLast());
    }

    Rig.Heard<List<Stored>> lookUp =
        rig.call(reply -> rig.client.lookUp(new byte[] {'x'}, rig.end, reply));

    assertThat(lookUp.position).isPositive();
    assertThat(searches.getLast().position).as("the last question still waits").isNegative();
    rig.await("all answers", () -> searches.stream().allMatch(each -> each.position > 0));
    assertThat(searches.getLast().answer)
        .containsExactly(Optional.of(rig.truth.nearest(asked, Rig.SHARDS)));
  }

  @Test
  void aQueueThatMovesIsWaitedForBeyondTheClientsPatience() {
    Rig rig = Rig.trimmed("a");
    assertThat(rig.answers()).isTrue();
    rig.machine("s0").disk().setSlowestMillis(200);
    long began = rig.world.nowMillis();
    List<Rig.Heard<List<Optional<List<StoredMatch>>>>> searches = new ArrayList<>();
    for (int i = 0; i < 80; i++) {
      searches.add(new Rig.Heard<>());
      rig.client.nearest(List.of(rig.truth.question().question()), rig.end, searches.getLast());
    }

    rig.await(
        "all ends",
        () -> searches.stream().allMatch(each -> each.position > 0 || each.unavailable >= 0));

    assertThat(searches).allMatch(each -> each.position > 0);
    assertThat(rig.world.nowMillis() - began).isGreaterThan(4000);
  }

  @Test
  void aCopyWhoseSearchesAreStuckIsPassedOver() {
    Rig rig = Rig.trimmed("a", "b");
    rig.machine("s0").disk().setSlowestMillis(600_000);

    for (int round = 0; round < 5; round++) {
      assertThat(rig.answers()).isTrue();
    }
  }

  @Test
  void aLookUpSeesEveryWriteUpToItsPositionAndARemovedBodyStays() {
    Rig rig = Rig.trimmed("a", "b", "c");
    rig.churn(1);
    long position = rig.end;
    Truth.Draft post = rig.truth.live.get(position);
    byte[] id = post.id().getBytes(UTF_8);

    Rig.Heard<List<Stored>> before = rig.call(reply -> rig.client.lookUp(id, rig.end, reply));
    assertThat(before.answer.getLast().record()).isEqualTo(post.record());

    rig.remove(List.of(position));
    Rig.Heard<List<Stored>> after = rig.call(reply -> rig.client.lookUp(id, rig.end, reply));
    assertThat(after.answer).noneMatch(each -> each.position() == position);

    int shard = Sharding.ofId(id, Rig.SHARDS);
    long[] positions = LongStream.rangeClosed(position - 40, position).toArray();
    Rig.Heard<SortedMap<Long, byte[]>> bodies =
        rig.call(reply -> rig.client.bodies(shard, positions, 0, reply));
    assertThat(bodies.answer.get(position)).isEqualTo(Records.asShown(post.record()));
  }

  @Test
  void bodiesThatAFullLinkHasNoRoomForAreNotRead() {
    Rig rig = Rig.trimmed("a");
    int postBytes = 20_000;
    byte[] id = {'x'};
    byte[] body =
        new WireWriter().u8(Records.BODY_HAS_ID).bytes(id).bytes(new byte[postBytes]).toBytes();
    Write post = new Write(Records.post(0, 0, "oboe".getBytes(UTF_8), body), null);
    // As many as one answer takes.
    long[] positions =
        LongStream.generate(() -> rig.log.append(List.of(post)).getFirst().position())
            .limit(7)
            .toArray();
    rig.trimPast(positions[positions.length - 1]);
    assertThat(rig.answers()).isTrue();
    rig.world.network().setWritableBytes(postBytes);
    rig.world.network().delayOneWay(rig.stores.get("s0").address(), Rig.USER, 100);
    int shard = Sharding.ofId(id, Rig.SHARDS);
    Runnable ask = () -> rig.client.bodies(shard, positions, 0, new Rig.Heard<>());

    assertThat(bytesRead(rig, ask, "asks_answered_total"))
        .as("bytes read for the ask that fills the link")
        .isGreaterThan((long) positions.length * postBytes);
    assertThat(bytesRead(rig, ask, "asks_refused_total"))
        .as("bytes read for the refused ask")
        .isLessThan(3L * postBytes);
  }

  /** From the disk of s0, until one of its figures rises. */
  private static long bytesRead(Rig rig, Runnable ask, String figure) {
    SimDisk disk = rig.machine("s0").disk();
    long before = disk.readBytes();
    double count = rig.figure("s0", figure);
    ask.run();
    rig.world.await(figure, 50, () -> rig.figure("s0", figure) > count);
    return disk.readBytes() - before;
  }

  @ParameterizedTest
  @CsvSource({"0", "1", "300"})
  void oneShardMayHaveAllTheNearest(int fartherInOtherShards) {
    Rig rig = Rig.trimmed("a");
    List<Write> near = new ArrayList<>();
    List<Write> far = new ArrayList<>();
    for (int i = 0; near.size() < 120 || far.size() < fartherInOtherShards; i++) {
      byte[] id = ("oboe-" + i).getBytes(UTF_8);
      boolean isNear = Sharding.ofId(id, Rig.SHARDS) == 0;
      byte[] body = new WireWriter().u8(Records.BODY_HAS_ID).bytes(id).toBytes();
      byte[] post = Records.post(isNear ? i : 1_000_000, 0, "oboe".getBytes(UTF_8), body);
      (isNear ? near : far).add(new Write(post, null));
    }
    near.addAll(far.subList(0, fartherInOtherShards));
    List<Long> positions = rig.log.append(near).stream().map(each -> each.position()).toList();
    var facts = SubscribeFacts.plain(4, false, 1);
    byte[] subscribe = Records.subscribe(0, 0, 1, "oboe".getBytes(UTF_8), facts, new byte[1]);
    Question question = new Question(subscribe, 0, Reach.EVERYWHERE, 100);

    Rig.Heard<List<Optional<List<StoredMatch>>>> heard =
        rig.call(reply -> rig.client.nearest(List.of(question), positions.getLast(), reply));

    assertThat(heard.answer.getFirst().orElseThrow())
        .extracting(StoredMatch::position)
        .isEqualTo(positions.subList(0, 100));
  }

  @Test
  void nothingAnswersForAPositionThatHasNotCome() {
    Rig rig = Rig.trimmed("a", "b");

    Rig.Heard<List<Stored>> heard =
        rig.call(reply -> rig.client.lookUp(new byte[] {'x'}, 1L << 40, reply));

    assertThat(heard.unavailable).isEqualTo(Sharding.ofId(new byte[] {'x'}, Rig.SHARDS));
  }

  @Test
  void aSlowSilentOrDeadCopyIsPassedOver() {
    Rig rig = Rig.trimmed("a", "b", "c", "d");
    rig.log
        .addresses()
        .forEach(log -> rig.world.network().cutOneWay(log, rig.stores.get("s0").address()));
    rig.machine("s1").setPaused(true);
    for (int round = 0; round < 5; round++) {
      rig.churn(30);
      long began = rig.world.nowMillis();
      assertThat(rig.answers()).isTrue();
      assertThat(rig.world.nowMillis() - began).isLessThan(round < 2 ? 600 : 300);
    }
    rig.machine("s1").kill();
    assertThat(rig.answers()).isTrue();
  }

  @Test
  void subscribesAreHeldUntilTheyEnd() {
    Rig rig = Rig.trimmed("a", "b");
    byte[] record =
        Records.subscribe(
            1, 2, 3, "red".getBytes(UTF_8), SubscribeFacts.plain(4, false, 1), new byte[1]);
    long position = rig.log.append(List.of(new Write(record, null))).getFirst().position();
    int shard = Sharding.ofSubscribe(position, Rig.SHARDS);
    Rig.Heard<SortedMap<Long, byte[]>> stored =
        rig.call(reply -> rig.client.bodies(shard, new long[] {position}, 0, reply));
    rig.await("the subscribe", () -> rig.figure("s0", "stored_subscribes") == 1);

    rig.log.append(
        List.of(
            new Write(
                Records.unsubscribe(Records.key(stored.answer.get(position), 0, position)), null)));

    rig.await("its end", () -> rig.figure("s0", "stored_subscribes") == 0);
  }

  @ParameterizedTest
  @CsvSource({"anna, 7, 10", "anna, 1000, 30000", ", 50, 10", "nobody, 1, 10"})
  void pagesListEachSubscribeOnce(String owner, int limit, int bodyBytes) {
    Rig rig = Rig.trimmed("a", "b");
    List<Long> wanted = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      String own = i % 2 == 0 ? "anna" : "";
      var facts =
          new SubscribeFacts(
              4, false, Double.POSITIVE_INFINITY, 1, new int[0], own.getBytes(UTF_8), new byte[0]);
      byte[] record = Records.subscribe(i, 2, 3, "red".getBytes(UTF_8), facts, new byte[bodyBytes]);
      long position = rig.log.append(List.of(new Write(record, null))).getFirst().position();
      if (owner == null || owner.equals(own)) {
        wanted.add(position);
      }
    }

    List<Long> listed = new ArrayList<>();
    for (boolean more = true; more; rig.churn(3)) {
      long after = listed.isEmpty() ? 0 : listed.getLast();
      byte[] name = owner == null ? null : owner.getBytes(UTF_8);
      Rig.Heard<Listing> page =
          rig.call(reply -> rig.client.list(name, after, rig.committed, limit, reply));
      assertThat(page.answer.subscribes()).hasSizeLessThanOrEqualTo(Math.min(limit, 60));
      page.answer.subscribes().forEach(each -> listed.add(each.position()));
      more = page.answer.more();
      assertThat(more).isEqualTo(listed.size() < wanted.size());
    }
    assertThat(listed).isEqualTo(wanted);
  }

  @Test
  void aStoreNodeIsRefusedByAClusterThatHasNoStore() {
    Rig rig = new Rig(1);
    rig.await("a plan", () -> rig.plan().barsStores());

    rig.join("late", "a");

    assertThatThrownBy(() -> rig.world.runFor(5000)).hasMessageContaining("made without a store");
    rig.world.runFor(5000);
    assertThat(rig.plan().members()).doesNotContainKey("late");
  }
}
