package org.nearwatch.engine;

import org.nearwatch.core.wire.Bytes;

/** The plain twin of {@link VectorScan}. */
final class ScalarScan implements Scan {
  static final Scan INSTANCE = new ScalarScan();

  private ScalarScan() {}

  @Override
  public long touching(
      byte[] memory, int at, int stride, int count, int x, int y, int z, float reach) {
    long hits = 0;
    for (int i = 0; i < count; i++, at += 4) {
      int ballZ = Bytes.getInt(memory, at + 2 * stride);
      float limit = Balls.radius(ballZ) + reach;
      float squared =
          Balls.squared(
              Bytes.getInt(memory, at) - x, Bytes.getInt(memory, at + stride) - y, ballZ - z);
      hits |= (squared <= limit * limit ? 1L : 0L) << i;
    }
    return hits;
  }

  @Override
  public float farthest(byte[] memory, int at, int stride, int count, int x, int y, int z) {
    float farthest = 0;
    for (int i = 0; i < count; i++, at += 4) {
      int ballZ = Bytes.getInt(memory, at + 2 * stride);
      float distance =
          Balls.distance(
              Bytes.getInt(memory, at) - x, Bytes.getInt(memory, at + stride) - y, ballZ - z);
      farthest = Math.max(farthest, distance + Balls.radius(ballZ));
    }
    return farthest;
  }
}
