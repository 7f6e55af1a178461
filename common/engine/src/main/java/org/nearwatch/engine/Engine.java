package org.nearwatch.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.BlindExpiry;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Roll;
import org.nearwatch.core.record.StandIn;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * One copy of one group: its subscriptions and their exact results, as of the last record applied.
 *
 * <p>A subscription is named by the position of its subscribe record, and a result is a list of
 * post positions; the engine holds no bodies. It is confined to one thread at a time, and may be
 * handed from one to another. No callback may apply records to the engine that calls it.
 *
 * <p>A subscription with spares can lose posts, and then has {@link Want wants}. They are met only
 * by records in the feed, so every copy stays a function of the feed.
 */
public final class Engine {
  /** What {@link #result} gives for a subscription that is not here. */
  public static final int UNKNOWN = -1;

  /** The two engines of a {@link #split}. */
  public record Halves(Engine matching, Engine rest) {}

  /** Hears of a post in a result that has a {@link RankedMatch#shard}. */
  public interface BorrowedSink {
    void accept(long post, int shard);
  }

  private final Tuning tuning;
  private final Judge judge = new Judge();
  private final Summaries summaries = new Summaries();
  private final EndedSubscriptions ended;
  private Store store;
  private long lastPosition;
  private long postsProbed;
  private long arrivals;

  /** The end of the last tick that had a sleep of all. It matters only until that tick is over. */
  private long allAsleepAt;

  /** An empty engine. */
  public Engine() {
    this(Tuning.DEFAULT);
  }

  public Engine(Tuning tuning) {
    this(tuning, new Store(tuning.scan()), 0, new EndedSubscriptions());
  }

  private Engine(Tuning tuning, Store store, long lastPosition, EndedSubscriptions ended) {
    this.ended = ended;
    this.tuning = tuning;
    this.store = store;
    this.lastPosition = lastPosition;
    // One with sleepers most likely is, and must not first queue a want for each.
    judge.usage.setLazy(sleepers() > 0);
    noteAllWants();
  }

  /**
   * Does the work on a batch that all engines of this thread share, which the first of them would
   * otherwise do. It is cheapest just after records were added, while they are in the cache.
   */
  public static void prepare(RecordBatch batch) {
    Queues.ofThisThread().words.follow(batch);
  }

  /**
   * Applies some records of a batch, which may span any number of ticks. Calls {@link
   * RecordBatch#keep} for each subscribe and revision, for each post that is now a match or a
   * spare, and for some that were on the way. An unsubscribe does nothing unless a subscription has
   * its whole key.
   *
   * @throws IllegalStateException unless positions rise, within the batch and from the last call,
   *     but for a batch that {@link RecordBatch#continuesTick}
   */
  public void apply(RecordBatch batch, Picks picks) {
    if (picks.size() == 0) {
      return;
    }
    advance(batch, picks);
    postsProbed += picks.postCount();
    judge.reaches.forgetBorrowed();
    // One that has lost its k has no spares, but its end is dated by its tick.
    if (hasSpares() || batch.hasSpares() || !store.subscriptions.versions.isEmpty()) {
      applyByTick(batch, picks);
    } else {
      applyBetweenRespells(batch, picks);
    }
  }

  /** The posts before a respell must not meet its spellings, however the steps of a copy fall. */
  private void applyBetweenRespells(RecordBatch batch, Picks picks) {
    int firstChange = 0;
    int post = 0;
    for (int change = 0; change < picks.changeCount(); change++) {
      if (batch.kind(picks.change(change)) == RecordKind.RESPELL) {
        int firstPost = post;
        while (post < picks.postCount() && picks.post(post) < picks.change(change)) {
          post++;
        }
        applyChanges(batch, picks, firstChange, change);
        push(batch, picks, firstPost, post, RecordKind.POST);
        Respells.apply(store, summaries, batch, picks.change(change));
        firstChange = change + 1;
      }
    }
    applyChanges(batch, picks, firstChange, picks.changeCount());
    push(batch, picks, post, picks.postCount(), RecordKind.POST);
  }

