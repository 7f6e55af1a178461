package org.nearwatch.gateway;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Clocks;
import org.nearwatch.core.cluster.TimeOfDay;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.PostSpeller;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Renewal;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.StandIn;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Outcome.Status;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.json.RecordJson;
import org.nearwatch.gateway.share.FairShare;
import org.nearwatch.storage.Lookup;
import org.nearwatch.storage.StoreClient;
import org.nearwatch.storage.Stored;

/**
 * Carries out puts and withdrawals. It asks the store what is live under each id, and sends the log
 * an {@link Edit}. If another write got in between, the log stores neither that edit nor what
 * follows it, and both steps are taken again from there. So a batch keeps its order.
 *
 * <p>A post with its sender's id is looked up too, so that it never shows beside an older one. If
 * its shard is silent, it is stored only if the log remembers that the id was never used.
 *
 * <p>So is a subscription that is to be changed. If that change must not be stored, its draft is
 * sent as it is. The log calls that stale, unless it is the retry of one that was stored. One that
 * the sweep should have ended by now is ended first, so no change brings it back.
 *
 * <p>A post that still has an earlier release's words is reworded before it is replaced, since an
 * alert's cause comes from comparing the two.
 */
final class Editor {
  /*
   * A remove has all its post's words, so a line of 30 bytes may bring back 448 KiB, and only the
   * store's answer tells. So a run's lookups name how much they have room for, and it ends at the first id
   * that got no answer, or for which there is no room.
   */

  /** The most lookups of one run. Their removes are held until the log has answered. */
  private static final int RUN_LOOKUPS = Lookup.MAX_IDS;

  /** Longer runs take turns, so that a dealer's heap leaves room in each tick for others. */
  private static final int SHORT_RUN_LOOKUPS = 512;

  private static final int LOOKUPS_A_MILLISECOND = 200;

  /** A greater heap is not paced further, or its requests would run out of time. */
  private static final long LONGEST_WAIT_MILLIS = 1500;

  /** For the answers of one run, which are longer than its removes. */
  private static final int ANSWER_BYTES = 3 << 19;

  /** For the removes of all runs. The second half is kept for the first edit of each. */
  private static final int ALL_BYTES = 16 << 20;

  private static final long SWEEP_POLL_MILLIS = 100;

  private static final Outcome UNKNOWN = new Outcome(Status.UNKNOWN, 0, null);

  /** Asks one copy of a shard for its ids' live posts, oldest first. */
  interface Store {
    void lookUp(Lookup lookup, long leastPosition, StoreClient.Reply<List<List<Stored>>> reply);
  }

  private final Loop loop;
  private final Store store;
  private final ToIntFunction<byte[]> shardOf;
  private final LongSupplier feedEnd;
  private final Supplier<Plan> plan;
  private final PostSpeller speller;
  private final TimeOfDay time;
  private final SilentShards silent;
  private final LongPredicate mayBeAbandoned;
  private long racesLost;
  private long heldBytes;

  private long nextTurnMillis = Long.MIN_VALUE;

  /** {@code mayBeAbandoned} says of a batch of some age whether its caller may have given it up. */
  Editor(
      Loop loop,
      Store store,
      ToIntFunction<byte[]> shardOf,
      LongSupplier feedEnd,
      Supplier<Plan> plan,
      PostSpeller speller,
      TimeOfDay time,
      LongPredicate mayBeAbandoned) {
    this.loop = loop;
    this.store = store;
    this.shardOf = shardOf;
    this.feedEnd = feedEnd;
    this.plan = plan;
    this.speller = speller;
    this.time = time;
    silent = new SilentShards(store, shardOf);
    this.mayBeAbandoned = mayBeAbandoned;
  }

  static String noCopyOf(int shard) {
    return "no copy of the store's shard " + shard + " answered in time";
  }

  long racesLost() {
    return racesLost;
  }

