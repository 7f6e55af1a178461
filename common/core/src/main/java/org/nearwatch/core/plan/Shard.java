package org.nearwatch.core.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * One of the store's fixed parts. It has the live posts whose ids hash to it, and the live
 * subscribes whose positions do, from the very start of the feed.
 *
 * @param number from 0
 */
public record Shard(int number, List<Holder> holders) {
  /** A store node that is to have a copy, and the position of the plan record that said so. */
  public record Holder(String store, long since) {}

  /** The shard, of so many, for a hash whose bits are well scattered. It is part of the formats. */
  public static int of(long hash, int shards) {
    return (int) Long.remainderUnsigned(hash, shards);
  }

  public @Nullable Holder holder(String store) {
    return holders.stream().filter(each -> each.store().equals(store)).findAny().orElse(null);
  }

  public List<String> stores() {
    return holders.stream().map(Holder::store).toList();
  }

  void write(WireWriter out) {
    out.list(holders, (holder, _) -> out.string(holder.store()).varint(holder.since()));
  }

  static Shard read(int number, WireReader in) {
    return new Shard(number, in.list(_ -> new Holder(in.string(), in.varlong())));
  }
}
