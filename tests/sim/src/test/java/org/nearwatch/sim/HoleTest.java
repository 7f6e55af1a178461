package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.log.Samples;
import org.nearwatch.testkit.SimDisk;

/** Matchers that need a tick which is damaged on every log disk. */
class HoleTest extends FourMatchers {
  private SubscriptionKey later;
  private SimDisk sound;
  private @Nullable Splitting splitting;

  /** The matchers check their folders by the tick after their newest checkpoint. */
  @Test
  void aMatcherWhoseMarkIsAtAHoleInTheFeedBecomesReady() throws IOException {
    stopAndDamage(() -> MATCHERS, 0);
    others.forEach(node -> machine(node.name()).kill());
    others.forEach(this::start);
    world.runFor(60_000);

    assertThat(gateway.view().problems().toString()).doesNotContain("no log node has shown");
    giveUp();
    assertThat(read(later)).isInstanceOf(ReadOutcome.Found.class);
  }

  @Test
  void aCopyThatWaitsAtAHoleIsFetchedFromAHolderThatIsPastIt() throws IOException {
    stopAndDamage(() -> List.of("planner", holders().getFirst()), 3);
    machine("router").kill();
    others.stream()
        .filter(node -> node.name().equals("router") || node.name().equals(holders().getFirst()))
        .forEach(this::start);
    world.runFor(30_000);
    machine(holders().getLast()).kill();
    world.runFor(5000);

    assertThat(read(later)).isInstanceOf(ReadOutcome.Found.class);
  }

  @Test
  void aGroupWhoseLiveCopiesMeetAHoleCanBeGivenUp() throws IOException {
    stopAndDamage(() -> List.of("router"), 3);
    others.stream().filter(node -> node.name().equals("router")).forEach(this::start);
    world.runFor(30_000);

    giveUp();
    assertThat(read(later)).isInstanceOf(ReadOutcome.Found.class);
  }

  @Test
  void copiesGoOnOnceALogDiskWithTheTickTurnsUp() throws IOException {
    stopAndDamage(() -> List.of("router"), 3);
    others.stream().filter(node -> node.name().equals("router")).forEach(this::start);
    world.runFor(30_000);
    assertThat(gateway.view().problems().toString()).contains("are lost");

    mend();
    assertThat(read(first)).isInstanceOf(ReadOutcome.Found.class);
    assertThat(read(later)).isInstanceOf(ReadOutcome.Found.class);
  }

  /** When the first subscription's group is split, as seen from the damaged tick. */
  enum Splitting {
    BEFORE,
    IN_THAT_TICK,
    AFTER,
    BEFORE_AND_AFTER,
    BEFORE_AND_MERGED_AFTER
  }

  @ParameterizedTest
  @EnumSource
  void theHeirsOfACopyThatWaitsAtAHoleAreFetched(Splitting when) throws IOException {
    splitting = when;
    stopAndDamage(() -> List.of("planner", holders().getFirst()), 3);
    restart("router", holders().getFirst());
    world.runFor(30_000);
    awaitCheckpointsPastTheHole();
    machine(holders().getLast()).kill();
    world.runFor(5000);

    assertThat(read(first)).isInstanceOf(ReadOutcome.Found.class);
    assertThat(read(later)).isInstanceOf(ReadOutcome.Found.class);
  }

  @ParameterizedTest
  @EnumSource
  void heirsThatNoHolderCanReachCanBeGivenUp(Splitting when) throws IOException {
    splitting = when;
    stopAndDamage(() -> List.of("planner", "router"), 3);
    restart("planner", "router");
    world.runFor(40_000);

    giveUp();
    assertThat(read(later)).isInstanceOf(ReadOutcome.Found.class);
    awaitCheckpointsPastTheHole();
    world.await(
        "no problem but the hole",
        LIMIT_MILLIS,
        () ->
            gateway.view().problems().stream()
                .allMatch(each -> each.contains("is damaged at byte")));
  }

  @ParameterizedTest
  @EnumSource
  void orComeBackOnceALogDiskWithTheTickTurnsUp(Splitting when) throws IOException {
    splitting = when;
    stopAndDamage(() -> List.of("planner", "router"), 3);
    restart("planner", "router");
    world.runFor(40_000);
    assertThat(problems()).contains("are lost");

    mend();
    assertThat(read(first)).isInstanceOf(ReadOutcome.Found.class);
    assertThat(read(later)).isInstanceOf(ReadOutcome.Found.class);
    world.await("health", LIMIT_MILLIS, () -> problems().equals("[]"));
  }

  private void awaitCheckpointsPastTheHole() {
    world.await(
        "every matcher to need the hole no more",
        LIMIT_MILLIS,
        () ->
            MATCHERS.stream()
                .map(name -> gateway.view().roster().get(name))
                .allMatch(
                    each -> each != null && each.status().durablePosition() >= later.position()));
  }

  private void restart(String... names) {
    for (NodeSpec node : others) {
      if (List.of(names).contains(node.name())) {
        machine(node.name()).kill();
        start(node);
      }
    }
  }

  private void mend() {
    NodeSpec mended = log.specs().getFirst();
    world.node(mended.address()).kill();
    world.node(mended.address()).replaceDisk(sound);
    log.start(mended);
    world.runFor(30_000);
  }

  private void splitIf(String reason, Splitting... cases) {
    if (Arrays.asList(cases).contains(splitting)) {
      int child = plan().nextGroupId();
      Branch halves =
          new Branch.Fork(
              new Split.Hash(child), new Branch.Leaf(child), new Branch.Leaf(child + 1));
      change(new Step.SplitGroup(plan().locate(first).id(), halves, reason));
    }
  }

  private void change(Step step) {
    assertThat(log.propose(new PlanChange(plan().version(), List.of(step))).isInFeed()).isTrue();
    world.runFor(1000);
  }

  private void stopAndDamage(Supplier<List<String>> stopped, int soundTicks) throws IOException {
    begin(Settings.DEFAULTS.with(Setting.CHECKPOINT_MILLIS, 500));
    post("bike", 900);
    world.runFor(5000);
    stopped.get().forEach(name -> machine(name).kill());
    IntStream.range(0, soundTicks).forEach(_ -> post("sound", 900));
    splitIf(
        "before", Splitting.BEFORE, Splitting.BEFORE_AND_AFTER, Splitting.BEFORE_AND_MERGED_AFTER);
    splitIf("damaged", Splitting.IN_THAT_TICK);
    if (splitting != Splitting.IN_THAT_TICK) {
      post("damaged", 900);
    }
    splitIf("after", Splitting.AFTER, Splitting.BEFORE_AND_AFTER);
    if (splitting == Splitting.BEFORE_AND_MERGED_AFTER) {
      int merged = plan().nextGroupId();
      change(new Step.MergeGroups(merged - 2, merged - 1, merged, "after"));
    }
    for (int batch = 0; batch < 8; batch++) {
      log.append(Samples.posts(batch + " ", 1000));
    }
    later = log.append(SUBSCRIBE).getFirst().key();
    world.runFor(135_000);
    log.addresses().forEach(each -> world.node(each).cutPower());
    sound = world.node(log.specs().getFirst().address()).disk().copy();
    for (NodeSpec node : log.specs()) {
      SimDisk disk = world.node(node.address()).disk();
      for (String file : disk.list()) {
        int at = new String(disk.readAll(file), ISO_8859_1).indexOf("damaged");
        if (file.startsWith("ticks-") && at >= 0) {
          disk.flipBit(file, at, 3);
        }
      }
      log.start(node);
    }
    log.restartWriter();
  }
}
