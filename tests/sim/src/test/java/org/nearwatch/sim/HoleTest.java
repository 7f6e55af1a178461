package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.log.Samples;
import org.nearwatch.testkit.SimDisk;

/** Matchers that need a tick which is damaged on every log disk. */
class HoleTest extends FourMatchers {
  private SubscriptionKey later;
  private SimDisk sound;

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

    NodeSpec mended = log.specs().getFirst();
    world.node(mended.address()).kill();
    world.node(mended.address()).replaceDisk(sound);
    log.start(mended);
    world.runFor(30_000);
    assertThat(read(first)).isInstanceOf(ReadOutcome.Found.class);
    assertThat(read(later)).isInstanceOf(ReadOutcome.Found.class);
  }

  private void stopAndDamage(Supplier<List<String>> stopped, int soundTicks) throws IOException {
    begin(Settings.DEFAULTS.with(Setting.CHECKPOINT_MILLIS, 500));
    post("bike", 900);
    world.runFor(5000);
    stopped.get().forEach(name -> machine(name).kill());
    IntStream.range(0, soundTicks).forEach(_ -> post("sound", 900));
    post("damaged", 900);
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
