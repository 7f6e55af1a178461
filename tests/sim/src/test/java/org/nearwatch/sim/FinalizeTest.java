package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.feed.Outcome;
import org.nearwatch.testkit.SimDisk;

/** Nodes play two releases that differ only in the format levels that they know. */
class FinalizeTest extends FourMatchers {
  private static final int OLD = 2;
  private static final int NEW = 3;
  private static final String RAISED = "level 3";
  private static final List<String> ALL =
      List.of("log-1", "log-2", "log-3", "gateway", "router", "planner", "m1", "m2", "m3", "m4");

  private final Map<String, String> stopped = new TreeMap<>();
  private final List<String> answers = new ArrayList<>();

  @Test
  void aNewClusterBeginsAtTheNewestLevel() {
    beginWith(NEW);

    assertThat(plan().level()).isEqualTo(NEW);
    assertThat(plan().oldSpellings()).isFalse();
    assertThat(gateway.view().upgrade().warning()).isEmpty();
  }

  @Test
  void aNewClusterOfTwoReleasesBeginsAtTheLevelOfTheOlder() {
    ALL.forEach(name -> install(name, name.equals("m2") ? OLD : NEW));
    begin(Settings.DEFAULTS);

    assertThat(plan().level()).isEqualTo(OLD);
    assertThat(stopped).isEmpty();
  }

  @Test
  void aClusterAtTheFirstLevelFinalizesByItselfAfterAFullStopThoughPausedAndWithANodeDown() {
    beginWith(FormatLevel.FIRST);
    log.propose(new PlanChange(plan().version(), List.of(new Step.SetPaused(true))));
    ALL.forEach(name -> machine(name).kill());
    ALL.stream().filter(name -> !name.equals("m4")).forEach(name -> restart(name, NEW));

    world.await("the new level", LIMIT_MILLIS, () -> plan().level() == NEW);
    roll("m4", NEW);
    assertServes();
  }

  @Test
  void itNamesTheNodesThatAreOlderOrDownAndCanBeRepeated() {
    beginWith(OLD);
    assertThat(finalizeNow()).isEqualTo("level 2");
    ALL.forEach(name -> roll(name, name.equals("log-2") ? OLD : NEW));
    machine("m3").kill();
    world.runFor(3000);

    assertThat(finalizeNow())
        .startsWith("409")
        .contains("log-2 is still on an older release", "m3 is down");
    assertThat(plan().level()).isEqualTo(OLD);

    roll("m3", NEW);
    roll("log-2", NEW);
    assertThat(gateway.view().upgrade().warning().orElseThrow()).contains("nearwatch finalize");
    assertThat(finalizeNow()).isEqualTo(RAISED);
    machine("m3").kill();
    world.runFor(3000);
    assertThat(finalizeNow()).isEqualTo(RAISED);
    assertThat(plan().events()).filteredOn(each -> each.action().contains("level")).hasSize(1);
    assertThat(
            log.propose(new PlanChange(plan().version(), List.of(new Step.SetLevel(OLD)))).status())
        .isEqualTo(Outcome.Status.REJECTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60, 110, 150, 400})
  void oldSubscriptionsAreRespelledThoughTheirHoldersAndTheLeaderDie(int afterMillis) {
    speller = _ -> List.of("bike\ntandem".getBytes(UTF_8), "broken".getBytes(UTF_8));
    beginAndRollAll();
    assertThat(finalizeNow()).isEqualTo(RAISED);
    world.await("the plan", LIMIT_MILLIS, () -> plan().oldSpellings());
    assertThat(gateway.view().warnings().toString()).contains("new spellings");
    world.runFor(afterMillis);
    restart(log.awaitReady().name(), NEW);
    holders().forEach(holder -> restart(holder, NEW));

    world.await("the respells", LIMIT_MILLIS, () -> !plan().oldSpellings());

    long wanted = post("tandem", 2);
    long last = post("tandem broken", 1);
    List<ReadOutcome> outcomes = new ArrayList<>();
    gateway.read(first, last, outcomes::add);
    world.await("a read", LIMIT_MILLIS, () -> !outcomes.isEmpty());
    assertThat(((ReadOutcome.Found) outcomes.getFirst()).matches())
        .map(post -> post.position())
        .containsExactly(wanted);
  }

  @Test
  void noUpgradeIsLeftOnceAllHaveGoneBack() {
    beginAndRollAll();
    ALL.forEach(name -> roll(name, OLD));

    assertThat(gateway.view().upgrade().warning()).isEmpty();
    assertThat(stopped).isEmpty();
    assertServes();
  }

