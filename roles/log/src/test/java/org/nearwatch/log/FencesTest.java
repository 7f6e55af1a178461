package org.nearwatch.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.feed.Outcome.Status.DUPLICATE;
import static org.nearwatch.feed.Outcome.Status.FENCED;
import static org.nearwatch.feed.Outcome.Status.STORED;
import static org.nearwatch.feed.Outcome.Status.UNKNOWN;
import static org.nearwatch.log.Samples.post;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.SourceClaim;
import org.nearwatch.feed.SourceId;
import org.nearwatch.feed.Write;
import org.nearwatch.feed.WriteFence;
import org.nearwatch.feed.WriteProtocol;
import org.nearwatch.testkit.SimWorld;

/** A writer that was replaced cannot write. */
class FencesTest {
  private final SimWorld world = new SimWorld(1);
  private final SimLog log =
      new SimLog(world, Settings.DEFAULTS.with(Setting.CHECKPOINT_MILLIS, 1000));
  private final NodeSpec firstLeader = log.awaitReady();
  private int posts;

  @Test
  void aClaimEndsOnlyTheEarlierWritersOfItsSource() {
    raiseLevel();
    Write stored = under("a", 0);
    assertThat(statuses(stored)).containsExactly(STORED);
    long epoch = claim("a");

    assertThat(
            statuses(
                under("a", 0), under("a", epoch - 1), under("b", 0), post("x"), under("a", epoch)))
        .containsExactly(FENCED, FENCED, STORED, STORED, STORED);
    assertThat(statuses(stored)).containsExactly(DUPLICATE);
    assertThat(append(under("a", 0)).position()).isEqualTo(epoch + 3);
  }

  @Test
  void aFencePastTheFeedsEndDoesNotHold() {
    raiseLevel();
    assertThat(statuses(under("a", claim("a") + 1))).containsExactly(FENCED);
  }

  @Test
  void aLateClaimDoesNotEndItsSuccessor() {
    raiseLevel();
    Write keyed = new Write(claimOf("a", OptionalLong.empty()).record(), "k".getBytes(UTF_8));
    long first = append(keyed).position();
    long second = append(claimOf("a", OptionalLong.of(first))).position();

    assertThat(append(keyed)).isEqualTo(new Outcome(DUPLICATE, first, null));
    assertThat(statuses(claimOf("a", OptionalLong.of(first)))).containsExactly(FENCED);
    assertThat(epochOf("a")).isEqualTo(second).isEqualTo(log.writer().position());
  }

  @Test
  void aClaimOutlivesAnElectionAndARestartFromCheckpoints() {
    raiseLevel();
    long epoch = claim("a");
    log.specs().forEach(node -> awaitCheckpoint(node, epoch));
    world.node(firstLeader.address()).kill();
    assertThat(statuses(under("a", epoch - 1), under("a", epoch))).containsExactly(FENCED, STORED);

    log.addresses().forEach(each -> world.node(each).cutPower());
    log.specs().forEach(log::start);
    log.awaitReady();
    // A request that goes by a detour and then directly says only what its first sending stored.
    assertThat(statuses(under("a", epoch - 1))).containsExactly(FENCED);
    assertThat(statuses(under("a", epoch))).containsExactly(STORED);
    assertThat(statuses(under("a", epoch - 1), under("a", epoch))).containsExactly(FENCED, STORED);
  }

  @Test
  void aLeapEndsEveryWriterSinceItMayHaveLostItsSuccessorsClaim() {
    raiseLevel();
    long epoch = claim("a");
    log.consensus().leap();
    log.awaitReady();

    assertThat(statuses(under("a", epoch), under("b", epoch))).containsOnly(FENCED);
    assertThat(statuses(under("a", claim("a")), under("b", epochOf("b")))).containsOnly(STORED);
  }

