package org.nearwatch.changes.protocol;

import static java.util.Comparator.reverseOrder;
import static java.util.stream.Collectors.toCollection;

import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.nearwatch.core.wire.Format;

/**
 * The messages between a gateway and a matcher. The matcher keeps no cursor for a stream: each
 * {@link PageQuestion} stands alone, and any copy of the group may answer the next. Which matcher
 * has which copy is known from delivery. A copy's <em>mark</em> is a recent position as of which it
 * knows its results, and at which other copies are likely to have stopped too.
 *
 * <pre>
 * to the matcher
 *   id {@link PageQuestion}
 *   AIMS     a list of the positions that unfinished rounds aim at, which replaces the last
 *
 * to the gateway
 *   MARKS    a list of its copies' marks, each once; it replaces the last, and is the sign of life
 *   PAGE     id {@link Page}
 *   COLD_PAGE  the same, if its records had to be read from files
 *   REFUSAL  id                 the copy does not know its results as of that position
 * </pre>
 */
public final class ChangeProtocol {
  public static final Format SERVICE = new Format("nearwatch-changes", 4).raisedAt(4);

  /** Stands in place of a question's id. */
  public static final long AIMS = 0;

  /** A matcher holds only the newest so many, since each costs it a pass over its insertions. */
  private static final int MAX_AIMS = 64;

  /** The time between lists of marks. It adds half of itself to the age of a change. */
  public static final int MARKS_MILLIS = 100;

  /** The first byte of a message to the gateway. */
  public enum Reply {
    MARKS,
    PAGE,
    COLD_PAGE,
    REFUSAL
  }

  private ChangeProtocol() {}

  /** Those of the aims that a matcher would hold. */
  public static SortedSet<Long> newest(Stream<Long> aims) {
    return aims.distinct()
        .sorted(reverseOrder())
        .limit(MAX_AIMS)
        .collect(toCollection(TreeSet::new));
  }
}
