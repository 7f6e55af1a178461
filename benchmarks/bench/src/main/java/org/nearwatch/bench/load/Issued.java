package org.nearwatch.bench.load;

import java.util.ArrayList;
import java.util.List;
import org.nearwatch.bench.report.Report.Checked;
import org.nearwatch.bench.report.Report.Shown;

/**
 * A subscription whose id is still needed, to watch, read or drop it. The ids of the others are
 * forgotten as they arrive. Fields that are not final or volatile belong to the driver.
 */
final class Issued {
  final long number;
  final String id;
  final long position;
  final int dueMillis;
  final boolean checked;
  final List<Shown> reads;

  volatile boolean dropSent;
  volatile boolean hadFirstResult;
  long droppedAt = Long.MAX_VALUE;

  /** When a watch of it was due, if it was unwatched until then, or else 0. */
  volatile int lateWatchMillis;

  long watchedThrough = Long.MAX_VALUE;

  Issued(long number, String id, long position, int dueMillis, boolean checked) {
    this.number = number;
    this.id = id;
    this.position = position;
    this.dueMillis = dueMillis;
    this.checked = checked;
    reads = checked ? new ArrayList<>() : List.of();
  }

  Checked toChecked() {
    return new Checked(
        number, position, droppedAt, lateWatchMillis, watchedThrough, List.copyOf(reads));
  }
}
