package org.nearwatch.store.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.nearwatch.core.plan.Extent;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.storage.Pins;
import org.nearwatch.storage.Stored;

/**
 * Finds the subscribes in an extent. Their keys are in the order of lane, latitude and longitude,
 * so it goes along one strip of latitude in each run's table, and reads only the records that have
 * the right longitude.
 */
final class PinScan {
  /** Each coordinate keeps so many bits, which makes cells of about 6 m. */
  private static final int CELL_BITS = 23;

  /** A page takes a few milliseconds at either end. */
  private static final int PAGE_DOCS = 1024;

  private record Hit(long key, long position, Run run, int doc) {}

  private PinScan() {}

  static long keyOf(SubscriptionKey key) {
    return keyOf(key.lane(), key.latE7(), key.lonE7());
  }

  private static long keyOf(long lane, long latE7, long lonE7) {
    return (lane << (2 * CELL_BITS)) | (cell(latE7) << CELL_BITS) | cell(lonE7);
  }

  private static long cell(long degreesE7) {
    return (degreesE7 - Integer.MIN_VALUE) >> (Integer.SIZE - CELL_BITS);
  }

  static Pins page(List<Run> runs, Extent extent, Pins.Cursor after, int pageBytes)
      throws IOException {
    List<Hit> hits = new ArrayList<>();
    for (Run run : runs) {
      hits.addAll(firstHits(run, extent, after));
    }
    hits.sort(Comparator.comparingLong(Hit::key).thenComparingLong(Hit::position));
    List<Stored> page = new ArrayList<>();
    int bytes = 0;
    for (Hit hit : hits) {
      page.add(new Stored(hit.position(), hit.run().record(hit.doc())));
      bytes += page.getLast().record().length;
      Renewals.Found revision = new Renewals(runs).of(hit.position());
      if (revision != null) {
        page.add(new Stored(revision.position(), revision.run().record(revision.doc())));
        bytes += page.getLast().record().length;
      }
      if (page.size() >= PAGE_DOCS || bytes >= pageBytes) {
        return new Pins(page, new Pins.Cursor(hit.key(), hit.position()));
      }
    }
    return new Pins(page, null);
  }

  private static List<Hit> firstHits(Run run, Extent extent, Pins.Cursor after) throws IOException {
    long first = keyOf(extent.lane(), extent.latE7().least(), extent.lonE7().least());
    long last = keyOf(extent.lane(), extent.latE7().most(), extent.lonE7().most());
    var cells = new Extent.Range(cell(extent.lonE7().least()), cell(extent.lonE7().most()));
    Pins.Cursor from = after.key() < first ? new Pins.Cursor(first, 0) : after;
    List<Hit> hits = new ArrayList<>();
    run.visit(
        Key.PIN,
        from.key(),
        from.position(),
        last,
        (key, doc) -> {
          if (cells.has(key & ((1L << CELL_BITS) - 1)) && run.states.isLive(doc)) {
            long position = run.position(doc);
            if (extent.positions().has(position)) {
              hits.add(new Hit(key, position, run, doc));
            }
          }
          return hits.size() < PAGE_DOCS;
        });
    return hits;
  }
}
