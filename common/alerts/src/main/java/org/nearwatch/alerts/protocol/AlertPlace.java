package org.nearwatch.alerts.protocol;

import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A place in a shard's alerts, which go by their posts' positions and then by their searches'. That
 * order is the same on every copy, so a reader can change copies within one post's alerts.
 */
public record AlertPlace(long post, long search) implements Comparable<AlertPlace> {
  private static final long ALL = Long.MAX_VALUE;

  /** Past all alerts for the posts up to a position. */
  public static AlertPlace after(long position) {
    return new AlertPlace(position, ALL);
  }

  /** The last position that has no alerts after this place. */
  public long complete() {
    return search == ALL ? post : post - 1;
  }

  /** Whether an alert comes after this place. */
  public boolean precedes(long otherPost, long otherSearch) {
    return otherPost > post || (otherPost == post && otherSearch > search);
  }

  @Override
  public int compareTo(AlertPlace other) {
    return post == other.post ? Long.compare(search, other.search) : Long.compare(post, other.post);
  }

  WireWriter write(WireWriter out) {
    return out.varint(post).varint(search == ALL ? 0 : search);
  }

  public static AlertPlace read(WireReader in) {
    long post = in.varlong();
    long search = in.varlong();
    if (search < 0 || post < search) {
      throw new MalformedException("no post at " + post + " alerts a search at " + search);
    }
    return new AlertPlace(post, search == 0 ? ALL : search);
  }
}