  /**
   * A reach depends on the order of posts and removes. All copies share one summary, so theirs must
   * be equal however their steps fall. A remove always names a post of an earlier tick, or one that
   * has no terms.
   */
  private void applyByTick(RecordBatch batch, Picks picks) {
    for (int tick = 0, change = 0, post = 0; tick < batch.tickCount(); tick++) {
      int firstChange = change;
      int firstPost = post;
      while (change < picks.changeCount() && picks.change(change) < batch.tickLimit(tick)) {
        change++;
      }
      while (post < picks.postCount() && picks.post(post) < batch.tickLimit(tick)) {
        post++;
      }
      lastPosition = batch.tickEnd(tick);
      judge.reaches.beginTick(lastPosition);
      applyChanges(batch, picks, firstChange, change);
      if (batch.hasRemoves()) {
        push(batch, picks, firstPost, post, RecordKind.REMOVE);
        removeBlindly(batch, picks, firstPost, post);
      }
      push(batch, picks, firstPost, post, RecordKind.POST);
      judge.reaches.dateReturns(store.subscriptions);
    }
  }

  /** The remove of a {@link StandIn} has no words to find its subscriptions by. */
  private void removeBlindly(RecordBatch batch, Picks picks, int fromPost, int toPost) {
    if (!Queues.ofThisThread().words.hasBlindRemoves(batch)) {
      return;
    }
    Long2LongMap posts = new Long2LongOpenHashMap();
    for (int i = fromPost; i < toPost; i++) {
      int pick = picks.post(i);
      if (StandIn.isBlindRemove(batch.array(pick), batch.offset(pick))) {
        posts.put(Removal.post(batch.array(pick), batch.offset(pick)), batch.position(pick));
      }
    }
    if (!posts.isEmpty()) {
      removeEverywhere(posts);
    }
  }

  private void removeEverywhere(Long2LongMap posts) {
    store.subscriptions.forEach(
        record -> {
          if (Subscriptions.has(page(record), Arena.at(record), Subscriptions.SPARED)) {
            judge.reaches.removeAll(page(record), Arena.at(record), posts);
          }
        });
  }

  /**
   * These go before the posts. For subscribes and unsubscribes that changes no result: the judge
   * keeps earlier posts from a newcomer, and nobody can read the result of one that has left.
   */
  private void applyChanges(RecordBatch batch, Picks picks, int from, int to) {
    boolean departures = false;
    long moves = judge.sleeps + judge.wakes;
    for (int i = from, warmed = from; i < to; i++) {
      int pick = picks.change(i);
      if (i == warmed) {
        warmed = Queues.ofThisThread().lookahead.warm(store, batch, picks, i, to);
      }
      switch (batch.kind(pick)) {
        case SUBSCRIBE -> subscribe(batch, pick);
        case UNSUBSCRIBE -> departures |= unsubscribe(batch, pick);
        case WIDEN, FILL -> new Refills(store, judge, summaries).apply(batch, pick);
        case REVISE -> new Revisions(store, judge, summaries).apply(batch, pick);
        case SLEEP, KEEP -> departures |= applyRoll(batch, pick);
        case RESPELL, POST, REMOVE, NOTE, PLAN, EDIT, CLAIM, REPOST -> {}
      }
    }
    // A tick may come in slices, and the newcomers of each must sleep too.
    if (to > from && batch.position(picks.change(from)) <= allAsleepAt) {
      new Sleeps(store, judge, summaries).applyToAll();
      departures = true;
    }
    if ((departures && store.isWasteful())
        || (judge.sleeps + judge.wakes > moves && store.hasOverslept())) {
      compact();
    }
  }

  private boolean applyRoll(RecordBatch batch, int pick) {
    Roll roll = Roll.read(batch.array(pick), batch.offset(pick), batch.length(pick));
    if (roll.subscriptions().length == 0) {
      int tick = 0;
      while (batch.tickLimit(tick) <= pick) {
        tick++;
      }
      allAsleepAt = batch.tickEnd(tick);
    }
    return new Sleeps(store, judge, summaries).apply(batch.position(pick), roll);
  }

