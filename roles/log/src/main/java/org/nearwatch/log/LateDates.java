package org.nearwatch.log;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The steps of ticks that a node saw being made after their dates, as by a leader that booted with
 * an old time. No tick shows that, so a file keeps it through a restart. It only ever makes the
 * node keep more, so one that is damaged, or of another feed, does no harm.
 */
record LateDates(List<Late> ofErasure, List<Late> ofAlerts) {
  private static final String FILE = "feed.late";
  private static final Format FORMAT = new Format("feed-late-dates", 1);
  private static final LateDates NONE = new LateDates(List.of(), List.of());

  /** The step that has the ticks just after a position was made at this time of day. */
  record Late(long afterPosition, long wallMillis) {}

  /** Blocks. */
  static LateDates read(Disk disk) {
    try {
      byte[] bytes = disk.list().contains(FILE) ? disk.readAll(FILE) : NONE.encode();
      WireReader in = new WireReader(bytes);
      FORMAT.expect(in);
      var read = new LateDates(readSteps(in), readSteps(in));
      return Arrays.equals(read.encode(), bytes) ? read : NONE;
    } catch (IOException | MalformedException | Format.UnknownVersionException _) {
      return NONE;
    }
  }

  private static List<Late> readSteps(WireReader in) {
    return in.list(_ -> new Late(in.varlong(), in.i64()));
  }

  /** Blocks, but only if there are any. */
  void save(Disk disk) throws IOException {
    if (!equals(NONE) && !equals(read(disk))) {
      byte[] bytes = encode();
      disk.writeAtomically(FILE, bytes, bytes.length);
    }
  }

  private byte[] encode() {
    WireWriter out = FORMAT.write(new WireWriter());
    for (List<Late> steps : List.of(ofErasure, ofAlerts)) {
      out.list(steps, (step, _) -> out.varint(step.afterPosition).i64(step.wallMillis));
    }
    return out.i32(Bytes.checksum(out.array(), 0, out.size())).toBytes();
  }
}
