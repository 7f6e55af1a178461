package org.nearwatch.changes.protocol;

import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A copy, which knows its results as of its latest steps' ends and the aims that it holds. All lie
 * from {@code since} to {@code position}.
 *
 * @param mark a recent one of those at which other copies are likely to have stopped too
 */
public record Offer(int group, long since, long mark, long position) {
  public boolean covers(long at) {
    return since <= at && at <= position;
  }

  public void write(WireWriter out) {
    out.varint(group).varint(position).varint(position - since).varint(position - mark);
  }

  public static Offer read(WireReader in) {
    int group = in.varint();
    long position = in.varlong();
    return new Offer(group, position - in.varlong(), position - in.varlong(), position);
  }
}
