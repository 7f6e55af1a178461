package org.nearwatch.storage;

import java.util.List;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** A record and its position. Unless it was asked for as a body, it has all its words. */
public record Stored(long position, byte[] record) {
  /** Of their records. */
  public static long bytes(List<Stored> all) {
    long bytes = 0;
    for (Stored each : all) {
      bytes += each.record.length;
    }
    return bytes;
  }

  public void write(WireWriter out) {
    out.varint(position).bytes(record);
  }

  static Stored read(WireReader in) {
    Stored stored = new Stored(in.varlong(), in.bytes());
    Records.check(stored.record, 0, stored.record.length);
    return stored;
  }
}
