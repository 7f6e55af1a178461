package org.nearwatch.core.record;

import java.util.List;
import java.util.stream.IntStream;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The values of one condition of a {@link Where}, sorted, so that a long list costs a post little
 * more than a short one.
 *
 * <pre>
 *   count:2  for each, where it begins in the set:4   each {@link Value}, by {@link Value#order}
 * </pre>
 */
final class ValueSet {
  private ValueSet() {}

  static byte[] of(List<Value> values) {
    List<byte[]> sorted =
        values.stream()
            .distinct()
            .map(Value::encoded)
            .sorted((one, other) -> Value.order(one, 0, other, 0))
            .toList();
    WireWriter out = new WireWriter().u16(sorted.size());
    int offset = Short.BYTES + Integer.BYTES * sorted.size();
    for (byte[] value : sorted) {
      out.i32(offset);
      offset += value.length;
    }
    sorted.forEach(value -> out.raw(value, 0, value.length));
    return out.toBytes();
  }

  static int size(byte[] data, int set) {
    return Bytes.getU16(data, set);
  }

  /** The offset of one of its values. */
  static int value(byte[] data, int set, int index) {
    return set + Bytes.getInt(data, set + Short.BYTES + Integer.BYTES * index);
  }

  /** Whether they are all the same, as 1 and 1.0 are. */
  static boolean hasOneValue(byte[] data, int set) {
    int first = value(data, set, 0);
    return IntStream.range(1, size(data, set))
        .allMatch(i -> Value.same(data, first, Value.end(data, first), data, value(data, set, i)));
  }

  static boolean has(byte[] data, int set, byte[] other, int otherAt) {
    int low = 0;
    for (int high = size(data, set); low < high; ) {
      int middle = (low + high) >>> 1;
      if (Value.order(data, value(data, set, middle), other, otherAt) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    for (; low < size(data, set); low++) {
      int at = value(data, set, low);
      if (Value.same(data, at, Value.end(data, at), other, otherAt)) {
        return true;
      } else if (Value.order(data, at, other, otherAt) != 0) {
        break;
      }
    }
    return false;
  }

  /** Throws {@link MalformedException} unless all that is left to read is a set. */
  static void check(WireReader in) {
    int set = in.offset();
    int size = in.u16();
    in.skip(Integer.BYTES * size);
    boolean sound = size > 0;
    for (int i = 0; i < size; i++) {
      sound &= Value.skipSingle(in) == value(in.array(), set, i);
    }
    if (!sound || in.hasMore()) {
      throw new MalformedException("a set of values breaks its layout");
    }
  }
}
