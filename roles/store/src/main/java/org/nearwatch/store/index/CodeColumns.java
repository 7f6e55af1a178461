package org.nearwatch.store.index;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.ReadAhead;
import org.nearwatch.core.record.AttributeCodes;
import org.nearwatch.core.record.AttributeCodes.Condition;
import org.nearwatch.core.wire.WireReader;

/**
 * The codes of a segment's attributes, by which a filter turns a post down without its record.
 *
 * <pre>
 *   for each common name, each doc:  code:4
 *   each other use, by name and doc:  those two:8  code:4
 *   in the segment's last line:  where they begin  the common names  how many such uses
 * </pre>
 *
 * <p>A doc with several codes for a name, as for a list, has {@link AttributeCodes#ANY} where its
 * one code would be. Among the uses it then has that, and after it all the codes. Releases before
 * format level 3 read only the first, and gave the last of the codes at most.
 */
final class CodeColumns {
  static final int ENTRY_BYTES = 12;

  /** Says false only of docs that a filter would turn down. */
  interface Sieve {
    boolean mayPass(int doc) throws IOException;
  }

  private final int size;
  private final long start;
  private final List<Integer> common;
  private final int entries;

  CodeColumns(int size, WireReader footer) {
    this.size = size;
    start = footer.varlong();
    common = footer.list(WireReader::i32);
    entries = footer.varint();
  }

  /** About what a {@link ColumnWriter} holds for them, with the slack of its lists. */
  long heapToRewrite() {
    return 24L * size * common.size() + 64L * entries;
  }

  static long key(int name, int doc) {
    return (long) name << Integer.SIZE | doc;
  }

  /** Null if no doc can pass. */
  @Nullable Sieve sieve(List<Condition> conditions, BlockInput in) throws IOException {
    Sieve all = _ -> true;
    for (Condition condition : conditions) {
      Sieve earlier = all;
      Sieve own = sieve(condition, in);
      if (own == null) {
        return null;
      }
      all = doc -> earlier.mayPass(doc) && own.mayPass(doc);
    }
    return all;
  }

  /** Asks for what a sieve will first read of a doc. */
  void warm(List<Condition> conditions, int doc, BlockInput in, ReadAhead ahead) {
    for (int i = 0; i < Math.min(2, conditions.size()); i++) {
      int number = common.indexOf(conditions.get(i).name());
      if (number >= 0) {
        in.warm(column(number) + (long) Integer.BYTES * doc, Integer.BYTES, ahead);
      }
    }
  }

  private @Nullable Sieve sieve(Condition condition, BlockInput in) throws IOException {
    int name = condition.name();
    Uses uses = new Uses(condition, in);
    if (!common.contains(name)) {
      return uses.isEmpty() ? null : doc -> uses.admit(doc, /* ifNone= */ false);
    }
    long column = column(common.indexOf(name));
    return doc -> {
      int code = in.at(column + (long) Integer.BYTES * doc).readInt();
      return code == AttributeCodes.ANY
          ? uses.admit(doc, /* ifNone= */ true)
          : condition.admits(code);
    };
  }

  /** The uses of a condition's name. They are not looked for until they are needed. */
  private final class Uses {
    private final Condition condition;
    private final BlockInput in;
    private int from = -1;
    private int to;

    Uses(Condition condition, BlockInput in) {
      this.condition = condition;
      this.in = in;
    }

    boolean isEmpty() throws IOException {
      if (from < 0) {
        int first = find(in, key(condition.name(), 0), 0, entries);
        to = find(in, key(condition.name(), size), first, entries);
        from = first;
      }
      return from == to;
    }

    boolean admit(int doc, boolean ifNone) throws IOException {
      if (isEmpty()) {
        return ifNone;
      }
      int first = Interpolation.first(at -> entry(in, at).readInt(), doc, from, to, 0, size);
      int count = 0;
      while (first + count < to && entry(in, first + count).readInt() == doc) {
        var _ = in.readInt();
        if (condition.admits(in.readInt()) && (count > 0 || !hasThree(first, doc))) {
          return true;
        }
        count++;
      }
      return count == 0 && ifNone;
    }

    /** Only then are all of a doc's codes there, and the first says nothing. */
    private boolean hasThree(int first, int doc) throws IOException {
      return first + 2 < to && entry(in, first + 2).readInt() == doc;
    }
  }

  /** Gives what it has of one doc's attributes. */
  void forEachCode(int doc, BlockInput in, AttributeCodes.Visitor visitor) throws IOException {
    for (int number = 0; number < common.size(); number++) {
      int code = in.at(column(number) + (long) Integer.BYTES * doc).readInt();
      if (code != AttributeCodes.ABSENT) {
        visitor.visit(common.get(number), code);
      }
    }
    for (int from = 0; from < entries; ) {
      int name = (int) (entry(in, from).readLong() >> Integer.SIZE);
      int at = find(in, key(name, doc), from, entries);
      if (at < entries && entry(in, at).readLong() == key(name, doc)) {
        visitor.visit(name, in.readInt());
      }
      from = find(in, key(name, size), at, entries);
    }
  }

  private long column(int number) {
    return start + (long) Integer.BYTES * size * number;
  }

  private BlockInput entry(BlockInput in, int number) {
    return in.at(column(common.size()) + (long) ENTRY_BYTES * number);
  }

  /** The first of some entries whose key is no less than this. */
  private int find(BlockInput in, long key, int from, int to) throws IOException {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (entry(in, middle).readLong() < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
