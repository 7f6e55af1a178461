package org.nearwatch.feed;

import java.util.List;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The part of the feed that changes some of the store's shards. A reader that names one may be sent
 * ticks in which all other records are empty. Plan records and checksums stay as they are.
 *
 * @param shards how many the store has
 */
public record Slice(int shards, List<Integer> wanted) {
  private static final int MOST_SHARDS = 255;

  public Slice {
    wanted = List.copyOf(wanted);
    if (shards < 1
        || shards > MOST_SHARDS
        || wanted.stream().anyMatch(shard -> shard < 0 || shard >= shards)) {
      throw new MalformedException("a slice names shards beyond the " + shards + " that it counts");
    }
  }

  boolean isWhole() {
    return wanted.stream().distinct().count() == shards;
  }

  void write(WireWriter out) {
    out.varint(shards).list(wanted, (shard, _) -> out.varint(shard));
  }

  public static Slice read(WireReader in) {
    return new Slice(in.varint(), in.list(WireReader::varint));
  }
}
