package org.nearwatch.changes.protocol;

import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * What is owed for the results that some pages left out, because they were short and the store
 * could not tell what they were, or because they were {@link Withheld}.
 *
 * @param owedAfter the reader may lack their matches that entered after this position
 */
public record Waits(long owedAfter, Withheld withheld) {
  public static final Waits NONE = new Waits(Long.MAX_VALUE, Withheld.NONE);

  /** In place of the second number. */
  private static final long WITHHELD_FOLLOW = -1;

  /** For one subscription, whose matches the reader has up to a position. */
  public static Waits of(long subscription, long after) {
    return new Waits(Math.max(after, subscription - 1), Withheld.NONE);
  }

  public Waits and(Waits other) {
    return new Waits(Math.min(owedAfter, other.owedAfter), withheld.and(other.withheld));
  }

  public boolean areAny() {
    return !equals(NONE);
  }

  /** Of the second number, a reader heeds only {@link #WITHHELD_FOLLOW}. */
  void write(WireWriter out) {
    out.i64(owedAfter);
    if (withheld.areAny()) {
      withheld.write(out.i64(WITHHELD_FOLLOW));
    } else {
      out.i64(areAny() ? 0 : Long.MAX_VALUE);
    }
  }

  static Waits read(WireReader in) {
    return new Waits(in.i64(), in.i64() == WITHHELD_FOLLOW ? Withheld.read(in) : Withheld.NONE);
  }
}
