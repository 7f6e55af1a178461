package org.nearwatch.core.geo;

/**
 * A {@link Box} that stands for the ellipse inside it. That holds one wide circle in a fifth less
 * area. Whoever takes it for a plain box only lets more through.
 *
 * <p>A box has no bit to spare. So a tall one is a disc if its width is even, and {@link Box} makes
 * every other tall one odd.
 */
public final class Disc {
  /** About 10 km. In a smaller one, the rounding to cells would undo the gain. */
  public static final int LEAST_HEIGHT = 32;

  /** Nearer a pole a circle is too unlike an ellipse. */
  private static final double MOST_LATITUDE = Math.toRadians(80);

  private static final double MARGIN_RADIANS = 1e-7;
  private static final double ROWS_A_RADIAN = Box.row(Sphere.MAX_LAT_E7) / Math.PI;
  private static final double COLUMNS_A_RADIAN = 0x10000 / (2 * Math.PI);

  private Disc() {}

  public static boolean is(long box) {
    return Box.height(box) >= LEAST_HEIGHT && (Box.width(box) & 1) == 0;
  }

  /** The same range, or a column more, with its corners. */
  public static long plain(long box) {
    return is(box) ? box | 1L << 48 : box;
  }

  /**
   * A disc round every location whose rank from the centre is at most {@code rank}, or {@link
   * Box#EVERYWHERE} if there is none.
   */
  public static long ofCircle(int latE7, int lonE7, double rank) {
    /*
     * Inside a circle of angle a, hav(dLat) + cos(lat) cos(otherLat) hav(dLon) <= hav(a). Take the
     * least cos(otherLat), and let b be the dLon that is then left for dLat = 0. Since hav(x) / x²
     * falls with x, (dLat / a)² + (dLon / b)² <= 1.
     */
    double angle = Sphere.radians(rank) + MARGIN_RADIANS;
    double lat = Math.abs(latE7 * Sphere.RADIANS_PER_E7);
    if (!(lat + angle < MOST_LATITUDE)) {
      return Box.EVERYWHERE;
    }
    double sine =
        StrictMath.sin(angle / 2) / Math.sqrt(StrictMath.cos(lat) * StrictMath.cos(lat + angle));
    if (sine > 0.7) {
      return Box.EVERYWHERE;
    }
    int rows = Math.max(LEAST_HEIGHT / 2, (int) Math.ceil(angle * ROWS_A_RADIAN));
    int columns = (int) Math.ceil((2 * StrictMath.asin(sine) + MARGIN_RADIANS) * COLUMNS_A_RADIAN);
    return Box.of(
        Box.row(latE7) - rows, 2 * rows, (Box.column(lonE7) - columns) & 0xffff, 2 * columns);
  }

  /** Whether a cell that is inside the box lies in a corner which a disc leaves out. */
  public static boolean cutsOff(long box, int row, int column) {
    if (!is(box)) {
      return false;
    }
    long rows = Box.height(box) >> 1;
    long columns = Box.width(box) >> 1;
    // The centre and the location may each lie anywhere in their cells.
    long down = Math.max(0, Math.abs(((row - Box.south(box)) & 0xffff) - rows) - 1) * columns;
    long across = Math.max(0, Math.abs(((column - Box.west(box)) & 0xffff) - columns) - 1) * rows;
    return down * down + across * across > rows * columns * rows * columns;
  }

  /** For a disc or a plain box. */
  public static boolean contains(long box, int latE7, int lonE7) {
    return containsCell(box, Box.row(latE7), Box.column(lonE7));
  }

  public static boolean containsCell(long box, int row, int column) {
    return Box.containsCell(box, row, column) && !cutsOff(box, row, column);
  }

  /** About how many cells a disc or a plain box lets through. */
  public static double cells(long box) {
    return is(box)
        ? Math.PI / 4 * (Box.height(box) + 3.0) * (Box.width(box) + 3.0)
        : (double) Box.cells(box);
  }
}
