package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.storage.Stored;

/** The log is rolled back and goes on while every store node is away. It is then forced on. */
class PartedHistoryTest {
  private final Rig rig = Rig.trimmed("a", "b");
  private final Rig.LogImage old = rig.imageOfLog();
  private final Map<Long, Truth.Draft> oldPosts = new TreeMap<>(rig.truth.live);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noCopyAnswersWithoutWritesThatTheLogHas(boolean storesRestart) {
    rollBackUnseen(storesRestart);
    rig.churn(60);
    rig.forceRecoveryFrom(rig.imageOfLog());
    bringStoresBack();

    rig.world.runFor(30_000);

    assertThat(rig.answers()).isFalse();
    assertThat(rig.problems()).anyMatch(line -> line.contains("has seen another feed"));
  }

  @Test
  void aRecoveryFromTheOldDisksBringsTheStoresHistoryBack() {
    Map<Long, Truth.Draft> stored = rollBackUnseen(true);
    rig.churn(60);
    bringStoresBack();
    rig.forceRecoveryFrom(rig.imageOfLog());
    rig.world.runFor(30_000);

    rig.stores.keySet().forEach(store -> rig.machine(store).kill());
    rig.forceRecoveryFrom(old);
    bringStoresBack();

    expect(stored);
    rig.await("an answer", rig::answers);
  }

  @Test
  void recordsThatChangeNoShardDoNotPartTheHistories() {
    expect(rollBackUnseen(true));
    long plans = rig.plan().position();
    rig.drain("s1");
    assertThat(rig.plan().position()).isGreaterThan(plans);
    bringStoresBack();
    rig.forceRecoveryFrom(rig.imageOfLog());

    rig.await("an answer", rig::answers);
  }

  @Test
  void aCopyThatRanOnStopsAnsweringBeforeAnyRecovery() {
    rollBackUnseen(false);
    rig.churn(60);
    bringStoresBack();

    rig.world.runFor(3000);

    assertThat(rig.answers()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0,true", "130,true", "260,true", "0,false", "130,false", "260,false"})
  void aLossOfOnlyTheNewestTicksIsNoticed(int phaseMillis, boolean forced) {
    rig.world.runFor(1000 + phaseMillis);
    Rig.LogImage recent = rig.imageOfLog();
    rig.churn(200);
    pauseStoresAt(rig.end);
    rig.rollBackTo(recent);
    rig.log.awaitReady();
    expect(oldPosts);
    rig.churn(60);
    if (forced) {
      rig.forceRecoveryFrom(rig.imageOfLog());
    }
    bringStoresBack();

    rig.world.runFor(30_000);

    assertThat(rig.answers()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 130, 260})
  void anElectionJustBeforeALossCostsNoCopy(int phaseMillis) {
    rig.world.runFor(1000 + phaseMillis);
    rig.world.node(rig.log.awaitReady().address()).kill();
    rig.churn(60);
    Rig.LogImage elected = rig.imageOfLog();
    rig.churn(60);
    pauseStoresAt(rig.end);
    rig.forceRecoveryFrom(elected);
    bringStoresBack();

    rig.await("an answer", rig::answers);
  }

  @Test
  void aCopyThatIsCutOffFromTheNewLogDoesNotAnswer() {
    rollBackUnseen(false);
    rig.churn(60);
    rig.log.addresses().forEach(log -> rig.world.network().cut(log, rig.machine("s0").address()));
    rig.machine("s0").setPaused(false);
    rig.world.runFor(3000);

    Rig.Heard<List<Stored>> heard =
        rig.call(reply -> rig.client.lookUp(new byte[] {'x'}, rig.end, reply));
    assertThat(heard.position).as("an answer from the lost history").isNegative();
  }

  @Test
  void aCopyThatIsCutOffStillAnswersForItsOwnPositionAfterAnElection() {
    rig.machine("s1").kill();
    rig.log.addresses().forEach(log -> rig.world.network().cut(log, rig.machine("s0").address()));
    rig.world.node(rig.log.awaitReady().address()).kill();
    rig.pad();

    assertThat(rig.answers()).isTrue();
  }

  private void pauseStoresAt(long position) {
    for (String store : rig.stores.keySet()) {
      rig.world.await("the tick", 3000, () -> rig.status(store).position() >= position);
      rig.machine(store).setPaused(true);
    }
  }

  /** Gives the posts that the store has. */
  private Map<Long, Truth.Draft> rollBackUnseen(boolean storesStop) {
    rig.churn(200);
    rig.world.runFor(1000);
    rig.pad();
    rig.world.runFor(5000);
    for (String store : rig.stores.keySet()) {
      if (storesStop) {
        rig.machine(store).kill();
      } else {
        rig.machine(store).setPaused(true);
      }
    }
    Map<Long, Truth.Draft> stored = new TreeMap<>(rig.truth.live);
    rig.rollBackTo(old);
    rig.log.awaitReady();
    expect(oldPosts);
    return stored;
  }

  private void bringStoresBack() {
    for (String store : rig.stores.keySet()) {
      if (rig.machine(store).isRunning()) {
        rig.machine(store).setPaused(false);
      } else {
        rig.start(store);
      }
    }
  }

  private void expect(Map<Long, Truth.Draft> posts) {
    rig.truth.live.clear();
    rig.truth.live.putAll(posts);
  }
}
