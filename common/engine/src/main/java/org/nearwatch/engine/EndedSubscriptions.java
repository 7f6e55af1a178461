package org.nearwatch.engine;

import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * How subscriptions ended of which the plan would say otherwise, since it knows losses only by
 * area. There are none until a group is given up, and then only of subscriptions older than that.
 *
 * <p>It also knows the last few that expired, for their streams, and all whose watches have yet to
 * be told. It cannot know all: see journal/bug-moved-group-forgets-expiry.md.
 */
public final class EndedSubscriptions {
  /** A subscription was unsubscribed at a position, or else given up there. */
  public record Fate(SubscriptionKey key, long position, boolean lost) {}

  /** A fate, its key and its node in the tree. */
  private static final int FATE_BYTES = 112;

  /** More than a few sweeps of the store end in one group. */
  private static final int MOST_EXPIRED = 16_384;

  /** An entry and its links, in a table that has just doubled. */
  private static final int EXPIRED_BYTES = 44;

  private final Long2ObjectSortedMap<Fate> bySubscription = new Long2ObjectAVLTreeMap<>();
  private final LongLinkedOpenHashSet expired = new LongLinkedOpenHashSet(0);

  /** Like the watches themselves, these are this copy's own. */
  private final LongOpenHashSet expiredWhileWatched = new LongOpenHashSet(0);

  private long notedThrough;

  EndedSubscriptions() {}

  public @Nullable Fate of(long subscription) {
    return bySubscription.get(subscription);
  }

  /** A subscription ends once, so the earlier of two counts. */
  public void add(Fate fate) {
    Fate known = of(fate.key().position());
    if (known == null || fate.position() < known.position()) {
      bySubscription.put(fate.key().position(), fate);
    }
  }

  /** From now on the unsubscribes are noted of all that were made up to this position. */
  public void noteThrough(long position) {
    notedThrough = Math.max(notedThrough, position);
  }

  public void keepOnly(Predicate<Fate> test) {
    bySubscription.values().removeIf(test.negate());
  }

  void unsubscribed(SubscriptionKey key, long position) {
    if (key.position() <= notedThrough) {
      add(new Fate(key, position, /* lost= */ false));
    }
  }

  void expired(long subscription) {
    expired.add(subscription);
    if (expired.size() > MOST_EXPIRED) {
      expired.removeFirstLong();
    }
  }

  void expiredWhileWatched(long subscription) {
    expiredWhileWatched.add(subscription);
  }

  void unwatched(long subscription) {
    expiredWhileWatched.remove(subscription);
  }

  public boolean hasJustExpired(long subscription) {
    return expired.contains(subscription) || expiredWhileWatched.contains(subscription);
  }

  List<EndedSubscriptions> partition(int parts, ToIntFunction<SubscriptionKey> partOf) {
    List<EndedSubscriptions> shares =
        Stream.generate(EndedSubscriptions::new).limit(parts).toList();
    shares.forEach(share -> share.noteThrough(notedThrough));
    shares.forEach(share -> share.expired.addAll(expired));
    bySubscription.values().forEach(fate -> shares.get(partOf.applyAsInt(fate.key())).add(fate));
    return shares;
  }

  static EndedSubscriptions merge(EndedSubscriptions one, EndedSubscriptions other) {
    EndedSubscriptions merged = new EndedSubscriptions();
    for (EndedSubscriptions each : List.of(one, other)) {
      merged.noteThrough(each.notedThrough);
      each.bySubscription.values().forEach(merged::add);
      each.expired.forEach((long subscription) -> merged.expired(subscription));
    }
    return merged;
  }

  long bytes() {
    return (long) FATE_BYTES * bySubscription.size() + (long) EXPIRED_BYTES * expired.size();
  }

  void write(WireWriter out) {
    out.varint(notedThrough).varint(bySubscription.size());
    for (Fate fate : bySubscription.values()) {
      fate.key().write(out);
      out.varint(fate.position()).bool(fate.lost());
    }
  }

  boolean knowsOfExpiries() {
    return !expired.isEmpty();
  }

  /** Oldest first. */
  void writeExpiries(WireWriter out) {
    out.list(expired, (subscription, _) -> out.varint(subscription));
  }

  void readExpiries(WireReader in) {
    for (int left = in.count(1); left > 0; left--) {
      expired(in.varlong());
    }
  }

  static EndedSubscriptions read(WireReader in) {
    EndedSubscriptions ended = new EndedSubscriptions();
    ended.noteThrough(in.varlong());
    in.list(_ -> new Fate(SubscriptionKey.read(in), in.varlong(), in.bool())).forEach(ended::add);
    return ended;
  }
}
