package org.nearwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.client.Json;
import org.nearwatch.client.NearwatchException;

/** A task against a stand-in gateway, which refuses a post whose text is a status. */
class NearwatchSinkTaskTest {
  private static final TopicPartition ADS = new TopicPartition("ads", 0);
  private static final TopicPartition ADDED = new TopicPartition("ads", 1);
  private static final String NOTE_OF_0_5_0 = "nearwatch tenure 1, partitions 1";
  private static final long LONG_AGO = 1_000_000_000_000L;

  private final StandInWorker worker = new StandInWorker(ADS);
  private NearwatchSinkTask task = newTask();
  private final Map<String, String> settings = new HashMap<>();
  private final List<JsonNode> sent = new CopyOnWriteArrayList<>();
  private final AtomicInteger epoch = new AtomicInteger();
  private final Map<String, Integer> tenures = new ConcurrentHashMap<>();
  private final AtomicInteger lastTenure = new AtomicInteger();
  private final Map<String, Integer> tenuresByKey = new ConcurrentHashMap<>();

  private final Map<String, Integer> claimed = new ConcurrentHashMap<>();
  private final Set<String> noted = ConcurrentHashMap.newKeySet();

  /** When the other connector began, by the time of day. */
  private volatile long rivalBegan;

  private volatile long tenureAge = LONG_AGO;
  private volatile boolean isReachable = true;
  private volatile int restoredAt;
  private volatile boolean hasRoom;
  private volatile int status = 200;
  private volatile boolean isFinalized = true;
  private volatile Runnable duringClaim = () -> {};
  private final AtomicReference<Runnable> afterBatch = new AtomicReference<>(() -> {});

  /** For each former leader of the log, how many of the writes the next one had. */
  private final List<Integer> keptOfLeaders = new CopyOnWriteArrayList<>();

