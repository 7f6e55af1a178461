package org.nearwatch.changes.matcher;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.changes.protocol.PageQuestion;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Step;
import org.nearwatch.delivery.server.CopyObserver;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Trail;

/**
 * A matcher's exact copies, each with its history while someone follows the changes. Between the
 * loop's tasks, each engine must stand at the position last given for it.
 */
final class Histories implements CopyObserver {
  /**
   * A child that is not running this long after its split or merge will not start where that left
   * it.
   */
  private static final long LEGACY_MILLIS = 10_000;

  private static final class Copy {
    final Engine engine;
    final StepMarks marks = new StepMarks();
    long position;

    /** While none is kept, it is empty and stands still. */
    CopyHistory history;

    Copy(Engine engine, CopyHistory history) {
      this.engine = engine;
      this.history = history;
      position = history.position();
    }
  }

  private record Legacy(CopyHistory history, long atMillis) {}

  private final Loop loop;
  private final long maxBytes;
  private final LongSupplier spareBytes;

  /** Each step looks up all of them, with cold caches, so it is no tree. */
  private final Int2ObjectMap<Copy> copies = new Int2ObjectLinkedOpenHashMap<>();

  /** By child: its parents' history, so that no split or merge interrupts a round. */
  private final SortedMap<Integer, Legacy> legacies = new TreeMap<>();

  /** By the parent of a merge that has retired first. */
  private final SortedMap<Integer, Legacy> halves = new TreeMap<>();

  /** For the step that is under way. A trail that is larger could not be kept anyway. */
  private final Trail.Room trails;

  private boolean kept;

  /** Since the histories were last made to fit. */
  private long addedBytes;

  Histories(Loop loop, long maxBytes, LongSupplier spareBytes) {
    this.spareBytes = spareBytes;
    this.loop = loop;
    this.maxBytes = maxBytes;
    trails = new Trail.Room(maxBytes);
  }

  @Override
  public void add(int group, Engine engine, long position) {
    Legacy legacy = legacies.remove(group);
    CopyHistory history =
        legacy != null && legacy.history.position() == position
            ? legacy.history
            : new CopyHistory(position);
    engine.keepTrail(kept ? trails : null);
    copies.put(group, new Copy(engine, history));
  }

  @Override
  public void advanced(int group, long tick, long position) {
    Copy copy = Objects.requireNonNull(copies.get(group));
    copy.marks.stepped(tick, position, loop.nowMillis());
    copy.position = position;
    if (!kept) {
      return;
    }
    Trail trail = copy.engine.takeTrail();
    if (trail == null) {
      copy.history = new CopyHistory(position);
      return;
    }
    copy.history.add(position, trail);
    addedBytes += CopyHistory.bytesOf(trail);
    if (addedBytes > maxBytes) {
      fit();
    }
  }

  void retires(int group, Step step) {
    Copy parent = copies.get(group);
    if (kept && parent != null && step instanceof Step.SplitGroup split) {
      for (int child : split.into().groups()) {
        CopyHistory history = parent.history.copy(key -> split.into().locate(key) == child);
        legacies.put(child, new Legacy(history, loop.nowMillis()));
      }
    } else if (kept && parent != null && step instanceof Step.MergeGroups merge) {
      Legacy other = halves.remove(merge.low() + merge.high() - group);
      if (other == null) {
        halves.put(group, new Legacy(parent.history, loop.nowMillis()));
      } else if (other.history.position() == parent.history.position()) {
        legacies.put(
            merge.merged(),
            new Legacy(CopyHistory.merge(other.history, parent.history), loop.nowMillis()));
      }
    }
  }

  @Override
  public void remove(int group) {
    Objects.requireNonNull(copies.remove(group)).engine.keepTrail(null);
  }

  /** Starts or stops keeping histories. */
  void keep(boolean on) {
    if (kept != on) {
      kept = on;
      legacies.clear();
      halves.clear();
      for (Copy copy : copies.values()) {
        copy.engine.keepTrail(on ? trails : null);
        copy.history = new CopyHistory(copy.position);
      }
    }
  }

  /** Holds the aims of the rounds that are under way, and drops what is old or does not fit. */
  void trim(Set<Long> aims) {
    for (var each : List.of(legacies, halves)) {
      each.values().removeIf(legacy -> loop.nowMillis() - legacy.atMillis > LEGACY_MILLIS);
    }
    if (kept) {
      copies.values().forEach(copy -> copy.history.hold(aims));
      fit();
    }
  }

  /**
   * Forgets the oldest steps of all copies alike, until the rest fit. What leads back to the aims
   * may take half of the room and the heap that is spare, and the oldest aim goes first.
   */
  private void fit() {
    addedBytes = 0;
    List<CopyHistory> all = copies.values().stream().map(copy -> copy.history).toList();
    long spare = bytes() > maxBytes ? Math.max(0, spareBytes.getAsLong()) : 0;
    while (bytes() - Math.min(spare, heldBytes(all)) > maxBytes) {
      if (heldBytes(all) > maxBytes / 2 + spare) {
        long aim = all.stream().mapToLong(CopyHistory::oldestAim).min().orElseThrow();
        all.forEach(history -> history.release(aim));
      } else {
        long oldest = all.stream().mapToLong(CopyHistory::oldest).min().orElseThrow();
        long newest = all.stream().mapToLong(CopyHistory::position).max().orElseThrow();
        // A sixteenth at a time takes few turns, and gives up little that would have fitted.
        all.forEach(history -> history.forgetThrough(oldest + (newest - oldest) / 16));
      }
    }
  }

  private static long heldBytes(List<CopyHistory> all) {
    return all.stream().mapToLong(CopyHistory::heldBytes).sum();
  }

  long bytes() {
    return copies.values().stream().mapToLong(copy -> copy.history.bytes()).sum();
  }

  long highest() {
    return copies.values().stream().mapToLong(copy -> copy.position).max().orElse(0);
  }

  List<Long> marks() {
    return copies.values().stream()
        .map(copy -> copy.marks.best(copy.position, loop.nowMillis()))
        .distinct()
        .toList();
  }

  /** Null if the group is not here, or its results as of that position are not known. */
  PageSearch.@Nullable Found search(
      PageQuestion question, int matches, PageSearch.Recalling recalling) {
    Copy copy = copies.get(question.group());
    return copy == null || !copy.history.knows(question.at())
        ? null
        : PageSearch.run(copy.engine, copy.history, question, matches, recalling);
  }
}
