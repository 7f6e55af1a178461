package org.nearwatch.store.index;

import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.storage.Stored;

/**
 * The docs that a segment with a {@link Scar} has borrowed, in place of some in its bad blocks. It
 * cannot be written anew, so the checkpoint has them. They never change, and any thread may read.
 */
public record Grafts(SortedMap<Integer, Stored> byDoc) {
  static final Grafts NONE = new Grafts(new TreeMap<>());

  @Nullable Stored of(int doc) {
    return byDoc.isEmpty() ? null : byDoc.get(doc);
  }

  public int size() {
    return byDoc.size();
  }

  public long bytes() {
    return byDoc.values().stream().mapToLong(each -> each.record().length).sum();
  }

  void write(WireWriter out) {
    out.list(byDoc.entrySet(), (each, _) -> each.getValue().write(out.varint(each.getKey())));
  }

  static Grafts read(WireReader in) {
    SortedMap<Integer, Stored> byDoc = new TreeMap<>();
    for (int left = in.count(3); left > 0; left--) {
      byDoc.put(in.varint(), new Stored(in.varlong(), in.bytes()));
    }
    return new Grafts(byDoc);
  }
}
