package org.nearwatch.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.cluster.TimeOfDay;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Renewal;
import org.nearwatch.core.record.StandIn;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.feed.WriteProtocol;
import org.nearwatch.gateway.json.Answers;
import org.nearwatch.gateway.json.JsonOut;
import org.nearwatch.gateway.json.Line;
import org.nearwatch.gateway.json.RecordJson;
import org.nearwatch.gateway.json.Resplitter;
import org.nearwatch.gateway.json.WriteParser;
import org.nearwatch.log.Samples;
import org.nearwatch.log.SimLog;
import org.nearwatch.storage.Lookup;
import org.nearwatch.storage.StoreClient;
import org.nearwatch.storage.Stored;
import org.nearwatch.testkit.KnownBug;
import org.nearwatch.testkit.SimNetwork;
import org.nearwatch.testkit.SimWorld;

/** Puts and withdrawals against a real log, and a store whose answers take a while to arrive. */
class EditorTest {
  private static final int LONG_POSTS = 80;
  private static final String KEYED_PUT = put("a", "one").replace("{", "{'key':'k',");
  private static final String SUBSCRIBE =
      "{'op':'subscribe','lat':1,'lon':2,'k':1,'keywords':['delayed']}";

  private final SimWorld world = new SimWorld(1);
  private final SimLog log = new SimLog(world, Settings.DEFAULTS);
  private final WriteParser parser =
      new WriteParser(new SplittableRandom(1), () -> new Seal(new byte[32]), () -> Keeping.STORE);
  private final Map<Long, byte[]> live = new TreeMap<>();
  private final Map<Long, Long> renewals = new TreeMap<>();
  private long end;
  private int mostLive;
  private Plan plan = Plan.EMPTY;
  private final List<Integer> removedAttributes = new ArrayList<>();
  private final List<String> removedWords = new ArrayList<>();
  private long lifeEndMillis;
  private String unreachableId = "";
  private long probeMillis = 10;

  EditorTest() {
    log.witness(
        (tick, next) -> {
          plan = next;
          tick.forEach(
              (position, data, at, length) -> {
                if (RecordKind.POST.isAt(data, at)) {
                  live.put(position, Arrays.copyOfRange(data, at, at + length));
                } else if (RecordKind.REMOVE.isAt(data, at)) {
                  assertThat(live.remove(Removal.post(data, at))).isNotNull();
                  removedWords.add(wordsOf(Arrays.copyOfRange(data, at, at + length)));
                  removedAttributes.add(
                      PostFacts.readAttributes(Removal.attributes(data, at)).size());
                } else if (Renewal.is(data, at, length)) {
                  renewals.put(Renewal.post(data, at), position);
                  live.compute(
                      Renewal.post(data, at),
                      (_, post) -> PostFacts.expiring(post, Renewal.expiresAtMillis(data, at)));
                }
                mostLive = Math.max(mostLive, live.size());
                end = position;
              });
        });
    log.awaitReady();
    log.propose(Samples.firstPlanWithStore());
  }

  @Test
  void aBatchThatRepeatsAnIdTakesEffectInItsOrder() {
    List<String> answers =
        new Gateway(1)
            .run(
                put("a", "one"),
                put("a", "one"),
                put("a", "two"),
                withdraw("a"),
                withdraw("a"),
                put("a", "three"));

    assertThat(answers)
        .containsExactly(
            "{'id':'a','position':2}",
            "{'id':'a','position':2,'duplicate':true}",
            "{'id':'a','position':6,'replaced':2}",
            "{'id':'a','position':9,'removed':true}",
            "{'id':'a','position':10,'removed':false}",
            "{'id':'a','position':11}");
    assertThat(live).containsOnlyKeys(11L);
  }

  @Test
  void aFirstSendingThatArrivesAfterTheEditsSecondRunStoresNothing() {
    Runnable arrive = delayFirstSending();
    var gateway = new Gateway(1);

    List<String> answers = loseRaceOnResend(gateway, KEYED_PUT, SUBSCRIBE);
    long answeredAt = end;
    arrive.run();

    assertThat(answers).hasSize(2).allMatch(each -> each.contains("position"));
    assertThat(end).isEqualTo(answeredAt);
  }

