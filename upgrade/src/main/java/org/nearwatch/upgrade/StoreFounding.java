package org.nearwatch.upgrade;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SpelledWords;
import org.nearwatch.core.record.Tick;
import org.nearwatch.engine.SubscriptionView;
import org.nearwatch.gateway.json.Resplitter;
import org.nearwatch.log.FeedBackup;
import org.nearwatch.matcher.disk.PositionList;
import org.nearwatch.matcher.disk.SavedGroup;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.Sharding;
import org.nearwatch.storage.Stored;
import org.nearwatch.storage.StoredMatch;
import org.nearwatch.store.ShardDraft;
import org.nearwatch.store.StoreSizes;
import org.nearwatch.store.index.Inquiry;
import org.nearwatch.store.index.View;

/**
 * Makes a store of a backup that has none. It gets the subscriptions, and the posts that are in
 * their results. Both are split by today's rules. All groups will be rebuilt from it, so it is
 * asked for every result first. Any that differs gets {@link Amendments}, and it is made again. See
 * journal/store-backup.md.
 */
public final class StoreFounding {
  /** So that the store and the matchers keep up when the old posts' time comes. */
  private static final int EXPIRIES_A_MILLI = 10;

  /** The shards answer so many questions at a time, side by side. */
  private static final int BATCH = 1024;

  /** What the store has, how many of its posts needed an amendment, and what no group had. */
  public record Tally(long subscriptions, long posts, int amended, List<Long> leftOut) {}

  /** Gives records in the order of their positions, and then null. */
  private interface Source {
    @Nullable Stored next() throws IOException;
  }

  /** The posts that a subscription holds, and the question that should give just those. */
  private record Result(Question question, long[] posts, long kind) {}

  private record Head(Stored stored, Source source) {}

  private final FeedBackup.Origin origin;
  private final SavedGroup.Feed feed;
  private final int shardCount;
  private final long firstExpiryMillis;

  /** Each group, and the records that it names at the backup's end. */
  private final Map<SavedGroup, PositionList> groups = new LinkedHashMap<>();

  /** Those of them that some group's files lack. */
  private final List<Stored> recent = new ArrayList<>();

  private final Amendments amendments = new Amendments();
  private final Resplitter resplitter = new Resplitter();
  private final List<ShardDraft> shards = new ArrayList<>();
  private final SortedSet<Long> leftOut = new TreeSet<>();
  private long subscriptions;
  private long posts;
  private boolean amendedMore;

  /** The posts expire from a time of day on, oldest first, unless it is {@link PostFacts#NEVER}. */
  public StoreFounding(
      Disk backup,
      SortedSet<String> files,
      FeedBackup.Origin origin,
      int shardCount,
      long firstExpiryMillis)
      throws IOException {
    this.origin = origin;
    this.shardCount = shardCount;
    this.firstExpiryMillis = firstExpiryMillis;
    feed = (after, sink) -> FeedBackup.readTicks(backup, after, sink);
    LongSet unsaved = new LongOpenHashSet();
    for (SavedGroup group : SavedGroup.all(backup, files)) {
      long[] named = group.atEndOf(feed).referencedPositions();
      Arrays.stream(named).filter(at -> at > group.position()).forEach(unsaved::add);
      groups.put(group, PositionList.of(named));
    }
    Tick.Visitor keep =
        (position, data, at, length) -> {
          if (unsaved.contains(position)) {
            recent.add(new Stored(position, Arrays.copyOfRange(data, at, at + length)));
          }
        };
    feed.read(0, tick -> tick.forEach(keep));
  }

  /** Replaces all that the disk has with the files of the shards. */
  public Tally write(Disk disk) throws IOException {
    StoreSizes sizes = StoreSizes.of(Runtime.getRuntime().maxMemory(), shardCount);
    while (true) {
      for (String file : disk.list()) {
        disk.delete(file);
      }
      while (shards.size() < shardCount) {
        shards.add(new ShardDraft(shards.size(), disk, sizes, origin.wallMillis()));
        shards.getLast().contents().writeAt(origin.plan()::level);
      }
      try {
        fill();
        amendedMore = false;
        SortedSet<Long> differing = check();
        if (differing.isEmpty()) {
          return new Tally(subscriptions, posts, amendments.posts(), List.copyOf(leftOut));
        } else if (!amendedMore) {
          throw new IOException(
              ("nothing was restored, since a store would change the results of the subscriptions"
                      + " made at positions %s; end those, and take another backup")
                  .formatted(differing));
        }
      } finally {
        shards.forEach(ShardDraft::close);
        shards.clear();
      }
    }
  }

  private void fill() throws IOException {
    subscriptions = 0;
    posts = 0;
    Queue<Head> heads =
        new PriorityQueue<>(Comparator.comparingLong(head -> head.stored().position()));
    Iterator<Stored> fromFeed = recent.iterator();
    advance(() -> fromFeed.hasNext() ? fromFeed.next() : null, heads);
    for (var group : groups.entrySet()) {
      advance(group.getKey().bodies(group.getValue())::next, heads);
    }
    while (!heads.isEmpty()) {
      long position = heads.element().stored().position();
      List<byte[]> copies = new ArrayList<>();
      while (!heads.isEmpty() && heads.element().stored().position() == position) {
        Head head = heads.remove();
        copies.add(head.stored().record());
        advance(head.source(), heads);
      }
      copies.removeIf(record -> record.length == 0);
      if (copies.isEmpty()) {
        leftOut.add(position);
      } else if (RecordKind.SUBSCRIBE.isAt(copies.getFirst(), 0)) {
        addSubscribe(position, copies.getFirst());
      } else {
        addPost(position, copies.getFirst());
      }
    }
    for (ShardDraft shard : shards) {
      shard.save(origin.end(), origin.checksum());
    }
  }

