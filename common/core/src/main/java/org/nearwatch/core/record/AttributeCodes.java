package org.nearwatch.core.record;

import java.util.ArrayList;
import java.util.List;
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

  /** Every condition admits it. It stands for two values whose names have one hash. */
  public static final int ANY = ABSENT + 1;

  private static final int LEAST = ofNumber(Double.NEGATIVE_INFINITY);
  private static final int GREATEST = ofNumber(Double.POSITIVE_INFINITY);

  /** Receives the hash of an attribute's name, and the code of its value. */
  public interface Visitor {
    void visit(int name, int code);
  }

  /** One condition: the hash of a name, and the least and greatest code of each range it admits. */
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
    int from = PostFacts.attributesFrom(data, post);
    forEach(new WireReader(data, from, Records.bodyFrom(data, post) - from), visitor);
  }

  static void forEach(WireReader in, Visitor visitor) {
    while (in.hasMore()) {
      visitor.visit(readName(in), readValue(in));
    }
  }

  public static List<Condition> conditions(byte[] where) {
    List<Condition> conditions = new ArrayList<>();
    for (WireReader in = new WireReader(where); in.hasMore(); ) {
      int name = readName(in);
      int count = in.varint();
      int[] ranges = new int[2 * Math.max(1, count)];
      if (count == 0) {
        int ends = in.u8();
        ranges[0] = (ends & Where.MIN) == 0 ? LEAST : readValue(in);
        ranges[1] = (ends & Where.MAX) == 0 ? GREATEST : readValue(in);
      }
      for (int at = 0; at < 2 * count; at += 2) {
        ranges[at] = readValue(in);
        ranges[at + 1] = ranges[at];
      }
      conditions.add(new Condition(name, ranges));
    }
    return conditions;
  }

  private static int readName(WireReader in) {
    int length = in.varint();
    return Terms.of(in.array(), in.skip(length), in.offset());
  }

  /** Strings and booleans are hashed into the eight million codes above all numbers. */
  private static int readValue(WireReader in) {
    int at = Value.skip(in);
    return Value.isNumber(in.array(), at)
        ? ofNumber(Value.part(in.array(), at, 0))
        : Integer.MAX_VALUE
            - Math.floorMod(Terms.of(in.array(), at, in.offset()), Integer.MAX_VALUE - GREATEST);
  }

  static boolean isOfNumber(int code) {
    return code <= GREATEST;
  }

  /** It is true of a few strings too. */
  static boolean isOfBoolean(int code) {
    return Stream.of("true", "false")
        .anyMatch(json -> code == readValue(new WireReader(new Value(json).encoded())));
  }

  private static int ofNumber(double number) {
    int bits = Float.floatToIntBits(Math.abs((float) number));
    return number < 0 ? -bits : bits;
  }
}
