package org.nearwatch.log;

import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Damaged ticks that no log node could mend: the bytes {@code [from, to)} of a segment, which had
 * the positions {@code (start, end]}. The bytes stay as they are, in case the damage passes.
 */
record Hole(String name, long from, long to, long start, long end) {
  boolean follows(long position) {
    return position >= start && position < end;
  }

  FrameSearch.Wanted wanted() {
    return new FrameSearch.Wanted(name, from, to, start);
  }

  void write(WireWriter out) {
    out.string(name).varint(from).varint(to).varint(start).varint(end);
  }

  static Hole read(WireReader in) {
    return new Hole(in.string(), in.varlong(), in.varlong(), in.varlong(), in.varlong());
  }
}