  @Test
  void aSourceTellsTheAgeOfItsNewestJobThroughARestart() {
    raiseLevel();
    assertThat(lookAt("a").ageMillis()).isEqualTo(SourceClaim.MOST_AGE_MILLIS);
    long hour = 3_600_000;
    long claimedAt = world.nowMillis();
    for (long age : new long[] {hour, 5 * hour}) {
      append(
          new Write(
              new SourceClaim(SourceId.named("a"), OptionalLong.empty(), age).toRecord(), null));
    }
    world.runFor(5000);
    assertThat(lookAt("a").ageMillis()).isBetween(hour + 5000, hour + 6000);

    long epoch = epochOf("a");
    log.specs().forEach(node -> awaitCheckpoint(node, epoch));
    log.addresses().forEach(each -> world.node(each).cutPower());
    world.runFor(60_000);
    log.specs().forEach(log::start);
    log.awaitReady();
    long age = lookAt("a").ageMillis();
    // Only a time of day could tell how long no node ran.
    assertThat(age).isBetween(hour + 5000, hour + world.nowMillis() - claimedAt - 60_000);
    world.runFor(10_000);
    assertThat(lookAt("a").ageMillis() - age).isBetween(10_000L, 11_000L);
  }

  @Test
  void aJobsTimeOfDayOutlastsAnOutageButNeitherALeapNorTheNextClaim() {
    raiseLevel();
    Write dated =
        new Write(
            new SourceClaim(SourceId.named("a"), OptionalLong.empty(), 0, 777).toRecord(), null);
    long epoch = append(dated).position();
    log.specs().forEach(node -> awaitCheckpoint(node, epoch));
    log.addresses().forEach(each -> world.node(each).cutPower());
    world.runFor(60_000);
    log.specs().forEach(log::start);
    log.awaitReady();
    assertThat(lookAt("a").beganByMillis()).isEqualTo(777);

    claim("a");
    assertThat(lookAt("a").beganByMillis()).isZero();
    append(dated);
    log.consensus().leap();
    log.awaitReady();
    assertThat(lookAt("a").beganByMillis()).isZero();
  }

  @Test
  void aJobAgesThroughAnElection() {
    raiseLevel();
    long claimedAt = world.nowMillis();
    claim("a");
    world.runFor(5000);
    world.node(firstLeader.address()).kill();
    world.runFor(10_000);

    long age = lookAt("a").ageMillis();
    assertThat(world.nowMillis() - claimedAt - age).isBetween(0L, 200L);
  }

  @Test
  void aTimeOfDayThatJumpsAheadMakesNoJobOlder() {
    raiseLevel();
    append(
        new Write(new SourceClaim(SourceId.named("a"), OptionalLong.empty(), 7).toRecord(), null));

    log.addresses().forEach(each -> world.node(each).jumpWallClock(3_600_000));
    world.runFor(30_000);

    assertThat(lookAt("a").ageMillis()).as("the age of a new job").isBetween(30_000L, 31_000L);
  }

  @Test
  void aTimeOfDayThatIsSetBackMakesNoJobYoungerButALeapDoes() {
    var epochs = new Epochs();
    epochs.claim(new SourceClaim(SourceId.named("a"), OptionalLong.empty(), 7), 1);
    epochs.pass(-86_400_000);
    epochs.pass(3);
    assertThat(epochs.ageOf(SourceId.named("a"))).isEqualTo(10);
    epochs.leap();
    assertThat(epochs.ageOf(SourceId.named("b"))).isZero();
  }

  @Test
  void aForgottenClaimStillHolds() {
    raiseLevel();
    claim("renewed");
    long epoch = claim("a");
    long renewed = claim("renewed");
    log.append(
        IntStream.range(2, Epochs.MOST_SOURCES)
            .mapToObj(i -> claimOf("other " + i, OptionalLong.empty()))
            .toList());
    assertThat(epochOf("never claimed")).isZero();
    claim("one too many");

    assertThat(epochOf("never claimed")).isEqualTo(epoch);
    assertThat(epochOf("renewed")).isEqualTo(renewed);
    assertThat(statuses(under("a", epoch - 1), under("a", epoch))).containsExactly(FENCED, STORED);
  }

