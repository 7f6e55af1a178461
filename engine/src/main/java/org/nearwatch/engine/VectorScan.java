package org.nearwatch.engine;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * {@link Scan} on the processor's widest vectors, up to 512 bits. There is no loop for the tail:
 * the last load runs past the column and its extra lanes are masked away.
 */
final class VectorScan implements Scan {
  static final Scan INSTANCE = new VectorScan();

  private static final VectorSpecies<Byte> BYTES =
      ByteVector.SPECIES_PREFERRED.length() > 64
          ? ByteVector.SPECIES_512
          : ByteVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = BYTES.withLanes(int.class);
  private static final int LANES = INTS.length();
  private static final IntVector LANE_NUMBERS = IntVector.zero(INTS).addIndex(1);

  private VectorScan() {}

  // Both loops are written out in full. A helper that passes vectors is boxed whenever the compiler
  // declines to inline it, which it does at will in a method of this many nodes.

  @Override
  public long touching(
      byte[] memory, int at, int stride, int count, int x, int y, int z, float reach) {
    long hits = 0;
    for (int i = 0; i < count; i += LANES, at += 4 * LANES) {
      IntVector xs = ByteVector.fromArray(BYTES, memory, at).reinterpretAsInts();
      IntVector ys = ByteVector.fromArray(BYTES, memory, at + stride).reinterpretAsInts();
      IntVector zs = ByteVector.fromArray(BYTES, memory, at + 2 * stride).reinterpretAsInts();
      var dx = (FloatVector) xs.sub(x).convert(VectorOperators.I2F, 0);
      var dy = (FloatVector) ys.sub(y).convert(VectorOperators.I2F, 0);
      var dz = (FloatVector) zs.sub(z).convert(VectorOperators.I2F, 0);
      FloatVector limit =
          zs.and(Balls.CODE_MASK)
              .lanewise(VectorOperators.LSHL, Balls.CODE_SHIFT)
              .add(Balls.CODE_BIAS)
              .reinterpretAsFloats()
              .add(reach);
      FloatVector squared = dx.mul(dx).add(dy.mul(dy)).add(dz.mul(dz));
      hits |= squared.compare(VectorOperators.LE, limit.mul(limit)).toLong() << i;
    }
    return hits & (-1L >>> -count);
  }

  @Override
  public float farthest(byte[] memory, int at, int stride, int count, int x, int y, int z) {
    int farthest = 0;
    for (int i = 0; i < count; i += LANES, at += 4 * LANES) {
      IntVector xs = ByteVector.fromArray(BYTES, memory, at).reinterpretAsInts();
      IntVector ys = ByteVector.fromArray(BYTES, memory, at + stride).reinterpretAsInts();
      IntVector zs = ByteVector.fromArray(BYTES, memory, at + 2 * stride).reinterpretAsInts();
      var dx = (FloatVector) xs.sub(x).convert(VectorOperators.I2F, 0);
      var dy = (FloatVector) ys.sub(y).convert(VectorOperators.I2F, 0);
      var dz = (FloatVector) zs.sub(z).convert(VectorOperators.I2F, 0);
      FloatVector radius =
          zs.and(Balls.CODE_MASK)
              .lanewise(VectorOperators.LSHL, Balls.CODE_SHIFT)
              .add(Balls.CODE_BIAS)
              .reinterpretAsFloats();
      // Positive floats order as their bits do, and the maximum of ints is the cheaper one.
      IntVector bits =
          dx.mul(dx).add(dy.mul(dy)).add(dz.mul(dz)).sqrt().add(radius).reinterpretAsInts();
      IntVector live = LANE_NUMBERS.sub(count - i);
      bits = bits.and(live.lanewise(VectorOperators.ASHR, 31));
      farthest = Math.max(farthest, bits.reduceLanes(VectorOperators.MAX));
    }
    return Float.intBitsToFloat(farthest);
  }
}
