package org.nearwatch.bench.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.bench.report.Report.Op;
import org.nearwatch.bench.report.Report.Stored;
import org.nearwatch.workload.Lives;

/** The feed as the acknowledgements of all shares describe it. */
final class AckLedger {
  static final long NO_POST = -1;

  private final List<Stored> runs = new ArrayList<>();
  private final NavigableMap<Long, Stored> byPosition = new TreeMap<>();
  private final Map<Op, NavigableMap<Long, Stored>> byNumber = new EnumMap<>(Op.class);

  /** Leaves out each equal edit that was answered with the position of the post that it equals. */
  AckLedger(List<Stored> stored, Lives lives) {
    var equalEdits = new ArrayList<Stored>();
    for (Stored run : stored) {
      if (run.op() == Op.POST && lives.isEqualEdit(run.number())) {
        equalEdits.add(run);
      } else {
        add(run);
      }
    }
    for (Stored edit : equalEdits) {
      long there = postAt(edit.position());
      if (there == NO_POST || lives.versionOf(there) != lives.versionOf(edit.number())) {
        add(edit);
      }
    }
    runs.sort(Comparator.comparingLong(Stored::position));
  }

  private void add(Stored run) {
    runs.add(run);
    byPosition.put(run.position(), run);
    byNumber.computeIfAbsent(run.op(), _ -> new TreeMap<>()).put(run.number(), run);
  }

  /** Returns all runs in order of position. */
  List<Stored> runs() {
    return runs;
  }

  /** Returns the run that has a position, or null if no write was acknowledged there. */
  @Nullable Stored at(long position) {
    Stored run = floor(byPosition, position);
    return run != null && position < run.end() && (position - run.position()) % run.stride() == 0
        ? run
        : null;
  }

  /** Returns the run that has a write, or null if that took no position. */
  @Nullable Stored of(Op op, long number) {
    Stored run = floor(byNumber.get(op), number);
    return run != null && number < run.number() + run.count() ? run : null;
  }

  private static @Nullable Stored floor(@Nullable NavigableMap<Long, Stored> runs, long key) {
    Map.Entry<Long, Stored> entry = runs == null ? null : runs.floorEntry(key);
    return entry == null ? null : entry.getValue();
  }

  /** Returns the number of the post acknowledged at a position, or {@link #NO_POST}. */
  long postAt(long position) {
    Stored run = at(position);
    return run != null && run.op() == Op.POST ? run.numberAt(position) : NO_POST;
  }
}
