package org.nearwatch.core.record;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.nearwatch.core.record.AttributeCodes.Condition;
import org.nearwatch.core.wire.WireWriter;

/**
 * The keywords of a search that has none, from {@link Records#SEARCH_LEVEL}. Nobody can type them,
 * and no post stores them. Every post has {@code @=}, and for each attribute {@code @=} with the
 * {@link AttributeCodes} of its name and value. So a search for a category is routed and indexed
 * like one for a word, and meets only the posts of that category.
 *
 * <p>A post that passes a search's {@link Where} has one of its implied keywords. So they only ever
 * propose posts, and an exact test may take them as mentioned.
 */
public final class ImpliedKeywords {
  private static final byte[] EVERY_POST = {'@', '='};

  /** Four bits to a letter. */
  private static final int LENGTH = EVERY_POST.length + 2 * Long.BYTES;

  /** Few values of a string tell most posts apart, and a boolean tells the fewest. */
  private static final Comparator<Condition> MOST_TELLING_FIRST =
      Comparator.comparing((Condition each) -> AttributeCodes.isOfBoolean(each.ranges()[0]))
          .thenComparing(each -> AttributeCodes.isOfNumber(each.ranges()[0]))
          .thenComparingInt(each -> each.ranges().length);

  private ImpliedKeywords() {}

  public static boolean is(byte[] keyword, int from, int to) {
    return to - from >= EVERY_POST.length
        && keyword[from] == EVERY_POST[0]
        && keyword[from + 1] == EVERY_POST[1];
  }

  /**
   * Those of a search with this filter, as fields: the values of one condition, if any lists some.
   */
  public static byte[] of(byte[] where) {
    List<Condition> listing =
        AttributeCodes.conditions(where).stream().filter(ImpliedKeywords::listsValues).toList();
    if (listing.isEmpty()) {
      return EVERY_POST.clone();
    }
    Condition best = listing.stream().min(MOST_TELLING_FIRST).orElseThrow();
    WireWriter out = new WireWriter();
    byte[] keyword = Arrays.copyOf(EVERY_POST, LENGTH);
    for (int code : Arrays.stream(best.ranges()).distinct().toArray()) {
      out.raw(spell(best.name(), code, keyword), 0, LENGTH).u8(Terms.FIELD_GAP);
    }
    return out.truncate(out.size() - 1).toBytes();
  }

  private static boolean listsValues(Condition condition) {
    int[] ranges = condition.ranges();
    return ranges.length <= 2 * Records.MAX_SPELLINGS
        && IntStream.range(0, ranges.length / 2).allMatch(i -> ranges[2 * i] == ranges[2 * i + 1]);
  }

  /** Gives the term of each that a post or a remove has. */
  public static void forEachTerm(byte[] data, int at, IntConsumer terms) {
    forEach(data, at, keyword -> terms.accept(Terms.of(keyword, 0, keyword.length)));
  }

  /** Gives each in an array that is only lent. */
  static void forEach(byte[] data, int at, Consumer<byte[]> keywords) {
    keywords.accept(EVERY_POST);
    byte[] keyword = Arrays.copyOf(EVERY_POST, LENGTH);
    AttributeCodes.Visitor visitor = (name, code) -> keywords.accept(spell(name, code, keyword));
    if (RecordKind.REMOVE.isAt(data, at)) {
      Removal.forEachCode(data, at, visitor);
    } else {
      AttributeCodes.forEach(data, at, visitor);
    }
  }

  private static byte[] spell(int name, int code, byte[] into) {
    long bits = (long) name << Integer.SIZE | Integer.toUnsignedLong(code);
    for (int at = EVERY_POST.length; at < LENGTH; at++, bits >>>= 4) {
      into[at] = (byte) ('a' + (bits & 0xf));
    }
    return into;
  }
}
