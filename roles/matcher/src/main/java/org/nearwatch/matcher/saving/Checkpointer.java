package org.nearwatch.matcher.saving;

import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.delivery.Bodies;
import org.nearwatch.matcher.copy.Copies;
import org.nearwatch.matcher.copy.Copy;
import org.nearwatch.matcher.disk.BodyStore;
import org.nearwatch.matcher.disk.CopySnapshot;
import org.nearwatch.matcher.disk.GroupCheckpoint;
import org.nearwatch.matcher.disk.Storage;

/**
 * Decides when each copy is checkpointed.
 *
 * <p>One checkpoint is under way at a time, since taking its snapshot holds the loop. A live copy
 * with none of its own goes first, and then a stranded half of a merge. The others take {@link
 * Turns}, so that the work never comes in a wave. While the {@link Reclaimer} is behind, all copies
 * go without waiting, even inexact ones and halves. A disk that has refused a write is tried again
 * even while the feed rests, since only that shows it mended. Copies whose bodies have been shed go
 * round in turn, since any of them may be the one that fits.
 */
public final class Checkpointer {
  /** A new copy waits this long for its first checkpoint, and a held feed for the first of all. */
  private static final long LONGEST_POLL_MILLIS = 100;

  /** So a turn is late by a hundredth of a period, or by half a second. */
  private static final int LOOKS_A_PERIOD = 100;

  private static final int MOST_POLLS_A_LOOK = 5;

  /** Each try holds the loop for a snapshot, which a full disk then throws away. */
  private static final long RETRY_MILLIS = 1000;

  /** Lets the feed in between one snapshot and the next. */
  private static final long BREATH_MILLIS = 5;

  /** Enough for a group of the usual size. The room for a larger one goes when it is split. */
  private static final int KEPT_BUFFER_BYTES = 64 << 20;

  private final Loop loop;
  private final FormatLevel level;
  private final Storage storage;
  private final Copies copies;
  private final Turns turns;
  private final Supplier<Plan> plan;
  private final Reclaimer reclaimer;
  private WireWriter buffer = new WireWriter();
  private final Bodies bodies;
  private final long pollsALook;
  private int quietPolls;
  private long reviewedAtBytes;
  private boolean saving;

  /** The checkpoint under way brings its own bodies. */
  private boolean gathering;

  /** The group that last did so, and whether any has failed since the turn was the first's. */
  private int gatheredGroup = -1;

  private boolean roundFailed;

  public Checkpointer(
      Loop loop,
      FormatLevel level,
      Storage storage,
      Copies copies,
      String self,
      long periodMillis,
      Supplier<Plan> plan,
      Reclaimer reclaimer,
      Bodies bodies) {
    this.bodies = bodies;
    this.loop = loop;
    this.level = level;
    this.storage = storage;
    this.copies = copies;
    turns = new Turns(self, periodMillis, storage::checkpointBytes);
    this.plan = plan;
    this.reclaimer = reclaimer;
    pollsALook = Math.min(MOST_POLLS_A_LOOK, periodMillis / LOOKS_A_PERIOD / LONGEST_POLL_MILLIS);
    loop.every(Math.min(periodMillis, LONGEST_POLL_MILLIS), this::poll);
  }

  /** A look at all turns is a good part of what an idle matcher does, and most find none due. */
  private void poll() {
    if (++quietPolls >= pollsALook || isPressed()) {
      review();
    } else {
      reclaimer.review(!gathering);
    }
  }

  private boolean isPressed() {
    BodyStore store = storage.bodies();
    if (storage.isFailing()
        || reclaimer.isBehind()
        || store.storedBytes() - reviewedAtBytes > reclaimer.periodBytes() / LOOKS_A_PERIOD) {
      return true;
    }
    for (Copy copy : copies.all()) {
      if (!copy.hasOwnCheckpoint || copy.isStranded() || store.hasShedAfter(copy.durablePosition)) {
        return true;
      }
    }
    return reclaimer.isShedding();
  }

