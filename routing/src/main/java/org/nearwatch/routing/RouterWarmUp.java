package org.nearwatch.routing;

import java.util.function.LongSupplier;
import org.nearwatch.core.geo.Box;
import org.nearwatch.engine.WarmUp;

/** The {@link WarmUp} of a router's vector code. */
public final class RouterWarmUp {
  private static final int ROUTES = 40;

  private RouterWarmUp() {}

  /** Blocks until the scans of a {@link BoxList} are compiled. */
  public static long run(LongSupplier nanos) {
    short[] list = someBoxes();
    int[] masks = new int[ROUTES];
    int[] hits = new int[ROUTES];
    return WarmUp.run(
        nanos,
        i -> (long) BoxList.scan(list, i, i, masks, hits) + BoxList.find(list, i % (2 * ROUTES)));
  }

  private static short[] someBoxes() {
    short[] list = BoxList.NONE;
    for (int route = 1; route <= ROUTES; route++) {
      list = BoxList.add(list, route, Box.of(10 * route, 15, 10 * route, 15));
    }
    return list;
  }
}
