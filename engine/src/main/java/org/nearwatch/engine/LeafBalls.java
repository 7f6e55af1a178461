package org.nearwatch.engine;

import static org.nearwatch.engine.Runs.TARGET;
import static org.nearwatch.engine.Runs.X;
import static org.nearwatch.engine.Runs.Y;
import static org.nearwatch.engine.Runs.Z;

import org.nearwatch.core.wire.Bytes;

/**
 * Keeps each of a directory's balls round all the balls of its leaf. Any centre is correct, since
 * the radius is always measured from the centre as stored; a good one spares visits.
 */
record LeafBalls(Runs runs, Scan scan) {
  /** The centre is chosen anew whenever the code passes a multiple of this: half the area. */
  private static final int CODES_PER_CENTRE = Integer.getInteger("cpc", 4);

  private static final int CENTRE_STEPS = 3;

  /** Widens a leaf's ball to hold one more. */
  void extend(int directory, int index, int x, int y, int z) {
    int own = runs.get(directory, Z, index);
    int dx = x - runs.get(directory, X, index);
    int dy = y - runs.get(directory, Y, index);
    int code = Balls.codeOfRadius(Balls.distance(dx, dy, z - own) + Balls.radius(z));
    runs.set(directory, Z, index, Balls.withCode(own, Math.max(code, Balls.code(own))));
  }

  /** Shrinks a leaf's ball, after one of its entries has shrunk or gone. */
  void refit(int directory, int index) {
    byte[] page = runs.arena.page(directory);
    int cell = Runs.columns(page, Arena.at(directory)) + 4 * index;
    int stride = Runs.stride(page, Arena.at(directory));
    int z = Bytes.getInt(page, cell + Z * stride);
    int leaf = Bytes.getInt(page, cell + TARGET * stride);
    int code = codeAbout(leaf, Bytes.getInt(page, cell), Bytes.getInt(page, cell + Y * stride), z);
    if (code / CODES_PER_CENTRE < Balls.code(z) / CODES_PER_CENTRE) {
      centre(directory, index);
    } else {
      Bytes.setInt(page, cell + Z * stride, Balls.withCode(z, code));
    }
  }

  /**
   * Gives a leaf nearly its smallest ball: starts from the widest entry, and a few times grows just
   * enough toward the one that sticks out most.
   */
  void centre(int directory, int index) {
    int leaf = runs.get(directory, TARGET, index);
    byte[] page = runs.arena.page(leaf);
    int columns = Runs.columns(page, Arena.at(leaf));
    int stride = Runs.stride(page, Arena.at(leaf));
    int count = Runs.count(page, Arena.at(leaf));
    int cell = columns + 4 * runs.widestEntry(leaf);
    int x = Bytes.getInt(page, cell);
    int y = Bytes.getInt(page, cell + Y * stride);
    int z = Bytes.getInt(page, cell + Z * stride);
    float radius = Balls.radius(z);
    for (int step = Balls.code(z) == Balls.EVERYWHERE ? 0 : CENTRE_STEPS; step > 0; step--) {
      long farthest = 0;
      for (int at = columns; at < columns + 4 * count; at += 4) {
        int entryZ = Bytes.getInt(page, at + Z * stride);
        int dx = Bytes.getInt(page, at) - x;
        int dy = Bytes.getInt(page, at + Y * stride) - y;
        float reach = Balls.distance(dx, dy, entryZ - z) + Balls.radius(entryZ);
        farthest = Math.max(farthest, (long) Float.floatToRawIntBits(reach) << 32 | at);
      }
      float excess = Float.intBitsToFloat((int) (farthest >>> 32)) - radius;
      if (excess <= radius / 32) {
        break;
      }
      int dx = Bytes.getInt(page, (int) farthest) - x;
      int dy = Bytes.getInt(page, (int) farthest + Y * stride) - y;
      int dz = Bytes.getInt(page, (int) farthest + Z * stride) - z;
      double share = Math.min(1, excess / 2 / Balls.distance(dx, dy, dz));
      x += (int) (share * dx);
      y += (int) (share * dy);
      z += (int) (share * dz);
      radius += excess / 2;
    }
    runs.set(directory, X, index, x);
    runs.set(directory, Y, index, y);
    runs.set(directory, Z, index, Balls.withCode(z, codeAbout(leaf, x, y, z)));
  }

  private int codeAbout(int leaf, int x, int y, int z) {
    byte[] page = runs.arena.page(leaf);
    int at = Arena.at(leaf);
    int columns = Runs.columns(page, at);
    return Balls.codeOfRadius(
        scan.farthest(page, columns, Runs.stride(page, at), Runs.count(page, at), x, y, z));
  }
}