  @Test
  void writesThatAreGivenUpWhileTheirFirstSendingMayArriveAreInDoubt() {
    var _ = delayFirstSending();
    var gateway = new Gateway(1);
    gateway.isAwaited = false;

    loseRaceOnResend(gateway, KEYED_PUT, SUBSCRIBE);

    assertThat(gateway.lastOutcomes).containsOnly(new Outcome(Outcome.Status.UNKNOWN, 0, null));
  }

  private List<String> loseRaceOnResend(Gateway gateway, String... lines) {
    world.await("a leader", 1000, gateway.writer::hasLeader);
    List<String> answers = new ArrayList<>();
    gateway.send(answers, lines);
    world.runFor(20);
    new Gateway(2).run(put("a", "rival"));
    world.network().resetLinks(new Address("gateway-1", 1));
    world.await("the answers", 10_000, () -> !answers.isEmpty());
    return answers;
  }

  /** Holds back the first request that has the subscribe, until the result is run. */
  private Runnable delayFirstSending() {
    List<byte[]> held = new ArrayList<>();
    boolean[] isDue = {false};
    byte[] barrier = new WireWriter().varint(1 << 20).varint(0).toBytes();
    SimNetwork.Tap tap =
        (_, to, message) -> {
          if (held.isEmpty() && new String(message, UTF_8).contains("delayed")) {
            held.add(message);
            return barrier;
          }
          return isDue[0] && log.addresses().contains(to) ? held.getFirst() : message;
        };
    world.network().tap(WriteProtocol.SERVICE.name(), () -> tap);
    return () -> {
      isDue[0] = true;
      new Gateway(3).writer.barrier(_ -> {});
      world.runFor(500);
    };
  }

  @Test
  void aKeylessRepeatUndoesNoLaterWriteOfAnyKind() {
    var gateway = atThirdLevel();
    for (boolean keyed : new boolean[] {false, true}) {
      for (int kind = 0; kind < 4; kind++) {
        String id = "a" + keyed + kind;
        String first = kind == 0 ? withdraw(id) : put(id, "one");
        String later = kind == 1 ? withdraw(id) : put(id, "two");
        if (kind == 3) {
          later = later.replace("'put'", "'post'");
        } else if (keyed) {
          later = later.replace("{", "{'key':'" + id + "',");
        }
        gateway.run(first);
        gateway.run(first);
        gateway.run(later);
        var standing = List.copyOf(live.keySet());

        assertThat(gateway.run(first, first)).allMatch(each -> each.equals("428"));
        assertThat(live.keySet()).containsExactlyElementsOf(standing);
        gateway.run(first.replace("{", "{'key':'meant " + id + "',"));
        assertThat(List.copyOf(live.keySet())).isNotEqualTo(standing);
        assertThat(gateway.run(first))
            .as("it changes nothing")
            .noneMatch(each -> each.equals("428"));
      }
    }
  }

  @Test
  void aKeylessPutBringsBackAnExpiredPostUnlessThatWasWithdrawnToo() {
    var gateway = atThirdLevel();
    gateway.run(put("a", "one"), put("b", "one"));
    var removes =
        live.entrySet().stream()
            .map(post -> Removal.of(post.getKey(), post.getValue(), Removal.Reason.EXPIRED))
            .toList();
    log.append(List.of(new Write(Edit.sweep(end, removes).toRecord(), null)));
    gateway.run(withdraw("b").replace("{", "{'key':'k',"));

    List<String> answers = gateway.run(put("b", "one"), put("a", "one"));

    assertThat(answers.getFirst()).contains("428");
    assertThat(live).hasSize(1);
  }

  @Test
  void beforeTheThirdLevelAKeylessRepeatUndoesNoLaterWriteEither() {
    raiseLevel();
    var gateway = new Gateway(1);
    gateway.run(put("a", "one"), withdraw("b"));
    assertThat(gateway.run(put("a", "one"), withdraw("b"))).doesNotContain("428");
    gateway.run(withdraw("a"), put("b", "two"));
    var standing = List.copyOf(live.keySet());

    assertThat(gateway.run(put("a", "one"), withdraw("b"))).containsExactly("428", "428");
    assertThat(live.keySet()).hasSize(1).containsExactlyElementsOf(standing);
  }