  private void push(RecordBatch batch, Picks picks, int fromPost, int toPost, RecordKind kind) {
    int from = picks.firstTerm(fromPost);
    int to = picks.firstTerm(toPost);
    if (from == to || store.size() == 0) {
      return;
    }
    Queues q = Queues.ofThisThread();
    q.words.follow(batch);
    boolean removing = kind == RecordKind.REMOVE;
    if (!removing) {
      store.filters.count(batch, picks.terms(), from, to, summaries);
    }
    Sieve sieve = store.sieve;
    long removals = judge.removals;
    long candidates = judge.candidates;
    int count = sieve.sift(batch, picks, fromPost, toPost, kind);
    Push rare = push(batch, store.filters.index, removing, q.valued, q.valuedCount);
    Push others = push(batch, store.index, removing, q.sifted, count);
    if (rare != null) {
      rare.setGates();
    }
    if (others != null) {
      others.setGates();
    }
    if (removing) {
      sieve.holdings.review(count, judge.candidates - candidates, judge.removals - removals);
    }
  }

  private @Nullable Push push(
      RecordBatch batch, TermIndex index, boolean removing, int[] words, int count) {
    if (count == 0) {
      return null;
    }
    Push push = new Push(batch, store, index, judge, summaries, tuning, removing);
    push.run(words, count);
    return push;
  }

  /** Applies the records {@code picks[0]} to {@code picks[count - 1]}, with all their words. */
  public void apply(RecordBatch batch, int[] picks, int count) {
    apply(batch, Picks.of(batch, picks, count));
  }

  /** Applies every record of a batch. */
  public void apply(RecordBatch batch) {
    apply(batch, IntStream.range(0, batch.size()).toArray(), batch.size());
  }

  private void advance(RecordBatch batch, Picks picks) {
    long first = batch.position(picks.first());
    long last = batch.position(picks.last());
    boolean again = batch.continuesTick() && lastPosition <= batch.tickEnd(0);
    if (!batch.positionsRise()
        || (first <= lastPosition && !again)
        || batch.tickEnd(batch.tickCount() - 1) >= ResultSlots.ANY_POSITION) {
      throw new IllegalStateException(
          "an engine got positions %d to %d after %d, or got them out of order"
              .formatted(first, last, lastPosition));
    }
    lastPosition = Math.max(lastPosition, last);
  }

  private void subscribe(RecordBatch batch, int pick) {
    int record = store.add(batch, pick);
    if (Subscriptions.has(page(record), Arena.at(record), Subscriptions.EXISTING)) {
      judge.reaches.awaitFill(page(record), Arena.at(record), batch.position(pick));
    }
    summaries.noteWidened(store, page(record), Arena.at(record));
    batch.keep(pick);
    judge.usage.arrives(batch.position(pick));
    arrivals++;
  }

  /**
   * Takes subscribes from before a position, in any order, before any of the feed after it. Each
   * that has a k is short from there, as after a widen with nothing sure. A subscribe may be
   * followed by its latest revision, which may be from past the position.
   */
  public void adopt(RecordBatch subscribes, long position) {
    adopt(subscribes, position, /* asleep= */ false);
  }

  /**
   * The same for much less, but the state is that of other copies only from a {@linkplain
   * Roll#sleepAll sleep of all} on.
   */
  public void adoptAsleep(RecordBatch subscribes, long position) {
    adopt(subscribes, position, /* asleep= */ true);
  }

  private void adopt(RecordBatch subscribes, long position, boolean asleep) {
    lastPosition = position;
    for (int i = 0; i < subscribes.size(); i++) {
      if (subscribes.kind(i) == RecordKind.REVISE) {
        new Revisions(store, judge, summaries).adopt(subscribes, i, position);
        continue;
      }
      if (asleep && Store.hasSpares(subscribes.array(i), subscribes.offset(i))) {
        new Sleeps(store, judge, summaries).adopt(subscribes, i, position);
      } else {
        int record = store.add(subscribes, i);
        if (Subscriptions.has(page(record), Arena.at(record), Subscriptions.SPARED)) {
          judge.reaches.awaitFill(page(record), Arena.at(record), position);
        }
      }
      // What the store has of a search that was changed may be a mere stub.
      if (i + 1 == subscribes.size() || subscribes.kind(i + 1) != RecordKind.REVISE) {
        subscribes.keep(i);
      }
    }
  }

