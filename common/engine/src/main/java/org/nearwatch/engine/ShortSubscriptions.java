package org.nearwatch.engine;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.function.IntConsumer;

/** The subscriptions that are short, in the order of their {@link Trail#hash hashes}. */
final class ShortSubscriptions {
  /** A key is the hash, and then as much of the rest of the tag as keeps 2^32 hashes positive. */
  private static final int REST_BITS = 30;

  private final LongSortedSet keys = new LongAVLTreeSet();

  void set(long subscription, boolean isShort) {
    long tag = Trail.tag(subscription);
    long key = Trail.hash(tag) << REST_BITS | tag >>> (Long.SIZE - REST_BITS);
    if (isShort) {
      keys.add(key);
    } else {
      keys.remove(key);
    }
  }

  int size() {
    return keys.size();
  }

  void forEachHash(long from, long to, IntConsumer sink) {
    keys.subSet(from << REST_BITS, to << REST_BITS)
        .forEach((long key) -> sink.accept((int) (key >>> REST_BITS)));
  }
}
