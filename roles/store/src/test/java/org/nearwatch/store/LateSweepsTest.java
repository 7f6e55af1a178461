package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.feed.WriteProtocol;
import org.nearwatch.storage.PastAnswer;
import org.nearwatch.storage.PastQuestion;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoreProtocol.Pace;
import org.nearwatch.storage.StoredMatch;

/** Sweeps and answers while the log is slow, a holder fails, or many posts are overdue. */
class LateSweepsTest {
  private static final int HEAP = 60_000;

  enum Fault {
    KILLED,
    FROZEN,
    CUT_OFF,
    MUTE,
    SLOW_CLOCK,
    SLOW_LINK
  }

  /** What each store node has sent to the log's writing end. */
  private final Map<Address, Long> sentBytes = new HashMap<>();

  private final Map<Long, Long> removedAtMillis = new HashMap<>();
  private final Rig rig =
      new Rig(
          1,
          Rig.SETTINGS.with(Setting.STORE_SHARDS, 1).with(Setting.RETRY_WINDOW_POSITIONS, 200_000),
          this::prepare,
          "a",
          "b",
          "c");

  private long removedBytes;

  private void prepare(Rig made) {
    made.sizes = new StoreSizes(4 << 20, 16 << 20, 600_000);
    made.world
        .network()
        .tap(
            WriteProtocol.SERVICE.name(),
            () ->
                (from, _, message) -> {
                  sentBytes.merge(from, (long) message.length, Long::sum);
                  return message;
                });
    made.onRecord =
        (_, data, at, length) -> {
          if (RecordKind.REMOVE.isAt(data, at)) {
            removedAtMillis.put(Removal.post(data, at), made.wallMillis());
            removedBytes += length + 1;
          }
        };
  }

  LateSweepsTest() {
    rig.awaitWhole();
    rig.world.runFor(2000);
  }

  @Test
  void aSlowLogGetsManySweepsInARoundTripAndEachRemoveOnce() {
    long expiry = rig.wallMillis() + 20_000;
    post(HEAP, i -> draft(i, "oak", expiry + i % 7));
    rig.world.runFor(expiry - 1000 - rig.wallMillis());
    slowDownLog(700);

    rig.await("the removals", () -> removedAtMillis.size() == HEAP);

    assertThat(rig.wallMillis() - expiry).as("the last removal's delay").isLessThan(4000);
    assertThat(sentByStores()).as("the bytes that were sent").isLessThan(removedBytes * 11 / 10);
    rig.await("no complaint", () -> !rig.problems().toString().contains("removed over 2 s late"));
  }

  @Test
  void aLogAtItsLimitGetsEachRemoveOnce() {
    long expiry = rig.wallMillis() + 20_000;
    post(HEAP, i -> draft(i, "oak", expiry + i / 20));
    rig.log.consensus().limit(500_000, 10);

    rig.await("the removals", () -> removedAtMillis.size() == HEAP);

    assertThat(sentByStores()).isLessThan(removedBytes * 11 / 10);
  }

  /** It would otherwise trail the one that stepped in, and repeat all its sweeps. */
  @Test
  void aFirstHolderThatReturnsAmidABacklogRepeatsLittle() {
    long expiry = rig.wallMillis() + 20_000;
    post(HEAP, i -> draft(i, "oak", expiry));
    rig.world.runFor(expiry - 100 - rig.wallMillis());
    slowDownLog(200);
    rig.machine(firstHolder()).setPaused(true);
    rig.await("another holder's sweeps", () -> removedAtMillis.size() > 1000);
    rig.machine(firstHolder()).setPaused(false);

    rig.await("the removals", () -> removedAtMillis.size() == HEAP);

    assertThat(sentByStores()).isLessThan(removedBytes * 11 / 10);
  }

  @ParameterizedTest
  @EnumSource
  void noPostOfASteadyFlowIsLateWhateverBefallsItsSweeper(Fault fault) {
    long first = rig.wallMillis() + 5000;
    List<Long> posts = post(20_000, i -> draft(i, "oak", first + i / 2));
    rig.world.runFor(first + 1000 - rig.wallMillis());

    strike(firstHolder(), fault);

    rig.await("the removals", () -> removedAtMillis.size() == posts.size());
    for (int i = 0; i < posts.size(); i++) {
      assertThat(removedAtMillis.get(posts.get(i)) - (first + i / 2)).isBetween(0L, 1500L);
    }
  }

  private void strike(String store, Fault fault) {
    Address address = rig.stores.get(store).address();
    switch (fault) {
      case KILLED -> rig.machine(store).kill();
      case FROZEN -> rig.machine(store).setPaused(true);
      case CUT_OFF -> rig.log.addresses().forEach(log -> rig.world.network().cut(address, log));
      case MUTE -> {
        rig.storesCanWrite = false;
        rig.restartOn(store, rig.machine(store).disk());
      }
      case SLOW_CLOCK -> rig.machine(store).jumpWallClock(-3000);
      case SLOW_LINK ->
          rig.log.addresses().forEach(log -> rig.world.network().delayOneWay(address, log, 2000));
    }
  }

