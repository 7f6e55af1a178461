package org.nearwatch.core.cluster;

import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * What a store node says of its copy of a shard.
 *
 * @param since the position of the plan record by which it holds the copy, so that a word from an
 *     earlier spell as a holder is not taken for this one; 0 if the copy is only a spare
 * @param live it is of the log's history, has caught up, and answers
 * @param position how far it has followed the feed
 * @param durablePosition how far it has a sound checkpoint; 0 if it has none
 */
public record ShardState(int shard, long since, boolean live, long position, long durablePosition) {
  void write(WireWriter out) {
    out.varint(shard).varint(since).bool(live).varint(position).varint(durablePosition);
  }

  static ShardState read(WireReader in) {
    return new ShardState(in.varint(), in.varlong(), in.bool(), in.varlong(), in.varlong());
  }
}