  @Test
  void aKeylessRepeatUndoesNothingThoughTheUpgradeWasFinalizedSinceItsFirstTry() {
    raiseLevel();
    var gateway = new Gateway(1);
    gateway.run(put("a", "one"));
    gateway.run(put("a", "two"));
    log.propose(
        new PlanChange(plan.version(), List.of(new Step.SetLevel(WriteProtocol.NAMING_LEVEL))));

    assertThat(gateway.run(put("a", "one"))).containsExactly("428");
  }

  @Test
  void aPostWithOldWordsIsRewordedBeforeAnEditIsComparedWithIt() {
    new Gateway(2).run(put("a", "sofa"));
    var gateway = atThirdLevel();
    String cheaper = put("a", "sofa").replace("{", "{'attributes':{'price':9},");

    assertThat(gateway.run(cheaper).getFirst()).contains("replaced");
    assertThat(removedWords).containsExactly("sofa", "sofa\ncouch");
  }

  @Test
  void anEqualPutIsNoNewsThoughItsUnreadablePostHasAnEarlierLevelsWords() throws IOException {
    var gateway = atThirdLevel();
    gateway.run(put("a", "desk"));
    long old = live.keySet().iterator().next();
    byte[] likeness = StandIn.likeness(respell(live.get(old), Edit.LEVEL), Bytes.sha256());
    live.put(old, StandIn.of(new byte[] {'a'}, likeness));

    gateway.run(put("a", "desk"));

    assertThat(removedWords).containsExactly("desk\ntable");
    assertThat(live.values()).singleElement().matches(post -> PostFacts.origin(post) != null);
  }

  @Test
  void beforeTheFourthLevelAPutWaitsUntilItsOverduePostHasBeenSwept() {
    var gateway = atThirdLevel();
    lifeEndMillis = world.wallMillis() + 1000;
    gateway.run(put("a", "desk"));
    long old = live.keySet().iterator().next();
    world.runFor(10_000);
    lifeEndMillis = world.wallMillis() + 60_000;
    assertThat(gateway.run(put("b", "lamp"), put("a", "desk")).getLast()).isEqualTo("503");
    List<String> answers = new ArrayList<>();

    gateway.send(answers, put("a", "desk"));
    world.runFor(500);
    byte[] remove = Removal.of(old, live.get(old), Removal.Reason.EXPIRED);
    log.append(List.of(new Write(Edit.sweep(end, List.of(remove)).toRecord(), null)));
    world.await("the answer", 1000, () -> !answers.isEmpty());

    assertThat(answers.getFirst()).contains("position").doesNotContain("replaced");
    assertThat(live).hasSize(2);
  }

  private Gateway atThirdLevel() {
    raiseLevel();
    log.propose(new PlanChange(plan.version(), List.of(new Step.SetLevel(Edit.CONTENT_LEVEL))));
    return new Gateway(1);
  }

  @Test
  void onlyAReplacementAtTheThirdLevelCarriesTheOldAttributes() {
    var gateway = new Gateway(1);
    String priced = put("a", "one").replace("{", "{'attributes':{'price':9},");
    raiseLevel();
    gateway.run(priced, priced.replace("one", "two"));
    log.propose(new PlanChange(plan.version(), List.of(new Step.SetLevel(Records.SEARCH_LEVEL))));
    gateway.run(priced, withdraw("a"));

    assertThat(removedAttributes).containsExactly(0, 1, 0);
  }

  @Test
  void eachPutIsToldWhenTheClustersLifetimeWillRemoveItsPost() {
    var gateway = new Gateway(1);
    String keyed = put("a", "one").replace("{", "{'key':'k',");
    String receipt = "{'id':'a','position':2,'lifetime_expires_at':'1970-01-01T00:00:01Z'";
    lifeEndMillis = 1000;
    assertThat(gateway.run(keyed)).containsExactly(receipt + "}");

    lifeEndMillis = 2000;
    assertThat(gateway.run(put("a", "one"), keyed)).containsOnly(receipt + ",'duplicate':true}");
    assertThat(RecordJson.post(new Stored(2, live.get(2L)))).asString(UTF_8).contains("T00:00:01Z");

    lifeEndMillis = 0;
    String own = put("a", "one").replace("{", "{'expires_at':'2099-01-01T00:00:00Z',");
    assertThat(gateway.run(own, keyed)).noneMatch(answer -> answer.contains("lifetime"));
  }

