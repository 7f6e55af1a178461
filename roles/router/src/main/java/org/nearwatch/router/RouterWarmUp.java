package org.nearwatch.router;

import org.nearwatch.core.geo.Box;
import org.nearwatch.engine.WarmUp;

/** The {@link WarmUp} of a router's vector code. */
public final class RouterWarmUp {
  /** More than one vector's worth, so that each loop goes round. */
  private static final int SLOTS = 40;

  private RouterWarmUp() {}

  /** Blocks until the scans of lists and rolls are compiled. */
  public static long run(WarmUp.Runner runner) {
    short[] list = someBoxes();
    int[] masks = new int[SLOTS];
    int[] hits = new int[SLOTS];
    Homes homes = new Homes();
    homes.vacate(SLOTS);
    byte[] rings = new byte[homes.limit()];
    byte[] roll = BoxRoll.of(SLOTS);
    return WarmUp.run(
        runner,
        i -> {
          homes.rings(i, i, 0, rings);
          return BoxRoll.mask(roll, rings, 0)
              + BoxList.scan(list, i, i, masks, hits, 0)
              + BoxList.find(list, i % (2 * SLOTS));
        });
  }

  private static short[] someBoxes() {
    short[] list = BoxList.NONE;
    for (int slot = 1; slot <= SLOTS; slot++) {
      list = BoxList.add(list, slot, Box.of(10 * slot, 15, 10 * slot, 15));
    }
    return list;
  }
}
