package org.nearwatch.matcher.refill;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Loop;
import org.nearwatch.delivery.Bodies;
import org.nearwatch.engine.RankedMatch;
import org.nearwatch.matcher.disk.BodyStore;
import org.nearwatch.storage.StoreClient;

/**
 * A matcher's own bodies, and those of the posts that came by fills or are {@link LongPosts}. One
 * of those that the {@link Stock} lacks is asked of its shard when a reader needs it.
 *
 * <p>A copy that lags may name a post whose body the store has dropped. That is no damage, and
 * nothing is searched: the reader gets null, and waits until the copy has passed the removal.
 */
public final class Borrower implements Bodies {

  /** Half of the 2 s within which a result is promised. */
  private static final long LATE_MILLIS = 1000;

  /** A call to a shard that has not ended. */
  private record Call(int shard, long sinceMillis) {}

  private final Loop loop;
  private final StoreClient store;
  private final Bodies own;
  private final BodyStore stored;
  private final LongPosts recent;

  /** Those who wait for each post. The callers of {@link #fetch} bound them. */
  private final Long2ObjectMap<List<Consumer<byte @Nullable []>>> awaited =
      new Long2ObjectOpenHashMap<>();

  /** By shard. They leave together once the task that is running has ended. */
  private final SortedMap<Integer, LongArrayList> unsent = new TreeMap<>();

  /** Oldest first. One that got no answer counts for a while longer, since it is made again. */
  private final List<Call> calls = new ArrayList<>();

  private long borrowed;
  private long gone;

  public Borrower(Loop loop, StoreClient store, Bodies own, BodyStore stored, LongPosts recent) {
    this.recent = recent;
    this.loop = loop;
    this.store = store;
    this.own = own;
    this.stored = stored;
  }

  @Override
  public byte @Nullable [] peek(int group, long position) {
    byte[] record = recent.peek(position);
    return record == null ? own.peek(group, position) : record;
  }

  @Override
  public byte @Nullable [] readAtOnce(int group, long position) {
    byte[] record = recent.peek(position);
    return record == null ? own.readAtOnce(group, position) : record;
  }

  @Override
  public void fetch(int group, long[] positions, Consumer<byte[] @Nullable []> done) {
    own.fetch(group, positions, done);
  }

  @Override
  public void fetch(int group, long[] positions, int[] shards, Consumer<byte[] @Nullable []> done) {
    Order order = new Order(positions, shards, done);
    IntArrayList kept = new IntArrayList();
    IntArrayList stocked = new IntArrayList();
    for (int i = 0; i < positions.length; i++) {
      if (shards[i] == RankedMatch.NO_SHARD) {
        kept.add(i);
      } else if (stored.has(positions[i])) {
        stocked.add(i);
      } else {
        order.askStore(i);
      }
    }
    if (!stocked.isEmpty()) {
      stored.fetchPromptly(order.positionsOf(stocked), found -> order.take(stocked, found));
    }
    if (!kept.isEmpty() || positions.length == 0) {
      own.fetch(group, order.positionsOf(kept), found -> order.take(kept, found));
    }
  }

  /** One caller's records, as they come in. */
  private final class Order {
    private final long[] positions;
    private final int[] shards;
    private final Consumer<byte[] @Nullable []> done;
    private final byte[] @Nullable [] records;
    private int open;

    Order(long[] positions, int[] shards, Consumer<byte[] @Nullable []> done) {
      this.positions = positions;
      this.shards = shards;
      this.done = done;
      records = new byte[positions.length][];
      open = positions.length;
    }

    long[] positionsOf(IntArrayList indexes) {
      long[] some = new long[indexes.size()];
      Arrays.setAll(some, i -> positions[indexes.getInt(i)]);
      return some;
    }

    /** Takes what the matcher has of some records, and borrows the others that have shards. */
    void take(IntArrayList indexes, byte[] @Nullable [] found) {
      int settled = 0;
      for (int i = 0; i < found.length; i++) {
        int index = indexes.getInt(i);
        records[index] = found[i];
        if (found[i] != null || shards[index] == RankedMatch.NO_SHARD) {
          settled++;
        } else {
          askStore(index);
        }
      }
      settle(settled);
    }

    void askStore(int index) {
      borrow(
          positions[index],
          shards[index],
          record -> {
            records[index] = record;
            settle(1);
          });
    }

    private void settle(int count) {
      open -= count;
      if (open == 0) {
        done.accept(records);
      }
    }
  }

  private void borrow(long post, int shard, Consumer<byte @Nullable []> done) {
    if (!awaited.containsKey(post)) {
      if (unsent.isEmpty()) {
        loop.execute(this::send);
      }
      unsent.computeIfAbsent(shard, _ -> new LongArrayList()).add(post);
      awaited.put(post, new ArrayList<>(1));
    }
    awaited.get(post).add(done);
  }

  private void send() {
    unsent.forEach((shard, posts) -> ask(shard, posts.toLongArray()));
    unsent.clear();
  }

  private void ask(int shard, long[] posts) {
    Call call = new Call(shard, loop.nowMillis());
    calls.add(call);
    store.bodies(
        shard,
        posts,
        0,
        new StoreClient.Reply<>() {
          @Override
          public void onAnswer(SortedMap<Long, byte[]> answer, long position) {
            calls.remove(call);
            borrowed += answer.size();
            gone += posts.length - answer.size();
            for (long post : posts) {
              give(post, answer.get(post));
            }
          }

          @Override
          public void onUnavailable(int silent) {
            loop.schedule(2 * LATE_MILLIS, () -> calls.remove(call));
            for (long post : posts) {
              give(post, null);
            }
          }
        });
  }

  private void give(long post, byte @Nullable [] record) {
    if (record != null) {
      stored.cache(post, record, 0, record.length);
    }
    Objects.requireNonNull(awaited.remove(post)).forEach(waiter -> waiter.accept(record));
  }

  public void report(NodeStatus.Builder status) {
    status.figure("bodies_borrowed_total", borrowed).figure("bodies_gone_total", gone);
    if (!calls.isEmpty() && loop.nowMillis() - calls.getFirst().sinceMillis() >= LATE_MILLIS) {
      status.trouble(
          Trouble.Harm.NO_READS,
          "no copy of the store's shard %d answers it, so results that need a post from there wait"
              .formatted(calls.getFirst().shard()));
    }
  }
}
