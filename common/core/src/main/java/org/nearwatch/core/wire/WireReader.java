package org.nearwatch.core.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** A cursor over a range of bytes. Reading past the range throws {@link MalformedException}. */
public final class WireReader {
  private final byte[] data;
  private final int end;
  private int at;

  public WireReader(byte[] data) {
    this(data, 0, data.length);
  }

  public WireReader(byte[] data, int from, int length) {
    this.data = data;
    this.at = from;
    this.end = from + length;
  }

  public byte[] array() {
    return data;
  }

  /** The offset in {@link #array} of the next byte. */
  public int offset() {
    return at;
  }

  public int remaining() {
    return end - at;
  }

  public boolean hasMore() {
    return at < end;
  }

  /** Passes over {@code length} bytes, and returns the offset of the first. */
  public int skip(int length) {
    if (length < 0 || length > end - at) {
      throw new MalformedException("wanted " + length + " bytes, but " + remaining() + " are left");
    }
    at += length;
    return at - length;
  }

  public int u8() {
    return data[skip(1)] & 0xff;
  }

  public boolean bool() {
    return u8() != 0;
  }

  public int u16() {
    return Bytes.getU16(data, skip(2));
  }

  public int i32() {
    return Bytes.getInt(data, skip(4));
  }

  public long i64() {
    return Bytes.getLong(data, skip(8));
  }

  public float f32() {
    return Float.intBitsToFloat(i32());
  }

  public double f64() {
    return Double.longBitsToDouble(i64());
  }

  public long varlong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = u8();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedException("a varint runs past 64 bits");
  }

  /** A varint that must be a non-negative int. */
  public int varint() {
    return at < end && data[at] >= 0 ? data[at++] : longerVarint();
  }

  private int longerVarint() {
    long value = varlong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedException(value + " is out of range for a count or an id");
    }
    return (int) value;
  }

  /** A count of items of at least {@code bytesEach}, checked so that it is safe to allocate. */
  public int count(int bytesEach) {
    int count = varint();
    if ((long) count * bytesEach > remaining()) {
      throw new MalformedException(count + " items cannot fit in " + remaining() + " bytes");
    }
    return count;
  }

  public byte[] bytes() {
    int length = varint();
    int from = skip(length);
    return Arrays.copyOfRange(data, from, from + length);
  }

  /** Passes over what {@link #bytes} would copy, and gives a reader of it. */
  public WireReader section() {
    int length = varint();
    return new WireReader(data, skip(length), length);
  }

  public String string() {
    int length = varint();
    return new String(data, skip(length), length, UTF_8);
  }

  public int[] ints() {
    int[] values = new int[count(Integer.BYTES)];
    view(values.length * Integer.BYTES).asIntBuffer().get(values);
    return values;
  }

  public long[] longs() {
    long[] values = new long[count(Long.BYTES)];
    view(values.length * Long.BYTES).asLongBuffer().get(values);
    return values;
  }

  public <T> List<T> list(Function<WireReader, T> read) {
    List<T> items = new ArrayList<>();
    for (int left = count(1); left > 0; left--) {
      items.add(read.apply(this));
    }
    return Collections.unmodifiableList(items);
  }

  /** The constant whose ordinal is the next byte. */
  public <E extends Enum<E>> E oneOf(E[] constants) {
    int ordinal = u8();
    if (ordinal >= constants.length) {
      throw new MalformedException(
          ordinal + " names no " + constants.getClass().getComponentType().getSimpleName());
    }
    return constants[ordinal];
  }

  /** Passes over {@code length} bytes and gives a little-endian view of them, for bulk copies. */
  public ByteBuffer view(int length) {
    return ByteBuffer.wrap(data, skip(length), length).order(ByteOrder.LITTLE_ENDIAN);
  }
}
