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
    Bytes.setInt(page, cell + Z * stride, Balls.withCode(z, code));
  }

  /** Gives a leaf a ball about the middle of its entries. */
  void centre(int directory, int index) {
    int leaf = runs.get(directory, TARGET, index);
    byte[] page = runs.arena.page(leaf);
    int stride = Runs.stride(page, Arena.at(leaf));
    int length = 4 * Runs.count(page, Arena.at(leaf));
    for (int column = X; column <= Z; column++) {
      int from = Runs.columns(page, Arena.at(leaf)) + column * stride;
      int least = Integer.MAX_VALUE;
      int most = Integer.MIN_VALUE;
      for (int at = from; at < from + length; at += 4) {
        least = Math.min(least, Bytes.getInt(page, at));
        most = Math.max(most, Bytes.getInt(page, at));
      }
      runs.set(directory, column, index, least + (most - least) / 2);
    }
    refit(directory, index);
  }

  private int codeAbout(int leaf, int x, int y, int z) {
    byte[] page = runs.arena.page(leaf);
    int at = Arena.at(leaf);
    int columns = Runs.columns(page, at);
    return Balls.codeOfRadius(
        scan.farthest(page, columns, Runs.stride(page, at), Runs.count(page, at), x, y, z));
  }
}
