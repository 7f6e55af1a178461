package org.nearwatch.gateway;

import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.FormatLevel;

/**
 * Whether the cluster keeps its live posts, and at which format level, as far as a gateway knows.
 */
public record Keeping(Store store, int level) {
  private static final int NEWEST = FormatLevel.ofThisRelease().newest();

  public static final Keeping NO_STORE = new Keeping(Store.ABSENT, NEWEST);
  public static final Keeping STORE = new Keeping(Store.PRESENT, NEWEST);
  static final Keeping UNDECIDED = new Keeping(Store.UNDECIDED, FormatLevel.FIRST);

  /** The first plan decides. */
  public enum Store {
    UNDECIDED,
    ABSENT,
    PRESENT
  }

  /** Whether a finalize may still raise the level. */
  public boolean mayRise() {
    return level < NEWEST;
  }

  public boolean hasStore() {
    return store == Store.PRESENT;
  }

  /**
   * Like {@link #requireStore}, and it also throws until the cluster has come to {@link
   * Records#SEARCH_LEVEL}.
   */
  public void requireSearches(String asked) {
    requireStore(asked);
    requireSearchLevel(asked);
  }

  /** The same, for what needs no store. */
  public void requireSearchLevel(String asked) {
    if (store == Store.UNDECIDED) {
      requireStore(asked);
    } else if (level < Records.SEARCH_LEVEL) {
      String detail =
          asked
              + " needs format level "
              + Records.SEARCH_LEVEL
              + ": upgrade every node, and run `nearwatch finalize`";
      throw new Problem(409, detail).marked("unfinalized");
    }
  }

  /** Throws a {@link Problem} that names what was asked for, unless there is a store. */
  public void requireStore(String asked) {
    if (store == Store.ABSENT) {
      throw new Problem(409, asked + " needs a store, and this cluster has no store nodes");
    }
    requirePlan();
  }

  /** Throws a {@link Problem} until the first plan has said by which rules a write is read. */
  public void requirePlan() {
    if (store == Store.UNDECIDED) {
      throw noPlan();
    }
  }

  static Problem noPlan() {
    return Problem.unavailable("the cluster has no plan yet; nothing was stored");
  }
}
