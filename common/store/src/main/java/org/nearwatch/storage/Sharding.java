package org.nearwatch.storage;

import org.nearwatch.core.plan.Shard;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;

/** Which shard has what. It is part of the stored formats. */
public final class Sharding {
  private Sharding() {}

  /**
   * The shard of every post with this id, which is not empty, or of a {@link SubscriptionKey#asId
   * key}.
   */
  public static int ofId(byte[] id, int shards) {
    SubscriptionKey key = SubscriptionKey.ofId(id);
    return key == null ? ofIdHash(Records.idHash(id), shards) : ofSubscribe(key.position(), shards);
  }

  public static int ofIdHash(long hash, int shards) {
    return Shard.of(hash, shards);
  }

  /** The shard of a post. Those that have no id are spread like subscribes. */
  public static int ofPost(byte[] id, long position, int shards) {
    return id.length == 0 ? ofSubscribe(position, shards) : ofId(id, shards);
  }

  public static int ofSubscribe(long position, int shards) {
    return Shard.of(Terms.mix(position), shards);
  }
}
