package org.nearwatch.log;

import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** An entry's place in the consensus log. Of two logs, the one with the greater end is newer. */
public record LogPoint(long term, long index) implements Comparable<LogPoint> {
  /** The end of an empty log. */
  public static final LogPoint NONE = new LogPoint(0, -1);

  @Override
  public int compareTo(LogPoint other) {
    return term == other.term ? Long.compare(index, other.index) : Long.compare(term, other.term);
  }

  public boolean isBefore(LogPoint other) {
    return compareTo(other) < 0;
  }

  public LogPoint max(LogPoint other) {
    return isBefore(other) ? other : this;
  }

  public void write(WireWriter out) {
    out.varint(term).varint(index + 1);
  }

  public static LogPoint read(WireReader in) {
    return new LogPoint(in.varlong(), in.varlong() - 1);
  }
}
