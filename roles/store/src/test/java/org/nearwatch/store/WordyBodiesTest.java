package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SortedMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Runs;
import org.nearwatch.feed.Write;
import org.nearwatch.storage.Sharding;
import org.nearwatch.storage.StoreClient;

/** What is asked of the store's bodies is bounded by bytes. */
class WordyBodiesTest {
  private static final byte[] ID = {'x'};
  private static final int SHARD = Sharding.ofId(ID, Rig.SHARDS);
  private static final Address ASKER = new Address("asker", 1);
  private static final long PATIENCE_MILLIS = 500;
  private static final String WORDY = "oboe\n" + "viola ".repeat(60_000) + "end";

  private final Rig rig = Rig.trimmed("a");

  @Test
  void aPostComesWithOnlyTheWordsThatItsBodyUses() {
    long[] positions = {
      store(1, post(WORDY, 0, 100))[0], store(1, post(WORDY, Records.BODY_USES_WORDS, 100))[0]
    };
    StoreClient client = client();

    assertThat(ended(ask(client, positions)).answer.values())
        .containsExactly(post("", 0, 100), post("oboe", Records.BODY_USES_WORDS, 100));
  }

  @Test
  void aPostThatIsTooLongIsToldFromOneThatIsNotKept() {
    long tooLong = store(1, post("oboe", 0, 2000))[0];
    long brief = store(1, post("oboe", 0, 10))[0];
    StoreClient client = client();

    Rig.Heard<SortedMap<Long, byte[]>> heard =
        rig.call(reply -> client.shortBodies(SHARD, new long[] {tooLong, 1, brief}, 300, 0, reply));

    assertThat(heard.answer).containsOnlyKeys(tooLong, brief);
    assertThat(heard.answer.values()).containsExactly(new byte[0], post("", 0, 10));
  }

  @Test
  void callsThatQueueForLongerThanThePatienceAllGetEveryBody() {
    long[] positions = store(20, post("oboe", 0, 16_000));
    StoreClient client = client();
    delayAnswers(50);

    var calls = Stream.generate(() -> ask(client, positions)).limit(100).toList();

    assertThat(calls).allSatisfy(call -> assertThat(ended(call).answer).hasSize(positions.length));
  }

  @Test
  void asksThatWereGivenUpCountUntilTheyAreAnswered() {
    long[] positions = store(1, post(WORDY, 0, 100));
    StoreClient client = client();
    delayAnswers(4000);
    Runnable askInVain =
        () ->
            assertThat(Stream.generate(() -> ask(client, positions)).limit(40).toList())
                .allSatisfy(call -> assertThat(ended(call).unavailable).isEqualTo(SHARD));

    askInVain.run();
    double answered = rig.figure("s0", "asks_answered_total");
    askInVain.run();

    assertThat(rig.figure("s0", "asks_answered_total")).isEqualTo(answered);
  }

  @Test
  void oneAskReadsFewWordyPosts() {
    long[] positions = store(6, post(WORDY, 0, 100));
    StoreClient client = client();
    double before = rig.figure("s0", "asks_answered_total");

    assertThat(ended(ask(client, positions)).answer).hasSize(positions.length);
    assertThat(rig.figure("s0", "asks_answered_total") - before).isEqualTo(positions.length);
  }

  private static byte[] post(String words, int flags, int bytes) {
    WireWriter body = new WireWriter().u8(Records.BODY_HAS_ID | flags).bytes(ID);
    return Records.post(0, 0, words.getBytes(UTF_8), body.bytes(new byte[bytes]).toBytes());
  }

  private long[] store(int times, byte[] post) {
    List<Write> writes = List.of(new Write(post, null));
    return LongStream.generate(() -> rig.log.append(writes).getFirst().position())
        .limit(times)
        .toArray();
  }

  private void delayAnswers(long millis) {
    rig.world.network().delayOneWay(rig.stores.get("s0").address(), ASKER, millis);
  }

  private static Rig.Heard<SortedMap<Long, byte[]>> ask(StoreClient client, long[] positions) {
    Rig.Heard<SortedMap<Long, byte[]>> heard = new Rig.Heard<>();
    client.bodies(SHARD, positions, 0, heard);
    return heard;
  }

  private <T> Rig.Heard<T> ended(Rig.Heard<T> call) {
    rig.await("the call's end", () -> call.answer != null || call.unavailable >= 0);
    return call;
  }

  /** One whose store has all that was written. */
  private StoreClient client() {
    Env env = rig.world.node(ASKER).boot();
    StoreClient client = new StoreClient(env, PATIENCE_MILLIS, () -> Runs.NONE);
    client.onPlan(rig.plan());
    Rig.Heard<Long> reached = rig.call(reply -> client.reach(rig.committed, reply));
    assertThat(reached.answer).isNotNull();
    return client;
  }
}