  private HttpServer server;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/batch", this::answerBatch);
    server.createContext("/v1/sources/", this::answerClaim);
    server.start();
    settings.put("nearwatch.urls", "http://localhost:" + server.getAddress().getPort());
    settings.put("consumer.override.isolation.level", "read_committed");
    task.initialize(worker);
    task.start(settings);
    task.open(Set.of(ADS));
  }

  @AfterEach
  void stop() {
    task.stop();
    server.stop(0);
  }

  @Test
  void theLastGoodRecordOfAnIdIsWrittenUnderTheSameKeyEachTime() {
    mustBeRepeated(records("old", "503", "400"));
    mustBeRepeated(records("old", "503", "400"));

    assertThat(sent("text")).containsExactly("400", "503", "400", "503");
    assertThat(sent("key").get(1)).isEqualTo(sent("key").get(3)).isNotEqualTo(sent("key").get(0));
    assertThat(worker.badOffsets).containsExactly(12L, 12L);
  }

  @Test
  void aRecordThatIsNoPostIsReportedEvenIfALaterOneReplacesIt() {
    List<SinkRecord> poll = records("", "old", "good");
    poll.set(0, new SinkRecord("ads", 0, null, "a", null, "{cut", 10));
    task.put(poll);
    assertThat(sent("text")).containsExactly("good");
    assertThat(worker.badOffsets).containsExactly(10L);
  }

  @Test
  void aRecordThatAGatewayWouldRefuseIsReportedEvenIfALaterOneReplacesIt() {
    task.put(records("400", "good"));
    assertThat(worker.badOffsets).as("the dead letters").containsExactly(10L);
    assertThat(sent("text")).containsExactly("good");
  }

  @Test
  void aReplacedRecordIsNoDeadLetterForAFaultThatIsNotItsOwn() {
    mustBeRepeated(records("500", "good"));
    assertThat(worker.badOffsets).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "200, 503, RetriableException",
    "200, 409, ConnectException",
    "200, 403, ConnectException",
    "400, good, ConnectException",
    "413, good, ConnectException",
    "502, good, RetriableException",
  })
  void noRecordIsSkippedForAFaultThatIsNotItsOwn(int ofTheBatch, String text, String thrown) {
    status = ofTheBatch;
    assertThatThrownBy(() -> task.put(records(text)))
        .extracting(e -> e.getClass().getSimpleName())
        .isEqualTo(thrown);
    assertThat(worker.badOffsets).isEmpty();
    assertThat(worker.committed).containsOnly(10L);
  }

  @Test
  void aTaskClaimsAgainAfterARebalanceOrATryInDoubt() {
    task.put(records("good"));
    task.put(records("good"));
    rebalance();
    mustBeRepeated(records("503"));
    task.put(records("good"));
    assertThat(epochsSent()).containsExactly("1", "1", "2", "3");
  }

  @Test
  void anOwnerThatIsFencedClaimsAgainAndSkipsNothing() {
    task.put(records("good"));
    epoch.incrementAndGet();
    mustBeRepeated(records("good"));
    task.put(records("good"));
    assertThat(epochsSent()).containsExactly("1", "1", "3");
    assertThat(worker.badOffsets).isEmpty();
  }

  @Test
  void aTaskThatIsReplacedWhileItClaimsNeitherWritesNorClaimsAgain() {
    duringClaim = () -> worker.commitFailure = new CommitFailedException();
    mustBeRepeated(records("good"));
    mustBeRepeated(records("good"));
    assertThat(sent).isEmpty();
    assertThat(epoch).hasValue(1);
  }

  @Test
  void aPauseThatFallsInAClaimStillReachesConnect() {
    worker.commitFailure = new WakeupException();
    task.put(records("good"));
    assertThatThrownBy(() -> worker.consumer.poll(Duration.ZERO))
        .isInstanceOf(WakeupException.class);
  }

  @Test
  void aClusterThatCannotFenceYetIsSentNothing() {
    isFinalized = false;
    assertThatThrownBy(() -> task.put(records("good"))).isNotInstanceOf(RetriableException.class);
    assertThat(sent).isEmpty();
    assertThat(worker.badOffsets).isEmpty();
    assertThat(worker.committed).containsOnly(10L);
  }

  @Test
  void aFailedPollOfARevokedPartitionIsNeitherWrittenNorCommitted() {
    var pastThePoll = Map.of(ADS, new OffsetAndMetadata(11));
    List<SinkRecord> failed = records("503");
    mustBeRepeated(failed);
    rebalance();
    task.put(failed);
    assertThat(sent).hasSize(1);
    assertThat(task.preCommit(pastThePoll)).isEmpty();
    assertThat(worker.committed).containsOnly(10L);

    task.put(records("good"));
    assertThat(task.preCommit(pastThePoll)).as("left for Connect to commit").isEmpty();
    assertThat(worker.committed).endsWith(11L);
  }

  /** A full store refuses posts with 429, and takes the withdrawals that would make room. */
  @Test
  void aTombstoneOfALaterPollReachesAFullStore() {
    if (isTakenInThreeTries(records("429"))) {
      task.put(List.of(new SinkRecord("ads", 0, null, "sold", null, null, 11)));
    }

    assertThat(sent("text")).contains("429");
    assertThat(worker.badOffsets).isEmpty();
    assertThat(worker.committed).containsOnly(10L);
    assertThat(sent("id")).as("ids sent").contains("sold");
  }

  @Test
  void whatWasPassedOverIsReadAgainAndBringsNothingBack() {
    List<SinkRecord> later =
        List.of(ad("b", "old", 11), ad("c", "new", 12), ad("b", null, 13), ad("b", "again", 14));
    var pastAll = Map.of(ADS, new OffsetAndMetadata(15));
    task.put(records("429"));
    task.put(later);
    hasRoom = true;
    task.put(List.of());
    assertThat(task.preCommit(pastAll)).isEmpty();
    assertThat(worker.committed).containsOnly(10L, 11L).endsWith(11L);
    assertThat(worker.rewinds).isEqualTo(Map.of(ADS, 11L));

    sent.clear();
    later.forEach(record -> task.put(List.of(record)));
    assertThat(sent("text")).containsExactly("new", "again");
    assertThat(task.preCommit(pastAll)).isEmpty();
    assertThat(worker.committed).endsWith(15L);
  }

  @Test
  void aBadRecordThatATombstoneHasOvertakenIsStillReported() {
    List<SinkRecord> later = List.of(ad("b", "400", 11), ad("b", null, 12));
    task.put(records("429"));
    task.put(later);
    hasRoom = true;
    task.put(List.of());
    task.put(later);
    assertThat(worker.badOffsets).containsExactly(11L);
    assertThat(sent("text")).doesNotContain("400");
  }

  @Test
  void aTombstoneThatWentAheadHidesNoRecordOfATopicThatIsMadeAnew() {
    task.put(records("429"));
    task.put(List.of(ad("b", null, 11)));
    hasRoom = true;
    task.put(List.of(ad("b", "anew", 0)));
    assertThat(worker.rewinds).isEqualTo(Map.of(ADS, 0L));
    task.put(List.of(ad("b", "anew", 0)));
    assertThat(sent("text")).endsWith("anew");
  }

  @ParameterizedTest
  @ValueSource(strings = {"running", "restarted", "retrying", "full"})
  void aTopicThatIsMadeAnewIsReadFromItsStartHoweverLongItIs(String state) {
    task.put(List.of(ad("a", "old", 9)));
    List<SinkRecord> owed = records(state.equals("full") ? "429" : "503");
    switch (state) {
      case "retrying" -> mustBeRepeated(owed);
      case "full" -> task.put(owed);
      default -> {}
    }
    worker.topicId = Uuid.randomUuid();
    if (state.equals("restarted")) {
      task.preCommit(Map.of(ADS, new OffsetAndMetadata(10)));
      restart();
    }
    sent.clear();
    hasRoom = true;
    task.put(state.equals("retrying") ? owed : List.of(ad("b", "from the middle", 11)));

    assertThat(worker.rewinds).isEqualTo(Map.of(ADS, 0L));
    task.preCommit(Map.of(ADS, new OffsetAndMetadata(12)));
    assertThat(worker.committed).endsWith(0L);
    assertThat(sent("id"))
        .isEqualTo(Set.of("retrying", "full").contains(state) ? List.of("a") : List.of());
    worker.rewinds.clear();
    restart();
    task.put(List.of(ad("c", "first", 0)));
    assertThat(sent("text")).endsWith("first");
    assertThat(worker.rewinds).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTaskFailsOnOldDisksThatHaveItsClaimsAndALongerFeed(boolean isRestarted) {
    task = lookingRarely();
    task.put(records("kept"));
    task.put(List.of(ad("a", "lost", 11)));
    task.preCommit(Map.of(ADS, new OffsetAndMetadata(12)));
    keptOfLeaders.add(1);
    lastTenure.addAndGet(1000);
    if (isRestarted) {
      restart();
    }

    assertThatThrownBy(() -> task.put(List.of(ad("b", "later", 12))))
        .isNotInstanceOf(RetriableException.class)
        .hasMessageContaining("may lack records of ads-0");
  }

  @Test
  void aPollIsWrittenAgainIfTheLogMayHaveGoneBackJustAfterIt() {
    task = lookingRarely();
    task.put(records("kept"));
    afterBatch.set(() -> keptOfLeaders.add(1));
    List<SinkRecord> poll = List.of(ad("a", "lost", 11));

    mustBeRepeated(poll);
    task.put(poll);

    assertThat(sent("text")).containsExactly("kept", "lost", "lost");
    assertThat(sent("key").get(2)).isEqualTo(sent("key").get(1));
  }

  @Test
  void aNewLeaderThatHasAllStopsNoTask() {
    task.put(records("kept"));
    task.preCommit(Map.of(ADS, new OffsetAndMetadata(11)));
    keptOfLeaders.add(1);
    restart();

    task.put(List.of(ad("b", "later", 11)));

    assertThat(sent("text")).containsExactly("kept", "later");
  }

  /** As by default, many polls pass between two looks. */
  private NearwatchSinkTask lookingRarely() {
    task.stop();
    var rare = new NearwatchSinkTask(Duration.ZERO, Duration.ofDays(1));
    rare.initialize(worker);
    rare.start(settings);
    rare.open(Set.of(ADS));
    return rare;
  }

  @ParameterizedTest
  @ValueSource(strings = {"running", "idle", "restarted"})
  void aTaskFailsUntilItsOffsetsAreSetIfKafkaHasDeletedItsNextRecords(String state) {
    task.put(records("first"));
    task.put(List.of(ad("a", "after a transaction's mark", 12)));
    worker.consumer.seek(ADS, 14);
    task.put(List.of());
    task.preCommit(Map.of(ADS, new OffsetAndMetadata(13)));
    worker.consumer.updateBeginningOffsets(Map.of(ADS, 20L));
    worker.consumer.seek(ADS, 20);
    List<SinkRecord> later = state.equals("idle") ? List.of() : List.of(ad("b", "later", 20));
    if (state.equals("restarted")) {
      restart();
    }

    assertThatThrownBy(() -> task.put(later))
        .isNotInstanceOf(RetriableException.class)
        .hasMessageContaining("deleted the offsets 14 to 19 of ads-0");
    assertThat(worker.committed).endsWith(14L);
    worker.group.clear();
    restart();
    task.put(List.of(ad("b", "later", 20)));
    assertThat(sent("text")).endsWith("later");
  }

  @ParameterizedTest
  @ValueSource(longs = {11, 12})
  void aGapAfterALongAbsenceMayHaveBeenATombstone(long first) {
    resumeAfterTwoDays();
    worker.describe("ads", 1, 14);
    List<SinkRecord> poll = List.of(ad("b", "one", first), ad("c", "two", 13));

    assertThatThrownBy(() -> task.put(poll))
        .isNotInstanceOf(RetriableException.class)
        .hasMessageContaining("compaction may have removed a tombstone");
    assertThat(sent("text")).containsExactly("first");
    settings.put("nearwatch.delete.retention.ms", String.valueOf(Duration.ofDays(3).toMillis()));
    restart();
    task.put(poll);
    assertThat(sent("text")).endsWith("one", "two");
  }

  @Test
  void butNotOnceTheTaskHasReadToTheEnd() {
    resumeAfterTwoDays();
    worker.describe("ads", 1, 12);
    task.put(List.of(ad("b", "one", 11)));
    task.preCommit(Map.of(ADS, new OffsetAndMetadata(12)));
    restart();
    task.put(List.of(ad("c", "two", 15)));
    assertThat(sent("text")).endsWith("one", "two");
  }

  private void resumeAfterTwoDays() {
    task.put(records("first"));
    task.preCommit(Map.of(ADS, new OffsetAndMetadata(11)));
    long then = System.currentTimeMillis() - Duration.ofDays(2).toMillis();
    String note = worker.group.get(ADS).metadata().replaceFirst("(?<=up to date )\\d+", "" + then);
    worker.group.put(ADS, new OffsetAndMetadata(11, note));
    restart();
  }

  @Test
  void aConnectorThatWasReplacedWritesNothingUntilItsOffsetsAreReset() {
    task.put(records("old"));
    putWithAnotherConnector("new");
    mustBeRepeated(records("fenced"));
    rebalance();
    assertThatThrownBy(() -> task.put(records("late")))
        .isNotInstanceOf(RetriableException.class)
        .hasMessageContaining("a newer connector has taken over ads-0");

    rebalance();
    worker.group.clear();
    task.put(records("replayed"));
    assertThat(sent("text")).containsExactly("old", "new", "fenced", "replayed");
  }

  @Test
  void neitherAConnectorWithItsOwnSourceNorAForgetfulLogReplacesOne() {
    task.put(records("first"));
    settings.put("nearwatch.source", "north");
    putWithAnotherConnector("other");
    rebalance();
    int forgotten = lastTenure.incrementAndGet();
    task.put(records("second"));
    restoredAt = forgotten;
    rebalance();
    mustBeRepeated(records("third"));
    task.put(records("third"));
    assertThat(sent("text")).containsExactly("first", "other", "second", "third");
  }

  @ParameterizedTest
  @CsvSource({
    "restore, running",
    "restore, idle",
    "restore, restarted",
    "restore, renamed",
    "restore, upgraded",
    "empty cluster, running",
    "empty cluster, idle",
    "empty cluster, restarted",
    "busier cluster, idle",
    "busier cluster, restarted",
    "busier cluster, renamed",
    "busier cluster, upgraded",
  })
  void aTaskFailsUntilItIsRewoundOnceItsWritesMayBeLost(String loss, String state) {
    task.put(records("lost"));
    task.preCommit(Map.of(ADS, new OffsetAndMetadata(11)));
    if (loss.equals("restore")) {
      restoredAt = lastTenure.addAndGet(1000);
    } else {
      tenures.clear();
      claimed.clear();
      noted.clear();
      lastTenure.set(loss.equals("empty cluster") ? 0 : 1000);
    }
    epoch.incrementAndGet();
    List<SinkRecord> later = state.equals("idle") ? List.of() : List.of(ad("b", "later", 11));
    switch (state) {
      case "running" -> mustBeRepeated(later);
      case "renamed" -> settings.put("nearwatch.source", "north");
      case "upgraded" -> worker.group.put(ADS, new OffsetAndMetadata(11, NOTE_OF_0_5_0));
      default -> {}
    }
    if (!Set.of("running", "idle").contains(state)) {
      restart();
    }
    sent.clear();

    for (int restarts = 0; restarts < 3; restarts++) {
      assertThatThrownBy(() -> task.put(later))
          .isNotInstanceOf(RetriableException.class)
          .hasMessageContainingAll("may lack records of ads-0", "rewind");
      task.preCommit(Map.of(ADS, new OffsetAndMetadata(11)));
      restart();
    }
    assertThat(sent).isEmpty();

    worker.group.put(ADS, new OffsetAndMetadata(10));
    restart();
    task.put(records("replayed"));
    assertThat(sent("text")).containsExactly("replayed");
  }

  @Test
  void aRestoreThatFallsInAClaimIsNoticed() {
    task.put(records("lost"));
    rebalance();
    duringClaim = () -> restoredAt = lastTenure.addAndGet(1000);
    assertThatThrownBy(() -> task.put(records("later"))).hasMessageContaining("was restored");
    assertThat(sent("text")).containsExactly("lost");
  }

  @Test
  void theOffsetsOfTheReleaseBeforeAreTakenUp() {
    task.put(records("old"));
    worker.group.put(ADS, new OffsetAndMetadata(11, NOTE_OF_0_5_0));
    restart();
    task.put(records("new"));
    assertThat(sent("text")).containsExactly("old", "new");
    assertThat(tenuresByKey.values()).as("the tenures").containsExactly(1);
  }

  @Test
  void aConnectorMayChangeItsSourceAndChangeItBack() {
    for (String source : List.of("", "north", "")) {
      settings.put("nearwatch.source", source);
      task.stop();
      task.start(settings);
      if (!sent.isEmpty()) {
        mustBeRepeated(List.of());
      }
      task.put(records("good"));
    }
    assertThat(sent).hasSize(3);
  }

  @Test
  void aConnectorThatStallsFromItsStartYieldsToItsSuccessor() {
    worker.commitFailure = new CommitFailedException();
    List<SinkRecord> old = records("old");
    mustBeRepeated(old);
    rivalBegan = putWithAnotherConnector("new");
    worker.commitFailure = null;
    Throwable refusal = catchThrowable(() -> task.put(old));
    assertThat(sent("text")).as("texts sent").containsExactly("new");
    assertThat(refusal).hasMessageContaining("a newer connector");
  }

  @Test
  void aConnectorThatHasNeverReachedAGatewayIsNoNewerForARestart() {
    isReachable = false;
    mustBeRepeated(records("old"));
    isReachable = true;
    rivalBegan = putWithAnotherConnector("new");
    restart();
    assertThatThrownBy(() -> task.put(records("old"))).hasMessageContaining("a newer connector");
    assertThat(sent("text")).containsExactly("new");
    assertThat(tenuresByKey.values()).as("the tenures").containsExactly(1);
  }

  @Test
  void aConnectorKnowsItsOwnTenureThoughItCouldNotCommitIt() {
    duringClaim = () -> worker.commitFailure = new CommitFailedException();
    mustBeRepeated(records("good"));
    duringClaim = () -> {};
    worker.commitFailure = null;
    restart();
    tenureAge = 0;
    task.put(records("good"));
    assertThat(sent("text")).containsExactly("good");
    assertThat(tenuresByKey.values()).as("the tenures").containsExactly(1);
  }

  @Test
  void aRestoreDoesNotReplaceAConnectorThatHasNoTenureYet() {
    restoredAt = lastTenure.incrementAndGet();
    awaitLaterMillisecond();
    tenureAge = 0;
    List<SinkRecord> poll = records("good");
    mustBeRepeated(poll);
    tenureAge = LONG_AGO;
    task.put(poll);
    assertThat(sent("text")).containsExactly("good");
  }

  private static NearwatchSinkTask newTask() {
    return new NearwatchSinkTask(Duration.ZERO, Duration.ZERO);
  }

  private void restart() {
    task.stop();
    awaitLaterMillisecond();
    task = newTask();
    task.initialize(worker);
    task.start(settings);
  }

  /** Ages are whole milliseconds, and each of two may be rounded. */
  private static void awaitLaterMillisecond() {
    long later = System.currentTimeMillis() + 3;
    while (System.currentTimeMillis() < later) {
      Thread.onSpinWait();
    }
  }

  @Test
  void aPollOfMorePartitionsThanAreClaimedAtOnceIsSentAtItsSecondTry() {
    List<SinkRecord> wide = new ArrayList<>();
    for (int i = 0; i < 201; i++) {
      wide.add(new SinkRecord("ads", i, null, "ad" + i, null, null, 10));
    }
    worker.consumer.assign(wide.stream().map(PartitionOwnership::partitionOf).toList());
    worker.describe("ads", 201, 11);
    declare("201");
    mustBeRepeated(wide);
    // This gateway has one epoch for all sources, so it fences all but the last.
    mustBeRepeated(wide);
    assertThat(sent).hasSize(201);
  }

  @Test
  void aFailedRecordThatConnectDropsWithAnotherTopicsPartitionIsStillWritten() {
    mustBeRepeated(records("503"));
    task.close(Set.of(new TopicPartition("renamed", 0)));
    hasRoom = true;
    task.put(List.of(ad("b", "later", 11)));
    assertThat(sent("text")).containsExactly("503", "503", "later");
    assertThat(worker.committed).containsOnly(10L);
  }

  @Test
  void aTaskStopsAtTheFirstRecordAfterItsTopicGrewThoughItsConsumerHasNotHeard() {
    declare("3");
    worker.describe("ads", 3, 11);
    task.put(List.of(ad("a", "before", 10)));
    worker.describe("ads", 5, 12);
    assertThatThrownBy(() -> task.put(List.of(ad("b", "after", 11))))
        .isNotInstanceOf(RetriableException.class)
        .hasMessageContaining("has 5 partitions, but by nearwatch.partitions it was made with 3");
    assertThat(sent("text")).containsExactly("before");
  }

  @Test
  void aBacklogNeedsOneListingOfTopics() {
    declare("3");
    worker.describe("ads", 3, 20);
    IntStream.range(10, 20).forEach(offset -> task.put(List.of(ad("a", "good", offset))));
    task.put(List.of());
    assertThat(worker.listings).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "rewind", "restore"})
  void aCountThatIsRaisedAlongWithItsTopicIsRefusedThroughA(String event) {
    task.put(List.of());
    worker.describe("ads", 2, 11);
    if (event.equals("rewind")) {
      worker.group.clear();
    } else if (event.equals("restore")) {
      restoredAt = lastTenure.incrementAndGet();
      noted.clear();
    }
    for (int restarts = 0; restarts < 2; restarts++) {
      declare("2");
      assertThatGrowthIsRefused(records("sold"));
    }
    assertThat(sent).isEmpty();

    settings.put("nearwatch.check.partitions", "false");
    worker.group.clear();
    restart();
    task.put(records("risked"));
    assertThat(sent("text")).containsExactly("risked");
  }

  @Test
  void aTaskWithOnlyAnAddedPartitionGoesByTheFirstOnesCount() {
    task.put(List.of());
    noted.clear();
    worker.describe("ads", 2, 11);
    worker.consumer.assign(Set.of(ADDED));
    worker.consumer.seek(ADDED, 0);
    declare("2");
    assertThatGrowthIsRefused(List.of(new SinkRecord("ads", 1, null, "a", null, null, 0)));
    assertThat(sent).isEmpty();
  }

  @Test
  void aTopicThatIsMadeAnewWithAnotherCountIsReadAsANewSource() {
    task.put(records("old"));
    worker.describe("ads", 2, 11);
    worker.group.clear();
    settings.put("nearwatch.source", "anew");
    declare("2");
    task.put(records("new"));
    assertThat(sent("text")).containsExactly("old", "new");
  }

  private void assertThatGrowthIsRefused(List<SinkRecord> poll) {
    assertThatThrownBy(() -> task.put(poll))
        .isNotInstanceOf(RetriableException.class)
        .hasMessageContaining("had another count when it was first read");
  }

  @ParameterizedTest
  @CsvSource(
      value = {"|1", "2|2", "cars:4|1", "4, ads:2|2"},
      delimiter = '|')
  void aTopicThatGrewBeforeItWasFirstReadBringsNothingBack(String declared, int madeWith) {
    worker.describe("ads", 4, 11);
    if (declared != null) {
      declare(declared);
    }
    assertThatThrownBy(() -> task.put(records("sold")))
        .isNotInstanceOf(RetriableException.class)
        .hasMessageContaining(
            "has 4 partitions, but by nearwatch.partitions it was made with %d", madeWith);
    assertThat(sent).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"4", "cars:2, ads:4", "4,cars:2"})
  void aTopicIsReadAtItsDeclaredCount(String declared) {
    worker.describe("ads", 4, 11);
    declare(declared);
    task.put(records("good"));
    assertThat(sent).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "six", "ads=6", "2,3", "ads:2,ads:3"})
  void aCountThatCannotBeReadIsRefused(String declared) {
    assertThatThrownBy(() -> declare(declared)).hasMessageStartingWith("nearwatch.partitions must");
  }

  private void declare(String partitions) {
    settings.put("nearwatch.partitions", partitions);
    restart();
  }

  /** Gives the time at which it began. */
  private long putWithAnotherConnector(String text) {
    awaitLaterMillisecond();
    long began = System.currentTimeMillis();
    var other = newTask();
    other.initialize(new StandInWorker(ADS));
    other.start(settings);
    other.put(records(text));
    other.stop();
    return began;
  }

  private static SinkRecord ad(String id, String text, long offset) {
    return new SinkRecord(
        "ads", 0, null, id, null, text == null ? null : Map.of("text", text), offset);
  }

  @Test
  void aPriceThatIsNoNumberIsADeadLetter() {
    Object row = Map.of("text", "good", "attributes", Map.of("price", Float.NaN));
    task.put(List.of(new SinkRecord("ads", 0, null, "a", null, row, 10)));
    assertThat(sent).isEmpty();
    assertThat(worker.badOffsets).containsExactly(10L);
  }

  @ParameterizedTest
  @CsvSource({
    "consumer.override.isolation.level,",
    "consumer.override.isolation.level, read_uncommitted",
    "consumer.override.enable.auto.commit, TRUE",
    "consumer.override.auto.offset.reset, latest",
    "errors.tolerance, all",
  })
  void aSettingThatWouldLoseOrInventRecordsIsRefused(String name, String value) {
    settings.compute(name, (key, old) -> value);
    assertThatThrownBy(() -> new NearwatchSinkTask().start(settings)).hasMessageStartingWith(name);
  }

  private void rebalance() {
    task.close(Set.of(ADS));
    task.open(Set.of(ADS));
  }

  private void mustBeRepeated(List<SinkRecord> records) {
    assertThatThrownBy(() -> task.put(records)).isInstanceOf(RetriableException.class);
  }

  /** Connect repeats a poll until the task takes it, and only then gives it the next. */
  private boolean isTakenInThreeTries(List<SinkRecord> records) {
    for (int tries = 0; tries < 3; tries++) {
      try {
        task.put(records);
        return true;
      } catch (RetriableException e) {
        assertThat(e).hasCauseInstanceOf(NearwatchException.class);
      }
    }
    return false;
  }

  private List<String> sent(String field) {
    return sent.stream().map(line -> line.path(field).asText()).toList();
  }

  private List<String> epochsSent() {
    return sent("fence").stream().map(fence -> fence.replaceFirst(".*@", "")).toList();
  }

  /** Of one id, from the offset 10. */
  private static List<SinkRecord> records(String... texts) {
    List<SinkRecord> records = new ArrayList<>();
    for (String text : texts) {
      records.add(
          new SinkRecord("ads", 0, null, "a", null, Map.of("text", text), 10L + records.size()));
    }
    return records;
  }

  private void answerClaim(HttpExchange exchange) throws IOException {
    String source = exchange.getRequestURI().getPath().replaceAll("/v1/sources/|/claim", "");
    if (!isReachable) {
      answer(exchange, 503, problem(503, ""));
    } else if (!isFinalized) {
      answer(exchange, 409, problem(409, ",'unfinalized':true"));
    } else if (source.contains(":partitions")) {
      if (exchange.getRequestMethod().equals("POST")) {
        noted.add(source);
      }
      answer(exchange, 200, "{'epoch':" + (restoredAt + (noted.contains(source) ? 1 : 0)) + "}");
    } else if (source.matches(".*:(tenure|none)")) {
      answerTenure(exchange, source);
    } else if (exchange.getRequestMethod().equals("GET")) {
      answer(
          exchange,
          200,
          "{'position':%s,'epoch':%d}".formatted(epoch, claimed.getOrDefault(source, 0)));
    } else if (Json.MAPPER.readTree(exchange.getRequestBody()).path("since").asInt()
        < epoch.get()) {
      answer(exchange, 409, problem(409, ",'fenced':true"));
    } else {
      duringClaim.run();
      claimed.put(source, epoch.incrementAndGet());
      answer(exchange, 200, "{'epoch':" + epoch + "}");
    }
  }

  private void answerTenure(HttpExchange exchange, String source) throws IOException {
    int tenure = Math.max(tenures.getOrDefault(source, 0), restoredAt);
    if (exchange.getRequestMethod().equals("GET")) {
      long age = Math.min(tenureAge, System.currentTimeMillis() - rivalBegan);
      answer(
          exchange,
          200,
          "{'position':%s,'age_ms':%d,'epoch':%d%s}"
              .formatted(lastTenure, age, tenure, runFields(exchange.getRequestURI().getQuery())));
      return;
    }
    JsonNode claim = Json.MAPPER.readTree(exchange.getRequestBody());
    String key = source + claim.path("key").asText();
    if (!tenuresByKey.containsKey(key) && claim.path("since").asInt() >= tenure) {
      tenures.put(source, lastTenure.incrementAndGet());
      tenuresByKey.put(key, lastTenure.get());
    }
    if (tenuresByKey.containsKey(key)) {
      answer(exchange, 200, "{'epoch':" + tenuresByKey.get(key) + "}");
    } else {
      answer(exchange, 409, problem(409, ",'fenced':true"));
    }
  }

  /** A run is a leader, and how many writes had been sent by then. */
  private String runFields(String query) {
    String fields = ",'run':'%d-%d'".formatted(keptOfLeaders.size(), sent.size());
    if (query == null) {
      return fields;
    }
    int leader = Integer.parseInt(query.replaceAll("run=|-.*", ""));
    int writes = Integer.parseInt(query.replaceAll(".*-", ""));
    String since =
        leader == keptOfLeaders.size()
            ? "same_leader"
            : writes <= keptOfLeaders.get(leader) ? "new_leader" : "lost";
    return fields + ",'since_run':'" + since + "'";
  }

  private void answerBatch(HttpExchange exchange) throws IOException {
    var lines = new StringBuilder();
    for (String line :
        new String(exchange.getRequestBody().readAllBytes(), UTF_8).lines().toList()) {
      JsonNode write = Json.MAPPER.readTree(line);
      if (write.path("op").asText().equals("check")) {
        lines.append(answerCheck(write.path("text").asInt())).append('\n');
        continue;
      }
      sent.add(write);
      boolean isFenced = !write.path("fence").asText().endsWith("@" + epoch);
      int refusal = isFenced ? 409 : hasRoom ? 0 : write.path("text").asInt();
      String error = "{'error':" + problem(refusal, ",'fenced':" + isFenced) + "}\n";
      lines.append(refusal == 0 ? "{'position':1}\n" : error);
    }
    afterBatch.getAndSet(() -> {}).run();
    answer(exchange, status, status == 200 ? lines.toString() : problem(status, ""));
  }

  private String answerCheck(int refusal) {
    // The statuses 429 and 503 come of storing.
    return Set.of(0, 429, 503).contains(refusal)
        ? "{'checked':true}"
        : "{'error':" + problem(refusal, "") + "}";
  }

  private static String problem(int status, String more) {
    return "{'status':" + status + ",'detail':'no'" + more + "}";
  }

  private static void answer(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
    }
  }
}
