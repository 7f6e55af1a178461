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
 * @param foundingLifetime the seconds that a restore gave the posts from before the store, or 0
 */
public record Shard(int number, List<Holder> holders, Choice choice, long foundingLifetime) {
  /** A store node that is to have a copy, and the position of the plan record that said so. */
  public record Holder(String store, long since) {}

  /**
   * Which copies count after a leap, when they may have seen more or fewer of the lost writes.
   *
   * @param at the position of the plan record that said so
   * @param trail as in the claims of those copies
   * @param settled the other holders have fetched it, so that it stands until the next leap
   * @param lostWrites how many lost records they have seen; with none, the feed can make another
   */
  public record Choice(long at, long trail, boolean settled, long lostWrites) {
    /** Of a feed that has never leapt. */
    public static final Choice FIRST = new Choice(0, 0, true, 0);
  }

  public Shard(int number, List<Holder> holders) {
    this(number, holders, Choice.FIRST, 0);
  }

  /** Whether its copies may answer. After a leap they wait for the planner's choice. */
  public boolean isSettled(Losses losses) {
    return choice.settled() && choice.at() >= losses.leaptTo();
  }

  Shard withHolders(List<Holder> changed) {
    return new Shard(number, List.copyOf(changed), choice, foundingLifetime);
  }

  Shard withChoice(Choice changed) {
    return new Shard(number, holders, changed, foundingLifetime);
  }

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
    out.varint(choice.at()).i64(choice.trail()).bool(choice.settled()).varint(choice.lostWrites());
    out.varint(foundingLifetime);
  }

  static Shard read(int number, WireReader in) {
    return new Shard(
        number,
        in.list(_ -> new Holder(in.string(), in.varlong())),
        new Choice(in.varlong(), in.i64(), in.bool(), in.varlong()),
        in.varlong());
  }
}
