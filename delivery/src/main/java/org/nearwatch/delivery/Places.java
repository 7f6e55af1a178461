package org.nearwatch.delivery;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import org.nearwatch.core.record.SubscriptionKey;

/**
 * Counts a gateway's watches by place, in cells of about 1.5 km. A surge is spread over many groups
 * so that no matcher sees it whole, but here it stands out from the densest city.
 */
final class Places {
  /** More watches than this in one cell are packed. */
  static final int PACKED = 256;

  private static final int CELL_BITS = 17;

  private final Long2IntOpenHashMap counts = new Long2IntOpenHashMap();

  void add(SubscriptionKey key) {
    counts.addTo(cell(key), 1);
  }

  void remove(SubscriptionKey key) {
    if (counts.addTo(cell(key), -1) == 1) {
      counts.remove(cell(key));
    }
  }

  boolean isPacked(SubscriptionKey key) {
    return counts.get(cell(key)) > PACKED;
  }

  private static long cell(SubscriptionKey key) {
    return (long) (key.latE7() >> CELL_BITS) << Integer.SIZE | key.lonE7() >>> CELL_BITS;
  }
}
