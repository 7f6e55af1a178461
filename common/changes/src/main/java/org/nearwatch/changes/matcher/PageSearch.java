package org.nearwatch.changes.matcher;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.nearwatch.changes.protocol.PageQuestion;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.changes.protocol.Waits;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.engine.DatedResult;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Retrospect;
import org.nearwatch.engine.SubscriptionView;
import org.nearwatch.engine.Trail;

/**
 * Finds the results for one page, as they were at the question's position. It looks at those that
 * the history names, or at all if the history is too short, and undoes what came later. One that
 * was short then is left to the store, or else counted among the page's {@link Waits}.
 */
final class PageSearch {
  /** The subscriptions that a page looks at, on average: a tenth of a millisecond. */
  private static final int CANDIDATES = 512;

  /** Their cache misses overlap. */
  private static final int BATCH = 64;

  /** A guess between the usual one and the 20 of a catch-up, so that a batch seldom overshoots. */
  private static final int MATCHES_A_CHANGE = 4;

  private static final byte[] NO_OWNER = {};

  /** All the changes whose hashes are below {@code nextHash}, by hash, but for the hidden. */
  record Found(List<ChangedResult> changes, long nextHash, Waits waits, List<HiddenResult> hidden) {
    Found(List<ChangedResult> changes, long nextHash, Waits waits) {
      this(changes, nextHash, waits, List.of());
    }

    /** With what the store has said of each that is hidden. */
    Found with(@Nullable DatedResult[] recalled) {
      List<ChangedResult> all = new ArrayList<>(changes);
      Waits left = waits;
      for (int i = 0; i < recalled.length; i++) {
        HiddenResult each = hidden.get(i);
        DatedResult result = recalled[i];
        each.change(result == null ? each.retrospect().own() : result).ifPresent(all::add);
        left = result == null ? left.and(each.waits()) : left;
      }
      all.sort(BY_HASH);
      return new Found(all, nextHash, left);
    }
  }

  /** Which results the store is to be asked about. */
  enum Recalling {
    NONE,
    /** Those that were short at the question's position. */
    SHORT,
    /** Also those that were short at the reader's, so that what it has is not sent again. */
    SHORT_AND_TOLD
  }

  private static final Comparator<ChangedResult> BY_HASH =
      Comparator.comparingLong(ChangedResult::hash);

  private final Engine engine;
  private final CopyHistory history;
  private final PageQuestion question;
  private final Recalling recalling;
  private final List<HiddenResult> hidden = new ArrayList<>();
  private final List<ChangedResult> changes = new ArrayList<>();

  /** By tag: the posts that were in its result and have left since, nearest first. */
  private final Long2ObjectMap<LongArrayList> left = new Long2ObjectOpenHashMap<>();

  /** By subscription: what undoes the later steps, if it has spares or has departed. */
  private final Long2ObjectMap<List<Trail.Past>> pasts = new Long2ObjectOpenHashMap<>();

  /** Whether a subscription may have been left out of the last answers, for being short. */
  private LongPredicate hasWaited = _ -> true;

  /** Those that the reader has as of a position at which they were short. */
  private final LongSet told = new LongOpenHashSet(0);

  /** See {@link #filledSince}. */
  private final Long2ObjectMap<LongSet> filled = new Long2ObjectOpenHashMap<>(0);

  /** By hash: those that have unsubscribed since. */
  private final Long2ObjectMap<List<SubscriptionKey>> departed = new Long2ObjectOpenHashMap<>();

  private final long[] order = new long[Records.MAX_K];
  private Waits waits = Waits.NONE;

  /** How many are looked at besides those that have changed: the departed, and the short. */
  private long others;

  private long toHash;
  private int matches;

  private PageSearch(
      Engine engine, CopyHistory history, PageQuestion question, Recalling recalling) {
    this.history = history;
    this.engine = engine;
    this.recalling = recalling;
    this.question = question;
  }

