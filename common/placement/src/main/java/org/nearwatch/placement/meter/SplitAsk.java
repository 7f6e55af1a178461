package org.nearwatch.placement.meter;

import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A planner's request for the price of splitting a group.
 *
 * @param bySize the pieces are to have equal numbers of subscriptions, rather than equal loads
 * @param byKeyword a split by keyword may be offered
 */
public record SplitAsk(int group, int pieces, boolean bySize, boolean byKeyword) {
  /** With more, a group's sample would have too few subscriptions for each. */
  public static final int MAX_PIECES = 32;

  public void write(WireWriter out) {
    out.varint(group).varint(pieces).bool(bySize).bool(byKeyword);
  }

  public static SplitAsk read(WireReader in) {
    SplitAsk ask = new SplitAsk(in.varint(), in.varint(), in.bool(), in.bool());
    if (ask.pieces < 2 || ask.pieces > MAX_PIECES) {
      throw new MalformedException("a group cannot be split into " + ask.pieces);
    }
    return ask;
  }
}