  @Test
  void anEqualPutRenewsALifetimeButOneThatWasOvertakenDoesNotShortenIt() {
    raiseLevel();
    var gateway = new Gateway(1);
    String keyed = put("a", "one").replace("{", "{'key':'k',");
    String receipt = "{'id':'a','position':3,%s'duplicate':true}";
    String renewed = receipt.formatted("'lifetime_expires_at':'1970-01-01T00:00:03Z',");
    lifeEndMillis = 1000;
    gateway.run(put("a", "one"));

    lifeEndMillis = 3000;
    assertThat(gateway.run(keyed)).containsExactly(renewed);
    lifeEndMillis = 2000;
    assertThat(gateway.run(put("a", "one"))).containsExactly(renewed);
    lifeEndMillis = 4000;
    assertThat(gateway.run(keyed)).as("a retry").containsExactly(renewed);
    lifeEndMillis = 0;
    assertThat(gateway.run(put("a", "one"))).containsExactly(receipt.formatted(""));
    assertThat(PostFacts.expiresAtMillis(live.get(3L), 0)).isEqualTo(PostFacts.NEVER);
  }

  @Test
  void onlyTheFirstEqualPutAfterALeapLeavesATrace() {
    raiseLevel();
    new Gateway(1).run(put("a", "one"), put("a", "one"));
    assertThat(renewals).isEmpty();
    log.consensus().leap();
    log.awaitReady();
    var gateway = new Gateway(2);

    gateway.run(put("a", "one"));
    long renewal = end - 1;
    gateway.run(put("a", "one"));

    assertThat(renewals).isEqualTo(Map.of(3L, renewal));
    assertThat(live).containsOnlyKeys(3L);
  }

  @Test
  void anEqualPutTakesALifetimeThatIsNewOrLower() {
    raiseLevel();
    var gateway = new Gateway(1);
    gateway.run(put("a", "one"));

    for (long end : new long[] {600_000, 5000}) {
      lifeEndMillis = end;
      gateway.run(put("a", "one"));
      assertThat(PostFacts.expiresAtMillis(live.get(3L), 0)).isEqualTo(end);
    }
  }

  @Test
  void aPostTakesTheLivePostsPlaceAndIsAnsweredLikeAnyOther() {
    raiseLevel();
    var gateway = new Gateway(1);

    assertThat(gateway.run(put("a", "one"), post("a"), post("a"), post("b")))
        .containsExactly(
            "{'id':'a','position':3}",
            "{'id':'a','position':5}",
            "{'id':'a','position':5,'duplicate':true}",
            "{'id':'b','position':8}");
    assertThat(live).containsOnlyKeys(5L, 8L);
  }

  @Test
  void aPostThatRacesAPutLeavesOnePost() {
    raiseLevel();
    List<Gateway> gateways = List.of(new Gateway(1), new Gateway(2));
    for (int race = 0; race < 20; race++) {
      List<String> answers = new ArrayList<>();
      gateways.getFirst().send(answers, put("p" + race, "one"));
      gateways.getLast().send(answers, post("p" + race));
      world.await("both answers", 10_000, () -> answers.size() == 2);
    }

    assertThat(live).hasSize(20);
    assertThat(gateways).allMatch(each -> each.editor.racesLost() > 0);
  }

  @Test
  void postsDoWithoutAShardForJustAsLongAsItIsSilent() {
    raiseLevel();
    var gateway = new Gateway(1);
    gateway.run(put("e", "in the shard of a"));
    unreachableId = "a";
    assertThat(gateway.run(post("a"), post("b"), withdraw("a")))
        .containsExactly("{'id':'a','position':5}", "{'id':'b','position':6}", "503");

    // The id stays unanswered, as one with a damaged record does.
    world.runFor(100);
    gateway.run(post("e"));

    assertThat(live).containsOnlyKeys(5L, 6L, 7L);
  }

