package org.nearwatch.engine;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.LongPredicate;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * What is known of revised subscriptions beside their records, which it outlasts: the position of
 * each one's last revision, and the first pin of each that has moved.
 */
final class Versions {
  /** In a table that has just doubled. */
  private static final int ENTRY_BYTES = 44;

  private final Long2LongMap revisedAt = new Long2LongOpenHashMap(0);
  private final Long2LongMap firstPins = new Long2LongOpenHashMap(0);

  boolean isEmpty() {
    return revisedAt.isEmpty();
  }

  long of(long subscription) {
    return revisedAt.getOrDefault(subscription, subscription);
  }

  SubscriptionKey withFirstPin(SubscriptionKey placed) {
    if (!firstPins.containsKey(placed.position())) {
      return placed;
    }
    long pin = firstPins.get(placed.position());
    return placed.at((int) (pin >> Integer.SIZE), (int) pin);
  }

  void note(SubscriptionKey key, long version, boolean hasMoved) {
    revisedAt.put(key.position(), version);
    if (hasMoved) {
      firstPins.put(
          key.position(), (long) key.latE7() << Integer.SIZE | Integer.toUnsignedLong(key.lonE7()));
    }
  }

  void copy(Versions from, long subscription) {
    if (from.revisedAt.containsKey(subscription)) {
      revisedAt.put(subscription, from.of(subscription));
      if (from.firstPins.containsKey(subscription)) {
        firstPins.put(subscription, from.firstPins.get(subscription));
      }
    }
  }

  void forget(long subscription) {
    revisedAt.remove(subscription);
    firstPins.remove(subscription);
  }

  long bytes() {
    return (long) ENTRY_BYTES * (revisedAt.size() + firstPins.size());
  }

  /**
   * A count, and then for each: its position, its version, whether it has moved, [its first pin].
   */
  void write(WireWriter out) {
    out.varint(revisedAt.size());
    revisedAt.forEach(
        (subscription, version) -> {
          boolean hasMoved = firstPins.containsKey(subscription);
          out.varint(subscription).varint(version).bool(hasMoved);
          if (hasMoved) {
            out.i64(firstPins.get(subscription));
          }
        });
  }

  void read(WireReader in, LongPredicate isKnown) {
    for (int left = in.count(3); left > 0; left--) {
      long subscription = in.varlong();
      long version = in.varlong();
      EngineSnapshot.require(
          version > subscription && isKnown.test(subscription),
          subscription,
          "a revision out of range");
      revisedAt.put(subscription, version);
      if (in.bool()) {
        firstPins.put(subscription, in.i64());
      }
    }
  }
}
