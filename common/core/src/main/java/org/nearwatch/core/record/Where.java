package org.nearwatch.core.record;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A filter on a post's attributes. It is tested as it is encoded, so it can lie anywhere.
 *
 * <pre>
 *   each condition:  name  count  values      with a count of 1 or more
 *                    name  0  ends:1  [min]  [max]
 * </pre>
 */
public final class Where {
  static final int MIN = 1;
  static final int MAX = 2;

  private final WireWriter out = new WireWriter();

  /** Requires the attribute to equal one of these values, of which there must be at least one. */
  public Where anyOf(String name, List<Value> values) {
    out.string(name).list(values, Value::write);
    return this;
  }

  /** Requires the attribute to be a number between these, which are included. */
  public Where between(String name, @Nullable Value min, @Nullable Value max) {
    out.string(name).varint(0).u8((min == null ? 0 : MIN) | (max == null ? 0 : MAX));
    if (min != null) {
      min.write(out);
    }
    if (max != null) {
      max.write(out);
    }
    return this;
  }

  public byte[] toBytes() {
    return out.toBytes();
  }

  /**
   * Whether the post whose record is at {@code post[at]} passes a filter. An empty one passes all.
   */
  public static boolean passes(byte[] filter, int from, int to, byte[] post, int at) {
    return from == to
        || passes(
            filter, from, to, post, PostFacts.attributesFrom(post, at), Records.bodyFrom(post, at));
  }

  /** The same, given just the range of the post's attributes. */
  public static boolean passes(
      byte[] filter, int from, int to, byte[] attributes, int attributesFrom, int attributesTo) {
    WireReader in = new WireReader(filter, from, to - from);
    while (in.hasMore()) {
      var found = new WireReader(attributes, attributesFrom, attributesTo - attributesFrom);
      int value = find(in, found);
      if (value < 0 || !holds(in, attributes, value, found.offset())) {
        return false;
      }
    }
    return true;
  }

  /** Reads a name, and gives the offset of that attribute's value, which it passes over, or -1. */
  private static int find(WireReader filter, WireReader attributes) {
    int length = filter.varint();
    int name = filter.skip(length);
    while (attributes.hasMore()) {
      int ownLength = attributes.varint();
      int own = attributes.skip(ownLength);
      int value = Value.skip(attributes);
      if (Arrays.equals(
          filter.array(), name, name + length, attributes.array(), own, own + ownLength)) {
        return value;
      }
    }
    return -1;
  }

  /** Reads a condition, all of it if it holds. */
  private static boolean holds(WireReader in, byte[] value, int from, int to) {
    byte[] filter = in.array();
    int count = in.varint();
    if (count == 0) {
      int ends = in.u8();
      return Value.isNumber(value, from)
          && ((ends & MIN) == 0 || Value.compareNumbers(filter, Value.skip(in), value, from) <= 0)
          && ((ends & MAX) == 0 || Value.compareNumbers(filter, Value.skip(in), value, from) >= 0);
    }
    boolean any = false;
    for (int left = count; left > 0; left--) {
      any |= Value.same(filter, Value.skip(in), in.offset(), value, from, to);
    }
    return any;
  }

  /** Throws {@link MalformedException} unless all that is left to read is a filter. */
  public static void check(WireReader in) {
    while (in.hasMore()) {
      in.skip(in.varint());
      int count = in.varint();
      int ends = count == 0 ? Integer.bitCount(in.u8() & (MIN | MAX)) : 0;
      for (int left = count + ends; left > 0; left--) {
        if (!Value.isNumber(in.array(), Value.skip(in)) && ends > 0) {
          throw new MalformedException("a range ends at something other than a number");
        }
      }
    }
  }
}