  @Test
  void belowItsLevelNoEntryHasAFenceOrAClaim() {
    List<byte[]> entries = new ArrayList<>();
    log.consensus().witness((_, entry) -> entries.add(entry));

    assertThat(statuses(claimOf("a", OptionalLong.empty()))).containsExactly(UNKNOWN);
    assertThat(entries).noneMatch(Entry::hasWrites);
    assertThat(statuses(under("a", 1000))).containsExactly(STORED);
    assertThat(entries).allMatch(entry -> new String(entry, UTF_8).contains("feed-entry\3"));
  }

  @Test
  void norHasOneARespell() {
    List<byte[]> entries = new ArrayList<>();
    log.consensus().witness((_, entry) -> entries.add(entry));
    byte[] respell = Records.respell(new SubscriptionKey(1, 0, 0, 0, 0), "a".getBytes(UTF_8));

    assertThat(statuses(new Write(respell, null))).containsExactly(UNKNOWN);
    assertThat(entries).noneMatch(Entry::hasWrites);
  }

  @Test
  void aLeaderThatHasYetToApplyTheFinalizeStoresNothing() {
    raiseLevel();
    FeedState state = awaitCheckpoint(firstLeader, claim("a"));
    var verdicts = new WireWriter();

    state.apply(
        new LogPoint(state.applied().term() + 1, state.applied().index() + 1),
        Samples.entryOf(under("a", 0)),
        new FeedState.Effects() {
          @Override
          public WireWriter verdicts(long entryId, int request) {
            return verdicts;
          }

          @Override
          public void tick(Tick tick, WireWriter keyRows, Plan plan) {}
        });

    assertThat(verdicts.toBytes()).containsExactly(WriteProtocol.Verdict.PASSED_OVER.ordinal(), 0);
  }

  @Test
  void aDetourFromBeforeTheFinalizeDropsNoFence() {
    Address gateway = new Address("gateway", 1);
    world.network().cut(gateway, firstLeader.address());
    Env env = world.node(gateway).boot();
    var cutOff = new FeedWriter(env, log.addresses());
    world.await("a detour", 10_000, cutOff::hasLeader);
    raiseLevel();
    long epoch = claim("a");

    List<Outcome> outcomes = new ArrayList<>();
    cutOff.append(List.of(under("a", 0), under("a", epoch)), outcomes::addAll);
    world.runFor(1000);
    env.level().reach(WriteProtocol.FENCE_LEVEL);
    world.await("the answer", 10_000, () -> !outcomes.isEmpty());

    assertThat(outcomes).extracting(Outcome::status).containsExactly(FENCED, STORED);
  }

  private FeedState awaitCheckpoint(NodeSpec node, long position) {
    FeedState[] state = {null};
    world.await(
        "a checkpoint",
        120_000,
        () -> {
          state[0] = LogCheckpoint.ownState(world.node(node.address()).disk());
          return state[0] != null && state[0].position() >= position;
        });
    return state[0];
  }

  private void raiseLevel() {
    log.propose(Samples.firstPlan());
    var raise = new PlanChange(1, List.of(new Step.SetLevel(WriteProtocol.FENCE_LEVEL)));
    assertThat(log.propose(raise).status()).isEqualTo(STORED);
  }

  private long claim(String source) {
    Outcome outcome = append(claimOf(source, OptionalLong.empty()));
    assertThat(outcome.status()).isEqualTo(STORED);
    return outcome.position();
  }

  private long epochOf(String source) {
    return lookAt(source).position();
  }

  private Outcome lookAt(String source) {
    return append(new Write(SourceClaim.lookAt(SourceId.named(source)).toRecord(), null));
  }

  private static Write claimOf(String source, OptionalLong since) {
    return new Write(new SourceClaim(SourceId.named(source), since).toRecord(), null);
  }

  private Write under(String source, long position) {
    return post("post " + posts++).under(new WriteFence(SourceId.named(source), position));
  }

  private Outcome append(Write write) {
    return log.append(List.of(write)).getFirst();
  }

  private List<Outcome.Status> statuses(Write... writes) {
    return log.append(List.of(writes)).stream().map(Outcome::status).toList();
  }
}
