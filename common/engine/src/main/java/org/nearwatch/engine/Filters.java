package org.nearwatch.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.nearwatch.core.record.HoldingMark;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Where;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Tests a post's words and attributes for one subscription. A {@link Subscriptions#FILTERED} record
 * has this part:
 *
 * <pre>
 *   keywords:1  count:1  size:1 ...  a {@link Where}
 * </pre>
 *
 * <p>The numbers divide its spelled words as in {@link SubscribeFacts}. The first is 0 if they are
 * all keywords, and then the record need not be spelled. A cap on the distance needs no filter,
 * since it is the first reach.
 */
final class Filters {
  static final byte[] NONE = {};

  /** With the {@link Picky} part, a condition or two. */
  static final int USUAL_BYTES = 64;

  private static final int[] NO_TERMS = {};
  private static final int COUNT = 1;
  private static final int SIZES = 2;

  private Filters() {}

  /** The part for a subscribe with so many fields of words, which is empty if it needs none. */
  static byte[] of(SubscribeFacts facts, int fields) {
    boolean divided = facts.keywords() < fields;
    if (!divided && facts.where().length == 0) {
      return NONE;
    }
    WireWriter out = new WireWriter().u8(divided ? facts.keywords() : 0).u8(facts.all().length);
    Arrays.stream(facts.all()).forEach(out::u8);
    return out.raw(facts.where(), 0, facts.where().length).toBytes();
  }

  /** Whether the part has {@code all} or {@code none}. */
  static boolean dividesWords(byte[] part) {
    return part.length > 0 && part[0] != 0;
  }

  /**
   * Whether a part that is not empty suits so many fields. It may also throw if it is malformed.
   */
  static boolean isSound(byte[] part, int fields) {
    WireReader in = new WireReader(part);
    int keywords = in.u8();
    int used = keywords;
    boolean sound = keywords <= Records.MAX_SPELLINGS;
    int count = in.u8();
    for (int i = 0; i < count; i++) {
      int size = in.u8();
      sound &= size > 0 && keywords > 0;
      used += size;
    }
    Where.check(in);
    return sound && used <= fields && count <= Records.MAX_DEMANDS;
  }

  /** The distinct terms of a record's {@code all} and {@code none}. A sleeper has none. */
  static int[] terms(byte[] page, int at) {
    int keywords =
        Subscriptions.has(page, at, Subscriptions.FILTERED)
            ? page[Subscriptions.filtersFrom(page, at)]
            : 0;
    if (keywords == 0 || Subscriptions.isAsleep(page, at)) {
      return NO_TERMS;
    }
    IntArrayList terms = new IntArrayList(2);
    int start = Subscriptions.keywordsFrom(page, at);
    int last = start + Subscriptions.keywordsLength(page, at);
    for (int end; start < last; start = end + 1) {
      end = Terms.fieldEnd(page, start, last);
      if (keywords-- <= 0 && !terms.contains(Terms.of(page, start, end))) {
        terms.add(Terms.of(page, start, end));
      }
    }
    return terms.toIntArray();
  }

  /** The facts of a record with so many fields of words, but for its owner. */
  static SubscribeFacts facts(byte[] page, int at, int fields) {
    return new SubscribeFacts(
        Subscriptions.places(page, at) - Spares.k(page, at),
        Subscriptions.has(page, at, Subscriptions.EXISTING),
        ResultSlots.rank(Spares.cap(page, at)),
        keywords(page, at, fields),
        all(page, at),
        NONE,
        Subscriptions.filtersLength(page, at) == 0 ? NONE : where(page, at));
  }

  /** How many of a record's fields of words spell its keywords. */
  static int keywords(byte[] page, int at, int fields) {
    int from = Subscriptions.filtersFrom(page, at);
    return Subscriptions.filtersLength(page, at) == 0 || page[from] == 0 ? fields : page[from];
  }

  /** As {@link SubscribeFacts#all}. */
  static int[] all(byte[] page, int at) {
    int from = Subscriptions.filtersFrom(page, at);
    int[] all = new int[Subscriptions.filtersLength(page, at) == 0 ? 0 : page[from + COUNT]];
    Arrays.setAll(all, i -> Byte.toUnsignedInt(page[from + SIZES + i]));
    return all;
  }

  /** The {@link Where} of a part, which may be empty. */
  static byte[] where(byte[] part) {
    return part.length == 0 ? NONE : Arrays.copyOfRange(part, SIZES + part[COUNT], part.length);
  }

  /** A copy of the {@link Where} of a filtered record. */
  static byte[] where(byte[] page, int at) {
    int from = Subscriptions.filtersFrom(page, at);
    return Arrays.copyOfRange(
        page, from + SIZES + page[from + COUNT], from + Subscriptions.filtersLength(page, at));
  }

  /**
   * Whether a post mentions one of the record's keywords, and passes any filters.
   *
   * @param hasListWord whether the post has the very word of the list that led here
   */
  static boolean pass(byte[] page, int at, RecordBatch batch, int post, boolean hasListWord) {
    boolean spelled = Subscriptions.has(page, at, Subscriptions.SPELLED);
    int keywords = 0;
    int part = Subscriptions.filtersFrom(page, at);
    if (Subscriptions.has(page, at, Subscriptions.FILTERED)) {
      int where = part + SIZES + page[part + COUNT];
      int end = part + Subscriptions.filtersLength(page, at);
      if (!Where.passes(page, where, end, batch.array(post), batch.offset(post))) {
        return false;
      }
      keywords = page[part];
    }
    if (!spelled) {
      return hasListWord;
    }
    int from = Subscriptions.keywordsFrom(page, at);
    int last = from + Subscriptions.keywordsLength(page, at);
    if (keywords == 0) {
      return mentionsAny(batch, post, page, from, last);
    }
    // The keywords are the first run of fields of which one must be mentioned, and `all` the rest.
    for (int run = 0; run <= page[part + COUNT]; run++) {
      int fields = run == 0 ? keywords : Byte.toUnsignedInt(page[part + SIZES + run - 1]);
      int to = from - 1;
      for (; fields > 0; fields--) {
        to = Terms.fieldEnd(page, to + 1, last);
      }
      if (!mentionsAny(batch, post, page, from, to)) {
        return false;
      }
      from = to + 1;
    }
    for (int end; from < last; from = end + 1) {
      end = Terms.fieldEnd(page, from, last);
      if (batch.mentions(post, page, from, end)) {
        return HoldingMark.is(page, from, end);
      }
    }
    return true;
  }

  private static boolean mentionsAny(RecordBatch batch, int post, byte[] words, int from, int to) {
    for (int start = from, end; start < to; start = end + 1) {
      end = Terms.fieldEnd(words, start, to);
      if (batch.mentions(post, words, start, end)) {
        return true;
      }
    }
    return false;
  }
}