  private void review() {
    quietPolls = 0;
    reviewedAtBytes = storage.bodies().storedBytes();
    List<Copy> shed =
        copies.aheadOfBasis().stream()
            .filter(copy -> copy.engine != null)
            .filter(copy -> storage.bodies().hasShedAfter(copy.durablePosition))
            .toList();
    reclaimer.review(reclaimer.isShedding() ? !saving : !gathering && shed.isEmpty());
    if (saving) {
      return;
    }
    if (shed.isEmpty() && !reclaimer.isShedding()) {
      saveNext();
    } else if (storage.isCompacting()) {
      storage.hurryCompaction();
    } else {
      gatherNext(shed);
    }
  }

  private void gatherNext(List<Copy> shed) {
    Copy copy = shed.stream().filter(each -> each.group > gatheredGroup).findFirst().orElse(null);
    if (copy == null) {
      if (!roundFailed) {
        reclaimer.onAllSaved();
      }
      gatheredGroup = -1;
      roundFailed = false;
      return;
    }
    gatheredGroup = copy.group;
    if (copy.tooLargeToSave) {
      roundFailed = true;
      return;
    }
    saving = true;
    gathering = true;
    long stored = storage.bodies().storedBytes();
    CopySnapshot snapshot = snapshot(copy);
    storage.saveShed(
        snapshot,
        copy.durablePosition,
        (positions, done) -> bodies.fetch(copy.group, positions, done),
        plan.get().position(),
        checkpoint -> onSaved(copy, checkpoint, stored),
        () -> {
          roundFailed = true;
          copy.narrowBasis(snapshot);
          reclaimer.shed();
          reclaimer.compactSoon();
          resumeAfter(RETRY_MILLIS);
        });
  }

  /** A buffer that grew step by step would hold up to two and a half times the snapshot. */
  private CopySnapshot snapshot(Copy copy) {
    int bytes = Math.toIntExact(copy.engine().bytes());
    buffer = buffer.array().length < bytes ? new WireWriter(bytes) : buffer;
    return copy.snapshot(buffer, level);
  }

  private void onSaved(Copy copy, GroupCheckpoint checkpoint, long storedBytes) {
    copies.rebase(copy, checkpoint, storedBytes);
    reclaimer.compactSoon();
    resumeAfter(BREATH_MILLIS);
  }

  private void saveNext() {
    Copy copy = due();
    if (copy == null) {
      return;
    }
    saving = true;
    long stored = storage.bodies().storedBytes();
    storage.save(
        snapshot(copy),
        plan.get().position(),
        checkpoint -> onSaved(copy, checkpoint, stored),
        () -> resumeAfter(RETRY_MILLIS));
  }

  private void resumeAfter(long millis) {
    loop.schedule(
        millis,
        () -> {
          saving = false;
          buffer = buffer.array().length > KEPT_BUFFER_BYTES ? new WireWriter() : buffer;
          gathering = false;
          review();
        });
  }

  private @Nullable Copy due() {
    List<Copy> running =
        copies.all().stream()
            .filter(copy -> copy.isRunning() && (copy.isExact() || storage.isFailing()))
            .filter(copy -> !copy.tooLargeToSave)
            .toList();
    if (copies.all().stream().noneMatch(Copy::isRunning)) {
      storage.forgetRefusedCheckpoint();
    }
    for (Copy copy : running) {
      if (copy.caughtUp && !copy.hasOwnCheckpoint) {
        return copy;
      }
    }
    for (Copy copy : copies.all()) {
      if (copy.isStranded() && !copy.isSavedHalf() && !copy.tooLargeToSave) {
        return copy;
      }
    }
    if (reclaimer.isBehind()) {
      return copies.aheadOfBasis().stream()
          .filter(copy -> copy.engine != null && !copy.tooLargeToSave)
          .min(Comparator.comparingLong(copy -> copy.storedAtBasis))
          .orElse(null);
    }
    if (storage.isFailing()) {
      return running.stream()
          .min(Comparator.comparingLong(copy -> copy.durablePosition))
          .orElse(null);
    }
    long stored = storage.bodies().storedBytes();
    return turns.next(running, plan.get(), loop.wallMillis(), stored, reclaimer.periodBytes());
  }
}