  @Test
  void aSilentShardRefusesThePostsOfIdsThatTheLogCannotCallUnused() {
    raiseLevel();
    var gateway = new Gateway(1);
    gateway.run(put("a", "one"));
    probeMillis = 3000;
    unreachableId = "a";

    assertThat(gateway.run(post("e"), post("a"), post("b")))
        .containsExactly("{'id':'e','position':5}", "503", "503");
    assertThat(gateway.run(post("e"), post("i"), post("a")))
        .containsExactly(
            "{'id':'e','position':5,'duplicate':true}", "{'id':'i','position':6}", "503");

    log.consensus().leap();
    log.awaitReady();
    assertThat(new Gateway(2).run(post("a"), post("m"))).containsOnly("503");
    assertThat(live).containsOnlyKeys(3L, 5L, 6L);
  }

  @Test
  void anyAnswerEndsAShardsSilence() {
    raiseLevel();
    var gateway = new Gateway(1);
    probeMillis = 3000;
    unreachableId = "a";
    gateway.run(withdraw("a"));
    unreachableId = "";
    gateway.run(put("a", "old"));
    gateway.run(post("a"));

    assertThat(live).hasSize(1);
  }

  @Test
  void aPutAfterAPostInOneBatchReplacesItAndIsNotOvertaken() {
    var gateway = new Gateway(1);
    List<String> answers = gateway.run(post("a"), put("a", "new"), post("b"));

    assertThat(answers)
        .containsExactly(
            "{'id':'a','position':2}",
            "{'id':'a','position':4,'replaced':2}",
            "{'id':'b','position':6}");
    assertThat(PostFacts.replaces(live.get(4L), 0)).isTrue();
    assertThat(gateway.editor.racesLost()).isEqualTo(1);
  }

  @Test
  void gatewaysThatRaceForOneIdAllSucceedAndNeverLeaveTwoPosts() {
    List<Gateway> gateways = IntStream.rangeClosed(1, 4).mapToObj(Gateway::new).toList();
    List<String> answers = new ArrayList<>();
    for (int i = 0; i < gateways.size(); i++) {
      String withdrawal = withdraw("a").replace("{", "{'key':'" + i + "',");
      gateways
          .get(i)
          .send(answers, put("a", "first of " + i), withdrawal, put("a", "last of " + i));
    }
    world.await("all answers", 10_000, () -> answers.size() == 12);

    assertThat(answers).allMatch(each -> each.startsWith("{'id'"));
    assertThat(mostLive).isEqualTo(1);
    assertThat(live).hasSize(1);
    assertThat(gateways.stream().mapToLong(each -> each.editor.racesLost()).sum()).isPositive();
  }

  @Test
  void aRetryGetsItsFirstAnswerWhateverHasHappenedSince() {
    var gateway = new Gateway(1);
    String keyed = put("a", "two").replace("{", "{'key':'k',");
    gateway.run(put("a", "one"), keyed, withdraw("a"));

    assertThat(gateway.run(keyed, keyed.replace("'a'", "'b'")))
        .containsExactly("{'id':'a','position':5,'replaced':2,'duplicate':true}", "409");
    assertThat(live).isEmpty();
  }

  @Test
  void nothingPassesAWriteWhoseShardIsSilent() {
    unreachableId = "b";

    assertThat(new Gateway(1).run(put("a", "x"), put("b", "x"), post("c"), withdraw("a")))
        .containsExactly("{'id':'a','position':2}", "503", "503", "503");
    assertThat(live).containsOnlyKeys(2L);
  }

  /** This and the order above cannot both hold. See journal/bug-dead-shard-stops-batch.md. */
  @Test
  @KnownBug(
      value = "an edit to a dead shard fails all later lines of its batch",
      failsWith = "[the line that needs no store]")
  void aPostIsStoredThoughAnEarlierLinesShardIsSilent() {
    unreachableId = "b";

    List<String> answers = new Gateway(1).run(withdraw("b"), post("c"));

    assertThat(answers).hasSize(2).startsWith("503");
    assertThat(answers.getLast())
        .as("the line that needs no store")
        .isEqualTo("{'id':'c','position':2}");
    assertThat(live).containsOnlyKeys(2L);
  }

