package org.nearwatch.changes.matcher;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.engine.Trail;

/**
 * The trails of one copy's latest steps, with none left out. Of older steps it keeps what leads
 * back to the aims that it holds. That is at most the results as of each, however long a round is,
 * and what several aims need is kept once.
 */
final class CopyHistory {
  /** A page reads all the entries that are newer than its question, at about a nanosecond each. */
  private static final long MAX_BYTES = 16 << 20;

  /** Roughly the heap that a step's own objects take. */
  private static final int STEP_BYTES = 96;

  /** Roughly the heap that the key of a departed subscription takes. */
  private static final int KEY_BYTES = 40;

  /**
   * A step that changed something. It took the copy from {@code start} to {@code end}.
   *
   * @param pastTags the tag of each of the trail's pasts, since a page looks at all and wants few
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Step(long start, long end, Trail trail, long[] pastTags) {
    Step(long start, long end, Trail trail) {
      this(
          start,
          end,
          trail,
          trail.pasts().stream().mapToLong(past -> Trail.tag(past.subscription())).toArray());
    }

    long bytes() {
      return STEP_BYTES + bytesOf(trail);
    }

    boolean isEmpty() {
      return trail.entries().length == 0 && trail.pasts().isEmpty() && trail.departed().isEmpty();
    }

    Step withDeparted(Predicate<SubscriptionKey> isKept) {
      List<SubscriptionKey> departed = trail.departed().stream().filter(isKept).toList();
      return new Step(start, end, new Trail(trail.entries(), departed, trail.pasts()), pastTags);
    }

    /** Only what it took out of the results as they were at an earlier position. */
    Step takenFrom(long at) {
      LongArrayList taken = new LongArrayList();
      long[] entries = trail.entries();
      for (int i = 0; i < entries.length; i += 2) {
        if (entries[i + 1] != 0 && entries[i + 1] <= at) {
          taken.addElements(taken.size(), entries, i, 2);
        }
      }
      List<Trail.Past> pasts = trail.pasts().stream().filter(past -> heldAt(past, at)).toList();
      return new Step(start, end, new Trail(taken.toLongArray(), trail.departed(), pasts))
          .withDeparted(key -> key.position() <= at);
    }

