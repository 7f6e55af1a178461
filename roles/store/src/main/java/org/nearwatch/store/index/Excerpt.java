package org.nearwatch.store.index;

import java.util.List;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.storage.Stored;

/**
 * What one checkpoint has at some positions.
 *
 * @param live some of its live docs. A record that it cannot read is empty
 * @param complete where it has no other live doc than those
 */
public record Excerpt(List<Stored> live, Stretches complete) {
  public void write(WireWriter out) {
    complete.write(out.list(live, Stored::write));
  }

  public static Excerpt read(WireReader in) {
    return new Excerpt(in.list(_ -> new Stored(in.varlong(), in.bytes())), Stretches.read(in));
  }
}