  /**
   * The history must {@link CopyHistory#knows know} the question's position.
   *
   * @param wanted it ends soon after this many new matches
   */
  static Found run(
      Engine engine, CopyHistory history, PageQuestion asked, int wanted, Recalling recalling) {
    PageQuestion question = asked.after() < history.began() ? asked.owingAll() : asked;
    PageSearch search = new PageSearch(engine, history, question, recalling);
    List<CopyHistory.Step> later = history.backTo(question.at());
    IntArrayList hashes;
    search.others =
        engine.shortCount()
            + later.stream().mapToLong(step -> step.trail().departed().size()).sum();
    if (question.after() >= history.since()) {
      List<CopyHistory.Step> steps = history.after(question.after());
      List<CopyHistory.Step> earlier = steps.subList(later.size(), steps.size());
      hashes = search.candidates(earlier);
      if (question.owedAfter() < question.after()) {
        search.noteEndedWaits(earlier);
      } else if (recalling == Recalling.SHORT_AND_TOLD) {
        earlier.forEach(search::noteTold);
      }
      engine.forEachShortHash(question.fromHash(), search.toHash, hashes::add);
    } else {
      hashes = search.everyone();
    }
    for (CopyHistory.Step step : later) {
      search.noteLeavers(step);
      search.notePasts(step, hashes);
    }
    question.withheld().hashes().stream()
        .filter(search::isInRange)
        .forEach(hash -> hashes.add(hash.intValue()));
    search.departed.keySet().forEach((long hash) -> hashes.add((int) hash));
    search.visit(hashes, wanted);
    search.changes.sort(BY_HASH);
    return new Found(search.changes, search.toHash, search.waits, search.hidden);
  }

  private IntArrayList candidates(List<CopyHistory.Step> steps) {
    long count = 0;
    for (CopyHistory.Step step : steps) {
      count += step.trail().entries().length / 2;
    }
    // Nothing lists the sleepers, and each is owed.
    if (count > engine.size() || engine.sleepers() > 0) {
      return everyone();
    }
    IntArrayList hashes = startWith(count);
    for (CopyHistory.Step step : steps) {
      long[] entries = step.trail().entries();
      for (int i = 0; i < entries.length; i += 2) {
        if (isInRange(entries[i])) {
          hashes.add((int) entries[i]);
        }
      }
    }
    return hashes;
  }

  private IntArrayList everyone() {
    IntArrayList hashes = startWith(engine.size());
    engine.forEachHash(question.fromHash(), toHash, hashes::add);
    return hashes;
  }

  /** Sets the page's run of hashes, given how many candidates all hashes have. */
  private IntArrayList startWith(long count) {
    long width = Part.HASHES * CANDIDATES / Math.max(1, count + others);
    toHash = Math.min(question.toHash(), question.fromHash() + width);
    return new IntArrayList();
  }

  private boolean isInRange(long tag) {
    return Long.compareUnsigned(Trail.hash(tag) - question.fromHash(), toHash - question.fromHash())
        < 0;
  }