  private static void advance(Source source, Queue<Head> heads) throws IOException {
    Stored next = source.next();
    if (next != null) {
      heads.add(new Head(next, source));
    }
  }

  private void addSubscribe(long position, byte[] subscribe) throws IOException {
    shardOfSubscribe(position)
        .add(position, amendments.ofSubscribe(position, spelledToday(subscribe, resplitter)));
    subscriptions++;
  }

  /** Its keywords have today's spellings in place of the old, and its filters have both. */
  static byte[] spelledToday(byte[] subscribe, Resplitter resplitter) throws IOException {
    List<List<String>> runs = Amendments.runsOf(subscribe);
    byte[] keywords = resplitter.spellingsOf(subscribe);
    runs.set(0, Amendments.fields(keywords, 0, keywords.length));
    byte[] renewed = Amendments.withRuns(subscribe, runs);
    return SpelledWords.grown(renewed, resplitter.runsOf(subscribe)).orElse(renewed);
  }

  private ShardDraft shardOfSubscribe(long position) {
    return shards.get(Sharding.ofSubscribe(position, shardCount));
  }

  private void addPost(long position, byte[] old) throws IOException {
    resplitter.read(old);
    byte[] words = amendments.ofPost(position, resplitter.allWords(origin.plan().level()));
    long expiry =
        firstExpiryMillis == PostFacts.NEVER
            ? PostFacts.NEVER
            : firstExpiryMillis + posts / EXPIRIES_A_MILLI;
    byte[] post =
        resplitter.record(
            words, new PostFacts(false, expiry, "", PostFacts.of(old, 0).attributes()));
    shards
        .get(Sharding.ofPost(Records.id(post, 0, post.length), position, shardCount))
        .add(position, post);
    posts++;
  }

  /** The positions of the subscriptions to which the store gives other results. */
  private SortedSet<Long> check() throws IOException {
    SortedSet<Long> differing = new TreeSet<>();
    for (SavedGroup group : groups.keySet()) {
      List<Result> results = new ArrayList<>();
      group
          .atEndOf(feed)
          .forEachSubscription(
              view -> {
                if (!leftOut.contains(view.position())) {
                  results.add(resultOf(view));
                }
              });
      for (List<Result> batch : results.stream().gather(Gatherers.windowFixed(BATCH)).toList()) {
        List<List<List<StoredMatch>>> byShard =
            shards.parallelStream().map(shard -> ask(shard, batch)).toList();
        for (int i = 0; i < batch.size(); i++) {
          List<StoredMatch> found = new ArrayList<>();
          for (List<List<StoredMatch>> answers : byShard) {
            found.addAll(answers.get(i));
          }
          if (!agrees(batch.get(i), found)) {
            differing.add(batch.get(i).question().after());
          }
        }
      }
    }
    return differing;
  }

  private Result resultOf(SubscriptionView view) {
    long[] held = view.result().matches().stream().mapToLong(match -> match.post()).toArray();
    Reach reach =
        held.length < view.k() ? Reach.EVERYWHERE : new Reach(view.bound(), held[held.length - 1]);
    try {
      byte[] subscribe =
          Objects.requireNonNull(
              shardOfSubscribe(view.position()).contents().body(view.position()));
      int[] oldTerms = IntStream.range(0, view.termCount()).map(view::term).sorted().toArray();
      return new Result(
          new Question(subscribe, view.position(), reach, Question.MAX_COUNT),
          Arrays.stream(held).filter(post -> !leftOut.contains(post)).toArray(),
          Amendments.kindOf(oldTerms, subscribe));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<List<StoredMatch>> ask(ShardDraft shard, List<Result> batch) {
    List<List<StoredMatch>> answers = new ArrayList<>();
    try (View view = shard.contents().view()) {
      for (Result result : batch) {
        Inquiry inquiry = new Inquiry(result.question(), view);
        var _ = inquiry.advance(view, Long.MAX_VALUE);
        answers.add(inquiry.matches());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return answers;
  }

  private boolean agrees(Result result, List<StoredMatch> found) {
    long subscription = result.question().after();
    LongSet unfound = new LongOpenHashSet(result.posts());
    int strangers = 0;
    for (StoredMatch match : found) {
      if (!unfound.remove(match.position())) {
        strangers++;
        amendedMore |= amendments.forbid(subscription, result.kind(), match.position());
      }
    }
    // Otherwise the strangers may have crowded them out of the answer.
    if (found.size() < Question.MAX_COUNT) {
      unfound.forEach(
          (long post) -> amendedMore |= amendments.require(subscription, result.kind(), post));
    }
    return strangers == 0 && unfound.isEmpty();
  }
}
