package org.nearwatch.sim;

import static org.nearwatch.sim.Promise.NO_MATCHER_OVERFLOWS;

import java.io.IOException;
import java.util.Map;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Room;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.replica.Space;
import org.nearwatch.testkit.SimDisk;

/**
 * On matchers with small heaps or disks, sends far more large subscriptions than fit, and sees that
 * no matcher passes its limit. A matcher has no buffers to speak of here, so its limit is its room
 * and the part that the collector keeps free.
 */
final class Hoard {
  static final long HEAP_ROOM_BYTES = 800 << 10;
  static final long DISK_BYTES = 2 << 20;

  private static final long HEAP_BYTES = (long) (HEAP_ROOM_BYTES / 0.85);
  private static final int SLEEPER_BYTES = 48;
  private static final int LOOK_MILLIS = 100;

  private final Cluster cluster;
  private final Writers writers;
  private final Dice dice;
  private boolean growing;

  Hoard(Cluster cluster, Writers writers, Dice dice) {
    this.cluster = cluster;
    this.writers = writers;
    this.dice = dice;
    if (cluster.scarce != null) {
      cluster.world.after(0, this::look);
    }
  }

  void begin() {
    growing = true;
  }

  /** They all leave, so that there is room again. */
  void end() {
    growing = false;
    if (cluster.scarce != null) {
      writers.disperse();
    }
  }

  private void look() {
    for (NodeSpec matcher : cluster.all(Role.MATCHER)) {
      if (cluster.scarce == Room.DISK) {
        checkDisk(matcher, cluster.machine(matcher).disk());
      } else if (cluster.machine(matcher).isRunning()) {
        double need = needBytes(cluster.status(matcher).figures());
        NO_MATCHER_OVERFLOWS.require(
            need <= HEAP_BYTES,
            () ->
                "%s needs %.0f bytes of a heap of %d".formatted(matcher.name(), need, HEAP_BYTES));
      }
    }
    for (int left = growing ? dice.below(6) : 0; left > 0; left--) {
      writers.offer(this::subscribe);
    }
    cluster.world.after(LOOK_MILLIS, this::look);
  }

  /**
   * What it holds, and a margin for each sleeper. The rest of the room to wake them all takes no
   * heap, and wakes wait if it is not there.
   */
  private static double needBytes(Map<String, Double> figures) {
    return figures.getOrDefault(Room.HEAP.needFigure().label(), 0.0)
        - figures.getOrDefault("heap_waking_bytes", 0.0)
        + SLEEPER_BYTES * figures.getOrDefault("subscriptions_asleep", 0.0);
  }

  /**
   * A matcher checks for space before it writes, so a needed file that it holds back is an overflow
   * too. A fault that fills a disk gives it another capacity, and what fails then does not count.
   */
  private static void checkDisk(NodeSpec matcher, SimDisk disk) {
    NO_MATCHER_OVERFLOWS.require(
        !disk.hasOverflowed(DISK_BYTES), () -> "the disk of " + matcher.name() + " overflowed");
    for (IOException failure : disk.failures(DISK_BYTES)) {
      NO_MATCHER_OVERFLOWS.require(
          !(failure instanceof Space.ExhaustedException),
          () -> "the disk of " + matcher.name() + " is full: " + failure.getMessage());
    }
  }

  /** A long phrase stays in the heap, and a long body only on the disk. */
  private byte[] subscribe(int serial) {
    int bytes = dice.between(4000, 16_000);
    boolean inHeap = cluster.scarce == Room.HEAP;
    String phrase = "unheard of" + "f".repeat(inHeap ? bytes / 2 : 0);
    byte[] body = new byte[inHeap ? Integer.BYTES : bytes];
    Bytes.setInt(body, 0, serial);
    int place = dice.between(-80, 80) * 10_000_000;
    return writers.traffic().subscribe(place, place, Records.MAX_K, phrase, body);
  }
}
