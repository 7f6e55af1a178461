package org.nearwatch.storage;

import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A subscription that has expired. It has nothing that would have to be erased.
 *
 * @param at the position of its expiry
 * @param group the one that had it there, or 0 if that is not known
 */
public record ExpiredSearch(long subscription, long at, int group) {
  /** The format level from which the store may be asked for the last few. */
  public static final int LEVEL = 4;

  public void write(WireWriter out) {
    out.varint(subscription).varint(at).varint(group);
  }

  public static ExpiredSearch read(WireReader in) {
    return new ExpiredSearch(in.varlong(), in.varlong(), in.varint());
  }
}
