package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.PresenceReporter;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/** Two writers race with the same keys while one fault after another hits the log nodes. */
class FaultsTest {
  private final Map<Write, Long> acknowledged = new HashMap<>();
  private SimWorld world;
  private SimLog log;
  private long highestAcknowledged;
  private int unanswered;
  private boolean writing = true;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("feed.seeds", 25));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyAcknowledgedWriteIsInTheFeedOnceAndInOrder(long seed) {
    world = new SimWorld(seed);
    world.network().setSlowestMillis(1 + seed % 10);
    log = new SimLog(world, Settings.DEFAULTS.with(Setting.RETENTION_BYTES, 4096));
    log.awaitReady();
    log.propose(Samples.firstPlan());
    Env reading = world.node(Samples.MATCHER.address()).boot();
    Tail tail = new Tail(reading, log.addresses(), 0);
    PresenceReporter.start(
        reading,
        log.spec(),
        Samples.MATCHER,
        status -> status.durablePosition(Math.max(0, tail.position)).liveGroups(new int[] {1, 2}));
    List<FeedWriter> writers = new ArrayList<>();
    for (String name : List.of("one", "two")) {
      writers.add(new FeedWriter(world.node(new Address(name, 1)).boot(), log.addresses()));
    }
    keepWriting(writers, 0);

    for (int fault = 0; fault < 8; fault++) {
      harm(log.specs().get(world.random().nextInt(3)));
      log.awaitReady();
    }
    writing = false;
    world.await("the answers", 10_000, () -> unanswered == 0);
    long end = log.append(Samples.posts("end", 1)).getFirst().position();
    world.await("the reader", 10_000, () -> tail.position == end);

    assertThat(tail.records).hasSize((int) end);
    acknowledged.forEach((write, at) -> assertThat(tail.records.get(at)).isEqualTo(write.record()));
    Set<String> distinct = new HashSet<>();
    tail.records.values().forEach(record -> distinct.add(Arrays.toString(record)));
    assertThat(distinct).hasSize((int) end);
    assertThat(log.node(log.specs().getFirst()).oldestPosition()).isPositive();
  }

  private void keepWriting(List<FeedWriter> writers, int batch) {
    if (!writing) {
      return;
    }
    List<Write> writes = Samples.posts(batch + " ", 1 + world.random().nextInt(8));
    writers.forEach(writer -> send(writer, writes));
    long before = highestAcknowledged;
    LongConsumer covers = end -> assertThat(end == FeedWriter.NO_ANSWER || end >= before).isTrue();
    writers.getFirst().barrier(covers);
    writers.getFirst().floor(/* urgent= */ false, covers);
    world.after(world.random().nextInt(40), () -> keepWriting(writers, batch + 1));
  }

  private void send(FeedWriter writer, List<Write> writes) {
    long before = highestAcknowledged;
    unanswered++;
    writer.append(
        writes,
        outcomes -> {
          unanswered--;
          long previous = before;
          for (int i = 0; i < writes.size() && outcomes.get(i).isInFeed(); i++) {
            long at = outcomes.get(i).position();
            assertThat(at).isGreaterThan(previous);
            assertThat(acknowledged.put(writes.get(i), at)).isIn(null, at);
            previous = at;
          }
          highestAcknowledged = Math.max(highestAcknowledged, previous);
        });
  }

  private void harm(NodeSpec node) {
    SimNode machine = world.node(node.address());
    SimDisk old = machine.disk().copy();
    world.runFor(world.random().nextInt(2000));
    int kind = world.random().nextInt(8);
    switch (kind) {
      case 0 -> machine.setPaused(true);
      case 1 ->
          log.addresses().stream()
              .filter(other -> !other.equals(node.address()))
              .forEach(other -> world.network().cut(other, node.address()));
      case 2 -> world.network().resetLinks(node.address());
      case 3 -> log.addresses().forEach(each -> world.node(each).cutPower());
      default -> machine.cutPower();
    }
    if (kind == 4 || kind == 5) {
      machine.replaceDisk(kind == 4 ? new SimDisk() : old);
    } else if (kind == 6) {
      rot(machine.disk());
    }
    world.runFor(world.random().nextInt(6000));
    machine.setPaused(false);
    world.network().heal();
    for (NodeSpec each : log.specs()) {
      if (!world.node(each.address()).isRunning()) {
        log.start(each);
        cutPowerAgainSometimes(each);
      }
    }
  }

  /** So that some cuts fall in the middle of opening or copying. */
  private void cutPowerAgainSometimes(NodeSpec node) {
    while (world.random().nextInt(3) == 0) {
      world.runFor(world.random().nextInt(300));
      world.node(node.address()).cutPower();
      log.start(node);
    }
  }

  private void rot(SimDisk disk) {
    for (String name : disk.list()) {
      int size = (int) disk.open(name).size();
      if (size > 0 && world.random().nextInt(3) == 0) {
        disk.flipBit(name, world.random().nextInt(size), world.random().nextInt(8));
      }
    }
  }
}
