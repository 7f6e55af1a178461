package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.feed.Write;
import org.nearwatch.log.SimLog;
import org.nearwatch.storage.Listing;
import org.nearwatch.storage.Stored;

class SweepTest {
  private static final long YEAR_MILLIS = 365L * 24 * 3600 * 1000;

  @Test
  void aPostLeavesNoEarlierThanItsExpiryAndSoonAfterWhileNobodyWrites() {
    Rig rig = whole("a", "b", "c");
    long expiry = rig.wallMillis() + 5000;
    post(rig, "sofa", expiry);

    rig.await("the removal", () -> !rig.swept.isEmpty());

    assertThat(rig.wallMillis() - expiry).isBetween(0L, 500L);
    rig.world.runFor(3000);
    assertThat(rig.swept).containsExactly(Removal.Reason.EXPIRED);
    assertThat(live(rig, "sofa")).isEmpty();
  }

  @Test
  void aSearchEndsAtItsExpiryFromATailOrASegmentAndNoOtherDoes() {
    Rig rig = whole("a");
    long expiry = rig.wallMillis() + 60_000;
    long stored = subscribe(rig, expiry);
    long lasting = subscribe(rig, expiry + YEAR_MILLIS);
    rig.await("a checkpoint", () -> rig.status("s0").durablePosition() >= lasting);
    rig.restartOn("s0", rig.machine("s0").disk());
    rig.world.runFor(expiry - rig.wallMillis() - 1000);
    long fresh = subscribe(rig, expiry);
    rig.world.runFor(expiry - rig.wallMillis() - 50);
    assertThat(subscribes(rig, fresh)).contains(stored, lasting, fresh);

    rig.world.runFor(550);

    assertThat(subscribes(rig, fresh)).contains(lasting).doesNotContain(stored, fresh);
  }

  private static long subscribe(Rig rig, long expiry) {
    var facts = SubscribeFacts.plain(1, /* existing= */ false, 1);
    byte[] search = Records.subscribe(0, 0, 1, new byte[] {'a'}, facts, new byte[1]);
    var write = new Write(SubscribeFacts.expiring(search, expiry), null);
    return rig.log.append(List.of(write)).getFirst().position();
  }

  private static List<Long> subscribes(Rig rig, long through) {
    Rig.Heard<Listing> heard = rig.call(reply -> rig.client.list(null, 0, through, 1000, reply));
    return heard.answer.subscribes().stream().map(Stored::position).toList();
  }

  @Test
  void theOlderPostsOfAnIdLeaveEvenIfTheCopyRestartsFirst() {
    Rig rig = whole("a");
    post(rig, "sofa", PostFacts.NEVER);
    rig.world.runFor(3000);
    rig.storesCanWrite = false;
    rig.restartOn("s0", rig.machine("s0").disk());
    post(rig, "sofa", PostFacts.NEVER);
    long newest = post(rig, "sofa", PostFacts.NEVER);
    rig.await("the complaint", () -> rig.problems().toString().contains("removed over 2 s late"));
    rig.await("a checkpoint", () -> rig.status("s0").durablePosition() >= newest);

    rig.storesCanWrite = true;
    rig.restartOn("s0", rig.machine("s0").disk());

    rig.await("the removals", () -> rig.swept.size() == 2);
    assertThat(rig.swept).containsOnly(Removal.Reason.REPLACED);
    assertThat(live(rig, "sofa")).containsExactly(newest);
  }

  @Test
  void anotherCopyStepsInWithinThePromise() {
    Rig rig = whole("a", "b", "c");
    long expiry = rig.wallMillis() + 1000;
    for (int i = 0; i < 40; i++) {
      post(rig, "id-" + i, expiry);
    }
    rig.machine("s0").setPaused(true);
    rig.machine("s1").jumpWallClock(-YEAR_MILLIS);

    rig.await("the removals", () -> rig.swept.size() == 40);

    assertThat(rig.wallMillis() - expiry).isLessThan(2000);
  }

  @Test
  void aLeaderWhoseClockJumpsForwardExpiresNothing() {
    assertNothingExpires(
        whole("a", "b"), SimLog.threeNodes().stream().map(NodeSpec::address).toList());
  }

  @Test
  void storesWhoseClocksJumpForwardExpireNothing() {
    Rig rig = whole("a", "b");
    assertNothingExpires(rig, rig.stores.values().stream().map(NodeSpec::address).toList());
  }

  @Test
  void aHostWithTheLeaderAndACopyWhoseClockJumpsForwardExpiresNothing() {
    Rig rig = whole("log-1", "log-2", "log-3");
    NodeSpec leader = rig.log.awaitReady();
    NodeSpec beside =
        rig.stores.values().stream()
            .filter(each -> each.host().equals(leader.host()))
            .findAny()
            .get();
    assertNothingExpires(rig, List.of(leader.address(), beside.address()));
  }

  @Test
  void aBurstIsSweptInBatches() {
    Rig rig = whole("a", "b");
    long expiry = rig.wallMillis() + 30_000;
    for (int batch = 0; batch < 20; batch++) {
      int first = 1000 * batch;
      rig.log.append(
          IntStream.range(first, first + 1000).mapToObj(i -> write("id-" + i, expiry)).toList());
    }

    rig.await(
        "the removals", () -> rig.figure("s0", "stored_posts") == 0 && rig.swept.size() >= 20_000);

    assertThat(rig.swept).hasSize(20_000);
    assertThat(rig.wallMillis() - expiry).isBetween(0L, 2000L);
  }

  private static void assertNothingExpires(Rig rig, List<Address> jumping) {
    long position = post(rig, "sofa", rig.wallMillis() + YEAR_MILLIS / 2);
    jumping.forEach(each -> rig.world.node(each).jumpWallClock(YEAR_MILLIS));
    for (int second = 0; second < 10; second++) {
      rig.pad();
      rig.world.runFor(1000);
    }
    assertThat(live(rig, "sofa")).containsExactly(position);
  }

  private static Rig whole(String... hosts) {
    Rig rig = new Rig(1, hosts);
    rig.awaitWhole();
    rig.world.runFor(1000);
    return rig;
  }

  private static Write write(String id, long expiry) {
    return new Write(new Truth.Draft(id, 1, 2, "oak", -1, 0, expiry).record(), null);
  }

  private static long post(Rig rig, String id, long expiry) {
    return rig.log.append(List.of(write(id, expiry))).getFirst().position();
  }

  private static List<Long> live(Rig rig, String id) {
    Rig.Heard<List<Stored>> heard =
        rig.call(reply -> rig.client.lookUp(id.getBytes(UTF_8), rig.committed, reply));
    return heard.answer.stream().map(Stored::position).toList();
  }
}
