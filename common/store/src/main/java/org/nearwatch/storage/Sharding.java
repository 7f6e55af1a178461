package org.nearwatch.storage;

import org.nearwatch.core.plan.Shard;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Renewal;
import org.nearwatch.core.record.StandIn;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;

/** Which shard has what. It is part of the stored formats. */
public final class Sharding {
  /** In place of a shard, for a record that changes none. */
  public static final int NONE = -2;

  /** The same for one that may change any. */
  public static final int ALL = -1;

  private Sharding() {}

  /** The shard that a record of the feed changes, or {@link #NONE}, or {@link #ALL}. */
  public static int ofRecord(long position, byte[] data, int at, int length, int shards) {
    return switch (RecordKind.of(data, at)) {
      case POST -> ofPost(Records.id(data, at, length), position, shards);
      case SUBSCRIBE -> ofSubscribe(position, shards);
      case REMOVE ->
          StandIn.isBlindRemove(data, at)
              ? ALL
              : ofPost(Records.id(data, at, length), Removal.post(data, at), shards);
      case UNSUBSCRIBE, REVISE -> ofSubscribe(Records.target(data, at), shards);
      case NOTE -> Renewal.is(data, at, length) ? ofIdHash(Renewal.idHash(data, at), shards) : NONE;
      case RESPELL, WIDEN, FILL, SLEEP, KEEP, PLAN, EDIT, CLAIM, REPOST -> NONE;
    };
  }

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
    return id.length == 0 ? ofSubscribe(position, shards) : ofIdHash(Records.idHash(id), shards);
  }

  public static int ofSubscribe(long position, int shards) {
    return Shard.of(Terms.mix(position), shards);
  }
}
