package org.nearwatch.log;

import java.util.Comparator;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** An entry's place in the consensus log. Of two logs, the one with the greater end is newer. */
public record LogPoint(long term, long index) implements Comparable<LogPoint> {
  /** The end of an empty log. */
  public static final LogPoint NONE = new LogPoint(0, -1);

  private static final Comparator<LogPoint> ORDER =
      Comparator.comparingLong(LogPoint::term).thenComparingLong(LogPoint::index);

  @Override
  public int compareTo(LogPoint other) {
    return ORDER.compare(this, other);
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
