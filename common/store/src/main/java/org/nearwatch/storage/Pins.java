package org.nearwatch.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A page of one shard's live subscribes in an extent, with some from just outside it.
 *
 * @param subscribes each is followed by its latest revision, if it has any
 * @param next where the next page begins, on any copy; null if this is the last
 */
public record Pins(List<Stored> subscribes, @Nullable Cursor next) {
  /** A place in the store's own order of subscribes. */
  public record Cursor(long key, long position) {
    public static final Cursor START = new Cursor(0, 0);

    void write(WireWriter out) {
      out.varint(key).varint(position);
    }

    public static Cursor read(WireReader in) {
      return new Cursor(in.varlong(), in.varlong());
    }
  }

  public void write(WireWriter out) {
    out.list(subscribes, Stored::write).bool(next != null);
    if (next != null) {
      next.write(out);
    }
  }

  static Pins read(WireReader in) {
    return new Pins(in.list(Stored::read), in.bool() ? Cursor.read(in) : null);
  }
}