  /** Sends writes in their order while anybody awaits them, and gives an outcome for each. */
  void send(
      List<Write> writes,
      long beganMillis,
      BooleanSupplier isAwaited,
      FairShare.Log log,
      Consumer<List<Outcome>> done) {
    send(writes, beganMillis, isAwaited, _ -> null, log, done);
  }

  /** The same, where {@code objection} says why a revision may not be stored, or gives null. */
  void send(
      List<Write> writes,
      long beganMillis,
      BooleanSupplier isAwaited,
      Function<byte[], @Nullable Outcome> objection,
      FairShare.Log log,
      Consumer<List<Outcome>> done) {
    if (writes.stream().allMatch(write -> draftOf(write) == null)) {
      log.append(writes, done);
    } else {
      new Job(writes, beganMillis, isAwaited, objection, log, done).startRun();
    }
  }

  /** Null unless the write is to be looked up. */
  private Write.@Nullable Draft draftOf(Write write) {
    if (write.draft() != null || !plan.get().hasStore() || plan.get().level() < Edit.LEVEL) {
      return write.draft();
    }
    return write.draftOfPost();
  }

  /** How long a long run waits. */
  private long takeTurn(int lookups) {
    long now = loop.nowMillis();
    long turn = Math.clamp(nextTurnMillis, now, now + LONGEST_WAIT_MILLIS);
    nextTurnMillis = turn + lookups / LOOKUPS_A_MILLISECOND;
    return turn - now;
  }

  private Edit edit(
      Write.Draft draft, List<Stored> live, long readAt, boolean leads, long beganMillis) {
    byte[] post = draft.post();
    if (post == null
        || live.size() != 1
        || StandIn.is(live.getFirst().record())
        || haveLapsed(live)) {
      return replace(draft, live, readAt, leads);
    }
    Stored old = live.getFirst();
    long before = PostFacts.expiresAtMillis(old.record(), 0);
    long sent = PostFacts.expiresAtMillis(post, 0);
    boolean isEqual = RecordJson.haveSameFields(post, old.record());
    // A lifetime is shortened only if no put that has overtaken this one can have given it.
    boolean shortens = before - sent > loop.nowMillis() - beganMillis + Clocks.TOLERANCE_MILLIS;
    if (plan.get().level() >= PostFacts.ORIGIN_LEVEL
        && (isEqual ? shortens : differInExpiryAlone(post, old.record()))) {
      // Matchers never hear of a renewal, so a record of theirs must not outlast its post.
      byte[] next = PostFacts.succeeding(post, old.position(), old.record());
      return new Edit(
          readAt, draft.name(), leads, 0, List.of(replaced(old.position(), old.record())), next);
    } else if (!isEqual) {
      return replace(draft, live, readAt, leads);
    }
    long expiry = shortens ? sent : Math.max(sent, before);
    byte[] renewal = renews(old, expiry) ? Renewal.of(old.position(), draft.id(), expiry) : null;
    return new Edit(readAt, draft.name(), leads, old.position(), List.of(), null).renewing(renewal);
  }

  private static boolean differInExpiryAlone(byte[] post, byte[] other) {
    return RecordJson.mayDifferInExpiryAlone(post, other)
        && !PostFacts.of(post, 0).expiresAt().equals(PostFacts.of(other, 0).expiresAt())
        && RecordJson.haveSameFields(PostFacts.expiring(post, 0), PostFacts.expiring(other, 0));
  }

  /**
   * Whether an equal put must leave a trace. The first after a leap must, since that tells a post
   * that is wanted from one whose withdrawal was lost.
   */
  private boolean renews(Stored kept, long expiry) {
    return plan.get().level() >= Edit.LEVEL
        && (expiry != PostFacts.expiresAtMillis(kept.record(), 0)
            || kept.putAt() < plan.get().losses().leaptTo());
  }

  private static byte[] ownerOf(byte[] version) {
    return SubscribeFacts.of(version, Revision.searchAt(version, 0)).owner();
  }

  /** A post that follows such posts is new, just as if they had been swept. */
  private boolean haveLapsed(List<Stored> live) {
    return plan.get().level() >= Edit.LAPSE_LEVEL && areOverdue(live);
  }

