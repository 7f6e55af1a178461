package org.nearwatch.engine;

/**
 * A stand-in for a circle on the globe: a ball in space, in twelve bytes.
 *
 * <p>The centre is a unit vector scaled to three ints, 6 mm to the step. The low byte of z gives
 * way to a <em>code</em> for the radius: a tiny float with eight steps to each doubling. In space
 * the poles and the date line need no cases. Every rounding here goes outward, so a ball holds all
 * that its circle does, and at least 1.5 m more. {@link Leaves} keep the code with a coarser
 * centre.
 */
final class Balls {
  /** Just short of 2^30, so that the difference of two coordinates fits an int. */
  private static final double SCALE = (1 << 30) - 1024;

  /** Covers the borrowed byte of z (255) and the rounding of a centre and of a point (2). */
  private static final float SLACK = 258;

  /** Covers the relative error of a distance worked out in floats, which is under 4e-7. */
  private static final float STRETCH = 1.000002f;

  static final int CODE_MASK = 0xff;
  static final int CODE_SHIFT = 20;

  /** The bits of the float 256, the radius of code 0. */
  static final int CODE_BIAS = (127 + 8) << 23;

  /** The code of radius 2^32, which holds the globe wherever the centre lies. */
  static final int EVERYWHERE = 24 * 8;

  private Balls() {}

  /** Scales one part of a unit vector. */
  static int coordinate(double part) {
    return (int) Math.rint(part * SCALE);
  }

  /** Brings a rounded coordinate back into range, which is also nearer to the true one. */
  static int clamp(int coordinate) {
    return Math.clamp(coordinate, (int) -SCALE, (int) SCALE);
  }

  /** The code for the circle of all points whose rank is at most {@code bound}. */
  static int codeOfBound(double bound) {
    return codeOfRadius((float) radiusOfBound(bound));
  }

  static double radiusOfBound(double bound) {
    return Math.sqrt(bound) * SCALE;
  }

  /** A rank that no point exceeds which is within this radius of a rounded centre. */
  static double bound(double radius) {
    return (radius + SLACK) / SCALE * ((radius + SLACK) / SCALE);
  }

  /** The least code whose radius safely exceeds the given one, which may be infinite. */
  static int codeOfRadius(float radius) {
    int bits = Float.floatToRawIntBits((radius + SLACK) * STRETCH);
    return Math.min(EVERYWHERE, (bits - CODE_BIAS + (1 << CODE_SHIFT) - 1) >> CODE_SHIFT);
  }

  /** The radius of the ball with this z, or with this bare code. */
  static float radius(int z) {
    return Float.intBitsToFloat(((z & CODE_MASK) << CODE_SHIFT) + CODE_BIAS);
  }

  static int code(int z) {
    return z & CODE_MASK;
  }

  static int withCode(int z, int code) {
    return (z & ~CODE_MASK) | code;
  }

  /** The index of the widest ball in a column of ints with codes. */
  static int widest(int[] memory, int column, int count) {
    long best = 0;
    for (int i = 0; i < count; i++) {
      best = Math.max(best, (long) code(memory[column + i]) << Integer.SIZE | i);
    }
    return (int) best;
  }
}
