package org.nearwatch.importer;

import static org.nearwatch.importer.LoadPlan.FEW;

import java.util.BitSet;
import java.util.Set;

/**
 * Tells an earlier export's last rows that were sold from those that a cut has taken, as far as
 * that can be told. See journal/bug-table-loses-last-rows.md.
 */
final class LastRows {
  /** What an export's end does from one load to the next. Ledgers store names. */
  enum Habit {
    UNKNOWN,
    /** New rows come there. A cut takes all those before it takes an old one. */
    GROWS,
    /** New rows come elsewhere, and the last leave no sooner than others. */
    STAYS,
    /** Rows have left there together, as the oldest do. */
    SHEDS
  }

  /** Where the newest rows come first, about as many leave at the end as have come at the top. */
  private static final int LEAVING_FOR_EACH_NEW = 3;

  /** Of a night on which sales alone take more last rows: one in 27 years. */
  private static final double CHANCE = 1e-4;

  /** How many of them would be withdrawn. */
  final long count;

  private final EarlierExport before;
  private final long added;
  private final long newAtTop;
  private final long newAtEnd;

  /** {@code listings} is how many of today's ids there are, through the last with a location. */
  LastRows(EarlierExport before, Export today, int listings, Set<String> withdrawn) {
    this.before = before;
    BitSet shared = before.shared;
    count = before.tail().stream().filter(one -> withdrawn.contains(one.id())).count();
    added = (long) today.size() - shared.cardinality();
    newAtTop = shared.isEmpty() ? 0 : shared.nextSetBit(0);
    newAtEnd = Math.max(0, listings - shared.length());
  }

  /** How many of them may well be gone. */
  long usual() {
    if (!before.hasTodaysOrder()) {
      return FEW + LEAVING_FOR_EACH_NEW * added;
    } else if (before.habit == Habit.GROWS && newAtEnd == 0) {
      return 0;
    }
    long usual = FEW + LEAVING_FOR_EACH_NEW * (newAtTop + newAtEnd);
    return before.habit == Habit.STAYS ? Math.min(usual, byChance()) : usual;
  }

  /** The longest run that would be sold, if these sold as the other rows did. */
  private long byChance() {
    double others = before.gone.size() - before.tail().size() + 1;
    double share = others / (others + before.shared.cardinality() + 1);
    return Math.max(1, (long) (Math.log(CHANCE) / Math.log(share)));
  }

  /** What the next export is judged by, if today's is loaded. */
  Habit habit() {
    if (before.habit == Habit.SHEDS || (added == 0 && before.gone.isEmpty())) {
      return before.habit;
    } else if (!before.hasTodaysOrder() || before.shared.isEmpty()) {
      return Habit.UNKNOWN;
    } else if (newAtEnd > FEW) {
      return Habit.GROWS;
    } else if (count > byChance()) {
      return Habit.SHEDS;
    }
    return added - newAtEnd > FEW ? Habit.STAYS : Habit.UNKNOWN;
  }
}