  /**
   * Takes note of a subscription that expired before it could be adopted. Give the oldest first.
   */
  public void adoptExpired(long subscription) {
    ended.expired(subscription);
  }

  private boolean unsubscribe(RecordBatch batch, int pick) {
    SubscriptionKey named = Records.key(batch.array(pick), batch.offset(pick), 0);
    int record = store.subscriptions.find(named.position());
    if (record == Blocks.NONE) {
      return false;
    }
    SubscriptionKey key = store.subscriptions.key(page(record), Arena.at(record));
    if (!key.equals(named)
        && !BlindExpiry.is(batch.array(pick), batch.offset(pick), batch.length(pick))) {
      return false;
    }
    judge.changes.note(page(record), Arena.at(record));
    if (judge.trail != null) {
      judge.trail.departs(store, page(record), Arena.at(record), judge.reaches.tickEnd);
    }
    int[] terms = Subscriptions.allTerms(page(record), Arena.at(record));
    boolean isWatched = Subscriptions.has(page(record), Arena.at(record), Subscriptions.WATCHED);
    judge.reaches.forget(key.position());
    store.remove(record);
    store.subscriptions.versions.forget(key.position());
    ended.unsubscribed(key, batch.position(pick));
    if (Records.isExpiry(batch.array(pick), batch.offset(pick), batch.length(pick))) {
      ended.expired(key.position());
      if (isWatched) {
        ended.expiredWhileWatched(key.position());
      }
    }
    for (int term : terms) {
      summaries.noteDeparture(store, term);
    }
    return true;
  }

  private void compact() {
    Loader loader = new Loader(Dictionary.of(store.index), size());
    int flags = Subscriptions.WATCHED | Subscriptions.CHANGED;
    store.subscriptions.forEach(record -> loader.copy(store, record, flags));
    long sleepingChanges = store.sleepingChanges;
    store = loader.finish(tuning.scan());
    store.sleepingChanges = sleepingChanges;
    summaries.noteAll(store);
  }

  /**
   * Writes a result's post positions, nearest first, and returns how many, or {@link #UNKNOWN}.
   *
   * @param out has room for {@link Records#MAX_K}
   */
  public int result(long subscription, long[] out) {
    int record = store.subscriptions.find(subscription);
    return record == Blocks.NONE
        ? UNKNOWN
        : Subscriptions.copyResult(page(record), Arena.at(record), out);
  }

  /** A subscription, if it is here. The view is valid until records are next applied. */
  public @Nullable SubscriptionView view(long subscription) {
    int record = store.subscriptions.find(subscription);
    return record == Blocks.NONE ? null : new SubscriptionView(store.subscriptions).moveTo(record);
  }

  /** Whether any subscription has spares, as all with a k do in a cluster with a store. */
  public boolean hasSpares() {
    return store.subscriptions.hasSpared();
  }

  /**
   * Whether to be sent too little of the feed can make a circle too small, and not only too wide: a
   * post may stay that was removed, or get in although it has a word of {@code none}.
   */
  public boolean mayUndershoot() {
    return hasSpares() || store.subscriptions.hasFiltered();
  }

  /** How many subscriptions wait for {@link #drainWants}, at most. */
  public int wantCount() {
    return judge.reaches.wants.size();
  }

  /**
   * Gives up to {@code limit} of the subscriptions that have come to want something, the short and
   * the watched first, and returns how many. One is given again when its want changes or grows more
   * urgent, and may be otherwise. It is not given again just because nothing came; see {@link
   * #want}. After a load, a split or a merge all wants are given.
   */
  public int drainWants(int limit, Consumer<Want> sink) {
    int given = 0;
    while (given < limit && wantCount() > 0) {
      Want want = want(judge.reaches.wants.take());
      if (want != null) {
        sink.accept(want);
        given++;
      }
    }
    return given;
  }

