package org.nearwatch.storage;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A page of live subscriptions, oldest first: the position of each, with its latest version's
 * record.
 *
 * @param more whether others follow the last. The page is then not empty
 */
public record Listing(List<Stored> subscribes, boolean more) {
  /** The most that a page can be asked to have. */
  public static final int MAX_LIMIT = 1000;

  public void write(WireWriter out) {
    out.list(subscribes, Stored::write).bool(more);
  }

  static Listing read(WireReader in) {
    Listing listing = new Listing(in.list(Stored::read), in.bool());
    if (listing.more && listing.subscribes.isEmpty()) {
      throw new MalformedException("an empty page cannot go on");
    }
    return listing;
  }

  /**
   * The page of both shards. It ends no later than either's, or it would skip what that left out.
   */
  Listing with(Listing other, int limit) {
    long end = Math.min(end(), other.end());
    List<Stored> both =
        Stream.concat(subscribes.stream(), other.subscribes.stream())
            .filter(each -> each.position() <= end)
            .sorted(Comparator.comparingLong(Stored::position))
            .toList();
    return new Listing(
        both.stream().limit(limit).toList(), more || other.more || both.size() > limit);
  }

  private long end() {
    return more ? subscribes.getLast().position() : Long.MAX_VALUE;
  }
}
