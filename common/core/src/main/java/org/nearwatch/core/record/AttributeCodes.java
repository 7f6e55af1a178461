package org.nearwatch.core.record;

import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nearwatch.core.wire.WireReader;

/**
 * Attributes and {@link Where filters} in 32 bits a value, for an index. Equal values have equal
 * codes, and a greater number has no smaller one. So a post that passes a filter passes its
 * conditions here, as do a few that do not.
 */
public final class AttributeCodes {
  /** No value has this code, and no condition admits it. */
  public static final int ABSENT = Integer.MIN_VALUE;

  /** Every condition admits it. It stands for several values whose names have one hash. */
  public static final int ANY = ABSENT + 1;

  private static final int LEAST = ofNumber(Double.NEGATIVE_INFINITY);
  private static final int GREATEST = ofNumber(Double.POSITIVE_INFINITY);

  /** So many values of an {@code all} turn away nearly every post that the rest would. */
  private static final int MOST_OF_ALL = 4;

  /** Receives the hash of an attribute's name, and each distinct code of its value or list. */
  public interface Visitor {
    void visit(int name, int code);
  }

  /**
   * One condition: the hash of a name, and the least and greatest code of each range it admits. A
   * post meets it if one of its codes for that name does.
   */
  public record Condition(int name, int[] ranges) {
    public boolean admits(int code) {
      for (int at = 0; at < ranges.length; at += 2) {
        if (code >= ranges[at] && code <= ranges[at + 1]) {
          return true;
        }
      }
      return code == ANY;
    }
  }

  private AttributeCodes() {}

  public static void forEach(byte[] post, Visitor visitor) {
    forEach(post, 0, visitor);
  }

  public static void forEach(byte[] data, int post, Visitor visitor) {
    forEach(data, PostFacts.attributesFrom(data, post), Records.bodyFrom(data, post), visitor);
  }

  /** The attributes are all that is left to read, and have been checked. */
  static void forEach(WireReader in, Visitor visitor) {
    forEach(in.array(), in.offset(), in.offset() + in.remaining(), visitor);
  }

  private static void forEach(byte[] data, int from, int to, Visitor visitor) {
    for (int at = from, value; at < to; at = Value.end(data, value)) {
      value = Value.afterBytes(data, at);
      int name = Terms.of(data, Value.afterVarint(data, at), value);
      if (Value.isList(data, value)) {
        forEachDistinct(name, data, value, visitor);
      } else {
        visitor.visit(name, code(data, value));
      }
    }
  }

  private static void forEachDistinct(int name, byte[] data, int list, Visitor visitor) {
    IntSet seen = new IntArraySet();
    int end = Value.end(data, list);
    for (int at = Value.firstElement(data, list); at < end; at = Value.end(data, at)) {
      int code = code(data, at);
      if (seen.add(code)) {
        visitor.visit(name, code);
      }
    }
  }

  /** A {@code not} and an area give none, since a post with no attributes may pass them. */
  public static List<Condition> conditions(byte[] where) {
    List<Condition> conditions = new ArrayList<>();
    for (WireReader in = new WireReader(where); in.hasMore(); ) {
      int name = readName(in);
      int count = in.varint();
      int form = count == 0 ? in.u8() : 0;
      if (count > 0) {
        conditions.add(listing(name, count, _ -> readValue(in)));
      } else if (form < Where.ANY_OF) {
        int least = (form & Where.MIN) == 0 ? LEAST : readValue(in);
        int greatest = (form & Where.MAX) == 0 ? GREATEST : readValue(in);
        conditions.add(new Condition(name, new int[] {least, greatest}));
      } else {
        addSet(name, form, where, in.skip(in.varint()), conditions);
      }
    }
    return conditions;
  }

  private static void addSet(int name, int form, byte[] where, int set, List<Condition> into) {
    IntUnaryOperator codes = index -> code(where, ValueSet.value(where, set, index));
    if (form == Where.ANY_OF) {
      into.add(listing(name, ValueSet.size(where, set), codes));
    } else if (form == Where.ALL_OF) {
      IntStream.range(0, Math.min(MOST_OF_ALL, ValueSet.size(where, set)))
          .map(codes)
          .forEach(code -> into.add(listing(name, 1, _ -> code)));
    }
  }

  private static Condition listing(int name, int count, IntUnaryOperator codes) {
    int[] ranges = new int[2 * count];
    for (int i = 0; i < count; i++) {
      ranges[2 * i] = codes.applyAsInt(i);
      ranges[2 * i + 1] = ranges[2 * i];
    }
    return new Condition(name, ranges);
  }

  private static int readName(WireReader in) {
    int length = in.varint();
    return Terms.of(in.array(), in.skip(length), in.offset());
  }

  private static int readValue(WireReader in) {
    return code(in.array(), Value.skip(in));
  }

  /** Strings and booleans are hashed into the eight million codes above all numbers. */
  private static int code(byte[] data, int at) {
    return Value.isNumber(data, at)
        ? ofNumber(Value.part(data, at, 0))
        : Integer.MAX_VALUE
            - Math.floorMod(Terms.of(data, at, Value.end(data, at)), Integer.MAX_VALUE - GREATEST);
  }

  static boolean isOfNumber(int code) {
    return code <= GREATEST;
  }

  /** It is true of a few strings too. */
  static boolean isOfBoolean(int code) {
    return Stream.of("true", "false").anyMatch(json -> code == code(new Value(json).encoded(), 0));
  }

  private static int ofNumber(double number) {
    int bits = Float.floatToIntBits(Math.abs((float) number));
    return number < 0 ? -bits : bits;
  }
}
