package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.LogAddresses;
import org.nearwatch.core.cluster.NameClaim;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.log.SimLog;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/** Processes that claim one name, before log nodes that do nothing but keep the roster. */
class DuplicateNameTest {
  private static final String NAME = "matcher-1";
  private static final ClusterSpec SPEC = new ClusterSpec(SimLog.threeNodes(), Settings.DEFAULTS);
  private static final List<Address> LOGS = SPEC.logAddresses();
  private static final long SETTLE_MILLIS = 15_000;

  private final Map<Address, PresenceBoard> boards = new HashMap<>();
  private SimWorld world = new SimWorld(1);

  @Test
  void aNewcomerNeverStartsAndIsToldWhoHasTheName() {
    Claimant first = established("a");
    world.afterEachEvent(() -> assertHeardAs(first));
    Claimant second = new Claimant("b");
    world.runFor(SETTLE_MILLIS);
    assertThat(second.started).isFalse();
    assertThat(second.refusal).contains(NAME, "running at a:7000");
    assertKeeps(first, second);
  }

  @Test
  void aNewcomerThatStallsWhileItAsksStillWaitsForTheAnswers() {
    Claimant first = established("a");
    LOGS.forEach(log -> world.node(log).setPaused(true));
    Claimant second = new Claimant("b");
    world.runFor(100);
    second.machine.setPaused(true);
    LOGS.forEach(log -> world.node(log).setPaused(false));
    world.runFor(2500);
    second.machine.setPaused(false);
    world.runFor(SETTLE_MILLIS);

    assertThat(second.started).isFalse();
    assertKeeps(first, second);
  }

