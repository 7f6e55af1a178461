package org.nearwatch.core.record;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Area;
import org.nearwatch.core.geo.Bounds;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A filter on a post's attributes and place. It is tested as it is encoded, so it can lie anywhere.
 *
 * <pre>
 *   each condition:  name  count  values      with a count of 1 or more
 *                    name  0  ends:1  [min]  [max]
 *                    name  0  form:1  length  a {@link ValueSet}
 *                    0     0  form:1  length  an {@link Area}
 * </pre>
 *
 * <p>The last two need {@link Records#SEARCH_LEVEL}. An attribute that is a list meets values or a
 * range if one of its elements does.
 */
public final class Where {
  /** A list of more values is a {@link ValueSet}. */
  public static final int MAX_PLAIN_VALUES = 20;

  static final int MIN = 1;
  static final int MAX = 2;

  // The forms, which follow the values that the ends of a range can have.
  static final int ANY_OF = 4;
  static final int ALL_OF = 5;
  private static final int NONE_OF = 6;
  private static final int AREA = 7;

  private static final int FAILS = Integer.MAX_VALUE;

  private final WireWriter out = new WireWriter();

  /** Requires the attribute to equal one of these values, of which there must be at least one. */
  public Where anyOf(String name, List<Value> values) {
    if (values.size() > MAX_PLAIN_VALUES) {
      return add(name, ANY_OF, ValueSet.of(values));
    }
    out.string(name).list(values, Value::write);
    return this;
  }

  /**
   * Requires the attribute to have each of these values. One that is no list counts as a list of
   * one, so it can pass only if they are all the same, and then any of them will do.
   */
  public Where allOf(String name, List<Value> values) {
    byte[] set = ValueSet.of(values);
    return ValueSet.hasOneValue(set, 0)
        ? anyOf(name, List.of(values.getFirst()))
        : add(name, ALL_OF, set);
  }

  /** A filter as {@link #allOf} writes it today. In those of 0.6.0, one value needed a list. */
  public static byte[] ofToday(byte[] filter) {
    var today = new Where();
    for (var in = new WireReader(filter); in.hasMore(); ) {
      int at = in.offset();
      int set = checkCondition(in) == ALL_OF ? formsBytes(filter, at) : -1;
      if (set >= 0 && ValueSet.hasOneValue(filter, set)) {
        int value = ValueSet.value(filter, set, 0);
        today.out.raw(filter, at, Value.afterBytes(filter, at) - at).varint(1);
        today.out.raw(filter, value, Value.end(filter, value) - value);
      } else {
        today.out.raw(filter, at, in.offset() - at);
      }
    }
    return today.toBytes();
  }

  /** Where the set or the area of a condition begins. */
  private static int formsBytes(byte[] filter, int condition) {
    return Value.afterVarint(filter, Value.afterBytes(filter, condition) + 2);
  }

  /** Requires the attribute to be absent, or to have none of these values. */
  public Where noneOf(String name, List<Value> values) {
    return add(name, NONE_OF, ValueSet.of(values));
  }

  /** Requires the post to lie in an area. Call it last, since that can be the dearest test. */
  public Where inside(Area area) {
    return add("", AREA, area.toBytes());
  }

  private Where add(String name, int form, byte[] bytes) {
    out.string(name).varint(0).u8(form).bytes(bytes);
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
            filter,
            from,
            to,
            Records.latE7(post, at),
            Records.lonE7(post, at),
            post,
            PostFacts.attributesFrom(post, at),
            Records.bodyFrom(post, at));
  }

  /** The same, given just the post's place and the range of its attributes, all checked. */
  public static boolean passes(
      byte[] filter,
      int from,
      int to,
      int latE7,
      int lonE7,
      byte[] attributes,
      int attributesFrom,
      int attributesTo) {
    int at = from;
    while (at < to) {
      int nameEnd = Value.afterBytes(filter, at);
      int value = find(filter, at, nameEnd, attributes, attributesFrom, attributesTo);
      int form = filter[nameEnd] == 0 ? filter[nameEnd + 1] : 0;
      if (form < ANY_OF) {
        at = value < 0 ? FAILS : afterPlain(filter, nameEnd, attributes, value);
        continue;
      }
      int start = Value.afterVarint(filter, nameEnd + 2);
      int end = Value.afterBytes(filter, nameEnd + 2);
      boolean holds =
          switch (form) {
            case ANY_OF -> value >= 0 && hasAny(filter, start, attributes, value);
            case ALL_OF -> value >= 0 && hasAll(filter, start, attributes, value);
            case NONE_OF -> value < 0 || !hasAny(filter, start, attributes, value);
            default -> Area.contains(filter, start, end, latE7, lonE7);
          };
      at = holds ? end : FAILS;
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

  private static boolean hasAny(byte[] filter, int set, byte[] attributes, int value) {
    int end = Value.end(attributes, value);
    for (int at = Value.firstElement(attributes, value); at < end; at = Value.end(attributes, at)) {
      if (ValueSet.has(filter, set, attributes, at)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasAll(byte[] filter, int set, byte[] attributes, int list) {
    int end = Value.end(attributes, list);
    boolean holds = Value.isList(attributes, list);
    for (int i = 0; holds && i < ValueSet.size(filter, set); i++) {
      int wanted = ValueSet.value(filter, set, i);
      int at = Value.firstElement(attributes, list);
      while (at < end && !Value.same(filter, wanted, Value.end(filter, wanted), attributes, at)) {
        at = Value.end(attributes, at);
      }
      holds = at < end;
    }
    return holds;
  }

  /** Tests an attribute for values or a range, and gives the end of those or {@link #FAILS}. */
  private static int afterPlain(byte[] filter, int from, byte[] attributes, int value) {
    if (!Value.isList(attributes, value)) {
      return afterElement(filter, from, attributes, value);
    }
    int end = Value.end(attributes, value);
    int after = FAILS;
    for (int at = Value.firstElement(attributes, value);
        at < end && after == FAILS;
        at = Value.end(attributes, at)) {
      after = afterElement(filter, from, attributes, at);
    }
    return after;
  }

  private static int afterElement(byte[] filter, int from, byte[] attributes, int value) {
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

  /** The name of each condition that a post fails, with null for the area. */
  static List<@Nullable String> failedBy(byte[] filter, byte[] post) {
    List<@Nullable String> names = new ArrayList<>();
    for (var in = new WireReader(filter); in.hasMore(); ) {
      int at = in.offset();
      boolean isArea = checkCondition(in) == AREA;
      if (!passes(filter, at, in.offset(), post, 0)) {
        names.add(isArea ? null : new WireReader(filter, at, in.offset() - at).string());
      }
    }
    return names;
  }

  /** The bounds of a filter's area, if it has one. */
  public static @Nullable Bounds bounds(byte[] filter) {
    for (var in = new WireReader(filter); in.hasMore(); ) {
      int at = in.offset();
      if (checkCondition(in) == AREA) {
        return Area.bounds(filter, formsBytes(filter, at));
      }
    }
    return null;
  }

  /** Throws {@link MalformedException} unless all that is left to read is a filter. */
  public static void check(WireReader in) {
    while (in.hasMore()) {
      var _ = checkCondition(in);
    }
  }

  /** Passes over one, and gives its form, or less than any. */
  private static int checkCondition(WireReader in) {
    in.skip(in.varint());
    int countAt = in.offset();
    int count = in.varint();
    int form = count == 0 ? in.u8() : 0;
    if (form > AREA || (count == 0 && in.array()[countAt] != 0)) {
      throw new MalformedException("a condition has no known form");
    } else if (form == AREA) {
      Area.check(in.section());
    } else if (form >= ANY_OF) {
      ValueSet.check(in.section());
    } else {
      for (int left = count + Integer.bitCount(form); left > 0; left--) {
        if (!Value.isNumber(in.array(), Value.skipSingle(in)) && count == 0) {
          throw new MalformedException("a range ends at something other than a number");
        }
      }
    }
    return form;
  }
}
