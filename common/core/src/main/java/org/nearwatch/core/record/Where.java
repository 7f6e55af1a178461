package org.nearwatch.core.record;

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

  private static final int FAILS = Integer.MAX_VALUE;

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

  /** The same, given just the range of the post's attributes. Both must have been checked. */
  public static boolean passes(
      byte[] filter, int from, int to, byte[] attributes, int attributesFrom, int attributesTo) {
    int at = from;
    while (at < to) {
      int nameEnd = Value.afterBytes(filter, at);
      int value = find(filter, at, nameEnd, attributes, attributesFrom, attributesTo);
      at = value < 0 ? FAILS : afterCondition(filter, nameEnd, attributes, value);
    }
    return at != FAILS;
  }

  /**
   * Whether an attribute is a number in two sets of them, and lower in the first. Its name is at
   * {@code names[at]}, after its length.
   */
  public static boolean isLower(byte[] names, int at, WireReader now, WireReader before) {
    int value = findNumber(names, at, now);
    int old = findNumber(names, at, before);
    return value >= 0
        && old >= 0
        && Value.compareNumbers(now.array(), value, before.array(), old) < 0;
  }

  private static int findNumber(byte[] names, int at, WireReader attributes) {
    int from = attributes.offset();
    int value =
        find(
            names,
            at,
            Value.afterBytes(names, at),
            attributes.array(),
            from,
            from + attributes.remaining());
    return value >= 0 && Value.isNumber(attributes.array(), value) ? value : -1;
  }

  /** The offset of the value of the attribute with this name, or -1. */
  private static int find(
      byte[] filter, int name, int nameEnd, byte[] attributes, int from, int to) {
    for (int at = from; at < to; at = Value.end(attributes, Value.afterBytes(attributes, at))) {
      if (Value.beginsWith(attributes, at, filter, name, nameEnd)) {
        return at + nameEnd - name;
      }
    }
    return -1;
  }

  /** Tests a value, and gives the end of the condition or {@link #FAILS}. */
  private static int afterCondition(byte[] filter, int from, byte[] attributes, int value) {
    int count = Value.varint(filter, from);
    int at = Value.afterVarint(filter, from);
    boolean holds = count == 0 && Value.isNumber(attributes, value);
    int ends = holds ? filter[at++] : 0;
    if ((ends & MIN) != 0) {
      holds = Value.compareNumbers(filter, at, attributes, value) <= 0;
      at = Value.end(filter, at);
    }
    if ((ends & MAX) != 0) {
      holds &= Value.compareNumbers(filter, at, attributes, value) >= 0;
      at = Value.end(filter, at);
    }
    for (int end; count > 0; count--, at = end) {
      end = Value.end(filter, at);
      holds = holds || Value.same(filter, at, end, attributes, value);
    }
    return holds ? at : FAILS;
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
