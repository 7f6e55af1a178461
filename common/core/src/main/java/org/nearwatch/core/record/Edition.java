package org.nearwatch.core.record;

import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** What a reader must know of a subscription that has been revised: its version, and its pin. */
public record Edition(long version, int latE7, int lonE7) {
  /** {@code position} is no earlier than the version. */
  public void write(WireWriter out, long position) {
    out.varint(position - version).i32(latE7).i32(lonE7);
  }

  public static Edition read(WireReader in, long position) {
    return new Edition(position - in.varlong(), in.i32(), in.i32());
  }
}
