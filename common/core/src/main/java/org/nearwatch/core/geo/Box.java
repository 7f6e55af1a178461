package org.nearwatch.core.geo;

/**
 * A range of latitude and longitude, packed in a long. Every operation rounds outward.
 *
 * <pre>
 *   bits 0-15 south   16-31 height   32-47 west   48-63 width
 * </pre>
 *
 * <p>The edges count cells: 65,535 rows of about 300 m from the south pole, and 65,536 columns that
 * wrap at the date line. A cell is inside when {@code (row - south) <= height} and {@code (column -
 * west) <= width} in unsigned 16-bit arithmetic, which suits vector code. No location lies in the
 * row 65,535, so {@link #EMPTY} needs no special case there.
 *
 * <p>No box that is worked out here is a {@link Disc}.
 */
public final class Box {
  private static final int MASK = 0xffff;
  private static final int TOP_ROW = MASK - 1;

  /** Covers the rounding of the trigonometry, so that a box never cuts off part of its circle. */
  private static final double MARGIN_RADIANS = 1e-7;

  public static final long EMPTY = of(MASK, 0, 0, 0);
  public static final long EVERYWHERE = of(0, TOP_ROW, 0, MASK);

  private Box() {}

  public static long of(int south, int height, int west, int width) {
    return south | (long) height << 16 | (long) west << 32 | (long) width << 48;
  }

  public static int south(long box) {
    return (int) box & MASK;
  }

  public static int height(long box) {
    return (int) (box >>> 16) & MASK;
  }

  public static int west(long box) {
    return (int) (box >>> 32) & MASK;
  }

  public static int width(long box) {
    return (int) (box >>> 48);
  }

  public static int row(long latE7) {
    long fromPole = Math.clamp(latE7 + Sphere.MAX_LAT_E7, 0, 2 * Sphere.MAX_LAT_E7);
    return (int) (fromPole * TOP_ROW / (2L * Sphere.MAX_LAT_E7));
  }

  public static int column(long lonE7) {
    return (int) unwrappedColumn(lonE7) & MASK;
  }

  private static long unwrappedColumn(long lonE7) {
    return Math.floorDiv((lonE7 + Sphere.MAX_LON_E7) << 16, 2L * Sphere.MAX_LON_E7);
  }

  public static boolean containsCell(long box, int row, int column) {
    return ((row - south(box)) & MASK) <= height(box)
        && ((column - west(box)) & MASK) <= width(box);
  }

  public static boolean contains(long box, int latE7, int lonE7) {
    return containsCell(box, row(latE7), column(lonE7));
  }

  /** A box round every location whose rank from the centre is at most {@code rank}. */
  public static long ofCircle(int latE7, int lonE7, double rank) {
    if (!(rank < 3.9)) {
      return EVERYWHERE;
    }
    double angle = Sphere.radians(rank) + MARGIN_RADIANS;
    long reach = (long) (angle / Sphere.RADIANS_PER_E7) + 1;
    int south = row(latE7 - reach);
    int height = row(latE7 + reach) - south;
    double sine = Math.sin(angle) / Math.cos(latE7 * Sphere.RADIANS_PER_E7);
    if (Math.abs(latE7) + reach >= Sphere.MAX_LAT_E7 || sine > 0.999) {
      return of(south, height, 0, MASK);
    }
    long sideways = (long) ((StrictMath.asin(sine) + MARGIN_RADIANS) / Sphere.RADIANS_PER_E7) + 1;
    return ofRange(latE7 - reach, latE7 + reach, lonE7 - sideways, lonE7 + sideways);
  }

  /** The east is no less than the west, so either may lie past the date line. */
  static long ofRange(long southE7, long northE7, long westE7, long eastE7) {
    int south = row(southE7);
    long west = unwrappedColumn(westE7);
    int width = (int) Math.min(MASK, unwrappedColumn(eastE7) - west);
    return Disc.plain(of(south, row(northE7) - south, (int) west & MASK, width));
  }

  /** The smallest box round both. Only with an empty one does a {@link Disc} stay one. */
  public static long union(long a, long b) {
    if (a == EMPTY || b == EMPTY) {
      return a == EMPTY ? b : a;
    }
    int south = Math.min(south(a), south(b));
    int height = Math.max(south(a) + height(a), south(b) + height(b)) - south;
    int fromA = Math.max(width(a), ((west(b) - west(a)) & MASK) + width(b));
    int fromB = Math.max(width(b), ((west(a) - west(b)) & MASK) + width(a));
    if (Math.min(fromA, fromB) >= MASK) {
      return of(south, height, 0, MASK);
    }
    return Disc.plain(
        fromA <= fromB ? of(south, height, west(a), fromA) : of(south, height, west(b), fromB));
  }

  /** Whether it spans all longitudes. */
  public static boolean goesRound(long box) {
    return width(box) == MASK;
  }

  public static double southRadians(long box) {
    return Math.PI * south(box) / TOP_ROW - Math.PI / 2;
  }

  public static double northRadians(long box) {
    return Math.PI * Math.min(TOP_ROW, south(box) + height(box) + 1) / TOP_ROW - Math.PI / 2;
  }

  public static double westRadians(long box) {
    return 2 * Math.PI * west(box) / (MASK + 1) - Math.PI;
  }

  /** Past π if the box crosses the date line. */
  public static double eastRadians(long box) {
    return westRadians(box) + 2 * Math.PI * (width(box) + 1) / (MASK + 1);
  }

  /** The number of cells inside. */
  public static long cells(long box) {
    return box == EMPTY ? 0 : (height(box) + 1L) * (width(box) + 1L);
  }
}