  /** What a subscription wants now, if it is here and wants anything. */
  public @Nullable Want want(long subscription) {
    int record = store.subscriptions.find(subscription);
    return record != Blocks.NONE && judge.reaches.wants.isWanting(page(record), Arena.at(record))
        ? Want.of(
            store,
            page(record),
            Arena.at(record),
            judge.reaches.wants.isDormant(page(record), Arena.at(record)))
        : null;
  }

  /** The record of a subscription with spares that is here, as in a {@link Want}. */
  public byte[] subscribeOf(long subscription) {
    int record = store.subscriptions.find(subscription);
    return store.subscribeOf(page(record), Arena.at(record));
  }

  /**
   * While it is lazy, a subscription that is asleep or has nothing sure is <em>dormant</em>: it
   * wants nothing unless it is watched. Otherwise every sleeper wants to wake. A new engine is lazy
   * if it has sleepers.
   */
  public void setLazy(boolean on) {
    if (on != judge.usage.isLazy()) {
      judge.usage.setLazy(on);
      judge.reaches.wants.clear();
      noteAllWants();
    }
  }

  public Usage usage() {
    return judge.usage;
  }

  /**
   * Whether a subscription is here, and is short until somebody watches it, or has yet to wake. The
   * store can tell its result in one trip, where a wake takes two.
   */
  public boolean isReadFromStore(long subscription) {
    int record = store.subscriptions.find(subscription);
    return record != Blocks.NONE
        && (judge.reaches.wants.isDormant(page(record), Arena.at(record))
            || Subscriptions.isAsleep(page(record), Arena.at(record)));
  }

  /** How many subscriptions are asleep. They are short, but not among the {@link #shortCount}. */
  public int sleepers() {
    return store.subscriptions.sleepers();
  }

  /** The part of {@link #bytes} that is only kept free, for the sleepers to wake. */
  public long wakingBytes() {
    return store.wakingBytes();
  }

  public TermSample sampleOfSleepers() {
    return store.sleeping.lowest();
  }

  /** Rises with each word that the sleepers gain or lose. */
  public long sleepingChanges() {
    return store.sleepingChanges;
  }

  /** How many words the sleepers have, with repeats. */
  public long sleepingWords() {
    return store.sleepingWords;
  }

  /** Subscriptions put to sleep. */
  public long sleeps() {
    return judge.sleeps;
  }

  /** Sleepers woken. */
  public long wakes() {
    return judge.wakes;
  }

  /** Visits those that are not asleep. It reads only the heads of the others. */
  public void forEachAwake(Consumer<SubscriptionView> visitor) {
    Subscriptions all = store.subscriptions;
    SubscriptionView view = new SubscriptionView(all);
    all.byPosition.forEachWarmed(
        all.arena,
        Subscriptions.HEAD_BYTES,
        0,
        sleepers() == size() ? 0 : size(),
        record -> {
          if (!Subscriptions.isAsleep(page(record), Arena.at(record))) {
            visitor.accept(view.moveTo(record));
          }
        });
  }

  /** Makes {@link #drainWants} give every want again. It reads all subscriptions. */
  public void noteAllWants() {
    if (hasSpares()) {
      store.subscriptions.forEach(record -> judge.reaches.enrol(page(record), Arena.at(record)));
    }
  }

  /**
   * Gives the posts with shards that a fill or a remove brought into a result in the last call of
   * {@link #apply}, with repeats. Some may have left again. A spare is given only once it moves up.
   */
  public void drainBorrowed(BorrowedSink sink) {
    LongArrayList pairs = judge.reaches.borrowed;
    for (int i = 0; i < pairs.size(); i += 2) {
      sink.accept(pairs.getLong(i), (int) pairs.getLong(i + 1));
    }
    judge.reaches.forgetBorrowed();
  }

  /** Gives all the posts with shards that are in results, with repeats. */
  public void forEachBorrowed(BorrowedSink sink) {
    forEachAwake(
        view -> {
          for (int i = 0; i < view.filled(); i++) {
            if (view.shard(i) != RankedMatch.NO_SHARD) {
              sink.accept(view.post(i), view.shard(i));
            }
          }
        });
  }

