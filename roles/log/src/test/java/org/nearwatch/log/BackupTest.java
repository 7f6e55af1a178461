package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nearwatch.log.Samples.posts;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

class BackupTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final long IN_2030_MILLIS = 1_900_000_000_000L;

  private final SimWorld world = new SimWorld(1);
  private final SimLog log =
      new SimLog(world, Settings.DEFAULTS.with(Setting.RETENTION_BYTES, 40_000));
  private final Env env = world.node(new Address("backup", 1)).boot();
  private final FeedBackup backup = new FeedBackup(env, log.addresses());
  private int batches;

  @BeforeEach
  void begin() {
    log.awaitReady();
    write(20);
    catchUp();
  }

  @Test
  void aBackupWhoseDiskIsFullSaysSo() {
    log.append(posts("a", 3));
    SimNode machine = world.node(new Address("full", 1));
    machine.disk().setCapacityBytes(0);
    var full = new FeedBackup(machine.boot(), log.addresses());

    full.catchUp(() -> full.catchUp(() -> {}));

    assertThatThrownBy(() -> world.runFor(10_000)).hasMessageContaining("cannot write the backup");
  }

  @Test
  void itKnowsWhenItsFeedHasStopped() {
    tryRound(backup);
    assertThat(backup.isStalled()).isFalse();

    log.addresses().forEach(node -> world.node(node).kill());
    log.addresses().forEach(_ -> tryRound(backup));
    assertThat(backup.isStalled()).isTrue();

    log.specs().forEach(log::start);
    log.awaitReady();
    write(1);
    catchUp();
    assertThat(backup.isStalled()).isFalse();
  }

  @Test
  void aNewTickThatNoLogNodeHasStopsNoLaterBackup() {
    String newest;
    do {
      write(1);
      newest = newestTicks();
    } while (LogCheckpoint.startOf(newest) < log.writer().position() - 100);
    world.runFor(135_000);
    for (Address node : log.addresses()) {
      world.node(node).cutPower();
      world.node(node).disk().flipBit(newest, 50, 3);
    }
    log.specs().forEach(log::start);
    world.runFor(30_000);
    log.append(posts("later", 1));
    var later = new FeedBackup(world.node(new Address("later", 1)).boot(), log.addresses());

    for (int round = 0; round < 6; round++) {
      tryRound(later);
    }

    assertThat(later.extent()).isNotNull().returns(log.writer().position(), FeedBackup.Extent::end);
  }

  private String newestTicks() {
    return world.node(log.addresses().getFirst()).disk().list().reversed().stream()
        .filter(name -> name.startsWith(LogCheckpoint.TICKS))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void itKeepsWhatTheLogTrimsThroughTheLossOfItsSource() throws IOException {
    long start = backup.extent().start();
    for (int round = 0; round < 40; round++) {
      if (round == 20) {
        world.node(log.addresses().getFirst()).kill();
        world.runFor(2000);
      }
      write(1);
      catchUp();
    }

    assertThat(start).isPositive().isLessThan(log.node(log.specs().getLast()).oldestPosition());
    assertThat(backup.extent().start()).isEqualTo(start);
    assertThat(backup.finish()).hasSameElementsAs(env.disk().list());
    assertThat(restore().ticks().start()).isEqualTo(start);
  }

  @Test
  void itBeginsAgainIfTheTrimmingOvertakesIt() throws IOException {
    long end = backup.extent().end();
    write(40);
    catchUp();

    assertThat(backup.extent().leadsOnFrom(end)).isFalse();
    assertThat(backup.finish()).hasSameElementsAs(env.disk().list());
  }

  @Test
  void itLeavesASourceThatAnswersButGetsNoEntries() {
    Address source = log.addresses().getFirst();
    log.addresses().stream().skip(1).forEach(other -> world.network().cut(source, other));
    world.runFor(2000);
    write(1);
    for (int round = 0; round < 4; round++) {
      tryRound(backup);
    }

    assertThat(backup.extent().end()).isEqualTo(log.writer().position());
  }

  @Test
  void itTakesFromAnotherSourceWhatIsRottenOnOne() throws IOException {
    Env other = world.node(new Address("other backup", 1)).boot();
    FeedBackup second = new FeedBackup(other, log.addresses());
    for (Address follower : log.addresses()) {
      if (!follower.equals(log.awaitReady().address())) {
        world.node(follower).disk().flipBit(LogCheckpoint.KEYS + "0".repeat(16), 50, 3);
      }
    }
    for (int round = 0; round < 10 && second.extent() == null; round++) {
      tryRound(second);
    }

    assertThat(second.finish()).hasSameElementsAs(other.disk().list());
  }

  @Test
  void aNarrowerWindowLoadsOnlyTheKeysThatItHolds() throws IOException {
    var other = new SimWorld(2);
    var wide = new SimLog(other, Settings.DEFAULTS.with(Setting.RETRY_WINDOW_POSITIONS, 2000));
    wide.awaitReady();
    for (int batch = 0; batch < 20; batch++) {
      wide.append(posts(batch + " ", 100));
    }
    other.runFor(2000);
    SimDisk disk = other.node(wide.addresses().getFirst()).disk().copy();
    byte[] whole = disk.readAll(LogCheckpoint.FILE);

    byte[] narrow = FeedBackup.withRetryWindow(whole, 500);

    assertThat(FeedBackup.segmentsOf(narrow))
        .hasSizeLessThan(FeedBackup.segmentsOf(whole).size() / 2);
    FeedState state = Ledger.open(disk, Settings.DEFAULTS, 0, LogCheckpoint.decode(narrow)).state();
    assertThat(state.rules().retryWindow()).isEqualTo(500);
    assertThat(state.forgottenPosition()).isEqualTo(1500);
  }

  @Test
  void aLaterRestoreKnowsThatAllOfAnEarlierOneIsLost() throws IOException {
    backup.finish();
    long end = backup.extent().end();
    FeedState earlier = startAt(IN_2030_MILLIS);
    FeedState later = startAt(IN_2030_MILLIS + 1000);

    long afterAMillionWrites = earlier.position() + 1_000_000;
    assertThat(later.position()).isGreaterThan(afterAMillionWrites);
    assertThat(List.of(end + 1, earlier.position(), afterAMillionWrites))
        .allMatch(lost -> later.plan().losses().lastKept(lost) == end);
    assertThat(List.of(end, later.position())).noneMatch(later.plan().losses()::isLost);
  }

  @Test
  void restoresOfAFeedThatIsAheadOfTheClockAreApartToo() {
    long ahead = Leaps.target(0, IN_2030_MILLIS + 10 * DAY_MILLIS);
    long earlier = Leaps.target(ahead, IN_2030_MILLIS + 1000);

    assertThat(earlier).isGreaterThan(ahead + 1_000_000);
    assertThat(Leaps.target(ahead, IN_2030_MILLIS + 2000)).isGreaterThan(earlier + 1_000_000);
  }

  private FeedState startAt(long wallMillis) throws IOException {
    FeedState state = restore().state();
    state.apply(
        new LogPoint(Restoration.POINT.term() + 1, 3),
        Entry.begin(1, wallMillis, state.rules(), 0).toBytes(),
        new FeedState.Effects() {
          @Override
          public WireWriter verdicts(long entryId, int request) {
            return null;
          }

          @Override
          public void tick(Tick tick, WireWriter keyRows, Plan plan) {}
        });
    return state;
  }

  private Ledger restore() throws IOException {
    LogCheckpoint checkpoint = LogCheckpoint.decode(env.disk().readAll(LogCheckpoint.FILE));
    return Ledger.open(env.disk(), Settings.DEFAULTS, 0, checkpoint);
  }

  private void write(int count) {
    for (int left = count; left > 0; left--) {
      log.append(posts(batches++ + " ", 100));
      world.runFor(300);
    }
  }

  private void catchUp() {
    while (backup.extent() == null || backup.extent().end() < log.writer().position()) {
      tryRound(backup);
    }
  }

  private void tryRound(FeedBackup of) {
    boolean[] done = {false};
    of.catchUp(() -> done[0] = true);
    world.await("a round", 10_000, () -> done[0]);
  }
}