  /** At the one level that has alerts and no such edits, that post waits for the sweep instead. */
  private boolean mustBeSwept(List<Stored> live) {
    return plan.get().level() == Records.SEARCH_LEVEL && areOverdue(live);
  }

  /** Whether an id's posts should all have been swept by now, as after an outage. */
  private boolean areOverdue(List<Stored> live) {
    for (Stored each : live) {
      long expiry = PostFacts.expiresAtMillis(each.record(), 0);
      if (expiry == PostFacts.UNKNOWN || !isOverdue(expiry)) {
        return false;
      }
    }
    return !live.isEmpty();
  }

  private boolean isOverdue(long expiryMillis) {
    return expiryMillis <= time.presumedMillis() - PostFacts.OVERDUE_MILLIS;
  }

  /** Ends the live posts, even an equal one. */
  private Edit replace(Write.Draft draft, List<Stored> live, long readAt, boolean leads) {
    byte[] sent = draft.post();
    byte[] post = sent;
    boolean haveLapsed = haveLapsed(live);
    List<byte[]> removes = new ArrayList<>(live.size());
    for (Stored old : live) {
      if (sent == null) {
        removes.add(Removal.of(old.position(), old.record(), Removal.Reason.WITHDRAWN));
      } else if (haveLapsed) {
        removes.add(Removal.lapsed(old.position(), old.record()));
      } else {
        // The new post may give back all that was lost of the old one, so that alerts need not
        // guess.
        byte[] like =
            StandIn.is(old.record())
                ? StandIn.recover(old.record(), sent, speller, plan.get().level())
                : null;
        removes.add(replaced(old.position(), like == null ? old.record() : like));
        post =
            (like == null || Arrays.equals(like, sent))
                ? PostFacts.replacing(sent)
                : PostFacts.succeeding(sent, old.position(), like);
      }
    }
    return new Edit(readAt, draft.name(), leads, 0, removes, post);
  }

  private byte[] replaced(long position, byte[] post) {
    return plan.get().level() >= Records.SEARCH_LEVEL
        ? Removal.replaced(position, post)
        : Removal.of(position, post, Removal.Reason.REPLACED);
  }

  /** Null if the post has today's words, or is left to the sweep. */
  private @Nullable Write rewordingOf(Stored old, long readAt) {
    int level = plan.get().level();
    if (StandIn.is(old.record())
        || PostFacts.expiresAtMillis(old.record(), 0) <= loop.wallMillis()) {
      return null;
    }
    try {
      Edit edit = Edit.rewording(readAt, old.position(), old.putAt(), old.record(), speller, level);
      return edit == null ? null : new Write(edit.toRecord(), null).preparedFor(level);
    } catch (IOException e) {
      // No store node can reword it either, and only its replacement ends that.
      return null;
    }
  }

  /** One batch. Each run takes it from the first write without an outcome to an id that repeats. */
  private final class Job {
    private final List<Write> writes;
    private final long beganMillis;
    private final BooleanSupplier isAwaited;
    private final Function<byte[], @Nullable Outcome> objection;
    private final FairShare.Log log;
    private final Consumer<List<Outcome>> done;
    private final List<Outcome> outcomes = new ArrayList<>();
    private List<Write> run = List.of();
    private final List<Write.@Nullable Draft> drafts = new ArrayList<>();
    private boolean hasLostRace;
    private boolean awaitsSweep;
    private final Map<Integer, LifeEnd> lifeEnds = new HashMap<>();

    /** The run's posts that go without an answer from their shards. */
    private final BitSet unseen = new BitSet();

    /** What the run's revisions are told that are only sent in case they are retries. */
    private final Map<Integer, Outcome> refusals = new HashMap<>();

    /** Rewordings and expiries. While there are any, these are sent in place of the run. */
    private final List<Write> preludes = new ArrayList<>();

    private @Nullable EarlyRepeats repeats;
    private int openLookups;
    private long runBytes;

    /** How much of the run can be sent, and why no more; null if the rest can follow. */
    private int sendable;

