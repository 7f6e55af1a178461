package org.nearwatch.changes.gateway;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.changes.protocol.Page;
import org.nearwatch.changes.protocol.PageQuestion;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.changes.protocol.Waits;

/**
 * How far one stream has come in one group. A lap goes once through the part's hashes. If the
 * stream takes a new aim midway, the lap goes on from where it is, so no work is lost.
 */
final class Lap {
  final int group;

  /** The matchers that have refused it at the present aim. */
  final List<QuestionLink> refusers = new ArrayList<>(0);

  /** The matcher that withheld a result from its last page. Another may know better. */
  @Nullable QuestionLink withholder;

  /**
   * The reader has every match that it asked for, up to here, that is still in a result, but for
   * the {@link #waits}.
   */
  private long known;

  /** The same, for the hashes that this lap has passed. */
  private long knownBelowCursor;

  /** What the last whole lap left out, and what this one has so far. */
  private Waits waits = Waits.NONE;

  private Waits waitsBelowCursor = Waits.NONE;
  private long cursor;

  Lap(int group, Part part, long known) {
    this.group = group;
    this.known = known;
    cursor = part.fromHash();
  }

  /** For a group that was merged from others. */
  static Lap joining(int group, Part part, List<Lap> parents) {
    Lap lap = new Lap(group, part, parents.stream().mapToLong(Lap::known).min().orElseThrow());
    lap.waits = parents.stream().map(Lap::waits).reduce(Waits.NONE, Waits::and);
    return lap;
  }

  /** For a child of a split, whose subscriptions keep their hashes. */
  Lap heir(int child, Part part) {
    Lap heir = new Lap(child, part, known);
    heir.knownBelowCursor = knownBelowCursor;
    heir.waits = waits;
    heir.waitsBelowCursor = waitsBelowCursor;
    heir.cursor = cursor;
    return heir;
  }

  long known() {
    return known;
  }

  Waits waits() {
    return waits;
  }

  /** The reader lacks no match up to here, even of the results that were left out. */
  long owedAfter() {
    return Math.min(known, waits.owedAfter());
  }

  boolean isUnderWay(Part part) {
    return cursor != part.fromHash();
  }

  PageQuestion next(Part part, long progress, long aim) {
    return new PageQuestion(
        group,
        Math.min(progress, owedAfter()),
        owedAfter(),
        known,
        aim,
        cursor,
        part.toHash(),
        waits.withheld());
  }

  void advance(Part part, Page page) {
    if (!isUnderWay(part)) {
      knownBelowCursor = page.position();
    }
    waitsBelowCursor = waitsBelowCursor.and(page.waits());
    cursor = page.nextHash();
    if (cursor == part.toHash()) {
      known = knownBelowCursor;
      waits = waitsBelowCursor;
      waitsBelowCursor = Waits.NONE;
      cursor = part.fromHash();
    }
  }
}
