package org.nearwatch.changes.matcher;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.changes.protocol.Question;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.SubscriptionView;
import org.nearwatch.engine.Trail;

/**
 * Finds the results for one page, as they were at the question's position. It looks at those that
 * the history names, or at all if the history is too short, and undoes what came later.
 */
final class Search {
  /** The subscriptions that a page looks at, on average: a tenth of a millisecond. */
  private static final int CANDIDATES = 512;

  /** Their cache misses overlap. */
  private static final int BATCH = 64;

  /** A guess between the usual one and the 20 of a catch-up, so that a batch seldom overshoots. */
  private static final int MATCHES_A_CHANGE = 4;

  /** A result that has a new match. */
  record Change(long hash, SubscriptionKey key, long[] order) {}

  /** All the changes whose hashes are below {@code nextHash}, by hash. */
  record Found(List<Change> changes, long nextHash) {}

  private final Question question;
  private final List<Change> changes = new ArrayList<>();

  /** By tag: the posts that were in its result and have left since, nearest first. */
  private final Long2ObjectMap<LongArrayList> left = new Long2ObjectOpenHashMap<>();

  /** By hash: those that have unsubscribed since. */
  private final Long2ObjectMap<List<SubscriptionKey>> departed = new Long2ObjectOpenHashMap<>();

  private final long[] order = new long[Records.MAX_K];
  private long departures;
  private long toHash;
  private int matches;

  private Search(Question question) {
    this.question = question;
  }

  /**
   * The history must {@link History#knows know} the question's position.
   *
   * @param wanted it ends soon after this many new matches
   */
  static Found run(Engine engine, History history, Question question, int wanted) {
    Search search = new Search(question);
    List<History.Step> later = history.backTo(question.at());
    IntArrayList hashes;
    search.departures = later.stream().mapToLong(step -> step.trail().departed().size()).sum();
    if (question.after() >= history.since()) {
      List<History.Step> steps = history.after(question.after());
      hashes = search.candidates(engine, steps.subList(later.size(), steps.size()));
    } else {
      hashes = search.everyone(engine);
    }
    later.forEach(search::noteLeavers);
    search.departed.keySet().forEach((long hash) -> hashes.add((int) hash));
    search.visit(engine, hashes, wanted);
    search.changes.sort(Comparator.comparingLong(Change::hash));
    return new Found(search.changes, search.toHash);
  }

  private IntArrayList candidates(Engine engine, List<History.Step> steps) {
    long count = 0;
    for (History.Step step : steps) {
      count += step.trail().entries().length / 2;
    }
    if (count > engine.size()) {
      return everyone(engine);
    }
    IntArrayList hashes = startWith(count);
    for (History.Step step : steps) {
      long[] entries = step.trail().entries();
      for (int i = 0; i < entries.length; i += 2) {
        if (isInRange(entries[i])) {
          hashes.add((int) entries[i]);
        }
      }
    }
    return hashes;
  }

  private IntArrayList everyone(Engine engine) {
    IntArrayList hashes = startWith(engine.size());
    engine.forEachHash(question.fromHash(), toHash, hashes::add);
    return hashes;
  }

  /** Sets the page's run of hashes, given how many candidates all hashes have. */
  private IntArrayList startWith(long count) {
    long width = Part.HASHES * CANDIDATES / Math.max(1, count + departures);
    toHash = Math.min(question.toHash(), question.fromHash() + width);
    return new IntArrayList();
  }

  private boolean isInRange(long tag) {
    return Long.compareUnsigned(Trail.hash(tag) - question.fromHash(), toHash - question.fromHash())
        < 0;
  }

  private void noteLeavers(History.Step step) {
    long[] entries = step.trail().entries();
    for (int i = entries.length - 2; i >= 0; i -= 2) {
      long post = entries[i + 1];
      if (isInRange(entries[i]) && post != 0 && post <= question.at()) {
        left.computeIfAbsent(entries[i], _ -> new LongArrayList(2)).add(post);
      }
    }
    for (SubscriptionKey key : step.trail().departed()) {
      long tag = Trail.tag(key.position());
      if (isInRange(tag)) {
        departed.computeIfAbsent(Trail.hash(tag), _ -> new ArrayList<>(1)).add(key);
      }
    }
  }

  private void visit(Engine engine, IntArrayList hashes, int wanted) {
    long[] sorted = new long[hashes.size()];
    Arrays.setAll(sorted, i -> Trail.hash(hashes.getInt(i)));
    Arrays.sort(sorted);
    int[] batch = new int[BATCH];
    long last = -1;
    for (int next = 0; next < sorted.length; ) {
      if (matches >= wanted) {
        toHash = last + 1;
        return;
      }
      int count = 0;
      int room = Math.min(BATCH, 1 + (wanted - matches) / MATCHES_A_CHANGE);
      for (; count < room && next < sorted.length; next++) {
        if (sorted[next] != last) {
          last = sorted[next];
          batch[count++] = (int) last;
          departed.getOrDefault(last, List.of()).forEach(this::visitDeparted);
        }
      }
      engine.forEachWithHash(batch, count, this::visit);
    }
  }

  private void visit(SubscriptionView view) {
    int count = 0;
    for (int i = 0, filled = view.result(order); i < filled; i++) {
      order[count] = order[i];
      count += order[i] <= question.at() ? 1 : 0;
    }
    count = restore(view.position(), count);
    if (countNew(count)) {
      add(view.key(), count);
    }
  }

  private void visitDeparted(SubscriptionKey key) {
    int count = restore(key.position(), 0);
    if (countNew(count)) {
      add(key, count);
    }
  }

  /** Puts the posts that have left behind the {@code count} that remain. */
  private int restore(long subscription, int count) {
    LongArrayList posts = left.get(Trail.tag(subscription));
    if (posts == null) {
      return count;
    }
    posts.getElements(0, order, count, posts.size());
    return count + posts.size();
  }

  /** Adds the new matches to the page's, and tells whether there are any. */
  private boolean countNew(int count) {
    int before = matches;
    for (int i = 0; i < count; i++) {
      matches += order[i] > question.after() ? 1 : 0;
    }
    return matches > before;
  }

  private void add(SubscriptionKey key, int count) {
    changes.add(
        new Change(Trail.hash(Trail.tag(key.position())), key, Arrays.copyOf(order, count)));
  }
}