    private @Nullable String obstacle;

    Job(
        List<Write> writes,
        long beganMillis,
        BooleanSupplier isAwaited,
        Function<byte[], @Nullable Outcome> objection,
        FairShare.Log log,
        Consumer<List<Outcome>> done) {
      this.writes = new ArrayList<>(writes);
      this.beganMillis = beganMillis;
      this.isAwaited = isAwaited;
      this.objection = objection;
      this.log = log;
      this.done = done;
    }

    void startRun() {
      Set<ByteBuffer> ids = new HashSet<>();
      run = new ArrayList<>();
      drafts.clear();
      unseen.clear();
      refusals.clear();
      awaitsSweep = false;
      preludes.clear();
      repeats = plan.get().level() < Edit.CONTENT_LEVEL ? new EarlyRepeats() : null;
      int lookups = 0;
      for (Write write : writes.subList(outcomes.size(), writes.size())) {
        Write.Draft draft = draftOf(write);
        if (draft != null
            && (lookups++ == RUN_LOOKUPS || ids.contains(ByteBuffer.wrap(draft.id())))) {
          break;
        } else if (draft != null && write.draft() != null) {
          ids.add(ByteBuffer.wrap(draft.id()));
        }
        run.add(write);
        drafts.add(draft);
      }
      sendable = run.size();
      obstacle = null;
      if (ids.size() <= SHORT_RUN_LOOKUPS) {
        lookUpAll();
      } else {
        long leftMillis = beganMillis + LONGEST_WAIT_MILLIS - loop.nowMillis();
        loop.schedule(Math.clamp(leftMillis, 0, takeTurn(ids.size())), this::lookUpAll);
      }
    }

    private void lookUpAll() {
      Map<Integer, IntList> byShard = new LinkedHashMap<>();
      for (int i = 0; i < run.size(); i++) {
        Write.Draft draft = drafts.get(i);
        if (draft != null) {
          byShard.computeIfAbsent(shardOf.applyAsInt(draft.id()), _ -> new IntArrayList()).add(i);
        }
      }
      openLookups = 1;
      byShard.forEach(
          (shard, indexes) -> {
            if (silent.has(shard) && indexes.intStream().allMatch(this::isKeyedPost)) {
              doWithout(shard, indexes);
            } else {
              lookUp(indexes, ANSWER_BYTES / byShard.size(), openLookups++ == 1);
            }
          });
      looked();
    }

    private Write.Draft draft(int index) {
      return Objects.requireNonNull(drafts.get(index));
    }

    private boolean isPost(int index) {
      return run.get(index).draft() == null;
    }

    private boolean isKeyedPost(int index) {
      return isPost(index) && run.get(index).isKeyed();
    }

    /**
     * Nothing was live at position 0, so that needs no store. The log takes such an answer if its
     * retry keys reach back so far, and none of them has the id. It still knows a retry.
     */
    private void doWithout(int shard, IntList indexes) {
      for (int index : indexes) {
        if (!isKeyedPost(index)) {
          stopAt(index, noCopyOf(shard));
          return;
        }
        unseen.set(index);
        Edit edit = replace(draft(index), List.of(), /* readAt= */ 0, index < run.size() - 1);
        run.set(index, run.get(index).as(edit));
      }
    }

    /**
     * A post's id is nearly always new, and the log finds a recent write to it by its key. So posts
     * do not wait for a copy that is a little behind.
     */
    private long leastPosition(IntList indexes) {
      return (!hasLostRace && indexes.intStream().allMatch(this::isKeyedPost))
          ? 0
          : indexes.intStream().mapToLong(this::madeAt).reduce(feedEnd.getAsLong(), Math::max);
    }

    /** A copy that has not come to a subscribe would take it for ended. */
    private long madeAt(int index) {
      SubscriptionKey key = SubscriptionKey.ofId(draft(index).id());
      return key == null ? 0 : key.position();
    }