  @Test
  void aRestartWaitsNeitherForItsOwnLastReportNorForAFrozenLogNode() {
    established("a").machine.kill();
    world.node(LOGS.getFirst()).setPaused(true);
    Claimant again = new Claimant("a");
    world.await("the restart", 100, () -> again.started);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeMovesAsSoonAsTheOldProcessCountsAsDown(boolean byPowerCut) {
    Claimant old = established("a");
    Runnable end = byPowerCut ? old.machine::cutPower : old.machine::kill;
    end.run();
    Claimant moved = new Claimant("b");
    world.await("the move", 3000, () -> moved.started);
    world.runFor(SETTLE_MILLIS);
    assertKeeps(moved);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "the log nodes", "the successor"})
  void aReplacedProcessThatWakesStopsWhateverRestarted(String restarted) {
    Claimant old = established("a");
    old.machine.setPaused(true);
    Claimant successor = new Claimant("b");
    world.runFor(SETTLE_MILLIS);
    if (restarted.equals("the log nodes")) {
      LOGS.forEach(this::startLog);
    } else if (restarted.equals("the successor")) {
      successor.machine.kill();
      successor = new Claimant("b");
      world.runFor(100);
    }
    old.machine.setPaused(false);
    world.runFor(SETTLE_MILLIS);
    assertThat(old.refusal).contains("running at b:7000");
    assertKeeps(successor, old);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "z"})
  void aNewcomerThatStartedWhileTheLogWasDownStopsWhenItIsBack(String host) {
    Claimant first = established("m");
    LOGS.forEach(log -> world.node(log).cutPower());
    Claimant second = new Claimant(host);
    world.runFor(SETTLE_MILLIS);
    assertThat(second.started).isTrue();
    LOGS.forEach(this::startLog);
    world.runFor(SETTLE_MILLIS);
    assertKeeps(first, second);
  }

  @Test
  void aNewcomerThatGivesTheAddressOfARunningProcessStops() {
    Claimant first = established("a");
    world.afterEachEvent(() -> assertHeardAs(first));
    Claimant twin = new Claimant("b", "a");
    world.runFor(SETTLE_MILLIS);
    assertKeeps(first, twin);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aProcessWhoseAddressWasTakenOverStopsWhenItWakes(int quickRestarts) {
    Claimant old = established("a");
    old.machine.setPaused(true);
    world.runFor(SETTLE_MILLIS);
    Claimant successor = new Claimant("b", "a");
    for (int i = 0; i < quickRestarts; i++) {
      world.runFor(1000);
      successor.machine.kill();
      successor = new Claimant("b", "a");
    }
    world.runFor(SETTLE_MILLIS);
    old.machine.setPaused(false);
    world.runFor(SETTLE_MILLIS);
    assertKeeps(successor, old);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQuickRestartIsHeardAndDoesNotStopForItsOwnLastReport(boolean byPowerCut) {
    Claimant old = established("a");
    Runnable end = byPowerCut ? old.machine::cutPower : old.machine::kill;
    end.run();
    Claimant again = new Claimant("b", "a");
    world.runFor(byPowerCut ? Roster.DOWN_AFTER_MILLIS + 1500 : 700);
    assertKeeps(again);
    world.runFor(SETTLE_MILLIS);
    assertKeeps(again);
  }

  @Test
  void oneLogNodeThatIsCutOffCannotGiveANameAway() {
    Claimant first = established("a");
    world.network().cut(first.self.address(), LOGS.getFirst());
    world.runFor(SETTLE_MILLIS);
    Claimant second = new Claimant("b");
    LOGS.subList(1, 3).forEach(log -> world.network().cut(second.self.address(), log));
    world.runFor(SETTLE_MILLIS);
    world.network().heal();
    world.runFor(SETTLE_MILLIS);
    assertKeeps(first, second);
  }

  @Test
  void whateverTheFaultsExactlyOneOfThreeGoesOn() {
    LongStream.rangeClosed(1, 1000).forEach(this::storm);
  }

  private void storm(long seed) {
    world = new SimWorld(seed);
    SplittableRandom dice = world.random().split();
    world.network().setSlowestMillis(dice.nextBoolean() ? 1 : 200);
    LOGS.forEach(this::startLog);
    List<Address> hosts = List.of(address("a"), address("b"), address("c"));
    for (Address host : hosts) {
      world.node(host).jumpWallClock(dice.nextLong(-10_000, 10_000));
      world.after(dice.nextInt(1 << dice.nextInt(15)), () -> new Claimant(host.host()));
    }
    for (int faults = 0; faults < 30; faults++) {
      Address log = LOGS.get(dice.nextInt(3));
      Address host = hosts.get(dice.nextInt(3));
      switch (dice.nextInt(8)) {
        case 0 -> world.node(log).cutPower();
        case 1 -> startLog(log);
        case 2 -> LOGS.forEach(this::startLog);
        case 3 -> world.node(log).setPaused(dice.nextBoolean());
        case 4 -> world.node(host).setPaused(dice.nextBoolean());
        case 5 -> world.network().cutOneWay(log, host);
        case 6 -> LOGS.forEach(each -> world.network().cut(host, each));
        default -> world.network().heal();
      }
      world.runFor(dice.nextInt(2000));
    }
    world.network().heal();
    LOGS.forEach(this::startLog);
    hosts.forEach(host -> world.node(host).setPaused(false));
    world.runFor(2 * SETTLE_MILLIS);
    assertThat(hosts)
        .as("seed %d", seed)
        .filteredOn(host -> world.node(host).isRunning())
        .hasSize(1);
  }

  private Claimant established(String host) {
    LOGS.forEach(this::startLog);
    Claimant claimant = new Claimant(host);
    world.runFor(SETTLE_MILLIS);
    return claimant;
  }

  private void startLog(Address log) {
    world.node(log).kill();
    boards.put(log, new PresenceBoard(world.node(log).boot()));
  }

  private void assertKeeps(Claimant keeper, Claimant... losers) {
    assertThat(keeper.refusal).isNull();
    assertThat(losers).allMatch(loser -> loser.refusal != null);
    assertHeardAs(keeper);
  }

  private void assertHeardAs(Claimant keeper) {
    assertThat(boards.values())
        .map(board -> board.current(NAME))
        .map(NodeStatus::node)
        .containsOnly(keeper.self);
  }

  private static Address address(String host) {
    return new Address(host, 7000);
  }

  private final class Claimant {
    final NodeSpec self;
    final SimNode machine;
    final NameClaim claim;
    boolean started;
    String refusal;

    Claimant(String host) {
      this(host, host);
    }

    /** It runs on one machine, and gives the address of another. */
    Claimant(String host, String givenHost) {
      self = new NodeSpec(NAME, Role.MATCHER, host, address(givenHost), 0);
      machine = world.node(address(host));
      Env env = machine.boot();
      claim = new NameClaim(env, SPEC, self, this::start, this::stop);
    }

    private void start() {
      started = true;
      claim.announce(_ -> {}, new LogAddresses(SPEC));
    }

    private void stop(NameClaim.TakenException cause) {
      refusal = cause.getMessage();
      machine.kill();
    }
  }
}