  /** The key of a subscription that is here. */
  public SubscriptionKey key(long subscription) {
    int record = store.subscriptions.find(subscription);
    return store.subscriptions.key(page(record), Arena.at(record));
  }

  /**
   * Lets the posts and unsubscribes be applied again that follow the last record which it names,
   * and returns the position of that. Those that it has seen before change nothing.
   *
   * @throws IllegalStateException if it {@link #hasSpares}, since a post that came again would
   *     stand where it had been removed
   */
  public long rewind() {
    rewindToStart();
    lastPosition = Arrays.stream(referencedPositions()).max().orElse(0);
    return lastPosition;
  }

  /** The same for all posts. One that it has seen makes no {@link #insertions insertion}. */
  public void rewindToStart() {
    if (hasSpares()) {
      throw new IllegalStateException("an engine whose posts can leave cannot be rewound");
    }
    lastPosition = 0;
  }

  /** Snapshots, splits and merges carry these. */
  public EndedSubscriptions ended() {
    return ended;
  }

  /** Whether a {@link RecordKind#RESPELL} would give its subscription a spelling. */
  public boolean gainsBy(byte[] respell) {
    return Respells.adds(store, respell);
  }

  public boolean contains(long subscription) {
    return store.subscriptions.find(subscription) != Blocks.NONE;
  }

  /**
   * Starts or stops reporting a subscription to {@link #drainChanged}, and returns whether it is
   * here. Snapshots, splits and merges do not carry this.
   */
  public boolean setWatched(long subscription, boolean on) {
    int record = store.subscriptions.find(subscription);
    if (record != Blocks.NONE) {
      Subscriptions.set(page(record), Arena.at(record), Subscriptions.WATCHED, on);
      if (on) {
        judge.usage.isWatched(subscription);
        judge.reaches.wants.note(page(record), Arena.at(record));
      }
    } else if (!on) {
      ended.unwatched(subscription);
    }
    return record != Blocks.NONE;
  }

  /**
   * Names, once each, the watched subscriptions that changed or ended since the last drain. The
   * sink may call {@link #result} and {@link #setWatched}.
   */
  public void drainChanged(LongConsumer sink) {
    judge.changes.drain(store.subscriptions, sink);
  }

  /**
   * Starts a fresh {@link Trail}, or with no room keeps none. Snapshots, splits and merges do not
   * carry it.
   */
  public void keepTrail(Trail.@Nullable Room room) {
    if (judge.trail != null) {
      judge.trail.clear();
    }
    judge.trail = room == null ? null : new Trail.Recorder(room, lastPosition);
  }

  /**
   * The trail since the last call, or null if it outgrew its room. Whoever has it kept must take it
   * after each step.
   */
  public @Nullable Trail takeTrail() {
    return Objects.requireNonNull(judge.trail).take(lastPosition);
  }

  /** Gives, in no order, each subscription's {@link Trail#hash} that lies in [from, to). */
  public void forEachHash(long from, long to, IntConsumer sink) {
    store.subscriptions.byPosition.forEachKey(from, to, sink);
  }

  /** The same, for those that are short. */
  public void forEachShortHash(long from, long to, IntConsumer sink) {
    judge.reaches.shorts.forEachHash(from, to, sink);
  }

  public int shortCount() {
    return judge.reaches.shorts.size();
  }

  /** Visits the subscriptions that have the first {@code count} hashes, in the order of those. */
  public void forEachWithHash(int[] hashes, int count, Consumer<SubscriptionView> visitor) {
    Subscriptions all = store.subscriptions;
    IntArrayList records = new IntArrayList(count);
    all.byPosition.warm(hashes, count);
    for (int i = 0; i < count; i++) {
      int slot = all.byPosition.find(hashes[i]);
      for (; slot != AddressTable.ABSENT; slot = all.byPosition.findNext(hashes[i], slot)) {
        records.add(all.byPosition.address(slot));
      }
    }
    all.arena.warm(records.elements(), records.size(), Arena.WARM_BYTES);
    SubscriptionView view = new SubscriptionView(all);
    records.forEach((int record) -> visitor.accept(view.moveTo(record)));
  }