    private void lookUp(IntList indexes, int mostBytes, boolean hasFirst) {
      List<byte[]> ids = indexes.intStream().mapToObj(index -> draft(index).id()).toList();
      store.lookUp(
          new Lookup(ids, mostBytes, hasFirst, plan.get().level() >= StandIn.LEVEL),
          leastPosition(indexes),
          new StoreClient.Reply<>() {
            @Override
            public void onAnswer(List<List<Stored>> found, long readAt) {
              silent.remove(shardOf.applyAsInt(ids.getFirst()));
              if (found.size() < indexes.size()) {
                stopAt(indexes.getInt(found.size()), null);
              }
              for (int i = 0; i < found.size() && indexes.getInt(i) < sendable; i++) {
                take(indexes.getInt(i), found.get(i), readAt, hasFirst && i == 0);
              }
              looked();
            }

            @Override
            public void onUnavailable(int shard) {
              silent.add(shard);
              doWithout(shard, indexes);
              looked();
            }
          });
    }

    private void take(int index, List<Stored> live, long readAt, boolean first) {
      if (Stored.bytes(live) > Write.MAX_EDIT_BYTES - 2 * Write.MAX_RECORD_BYTES) {
        stopAt(
            index, "the id has " + live.size() + " long posts, of which the older are about to go");
      } else if (madeAt(index) > 0) {
        revise(index, live, readAt, first);
      } else if (!time.hasEarliest() && draft(index).post() != null && haveLapsed(live)) {
        stopAt(index, Expiries.NO_TIME);
      } else if (draft(index).post() != null && mustBeSwept(live)) {
        stopAt(index, null);
        awaitsSweep = true;
      } else if (isPost(index)) {
        Edit edit = replace(draft(index), live, readAt, index < run.size() - 1);
        hold(index, edit, first);
        rewordFirst(index, edit, live);
      } else {
        Edit edit = edit(draft(index), live, readAt, index < run.size() - 1, beganMillis);
        lifeEnds.put(outcomes.size() + index, LifeEnd.of(draft(index), edit, live));
        hold(index, repeats == null ? edit.knownBy(draft(index).content()) : edit, first);
        if (repeats != null && draft(index).content() != 0 && index < sendable) {
          run.set(index, repeats.guard(index, run.get(index), draft(index), edit));
        }
        rewordFirst(index, edit, live);
      }
    }

    private void rewordFirst(int index, Edit edit, List<Stored> live) {
      byte[] post = edit.post();
      boolean isNews = post != null && !live.isEmpty() && PostFacts.origin(post) == null;
      if (plan.get().oldSpellings() && isNews && index < sendable) {
        Write rewording = rewordingOf(live.getLast(), edit.readAt());
        if (rewording != null) {
          sendFirst(rewording);
        }
      }
    }

    private void sendFirst(Write prelude) {
      preludes.add(prelude);
      runBytes += prelude.record().length;
      heldBytes += prelude.record().length;
    }

    private void expireFirst(int index, Stored version, long readAt) {
      if (time.hasEarliest()) {
        byte[] expiry = Records.expiry(Records.key(version.record(), 0, version.position()));
        sendFirst(new Write(Edit.ofSearch(readAt, /* leads= */ false, expiry).toRecord(), null));
      } else {
        stopAt(index, Expiries.NO_TIME);
      }
    }

    private void revise(int index, List<Stored> live, long readAt, boolean first) {
      byte[] sent = Objects.requireNonNull(draft(index).post());
      if (live.isEmpty()) {
        refusals.put(index, new Outcome(Status.ENDED, 0, null));
        return;
      }
      Stored old = live.getFirst();
      if (isOverdue(
          SubscribeFacts.expiresAtMillis(old.record(), Revision.searchAt(old.record(), 0)))) {
        expireFirst(index, old, readAt);
        return;
      }
      byte[] owner = ownerOf(old.record());
      byte[] named = ownerOf(sent);
      Outcome refusal =
          named.length > 0 && !Arrays.equals(named, owner)
              ? new Outcome(Status.OTHER_OWNER, 0, null)
              : objection.apply(sent);
      if (refusal != null) {
        refusals.put(index, refusal);
        return;
      }
      byte[] search = Revision.searchOf(sent);
      search = named.length < owner.length ? RecordJson.owned(search, owner) : search;
      byte[] revision = Revision.following(old.position(), old.record(), search);
      Edit edit = Edit.ofSearch(readAt, index < run.size() - 1, revision);
      hold(index, edit.knownBy(draft(index).content()), first);
    }

