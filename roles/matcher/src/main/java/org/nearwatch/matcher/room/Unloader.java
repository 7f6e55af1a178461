package org.nearwatch.matcher.room;

import java.util.Comparator;
import java.util.List;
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

  private final Loop loop;
  private final String self;
  private final Copies copies;
  private final RoomMeter room;
  private final Consumer<Copy> stop;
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
    Group group = plan.groups().get(copy.group);
    return group != null && group.holder(self) == null;
  }

  private void unload(Copy copy) {
    LOG.warn("the heap is full, so the copy of group {} waits on the disk", copy.group);
    unloaded++;
    unloadedLive += copy.isLive() && !isSpare(copy) ? 1 : 0;
    long bytes = RoomMeter.heapBytes(copy.weight());
    stop.accept(copy);
    for (Copy stored : copies.revert(copy)) {
      stored.unloadedBytes = bytes;
      stored.unloadedAtMillis = loop.nowMillis();
    }
  }

  /** Whether a stored copy may be loaded. One that did not fit waits until it would. */
  public boolean fits(Copy copy) {
    return copy.unloadedBytes == 0 || copy.unloadedBytes <= room.spareBytes();
  }

  /** Its group may have shrunk since the time that its replay would have to pass through. */
  public boolean isOverdue(Copy copy) {
    return copy.state == Copy.State.STORED
        && !fits(copy)
        && loop.nowMillis() - copy.unloadedAtMillis >= PATIENCE_MILLIS;
  }

  public void report(NodeStatus.Builder status) {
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