  @Test
  void aBatchThatNobodyAwaitsEndsAfterItsRun() {
    var gateway = new Gateway(1);
    gateway.isAwaited = false;

    assertThat(gateway.run(put("a", "one"), put("a", "two")))
        .containsExactly("{'id':'a','position':2}", "503");
  }

  @Test
  void aBatchThatCannotFinishInTimeStoresJustWhatItConfirms() {
    String[] lines =
        IntStream.range(0, 1000).mapToObj(i -> put("a", "v" + i)).toArray(String[]::new);

    List<String> answers = new Gateway(1).run(lines);

    int stored = answers.indexOf("503");
    assertThat(stored).isPositive();
    assertThat(answers.subList(stored, lines.length)).containsOnly("503");
    assertThat(end).isEqualTo(3L * stored);
  }

  @Test
  @KnownBug(
      value = "each repeat of an id in a batch waits for the log once more",
      failsWith = "lines refused")
  void aBatchThatNamesEachIdTwiceIsStoredWhole() {
    String[] lines =
        IntStream.range(0, 2000).mapToObj(i -> put("p" + i / 2, "v" + i)).toArray(String[]::new);

    List<String> answers = new Gateway(1).run(lines);

    assertThat(Collections.frequency(answers, "503")).as("lines refused").isZero();
  }

  @Test
  void largeBatchesTakeTurnsAndASmallOnePassesThem() {
    var gateway = new Gateway(1);
    List<String> heap = new ArrayList<>();
    for (int first = 0; first < 10_000; first += 2000) {
      gateway.send(
          heap,
          IntStream.range(first, first + 2000)
              .mapToObj(i -> withdraw("p" + i))
              .toArray(String[]::new));
    }

    gateway.run(put("a", "x"));

    assertThat(heap.size()).isLessThanOrEqualTo(2000);
    world.await("the rest", 10_000, () -> heap.size() == 10_000);
    assertThat(heap).doesNotContain("503");
  }

  @Test
  void aBatchWithdrawsLongPostsAFewAtATime() {
    var gateway = new Gateway(1);
    String[] lines = putLongPosts(gateway);

    assertThat(gateway.run(lines)).allMatch(answer -> answer.endsWith("'removed':true}"));
    assertThat(live).isEmpty();
    assertThat(gateway.mostSentBytes).isLessThan(2L << 20);
    assertThat(gateway.lookups).as("few answers are wasted").isLessThan(4 * LONG_POSTS);
  }

  @Test
  void requestsThatWithdrawLongPostsAllAtOnceAreHeldToOneLimit() {
    var gateway = new Gateway(1);
    String[] lines = putLongPosts(gateway);
    List<String> answers = new ArrayList<>();

    Stream.of(lines).forEach(line -> gateway.send(answers, line));
    world.await("all answers", 10_000, () -> answers.size() == lines.length);

    assertThat(gateway.mostSentBytes).isLessThan(17L << 20);
    assertThat(live).hasSize(Collections.frequency(answers, "503"));
    assertThat(gateway.run(lines)).as("the room has come back").doesNotContain("503");
    assertThat(live).isEmpty();
  }

  /** Each has 340 KiB of words with their spellings. Gives the lines that withdraw them. */
  private static String[] putLongPosts(Gateway gateway) {
    String text = "a & b ½" + "ﷺ".repeat(1980) + "㌖".repeat(2500) + " a & b";
    IntStream.range(0, LONG_POSTS).forEach(i -> gateway.run(put("p" + i, text)));
    gateway.lookups = 0;
    return IntStream.range(0, LONG_POSTS).mapToObj(i -> withdraw("p" + i)).toArray(String[]::new);
  }

  /** Plays a release that also finds a sofa as a couch. */
  private static byte[] respell(byte[] post, int level) throws IOException {
    var splitter = new Resplitter();
    splitter.read(post);
    String words = wordsOf(post);
    if (words.equals("desk") && level < Records.SEARCH_LEVEL) {
      return splitter.record("desk\ntable".getBytes(UTF_8), PostFacts.of(post, 0));
    }
    return words.equals("sofa")
        ? splitter.record("sofa\ncouch".getBytes(UTF_8), PostFacts.of(post, 0))
        : post;
  }

  private static String wordsOf(byte[] record) {
    int from = Records.wordsFrom(record, 0);
    return new String(record, from, Records.wordsTo(record, 0) - from, UTF_8);
  }