  /**
   * Gives every term, with a box round its subscriptions' circles. From the first call on, the
   * caller must {@link #drainNarrowings} now and then.
   */
  public void summarize(SummarySink sink) {
    summaries.summarize(store, sink);
  }

  /**
   * Gives the present box of each term for which that is worth its cost, and an empty one for each
   * term that has lost its last subscription. The caller must itself add the circle of each
   * subscribe and widen to its terms' boxes. If there has been no summary yet, it gives a full one.
   */
  public void drainNarrowings(SummarySink sink) {
    drainNarrowings(sink, () -> true);
  }

  /** The same, but the rest are left for later once {@code hasTime} says no. */
  public void drainNarrowings(SummarySink sink, BooleanSupplier hasTime) {
    summaries.drain(store, sink, hasTime);
  }

  /**
   * Like {@link #summarize}, for a caller that has boxes already, from another engine with the same
   * subscriptions. The terms of those after {@code since} are narrowed again once that pays.
   */
  public void resumeSummaries(long since) {
    summaries.resume(store, since);
  }

  /** Ends the noting of terms that {@link #summarize} began. */
  public void stopSummaries() {
    summaries.stop();
  }

  /** Whether {@link #drainNarrowings} has anything to give. */
  public boolean hasNarrowings() {
    return summaries.hasAny();
  }

  /** Gives each keyword of several words at least once, in an array of its own. */
  public void forEachPhrase(Consumer<byte[]> visitor) {
    store.forEachKeyword(/* phrasesOnly= */ true, visitor);
  }

  /** The same for all keywords. */
  public void forEachKeyword(Consumer<byte[]> visitor) {
    store.forEachKeyword(/* phrasesOnly= */ false, visitor);
  }

  public void forEachSubscription(Consumer<SubscriptionView> visitor) {
    visit(0, size(), visitor);
  }

  /** Visits {@code limit} distinct subscriptions drawn at random, or all if there are fewer. */
  public void sample(int limit, RandomGenerator random, Consumer<SubscriptionView> visitor) {
    visit(random.nextInt(store.subscriptions.byPosition.slots()), Math.min(limit, size()), visitor);
  }

  private void visit(int firstSlot, int count, Consumer<SubscriptionView> visitor) {
    SubscriptionView view = new SubscriptionView(store.subscriptions);
    store.subscriptions.forEach(firstSlot, count, record -> visitor.accept(view.moveTo(record)));
  }

  /**
   * A fresh array with the version of every subscription, and the position of every match and spare
   * but those with shards. It is in no order and has repeats, so that the caller can sort it on
   * another thread.
   */
  public long[] referencedPositions() {
    return store.referencedPositions();
  }

  /**
   * Appends a snapshot, which has a version but no checksum. It is normally shorter than {@link
   * #bytes}, so a writer of that capacity need not grow.
   *
   * @return the {@link #referencedPositions}, which cost next to nothing on the way
   */
  public long[] write(WireWriter out, int formatLevel) {
    return new EngineSnapshot(store, lastPosition, ended).write(out, formatLevel);
  }

  /** The same at this release's newest format level. */
  public long[] write(WireWriter out) {
    return write(out, FormatLevel.ofThisRelease().newest());
  }

  /**
   * Reads one snapshot, on any thread, and leaves the reader just past it.
   *
   * @throws MalformedException if it is none; memory taken until then is in proportion to the input
   */
  public static Engine read(WireReader in) {
    EngineSnapshot snapshot = EngineSnapshot.read(in, Tuning.DEFAULT.scan());
    return new Engine(Tuning.DEFAULT, snapshot.store(), snapshot.lastPosition(), snapshot.ended());
  }

  /** Copies the subscriptions into two new engines, and leaves this one as it is. */
  public Halves split(Predicate<SubscriptionKey> test) {
    List<Engine> parts = partition(2, key -> test.test(key) ? 0 : 1);
    return new Halves(parts.get(0), parts.get(1));
  }