    private void hold(int index, Edit edit, boolean first) {
      long bytes = 0;
      for (byte[] remove : edit.removes()) {
        bytes += remove.length;
      }
      if (first && heldBytes + bytes > ALL_BYTES) {
        stopAt(index, "too many removals of long posts are waiting for the log");
      } else if (!first && heldBytes + bytes > ALL_BYTES / 2) {
        stopAt(index, null);
      } else {
        runBytes += bytes;
        heldBytes += bytes;
        run.set(index, run.get(index).as(edit));
      }
    }

    private void release() {
      heldBytes -= runBytes;
      runBytes = 0;
    }

    private void stopAt(int index, @Nullable String why) {
      if (index < sendable) {
        sendable = index;
        obstacle = why;
      }
    }

    private void looked() {
      if (--openLookups > 0) {
        return;
      } else if (mayBeAbandoned.test(loop.nowMillis() - beganMillis)) {
        end(UNKNOWN);
      } else if (sendable == 0) {
        answered(List.of());
      } else if (!preludes.isEmpty()) {
        log.append(preludes, this::afterPreludes);
      } else if (repeats != null) {
        repeats.append(run.subList(0, sendable), log, feedEnd, this::answered);
      } else {
        log.append(run.subList(0, sendable), this::answered);
      }
    }

    private void afterPreludes(List<Outcome> answers) {
      release();
      hasLostRace = true;
      Outcome stop = Outcome.firstStop(answers);
      if (stop == null || stop.status() == Status.STALE || stop.status() == Status.UNKNOWN) {
        goOn();
      } else {
        end(stop);
      }
    }

    private void answered(List<Outcome> answers) {
      release();
      List<Outcome> settled =
          IntStream.range(0, answers.size())
              .mapToObj(
                  i ->
                      answers.get(i).status() == Status.STALE
                          ? refusals.getOrDefault(i, answers.get(i))
                          : answers.get(i))
              .takeWhile(each -> each.status() != Status.STALE)
              .toList();
      boolean isStale = settled.size() < answers.size();
      boolean lostRace = isStale && !unseen.get(settled.size());
      if (isStale && !lostRace) {
        obstacle = noCopyOf(shardOf.applyAsInt(draft(settled.size()).id()));
      }
      racesLost += lostRace ? 1 : 0;
      hasLostRace |= lostRace;
      for (int i = settled.size(); i < answers.size(); i++) {
        writes.set(outcomes.size() + i, writes.get(outcomes.size() + i).after(answers.get(i)));
      }
      outcomes.addAll(settled);
      Outcome stop = Outcome.firstStop(settled);
      if (stop != null) {
        end(stop);
      } else if (!lostRace && obstacle != null) {
        end(new Outcome(Status.NO_STORE, 0, null, obstacle));
      } else if (awaitsSweep) {
        loop.schedule(SWEEP_POLL_MILLIS, this::goOn);
      } else {
        goOn();
      }
    }

    private void goOn() {
      if (outcomes.size() < writes.size()
          && isAwaited.getAsBoolean()
          && loop.nowMillis() - beganMillis < GatewayNode.PATIENCE_MILLIS) {
        startRun();
      } else {
        end(new Outcome(Status.STALE, 0, null));
      }
    }

    private void end(Outcome ofTheRest) {
      release();
      for (Write write : writes.subList(outcomes.size(), writes.size())) {
        outcomes.add(write.stray() == null ? ofTheRest : UNKNOWN);
      }
      lifeEnds.forEach((index, each) -> outcomes.set(index, each.addTo(outcomes.get(index))));
      done.accept(outcomes);
    }
  }
}