  @Test
  void aGatewayWithNoRosterYetDoesNotCallTheUpgradeDone() {
    beginWith(OLD);
    restart("gateway", NEW);
    world.await("the plan", LIMIT_MILLIS, () -> plan().version() > 0);

    assertThat(gateway.view().roster().sightings()).isEmpty();
    assertThat(finalizeNow()).startsWith("409");
  }

  @ParameterizedTest
  @ValueSource(strings = {"log-1", "log-2", "log-3", "router", "planner", "m1"})
  void aNodeThatGoesBackUnseenStopsAndCanComeForwardOnItsFolder(String name) {
    beginAndRollAll();
    restart(name, OLD);

    assertThat(finalizeNow()).isEqualTo(RAISED);
    world.await("it to stop", LIMIT_MILLIS, () -> !stopped.isEmpty());
    roll(name, NEW);

    assertThat(stopped).containsOnlyKeys(name);
    assertThat(stopped.get(name)).contains("the cluster is at format level 3");
    assertServes();
  }

  @Test
  void anOlderMatcherThatHearsOnlyARouterStopsAtTheFinalize() {
    beginAndRollAll();
    String holder = holders().getFirst();
    roll(holder, OLD);
    log.addresses().forEach(each -> world.network().cut(each, address(holder)));

    log.propose(new PlanChange(plan().version(), List.of(new Step.SetLevel(NEW))));

    world.await("it to stop", LIMIT_MILLIS, () -> stopped.containsKey(holder));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4, 6, 9, 13, 20})
  void theLeaderMayDieAtAnyMomentOfIt(int afterMillis) {
    beginAndRollAll();
    String leader = log.awaitReady().name();
    world.after(afterMillis, machine(leader)::cutPower);

    assertThat(finalizeNow()).isEqualTo(RAISED);
    world.runFor(afterMillis);
    restart(leader, OLD);
    world.await("it to stop", LIMIT_MILLIS, () -> !stopped.isEmpty());
    roll(leader, NEW);

    assertThat(stopped).containsOnlyKeys(leader);
    assertThat(plan().level()).isEqualTo(NEW);
    assertServes();
  }

  @Test
  void anOlderLogNodeWithAnEmptyDiskStopsThoughTheFinalizeIsTrimmed() {
    beginAndRollAll();
    assertThat(finalizeNow()).isEqualTo(RAISED);
    awaitTrimmed(post("bike", 1));
    machine("log-3").kill();
    machine("log-3").replaceDisk(new SimDisk());
    restart("log-3", OLD);

    world.await("it to stop", LIMIT_MILLIS, () -> stopped.containsKey("log-3"));
  }

  private void beginWith(int release) {
    ALL.forEach(name -> install(name, release));
    beginWithATrimmedFeed();
  }

  private void beginAndRollAll() {
    beginWith(OLD);
    ALL.forEach(name -> roll(name, NEW));
    assertThat(plan().level()).isEqualTo(OLD);
  }

  private void install(String name, int release) {
    machine(name).install(release, why -> stopped.put(name, why));
  }

  private void restart(String name, int release) {
    NodeSpec node =
        cluster.nodes().stream().filter(each -> each.name().equals(name)).findAny().orElseThrow();
    machine(name).kill();
    install(name, release);
    if (node.role() == Role.LOG) {
      log.start(node);
    } else {
      start(node);
    }
  }

  private void roll(String name, int release) {
    restart(name, release);
    world.runFor(2000);
    world.await("health", LIMIT_MILLIS, () -> gateway.view().problems().isEmpty());
  }

  private String finalizeNow() {
    answers.clear();
    gateway.finalizeUpgrade(
        (level, _) -> answers.add("level " + level),
        problem -> answers.add(problem.status() + " " + problem.getMessage()));
    world.await("an answer", LIMIT_MILLIS, () -> !answers.isEmpty());
    return answers.getFirst();
  }

  private void assertServes() {
    long posted = post("bike", 1);
    List<ReadOutcome> outcomes = new ArrayList<>();
    gateway.read(first, posted, outcomes::add);
    world.await("a read", LIMIT_MILLIS, () -> !outcomes.isEmpty());
    assertThat(posted).isGreaterThan(first.position());
    assertThat(outcomes.getFirst()).isInstanceOf(ReadOutcome.Found.class);
  }
}