  private void raiseLevel() {

    log.propose(new PlanChange(1, List.of(new Step.SetLevel(Edit.LEVEL))));
  }

  private static String post(String id) {
    return put(id, "old").replace("'put'", "'post'");
  }

  private static String put(String id, String text) {
    return "{'op':'put','id':'" + id + "','lat':1,'lon':2,'text':'" + text + "'}";
  }

  private static String withdraw(String id) {
    return "{'op':'withdraw','id':'" + id + "'}";
  }

  private final class Gateway {
    final Env env;
    final FeedWriter writer;
    final Editor editor;
    int lookups;
    boolean isAwaited = true;
    List<Outcome> lastOutcomes = List.of();

    /** Of the edits that the log has yet to answer. */
    long sentBytes;

    long mostSentBytes;

    Gateway(int number) {
      env = world.node(new Address("gateway-" + number, 1)).boot();
      writer = new FeedWriter(env, log.addresses());
      editor =
          new Editor(
              env.loop(),
              this::lookUp,
              this::shardOf,
              writer::position,
              () -> plan,
              EditorTest::respell,
              new TimeOfDay(env.loop()),
              writer::mayBeAbandoned);
    }

    private void lookUp(
        Lookup lookup, long leastPosition, StoreClient.Reply<List<List<Stored>>> reply) {
      assertThat(leastPosition).isLessThanOrEqualTo(end);
      long readAt = end;
      List<List<Stored>> found = lookup.answer(this::postsOf);
      lookups += found.size();
      boolean silent =
          lookup.ids().stream().anyMatch(id -> new String(id, UTF_8).equals(unreachableId));
      env.loop()
          .schedule(
              lookup.ids().getFirst()[0] == '"' ? probeMillis : 10,
              silent
                  ? () -> reply.onUnavailable(shardOf(lookup.ids().getFirst()))
                  : () -> reply.onAnswer(found, readAt));
    }

    private int shardOf(byte[] id) {
      return Arrays.hashCode(id) & 3;
    }

    private List<Stored> postsOf(byte[] id) {
      return live.entrySet().stream()
          .filter(each -> Arrays.equals(Records.id(each.getValue(), 0, each.getValue().length), id))
          .map(
              each ->
                  new Stored(
                      each.getKey(), each.getValue(), renewals.getOrDefault(each.getKey(), 0L)))
          .toList();
    }

    List<String> run(String... json) {
      List<String> answers = new ArrayList<>();
      send(answers, json);
      world.await("the answers", 10_000, () -> !answers.isEmpty());
      return answers;
    }

    void send(List<String> answers, String... json) {
      List<Line.Good> lines =
          Stream.of(json)
              .map(each -> each.replace('\'', '"').getBytes(UTF_8))
              .map(bytes -> parser.parse(null, bytes, 0, bytes.length))
              .toList();
      editor.send(
          lines.stream().map(Line.Good::write).map(this::withLifetime).toList(),
          env.loop().nowMillis(),
          () -> isAwaited,
          this::append,
          outcomes -> {
            lastOutcomes = outcomes;
            IntStream.range(0, json.length)
                .forEach(i -> answers.add(shown(lines.get(i), outcomes.get(i))));
          });
    }

    private Write withLifetime(Write write) {
      return lifeEndMillis == 0
          ? write
          : write.withSubject(PostFacts.expiring(write.subject(), lifeEndMillis));
    }

    private void append(List<Write> writes, Consumer<List<Outcome>> done) {
      long bytes = writes.stream().mapToLong(each -> each.record().length).sum();
      sentBytes += bytes;
      mostSentBytes = Math.max(mostSentBytes, sentBytes);
      writer.appendAdmitted(
          writes,
          null,
          outcomes -> {
            sentBytes -= bytes;
            done.accept(outcomes);
          });
    }

    private static String shown(Line.Good line, Outcome outcome) {
      Problem problem = Answers.problem(line, outcome);
      return problem != null
          ? String.valueOf(problem.status())
          : Answers.receipt(new JsonOut(), line.op(), line.id(), outcome)
              .toString()
              .strip()
              .replace('"', '\'');
    }
  }
}
