package org.nearwatch.matcher.refill;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.io.Loop;
import org.nearwatch.engine.Engine;
import org.nearwatch.matcher.disk.BodyStore;
import org.nearwatch.matcher.disk.PositionList;
import org.nearwatch.storage.StoreClient;

/**
 * Keeps the bodies of the short posts from fills that are in results, so that those results can be
 * shown while a shard is down. Confined to the loop. See journal/bodies-from-fills.md.
 *
 * <p>It is only a cache. No checkpoint names these bodies, and one that is not here is no damage. A
 * post is asked for when it enters a result. A survey of each copy, at its start and after each
 * checkpoint, lets go of those that have left, and makes up for any that were missed.
 */
public final class Stock {
  /** A shard answers so many in about a millisecond, or some tens from a cold disk. */
  private static final int POSTS_A_CALL = 256;

  /** So many of a queue are looked for in the files in one turn of the loop. */
  private static final int LOOKS_A_TURN = 8 * POSTS_A_CALL;

  /** With so many waiting, the rest is left to a survey, and that waits too. */
  private static final int MOST_QUEUED = 1 << 16;

  /** The store must read a post to see that it is too long to keep, so those must stay few. */
  private static final long LONG_POST_REST_MILLIS = 100;

  /** The others look in the files only for the posts that the last one did not have. */
  private static final int SURVEYS_A_FULL_LOOK = 8;

  /** Nobody waits for these, so while few are wanted, they gather for so long. */
  private static final long GATHER_MILLIS = 100;

  /** The posts from fills that one copy's results may have. */
  private static final class Shelf {
    final Engine engine;
    final LongSupplier durablePosition;
    final LongArrayList entered = new LongArrayList();
    PositionList surveyed = PositionList.of();

    /** The copy's durable position at the last survey; negative if one is owed in any case. */
    long surveyedAt = -1;

    long turn;
    int sinceFullLook;

    Shelf(Engine engine, LongSupplier durablePosition) {
      this.engine = engine;
      this.durablePosition = durablePosition;
    }
  }

  private final Loop loop;
  private final StoreClient store;
  private final BodyStore bodies;
  private final BooleanSupplier mayAsk;
  private final Int2ObjectMap<Shelf> shelves = new Int2ObjectLinkedOpenHashMap<>();
  private final SortedMap<Integer, Supply> supplies = new TreeMap<>();
  private boolean surveying;
  private long surveys;
  private long lookAtMillis = Long.MIN_VALUE;
  private int queued;
  private long stocked;

  /** Nothing is asked for while {@code mayAsk} says no. */
  public Stock(Loop loop, StoreClient store, BodyStore bodies, BooleanSupplier mayAsk) {
    this.loop = loop;
    this.store = store;
    this.bodies = bodies;
    this.mayAsk = mayAsk;
  }

  public void add(int group, Engine engine, LongSupplier durablePosition) {
    shelves.put(group, new Shelf(engine, durablePosition));
  }

  public void remove(int group) {
    shelves.remove(group);
  }

  /** Call it each time that a group's engine has applied records. */
  public void afterApply(int group) {
    Shelf shelf = shelves.get(group);
    if (shelf != null) {
      shelf.engine.drainBorrowed(
          (post, shard) -> {
            if (queued < MOST_QUEUED && shelf.entered.size() < MOST_QUEUED) {
              shelf.entered.add(post);
              order(post, shard);
            } else {
              shelf.surveyedAt = -1;
            }
          });
    }
  }

  private void order(long post, int shard) {
    Supply supply = supplies.computeIfAbsent(shard, Supply::new);
    if (!supply.isDown && !supply.isFutile && supply.queue.add(post)) {
      queued++;
    }
  }

  /** Call it often. */
  public void review() {
    supplies.values().forEach(Supply::ask);
    if (!surveying && queued < MOST_QUEUED && loop.nowMillis() >= lookAtMillis) {
      shelves.values().stream()
          .filter(shelf -> shelf.surveyedAt != shelf.durablePosition.getAsLong())
          .min(Comparator.comparingLong(shelf -> shelf.turn))
          .ifPresentOrElse(this::survey, () -> lookAtMillis = loop.nowMillis() + GATHER_MILLIS);
    }
  }

