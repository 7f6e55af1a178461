package org.nearwatch.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The value of an attribute, or one that a filter asks for.
 *
 * <pre>
 *   boolean, string   tag  json
 *   number            tag  nearest double:8  json
 *   large number      tag  nearest double:8  what that is short by:8  json
 *   list              tag  length  each element, which is no list
 * </pre>
 *
 * <p>Numbers are compared as doubles, so 1 is 1.0. From 2^53 on doubles skip whole numbers, and the
 * remainder keeps ids apart. Past 2^64 only plain digits get one. Releases that run side by side
 * must compare alike, so change how a value is written, and never how it is compared. Booleans and
 * strings are compared by their bytes.
 *
 * @param json as it is shown, with a string's quotes. Equal strings must be escaped alike
 * @param elements empty unless it is a list. Only a post has one, from {@link Records#SEARCH_LEVEL}
 */
public record Value(String json, List<Value> elements) {
  private static final int LITERAL = 0;
  private static final int NUMBER = 1;
  private static final int LARGE_NUMBER = 2;
  private static final int LIST = 4;

  /** These bits of a tag count the doubles that follow it. */
  private static final int DOUBLES = 3;

  public Value(String json) {
    this(json, List.of());
  }

  /** There must be an element. */
  public static Value listOf(List<Value> elements) {
    String json = elements.stream().map(Value::json).collect(Collectors.joining(",", "[", "]"));
    return new Value(json, List.copyOf(elements));
  }

  public boolean isNumber() {
    return json.charAt(0) == '-' || (json.charAt(0) >= '0' && json.charAt(0) <= '9');
  }

  /** Orders two numbers as filters do. */
  public boolean isAbove(Value other) {
    return compareNumbers(encoded(), 0, other.encoded(), 0) > 0;
  }

  byte[] encoded() {
    WireWriter out = new WireWriter();
    write(out);
    return out.toBytes();
  }

  /** A number must be finite as a double. */
  void write(WireWriter out) {
    if (!elements.isEmpty()) {
      WireWriter list = new WireWriter();
      elements.forEach(element -> element.write(list));
      out.u8(LIST).bytes(list.array(), 0, list.size());
      return;
    }
    double number = isNumber() ? number() : 0;
    if (!isNumber()) {
      out.u8(LITERAL);
    } else if (Math.abs(number) < 0x1p53
        || (Math.abs(number) > 0x1p64 && !json.matches("-?\\d+"))) {
      out.u8(NUMBER).f64(number);
    } else {
      out.u8(LARGE_NUMBER).f64(number);
      out.f64(new BigDecimal(json).subtract(new BigDecimal(number)).doubleValue());
    }
    out.string(json);
  }

  /** Most are short and whole. Minus zero is not among those. */
  private double number() {
    int whole = 0;
    for (int at = 0; at < json.length(); at++) {
      int digit = json.charAt(at) - '0';
      if (digit < 0 || digit > 9 || at == 9) {
        return Double.parseDouble(json);
      }
      whole = 10 * whole + digit;
    }
    return whole;
  }

  /** Passes over a value, and gives the bytes of its {@link #json}. */
  public static WireReader readJson(WireReader in) {
    if (isList(in.array(), in.offset())) {
      return new WireReader(read(in).json.getBytes(UTF_8));
    }
    int length = skipToBytes(in);
    return new WireReader(in.array(), in.skip(length), length);
  }

  static Value read(WireReader in) {
    int at = in.offset();
    int length = skipToBytes(in);
    int from = in.skip(length);
    if (!isList(in.array(), at)) {
      return new Value(new String(in.array(), from, length, UTF_8));
    }
    List<Value> elements = new ArrayList<>();
    for (var list = new WireReader(in.array(), from, length); list.hasMore(); ) {
      elements.add(read(list));
    }
    return listOf(elements);
  }

  /** Checks a value and passes over it, and returns its offset. */
  static int skip(WireReader in) {
    int at = in.offset();
    int length = skipToBytes(in);
    int from = in.skip(length);
    if (isList(in.array(), at)) {
      var list = new WireReader(in.array(), from, length);
      do {
        skipSingle(list);
      } while (list.hasMore());
    }
    return at;
  }

  /** The same for one that must be no list. */
  static int skipSingle(WireReader in) {
    int at = in.offset();
    in.skip(skipToBytes(in));
    if (isList(in.array(), at)) {
      throw new MalformedException("a list stands for a single value");
    }
    return at;
  }

  private static int skipToBytes(WireReader in) {
    int tag = in.u8();
    if (tag > LARGE_NUMBER && tag != LIST) {
      throw new MalformedException(tag + " names no kind of value");
    }
    in.skip((tag & DOUBLES) * Double.BYTES);
    return in.varint();
  }

  static boolean isNumber(byte[] data, int at) {
    return (data[at] & DOUBLES) != 0;
  }

  static boolean isList(byte[] data, int at) {
    return data[at] == LIST;
  }

  // These read bytes that have been checked, and take no reader, since filters call them in a hot
  // loop.

  static int end(byte[] data, int at) {
    return afterBytes(data, at + 1 + (data[at] & DOUBLES) * Double.BYTES);
  }

  /** Where a list's elements begin. Any other value is its own only element. */
  static int firstElement(byte[] data, int at) {
    return isList(data, at) ? afterVarint(data, at + 1) : at;
  }

  /** The end of some bytes that follow their length. */
  static int afterBytes(byte[] data, int at) {
    return data[at] >= 0 ? at + 1 + data[at] : afterVarint(data, at) + varint(data, at);
  }

  static int varint(byte[] data, int at) {
    return data[at] >= 0 ? data[at] : new WireReader(data, at, data.length - at).varint();
  }

  static int afterVarint(byte[] data, int from) {
    int at = from;
    while (data[at] < 0) {
      at++;
    }
    return at + 1;
  }

  /** Each field has its length first, so this stops within the shorter of two that differ. */
  static boolean beginsWith(byte[] data, int at, byte[] start, int from, int to) {
    int same = 0;
    while (at + same <= data.length - Long.BYTES && from + same <= start.length - Long.BYTES) {
      long differences = Bytes.getLong(data, at + same) ^ Bytes.getLong(start, from + same);
      same += Long.numberOfTrailingZeros(differences) / Byte.SIZE;
      if (differences != 0 || from + same >= to) {
        return from + same >= to;
      }
    }
    while (from + same < to && data[at + same] == start[from + same]) {
      same++;
    }
    return from + same == to;
  }

  /** Whether the value in a range equals another. */
  static boolean same(byte[] one, int from, int to, byte[] other, int otherAt) {
    return (isNumber(one, from) && isNumber(other, otherAt))
        ? compareNumbers(one, from, other, otherAt) == 0
        : beginsWith(other, otherAt, one, from, to);
  }

  /** An order in which values that are the {@link #same} tie, as do a few large numbers. */
  static int order(byte[] one, int at, byte[] other, int otherAt) {
    if (isNumber(one, at) && isNumber(other, otherAt)) {
      return (int) Math.signum(part(one, at, 0) - part(other, otherAt, 0));
    }
    return Arrays.compare(one, at, end(one, at), other, otherAt, end(other, otherAt));
  }

  static int compareNumbers(byte[] one, int at, byte[] other, int otherAt) {
    double difference = part(one, at, 0) - part(other, otherAt, 0);
    if (difference == 0 && one[at] == LARGE_NUMBER && other[otherAt] == LARGE_NUMBER) {
      difference = part(one, at, 1) - part(other, otherAt, 1);
    }
    return (int) Math.signum(difference);
  }

  static double part(byte[] data, int at, int part) {
    return Double.longBitsToDouble(Bytes.getLong(data, at + 1 + part * Double.BYTES));
  }
}