  private void noteLeavers(CopyHistory.Step step) {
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

  /** One that was short at the question's position is looked at, though it may not have changed. */
  private void notePasts(CopyHistory.Step step, IntArrayList hashes) {
    forEachPastInRange(
        step,
        past -> {
          pasts.computeIfAbsent(past.subscription(), _ -> new ArrayList<>(2)).add(past);
          if (endsAWait(past)) {
            hashes.add((int) Trail.tag(past.subscription()));
          }
        });
  }

  private void noteEndedWaits(List<CopyHistory.Step> steps) {
    LongSet waited = new LongOpenHashSet();
    for (CopyHistory.Step step : steps) {
      forEachPastInRange(
          step,
          past -> {
            if (endsAWait(past)) {
              waited.add(past.subscription());
            }
          });
    }
    hasWaited = waited::contains;
  }

  private void noteTold(CopyHistory.Step step) {
    forEachPastInRange(step, past -> noteIfShortAt(question.after(), past, told));
  }

  private static boolean endsAWait(Trail.Past past) {
    return past instanceof Trail.Standing standing && standing.isShort();
  }

  private void forEachPastInRange(CopyHistory.Step step, Consumer<Trail.Past> visitor) {
    long[] tags = step.pastTags();
    for (int i = 0; i < tags.length; i++) {
      if (isInRange(tags[i])) {
        visitor.accept(step.trail().pasts().get(i));
      }
    }
  }

  private void visit(IntArrayList hashes, int wanted) {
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
    if (view.isDated()) {
      // Most are unchanged, if the history is too short to say which.
      if (view.isShort() || view.exactFrom() > question.after() || wasWithheld(view.position())) {
        visitSpared(
            view.key(),
            view.version(),
            view.undatedBefore(),
            view.owner(),
            view.takesExisting(),
            view.result(),
            view.hasSpares() ? engine::subscribeOf : null);
      }
      return;
    }
    int count = 0;
    for (int i = 0, filled = view.result(order); i < filled; i++) {
      order[count] = order[i];
      count += order[i] <= question.at() ? 1 : 0;
    }
    count = restore(view.position(), count);
    if (hasNewPost(count)) {
      addPosts(view.key(), view.owner(), count);
    }
  }

  private void visitDeparted(SubscriptionKey key) {
    var departure =
        new Trail.Departure(
            key.position(), 0, NO_OWNER, new byte[0], key.position(), key.position());
    boolean hadSpares = false;
    for (Trail.Past past : pasts.getOrDefault(key.position(), List.of())) {
      departure = past instanceof Trail.Departure its ? its : departure;
      hadSpares |= past instanceof Trail.Standing;
    }
    if (hadSpares) {
      byte[] subscribe = departure.subscribe();
      boolean takesExisting = subscribe.length > 0 && SubscribeFacts.existing(subscribe, 0);
      visitSpared(
          key,
          departure.version(),
          departure.undatedBefore(),
          departure.owner(),
          takesExisting,
          DatedResult.ENDED,
          subscribe.length > 0 ? _ -> subscribe : null);
      return;
    }
    int count = restore(key.position(), 0);
    if (hasNewPost(count)) {
      addPosts(key, departure.owner(), count);
    }
  }

  /** {@code records} is null if its latest search has no k. */
  private void visitSpared(
      SubscriptionKey key,
      long version,
      long undatedBefore,
      byte[] owner,
      boolean takesExisting,
      DatedResult now,
      @Nullable LongFunction<byte[]> records) {
    long subscribe = key.position();
    if (subscribe > question.at()) {
      return;
    }
    DatedResult then = now.asOf(question.at(), pasts.getOrDefault(subscribe, List.of()));
    // The engine has only the latest search.
    boolean canAsk = version <= question.at();
    if (canAsk
        && records != null
        && ((then.isShort() && recalling != Recalling.NONE) || told.contains(subscribe))) {
      long from = Math.max(question.owedAfter(), subscribe);
      var retrospect =
          new Retrospect(subscribe, records.apply(subscribe), version, from, question.at(), then);
      boolean wasWhole = wasWhole(subscribe, then, question.owedAfter());
      hidden.add(
          new HiddenResult(
              key,
              undatedBefore,
              owner,
              retrospect,
              question.progress(),
              question.owedAfter(),
              wasWhole));
      matches += retrospect.k();
    } else if (then.isShort()) {
      waits = waits.and(Waits.of(subscribe, question.owedAfter()));
    } else {
      boolean isOwed =
          wasWithheld(subscribe) || (then.lostAt() > question.after() && hasWaited.test(subscribe));
      long after = isOwed ? question.owedAfter() : question.after();
      if (then.changedAt() > after) {
        add(
            ChangedResult.ofMatches(
                key,
                version,
                undatedBefore,
                owner,
                takesExisting,
                then.matches(),
                question.progress(),
                after,
                () -> wasWhole(subscribe, then, after)));
      }
    }
  }

  /** Whether this copy is known to have had a whole result at an earlier position. */
  private boolean wasWhole(long subscription, DatedResult then, long position) {
    return position >= Math.max(history.began(), history.since())
        && !(then.isShort() && then.lostAt() <= position)
        && !filledSince(position).contains(subscription);
  }

  /** Those that were short at a position, and whose wait has ended. */
  private LongSet filledSince(long position) {
    return filled.computeIfAbsent(
        position,
        _ -> {
          LongSet some = new LongOpenHashSet(0);
          for (CopyHistory.Step step : history.after(position)) {
            forEachPastInRange(step, past -> noteIfShortAt(position, past, some));
          }
          return some;
        });
  }

  private static void noteIfShortAt(long position, Trail.Past past, LongSet subscriptions) {
    if (past instanceof Trail.Standing wait && wait.isShort() && wait.lostAt() <= position) {
      subscriptions.add(past.subscription());
    }
  }

  private boolean wasWithheld(long subscription) {
    List<Long> hashes = question.withheld().hashes();
    return !hashes.isEmpty()
        && Collections.binarySearch(hashes, Trail.hash(Trail.tag(subscription))) >= 0;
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

  private boolean hasNewPost(int count) {
    for (int i = 0; i < count; i++) {
      if (order[i] > question.after()) {
        return true;
      }
    }
    return false;
  }

  private void addPosts(SubscriptionKey key, byte[] owner, int count) {
    add(ChangedResult.ofPosts(key, owner, Arrays.copyOf(order, count), question.after()));
  }

  private void add(ChangedResult change) {
    changes.add(change);
    matches += Math.max(1, Integer.bitCount(change.added()));
  }
}
