package org.nearwatch.matcher.room;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.matcher.copy.Copies;
import org.nearwatch.matcher.copy.Copy;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the copies within the heap, by sending some back to their checkpoints until there is room.
 *
 * <p>Gateways admit only what the plan's groups need now. A matcher that catches up can need more:
 * it may have spare copies too, a parent beside its heirs, and groups as large as they once were.
 * Unloading is a restart of one copy, so nothing is lost, and the others go on and can shrink. See
 * journal/room.md.
 */
public final class Unloader {
  private static final Logger LOG = LoggerFactory.getLogger(Unloader.class);

  /** Far more than a subscribe takes, since engines grow by leaps and watches come meanwhile. */
  private static final long MOST_BYTES_A_RECORD = 32 << 10;

  /** Time for other copies to shrink or go. A fetch that does not fit either is tried no sooner. */
  private static final long PATIENCE_MILLIS = 30_000;

  /** When a group first and last did not fit, since it was last live for long. */
  private record Overflows(long firstMillis, long lastMillis) {}

  private final Loop loop;
  private final String self;
  private final Copies copies;
  private final RoomMeter room;
  private final Consumer<Copy> stop;
  private final Map<Integer, Overflows> overflows = new HashMap<>();
  private Plan plan = Plan.EMPTY;
  private long leastSpareBytes;
  private long unloaded;
  private long unloadedLive;

  public Unloader(Loop loop, String self, Copies copies, RoomMeter room, Consumer<Copy> stop) {
    this.loop = loop;
    this.self = self;
    this.copies = copies;
    this.room = room;
    this.stop = stop;
  }

  public void follow(Plan latest) {
    plan = latest;
    overflows.keySet().removeIf(id -> !plan.groups().containsKey(id) || isSpare(id));
  }

  /** A state of the group has been given up for want of heap, and may be made again. */
  public void onOverflow(int group) {
    long now = loop.nowMillis();
    Overflows known = overflows.get(group);
    overflows.put(group, new Overflows(known == null ? now : known.firstMillis(), now));
  }

  /** Whether a replay of the group has waited for heap, or failed for want of it, for too long. */
  public boolean isOutgrown(int group) {
    Copy copy = copies.get(group);
    return (copy != null && isOverdue(copy)) || rests(group);
  }

  /**
   * Whether the group's replays keep overflowing, and none is to begin for a while. The planner
   * would take each for a copy that is coming, and never have the group rebuilt from the store.
   */
  public boolean rests(int group) {
    Overflows known = overflows.get(group);
    return plan.hasStore()
        && known != null
        && known.lastMillis() - known.firstMillis() >= PATIENCE_MILLIS
        && loop.nowMillis() - known.lastMillis() < PATIENCE_MILLIS;
  }

  private boolean hasRecovered(int group, Overflows known) {
    Copy copy = copies.get(group);
    return copy != null
        && copy.isLive()
        && loop.nowMillis() - known.lastMillis() >= PATIENCE_MILLIS;
  }

  /** Counting goes through every copy and file, so it waits until the heap could have filled. */
  public void afterStep(int records) {
    leastSpareBytes -= records * MOST_BYTES_A_RECORD;
    if (leastSpareBytes <= 0) {
      makeRoom();
    }
  }

  /** To be called whenever engines have grown. Of copies that matter equally, the largest goes. */
  public void makeRoom() {
    while ((leastSpareBytes = room.spareBytes()) < 0) {
      Copy copy =
          copies.all().stream()
              .filter(Copy::isRunning)
              .min(
                  Comparator.<Copy, Boolean>comparing(each -> !isSpare(each))
                      .thenComparing(Copy::isLive)
                      .thenComparingLong(each -> -each.weight().bytes()))
              .orElse(null);
      if (copy == null) {
        break;
      }
      unload(copy);
    }
    room.markTooLarge();
  }

  private boolean isSpare(Copy copy) {
    return isSpare(copy.group);
  }

  private boolean isSpare(int id) {
    Group group = plan.groups().get(id);
    return group != null && group.holder(self) == null;
  }

  private void unload(Copy copy) {
    LOG.warn("the heap is full, so the copy of group {} waits on the disk", copy.group);
    unloaded++;
    unloadedLive += copy.isLive() && !isSpare(copy) ? 1 : 0;
    long bytes = RoomMeter.heldBytes(copy.weight());
    stop.accept(copy);
    onOverflow(copy.group);
    for (Copy stored : copies.revert(copy)) {
      stored.unloadedBytes = bytes;
      stored.unloadedAtMillis = loop.nowMillis();
    }
  }

  /** Whether a stored copy may be loaded. One that did not fit waits until it would. */
  public boolean fits(Copy copy) {
    return !rests(copy.group)
        && (copy.unloadedBytes == 0 || copy.unloadedBytes <= room.spareBytes());
  }

  /** Its group may have shrunk since the time that its replay would have to pass through. */
  public boolean isOverdue(Copy copy) {
    return copy.state == Copy.State.STORED
        && !fits(copy)
        && (rests(copy.group) || loop.nowMillis() - copy.unloadedAtMillis >= PATIENCE_MILLIS);
  }

  public void report(NodeStatus.Builder status) {
    overflows.entrySet().removeIf(each -> hasRecovered(each.getKey(), each.getValue()));
    status.figure("copies_unloaded_total", unloaded);
    status.figure("copies_unloaded_live_total", unloadedLive);
    room.markTooLarge();
    List<Integer> unsaved =
        copies.all().stream().filter(copy -> copy.tooLargeToSave).map(copy -> copy.group).toList();
    if (!unsaved.isEmpty()) {
      status.trouble(
          Trouble.Harm.AT_RISK,
          "its heap is too small to checkpoint or hand over group "
              + unsaved.getFirst()
              + ": let the planner split it, or give the matcher more heap");
    }
    if (copies.all().stream()
        .anyMatch(copy -> copy.state == Copy.State.STORED && !isSpare(copy) && !fits(copy))) {
      status.trouble(
          Trouble.Harm.AT_RISK,
          "its heap is full, so some copies wait on its disk: add matchers, or give it more heap");
    }
  }
}