  private void survey(Shelf shelf) {
    surveying = true;
    shelf.turn = ++surveys;
    shelf.sinceFullLook =
        shelf.surveyedAt < 0 ? 0 : (shelf.sinceFullLook + 1) % SURVEYS_A_FULL_LOOK;
    PositionList lookedFor = shelf.sinceFullLook == 0 ? PositionList.of() : shelf.surveyed;
    shelf.surveyedAt = shelf.durablePosition.getAsLong();
    int entered = shelf.entered.size();
    SortedMap<Integer, LongArrayList> byShard = new TreeMap<>();
    shelf.engine.forEachBorrowed(
        (post, shard) -> byShard.computeIfAbsent(shard, _ -> new LongArrayList()).add(post));
    LongPredicate inFiles = bodies.inFiles();
    loop.offloadChore(
        () -> {
          long[] known = lookedFor.toArray();
          LongArrayList all = new LongArrayList();
          byShard.replaceAll(
              (_, posts) -> {
                LongArrayList distinct =
                    LongArrayList.wrap(PositionList.of(posts.toLongArray()).toArray());
                all.addAll(distinct);
                distinct.removeIf(
                    (long post) -> Arrays.binarySearch(known, post) >= 0 || inFiles.test(post));
                return distinct;
              });
          return PositionList.of(all.toLongArray());
        },
        all -> {
          surveying = false;
          shelf.surveyed = all;
          shelf.entered.removeElements(0, entered);
          shelf.entered.trim();
          byShard.forEach((shard, lacking) -> lacking.forEach((long post) -> order(post, shard)));
        },
        e -> {
          throw new UncheckedIOException(e);
        });
  }

  /** What compaction must keep. */
  public List<PositionList> claims() {
    List<PositionList> lists = new ArrayList<>();
    for (Shelf shelf : shelves.values()) {
      lists.add(shelf.surveyed);
      lists.add(PositionList.of(shelf.entered.toLongArray()));
    }
    return lists;
  }

  public void report(NodeStatus.Builder status) {
    status.figure("bodies_stocked_total", stocked);
  }

  /** The posts that are wanted of one shard. It has one call open, and then rests for as long. */
  private final class Supply implements StoreClient.Reply<SortedMap<Long, byte[]>> {
    /** A crowd takes the same posts, which are looked for once. */
    final LongLinkedOpenHashSet queue = new LongLinkedOpenHashSet();

    /** It then queues nothing, and asks for one post again until that is answered. */
    boolean isDown;

    /** Its last answer was mostly of {@link LongPosts}, so it queues nothing while it rests. */
    boolean isFutile;

    private final int shard;
    private final LongSet asked = new LongLinkedOpenHashSet();
    private boolean isAsking;
    private long askedAtMillis;
    private long restUntilMillis = Long.MIN_VALUE;
    private long gatherUntilMillis = Long.MIN_VALUE;

    Supply(int shard) {
      this.shard = shard;
    }

    void ask() {
      isFutile = isFutile && loop.nowMillis() < restUntilMillis;
      if ((queue.isEmpty() && asked.isEmpty())
          || isAsking
          || loop.nowMillis() < restUntilMillis
          || (queue.size() < POSTS_A_CALL && loop.nowMillis() < gatherUntilMillis)
          || !mayAsk.getAsBoolean()) {
        return;
      }
      gatherUntilMillis = loop.nowMillis() + GATHER_MILLIS;
      for (int i = 0; i < LOOKS_A_TURN && asked.size() < POSTS_A_CALL && !queue.isEmpty(); i++) {
        long post = queue.removeFirstLong();
        queued--;
        if (!bodies.has(post)) {
          asked.add(post);
        }
      }
      send();
    }

    private void send() {
      if (!asked.isEmpty()) {
        askedAtMillis = loop.nowMillis();
        isAsking = true;
        store.shortBodies(shard, asked.toLongArray(), LongPosts.MOST_SHOWN_BYTES, 0, this);
      }
    }

    @Override
    public void onAnswer(SortedMap<Long, byte[]> answer, long position) {
      isAsking = false;
      asked.clear();
      int all = answer.size();
      answer.values().removeIf(post -> post.length == 0 || LongPosts.isLong(post, 0, post.length));
      restUntilMillis =
          2 * loop.nowMillis() - askedAtMillis + LONG_POST_REST_MILLIS * (all - answer.size());
      isFutile = 2 * answer.size() < all;
      if (isFutile) {
        queued -= queue.size();
        queue.clear();
      }
      stocked += answer.size();
      answer.forEach(bodies::stock);
      if (isDown) {
        isDown = false;
        shelves.values().forEach(shelf -> shelf.surveyedAt = -1);
      }
    }

    @Override
    public void onUnavailable(int silent) {
      isDown = true;
      queued -= queue.size();
      queue.clear();
      long first = asked.iterator().nextLong();
      asked.clear();
      asked.add(first);
      isAsking = false;
      restUntilMillis = 2 * loop.nowMillis() - askedAtMillis;
    }
  }
}