    private static boolean heldAt(Trail.Past past, long at) {
      return past.subscription() <= at
          && switch (past) {
            case Trail.Stay stay -> stay.match().entered() <= at;
            case Trail.Standing standing -> standing.lostAt() <= at;
            case Trail.Departure _ -> true;
          };
    }
  }

  /** Roughly the heap that it takes to keep a trail. */
  static long bytesOf(Trail trail) {
    return (long) Long.BYTES * trail.entries().length
        + (long) KEY_BYTES * trail.departed().size()
        + trail.pasts().stream().mapToLong(past -> past.bytes() + Long.BYTES).sum();
  }

  /** What is left of a forgotten step: enough to undo it for this aim, and for all earlier ones. */
  private record Remnant(long aim, Step step) {}

  private final ArrayDeque<Step> steps = new ArrayDeque<>();
  private final NavigableSet<Long> aims = new TreeSet<>();

  /** Oldest first. */
  private final List<Remnant> remnants = new ArrayList<>();

  private long heldBytes;
  private long began;
  private long since;

  /** The steps up to here are those of a parent, which its other children have too. */
  private long sharedThrough;

  private long position;
  private long bytes;

  CopyHistory(long position) {
    began = position;
    since = position;
    this.position = position;
  }

  /** For a child of a split. The entries of other children's subscriptions do no harm. */
  CopyHistory copy(Predicate<SubscriptionKey> isOwn) {
    CopyHistory copy = new CopyHistory(position);
    for (Step step : steps) {
      copy.steps.add(step.withDeparted(isOwn));
      copy.bytes += copy.steps.getLast().bytes();
    }
    copy.aims.addAll(aims);
    remnants.forEach(each -> copy.keep(each.aim, each.step.withDeparted(isOwn)));
    copy.began = began;
    copy.since = since;
    copy.sharedThrough = position;
    return copy;
  }

  /** For the child of a merge. The two stand at one position, and are of no more use. */
  static CopyHistory merge(CopyHistory one, CopyHistory other) {

    CopyHistory merged = new CopyHistory(one.position);
    // A step that both have would be undone twice.
    long shared = Math.min(one.sharedThrough, other.sharedThrough);
    merged.sharedThrough = Math.max(one.sharedThrough, other.sharedThrough);
    merged.began = Math.max(one.began, other.began);
    merged.since = Math.max(shared, Math.max(one.since, other.since));
    merged.aims.addAll(one.aims.tailSet(shared));
    merged.aims.retainAll(other.aims);
    for (CopyHistory half : List.of(one, other)) {
      half.hold(merged.aims);
      half.forgetThrough(merged.since);
      half.remnants.forEach(each -> merged.keep(each.aim, each.step));
      merged.bytes += half.bytes;
    }
    merged.remnants.sort(Comparator.comparingLong(each -> each.step.end()));
    Stream.concat(one.steps.stream(), other.steps.stream())
        .sorted(Comparator.comparingLong(Step::end))
        .forEach(merged.steps::add);
    return merged;
  }

  /**
   * From here on the copy has been exact, and so has had the same waits as any other. Before, it
   * may have been spared some by a summary from the future.
   */
  long began() {
    return began;
  }

  long since() {
    return since;
  }

  long position() {
    return position;
  }

  long bytes() {
    return bytes + heldBytes;
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Goes on knowing those of the aims that it knows now, and lets go of all others. */
  void hold(Set<Long> wanted) {
    aims.addAll(wanted.stream().filter(this::knows).toList());
    if (aims.retainAll(wanted)) {
      thinRemnants();
    }
  }

  void release(long aim) {
    if (aims.remove(aim)) {
      thinRemnants();
    }
  }

  private void thinRemnants() {
    List<Remnant> before = List.copyOf(remnants);
    remnants.clear();
    heldBytes = 0;
    for (Remnant each : before) {
      if (aims.contains(each.aim)) {
        keep(each.aim, each.step);
      } else {
        keepForAims(each.step);
      }
    }
  }

  private void keepForAims(Step step) {
    Long aim = aims.lower(step.end());
    if (aim != null) {
      keep(aim, step.takenFrom(aim));
    }
  }

  private void keep(long aim, Step rest) {
    if (!rest.isEmpty()) {
      remnants.add(new Remnant(aim, rest));
      heldBytes += rest.bytes();
    }
  }

  /** The oldest aim that it holds, or the greatest long. */
  long oldestAim() {
    return aims.isEmpty() ? Long.MAX_VALUE : aims.first();
  }

  void add(long end, Trail trail) {
    if (trail.entries().length > 0) {
      steps.add(new Step(position, end, trail));
      bytes += steps.getLast().bytes();
    }
    position = end;
    while (bytes > MAX_BYTES) {
      forgetThrough(steps.getFirst().end());
    }
  }

  /** Drops the steps that end at or before a position. */
  void forgetThrough(long horizon) {
    while (!steps.isEmpty() && steps.getFirst().end() <= horizon) {
      Step step = steps.removeFirst();
      since = step.end();
      bytes -= step.bytes();
      keepForAims(step);
    }
  }

  /** Where its oldest step ends, or the greatest long. */
  long oldest() {
    return steps.isEmpty() ? Long.MAX_VALUE : steps.getFirst().end();
  }

  /** The steps that end after a position, latest first. */
  List<Step> after(long from) {
    List<Step> later = new ArrayList<>();
    for (Step step : steps.reversed()) {
      if (step.end() <= from) {
        break;
      }
      later.add(step);
    }
    return later;
  }

  /** The steps to undo for the results as of a position that it knows, latest first. */
  List<Step> backTo(long at) {
    List<Step> later = after(at);
    for (Remnant each : remnants.reversed()) {
      if (each.step.end() <= at) {
        break;
      }
      later.add(each.step);
    }
    return later;
  }

  /** An engine takes a step's posts in any order, so a position inside one cannot be had. */
  boolean knows(long at) {
    if (aims.contains(at)) {
      return true;
    }
    if (at < since || at > position) {
      return false;
    }
    return after(at).stream().allMatch(step -> step.start() >= at);
  }
}
