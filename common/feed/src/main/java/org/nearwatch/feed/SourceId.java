package org.nearwatch.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** A job that one writer does at a time, such as a topic's partition, by the hash of its name. */
public record SourceId(long high, long low) implements Comparable<SourceId> {
  public static SourceId named(String name) {
    return read(new WireReader(Bytes.sha256().digest(name.getBytes(UTF_8))));
  }

  public static SourceId read(WireReader in) {
    return new SourceId(in.i64(), in.i64());
  }

  public WireWriter write(WireWriter out) {
    return out.i64(high).i64(low);
  }

  /** It keeps a hash table quick whatever names are chosen. */
  @Override
  public int compareTo(SourceId other) {
    return high == other.high ? Long.compare(low, other.low) : Long.compare(high, other.high);
  }
}
