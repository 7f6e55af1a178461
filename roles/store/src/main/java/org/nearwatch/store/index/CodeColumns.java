package org.nearwatch.store.index;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.AttributeCodes;
import org.nearwatch.core.record.AttributeCodes.Condition;
import org.nearwatch.core.wire.WireReader;

/**
 * The codes of a segment's attributes, by which a filter turns a post down without its record.
 *
 * <pre>
 *   for each common name, each doc:  code:4
 *   each use of another name, by name and doc:  those two:8  code:4
 *   in the segment's last line:  where they begin  the common names  how many such uses
 * </pre>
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

  private @Nullable Sieve sieve(Condition condition, BlockInput in) throws IOException {
    int name = condition.name();
    if (common.contains(name)) {
      long column = column(common.indexOf(name));
      return doc -> condition.admits(in.at(column + (long) Integer.BYTES * doc).readInt());
    }
    int from = find(in, key(name, 0), 0, entries);
    int to = find(in, key(name, size), from, entries);
    if (from == to) {
      return null;
    }
    Interpolation.Keys docs = number -> entry(in, number).readInt();
    return doc -> {
      int at = Interpolation.first(docs, doc, from, to, 0, size);
      return at < to
          && entry(in, at).readLong() == key(name, doc)
          && condition.admits(in.readInt());
    };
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
