package org.nearwatch.storage;

import java.util.List;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A record and its position. Unless it was asked for as a body, it has all its words.
 *
 * @param renewedAt of a post that was looked up, the position of its last renewal, or failing that,
 *     if it is reworded, of its last put; otherwise 0
 */
public record Stored(long position, byte[] record, long renewedAt) {
  /**
   * It is no position, and comes before {@code renewedAt}. No format level without renewals has it.
   */
  private static final int RENEWED = 0;

  public Stored(long position, byte[] record) {
    this(position, record, 0);
  }

  /** Of a post that was looked up: where a sender last put or renewed it. */
  public long putAt() {
    return renewedAt > 0 ? renewedAt : position;
  }

  /** Of their records. */
  public static long bytes(List<Stored> all) {
    long bytes = 0;
    for (Stored each : all) {
      bytes += each.record.length;
    }
    return bytes;
  }

  public void write(WireWriter out) {
    if (renewedAt > 0) {
      out.varint(RENEWED).varint(renewedAt);
    }
    out.varint(position).bytes(record);
  }

  static Stored read(WireReader in) {
    long first = in.varlong();
    long renewedAt = first == RENEWED ? in.varlong() : 0;
    Stored stored = new Stored(first == RENEWED ? in.varlong() : first, in.bytes(), renewedAt);
    Records.check(stored.record, 0, stored.record.length);
    return stored;
  }
}