  /**
   * Copies the subscriptions into so many new engines, and leaves this one as it is.
   *
   * @param partOf gives the index of a subscription's engine
   */
  public List<Engine> partition(int parts, ToIntFunction<SubscriptionKey> partOf) {
    return partition(parts, partOf, /* keep= */ true);
  }

  /**
   * The same, but this engine gives up its memory as the new ones take theirs, and is left empty.
   * So a group can be split in little more heap than it holds.
   */
  public List<Engine> dissolve(int parts, ToIntFunction<SubscriptionKey> partOf) {
    return partition(parts, partOf, /* keep= */ false);
  }

  private List<Engine> partition(int parts, ToIntFunction<SubscriptionKey> partOf, boolean keep) {
    IntArrayList partOfEach = new IntArrayList(size());
    store.subscriptions.forEachInMemory(
        record ->
            partOfEach.add(
                partOf.applyAsInt(store.subscriptions.key(page(record), Arena.at(record)))));
    int[] sizes = new int[parts];
    partOfEach.forEach((int part) -> sizes[part]++);
    Dictionary dictionary = Dictionary.of(store.index);
    List<Loader> loaders = Arrays.stream(sizes).mapToObj(n -> new Loader(dictionary, n)).toList();
    IntIterator next = partOfEach.iterator();
    store.subscriptions.forEachInMemory(
        record -> {
          loaders.get(next.nextInt()).copy(store, record, 0);
          if (!keep) {
            store.subscriptions.arena.dropPagesBefore(record);
          }
        });
    store = keep ? store : new Store(tuning.scan());
    List<EndedSubscriptions> shares = ended.partition(parts, partOf);
    return IntStream.range(0, parts)
        .mapToObj(
            i ->
                new Engine(
                    tuning, loaders.get(i).finish(tuning.scan()), lastPosition, shares.get(i)))
        .toList();
  }

  /**
   * Copies two engines that stand at the same place in the feed into a new one, and leaves them as
   * they are.
   *
   * @throws IllegalStateException if they share a subscription
   */
  public static Engine merge(Engine one, Engine other) {
    Store merged = Store.merge(one.store, other.store, one.tuning.scan());
    long last = Math.max(one.lastPosition, other.lastPosition);
    return new Engine(one.tuning, merged, last, EndedSubscriptions.merge(one.ended, other.ended));
  }

  /** The number of subscriptions. */
  public int size() {
    return store.size();
  }

  /** The number of distinct terms. One that is in a keyword and in a filter counts twice. */
  public int termCount() {
    return store.index.lists.size() + store.filters.index.lists.size();
  }

  /** The heap that the subscriptions, results and index hold, with spare room and that to wake. */
  public long bytes() {
    long toSleep = judge.usage.isLazy() && hasSpares() ? Math.max(0, store.roomToSleep()) : 0;
    return store.bytes() + toSleep + ended.bytes() + judge.reaches.wants.bytes();
  }

  /** How many {@link #referencedPositions} there would be if every list were full. */
  public int mostReferences() {
    return store.subscriptions.referenceLimit();
  }

  /** Posts and removes applied. This and the other totals start at 0 in each new engine. */
  public long postsProbed() {
    return postsProbed;
  }

  /** Pairs of post and subscription that were put to the exact test. */
  public long candidates() {
    return judge.candidates;
  }

  /** Those of the candidates that were near enough to be put to a subscription's filters. */
  public long filterTests() {
    return judge.filterTests;
  }

  /** Pairs that were put to a gate, which spares most of them the exact test. */
  public long gated() {
    return judge.gated;
  }

  /** Times that a remove took a match or a spare away. */
  public long removals() {
    return judge.removals;
  }

  /** Times that a post became a match or a spare. */
  public long insertions() {
    return judge.insertions;
  }

  /** Subscribes applied. */
  public long arrivals() {
    return arrivals;
  }

  private byte[] page(int record) {
    return store.subscriptions.arena.page(record);
  }
}
