package org.nearwatch.core.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** A growing buffer that encodes what {@link WireReader} decodes. It can be cleared and reused. */
public final class WireWriter {
  private byte[] data;
  private int size;

  public WireWriter() {
    this(64);
  }

  public WireWriter(int capacity) {
    data = new byte[capacity];
  }

  /** The backing array, valid up to {@link #size} and until the next write. */
  public byte[] array() {
    return data;
  }

  public int size() {
    return size;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(data, size);
  }

  public WireWriter clear() {
    return truncate(0);
  }

  /** Forgets what was written after the first {@code length} bytes. */
  public WireWriter truncate(int length) {
    size = Math.min(size, length);
    return this;
  }

  /** Leaves room to fill in later through {@link #array}, and returns its offset. */
  public int reserve(int length) {
    int at = size;
    size = Math.addExact(at, length);
    if (size > data.length) {
      data = Arrays.copyOf(data, Math.max(size, data.length + (data.length >> 1)));
    }
    return at;
  }

  public WireWriter u8(int value) {
    int at = reserve(1);
    data[at] = (byte) value;
    return this;
  }

  public WireWriter bool(boolean value) {
    return u8(value ? 1 : 0);
  }

  public WireWriter u16(int value) {
    int at = reserve(2);
    Bytes.setU16(data, at, value);
    return this;
  }

  public WireWriter i32(int value) {
    int at = reserve(4);
    Bytes.setInt(data, at, value);
    return this;
  }

  public WireWriter i64(long value) {
    int at = reserve(8);
    Bytes.setLong(data, at, value);
    return this;
  }

  public WireWriter f32(float value) {
    return i32(Float.floatToRawIntBits(value));
  }

  public WireWriter f64(double value) {
    return i64(Double.doubleToRawLongBits(value));
  }

  /** Seven bits a byte, low bits first. Meant for values that are not negative. */
  public WireWriter varint(long value) {
    // Exactly, or a buffer that was made to measure would be copied for its last few bytes.
    int at = reserve((Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7);
    long rest = value;
    while ((rest & ~0x7fL) != 0) {
      data[at++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    data[at] = (byte) rest;
    return this;
  }

  /** Bytes with no length before them. */
  public WireWriter raw(byte[] source, int from, int length) {
    int at = reserve(length);
    System.arraycopy(source, from, data, at, length);
    return this;
  }

  /** A length, then the bytes. */
  public WireWriter bytes(byte[] source, int from, int length) {
    return varint(length).raw(source, from, length);
  }

  public WireWriter bytes(byte[] source) {
    return bytes(source, 0, source.length);
  }

  public WireWriter string(String value) {
    return bytes(value.getBytes(UTF_8));
  }

  /** A count, then the first {@code count} values. */
  public WireWriter ints(int[] values, int count) {
    varint(count).view(count * Integer.BYTES).asIntBuffer().put(values, 0, count);
    return this;
  }

  /** A count, then the first {@code count} values. */
  public WireWriter longs(long[] values, int count) {
    varint(count).view(count * Long.BYTES).asLongBuffer().put(values, 0, count);
    return this;
  }

  /** A count, then each item. */
  public <T> WireWriter list(Collection<T> items, BiConsumer<T, WireWriter> write) {
    varint(items.size());
    items.forEach(item -> write.accept(item, this));
    return this;
  }

  /** Reserves {@code length} bytes and gives a little-endian view of them, for bulk copies. */
  public ByteBuffer view(int length) {
    int at = reserve(length);
    return ByteBuffer.wrap(data, at, length).order(ByteOrder.LITTLE_ENDIAN);
  }
}