  @Test
  void anAnswerWaitsForTheOverduePostThatItNamesAndNotForTheBacklog() {
    long sofa = makeBacklog();

    Rig.Heard<List<Optional<List<StoredMatch>>>> heard =
        rig.call(reply -> rig.client.nearest(List.of(question("sofa")), rig.committed, reply));

    assertThat(heard.answer.getFirst().orElseThrow()).extracting("position").containsExactly(sofa);
    assertThat(removedAtMillis).containsKey(sofa).hasSizeLessThan(HEAP / 2);
  }

  @Test
  void onlyThePastThatHasAnOverduePostIsNotToldAndThatPostIsSweptAtOnce() {
    long sofa = makeBacklog();
    long at = rig.committed;
    List<PastQuestion> asked =
        List.of("lamp", "sofa", "lamp").stream()
            .map(word -> new PastQuestion(question(word), at, at))
            .toList();

    Rig.Heard<List<Optional<PastAnswer>>> heard =
        rig.call(reply -> rig.client.past(asked, Pace.PROMPT, reply));

    assertThat(heard.answer)
        .extracting(answer -> answer.orElseThrow().live().size())
        .containsExactly(1, 0, 1);
    assertThat(heard.answer.get(1)).contains(PastAnswer.FORGOTTEN);
    rig.world.await("the sofa's removal", 5000, () -> removedAtMillis.containsKey(sofa));
    assertThat(removedAtMillis).hasSizeLessThan(HEAP / 2);
  }

  /**
   * A lamp, a heap of posts that expired in an outage, and a sofa that expired last. It gives the
   * sofa's position, once the sweep has begun.
   */
  private long makeBacklog() {
    long expiry = rig.wallMillis() + 20_000;
    post(1, _ -> draft(-1, "lamp", PostFacts.NEVER));
    post(HEAP, i -> draft(i, "oak", expiry));
    long sofa = post(1, _ -> draft(-2, "sofa", expiry + 1)).getFirst();
    rig.world.runFor(expiry - 100 - rig.wallMillis());
    rig.stores.keySet().forEach(store -> rig.machine(store).setPaused(true));
    rig.world.runFor(3000);
    rig.log.consensus().limit(500_000, 10);
    rig.stores.keySet().forEach(store -> rig.machine(store).setPaused(false));
    rig.world.await("the first sweep", 5000, () -> !removedAtMillis.isEmpty());
    return sofa;
  }

  @Test
  void aPostThatCannotBeSweptHoldsBackOnlyTheQuestionsThatNameIt() {
    long expiry = rig.wallMillis() + 1000;
    post(1, _ -> draft(1, "sofa", expiry));
    long lamp = post(1, _ -> draft(2, "lamp", PostFacts.NEVER)).getFirst();
    rig.stores.keySet().forEach(store -> strike(store, Fault.MUTE));
    rig.awaitProblem("removed over 2 s late");
    List<Question> asked = List.of(question("lamp"), question("sofa"), question("lamp"));

    Rig.Heard<List<Optional<List<StoredMatch>>>> heard =
        rig.call(reply -> rig.client.nearest(asked, lamp, reply));

    assertThat(heard.answer)
        .extracting(answer -> answer.map(matches -> matches.getFirst().position()))
        .containsExactly(Optional.of(lamp), Optional.empty(), Optional.of(lamp));
  }

  private String firstHolder() {
    return rig.plan().shards().getFirst().stores().getFirst();
  }

  private void slowDownLog(long commitMillis) {
    rig.log.consensus().limit(100_000_000, commitMillis);
  }

  private long sentByStores() {
    return rig.stores.values().stream()
        .mapToLong(store -> sentBytes.getOrDefault(store.address(), 0L))
        .sum();
  }

  private static Question question(String word) {
    var facts = SubscribeFacts.plain(1, /* existing= */ true, 1);
    byte[] subscribe = Records.subscribe(0, 0, 1, word.getBytes(UTF_8), facts, new byte[1]);
    return new Question(subscribe, 0, Reach.through(Double.POSITIVE_INFINITY), 5);
  }

  private static Truth.Draft draft(int id, String word, long expiry) {
    return new Truth.Draft("id-" + id, 1, 2, word, -1, 0, expiry);
  }

  private List<Long> post(int count, IntFunction<Truth.Draft> drafts) {
    List<Long> positions = new ArrayList<>();
    for (int first = 0; first < count; first += 1000) {
      List<Write> some =
          IntStream.range(first, Math.min(count, first + 1000))
              .mapToObj(i -> new Write(drafts.apply(i).record(), null))
              .toList();
      rig.log.append(some).stream().map(Outcome::position).forEach(positions::add);
    }
    return positions;
  }
}
