package org.nearwatch.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Extent;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Runs;
import org.nearwatch.storage.StoreProtocol.Call;
import org.nearwatch.storage.StoreProtocol.Pace;

/**
 * Asks the store. Every call names a least position, and is answered by copies that have come at
 * least that far. A copy that is slow, silent or dead is passed over. Confined to its loop.
 *
 * <p>The caller bounds how many calls it has open. Each ends within the client's patience, unless a
 * node says that it is still searching, or bodies are still coming.
 */
public final class StoreClient {
  /** Hears one of the two, once, and never from inside the call. */
  public interface Reply<T> {
    /**
     * Gives the whole answer.
     *
     * @param position the answer was true here. If several shards gave it, this is the least of
     *     their positions, and each shard's part was true at its own
     */
    void onAnswer(T answer, long position);

    /** No copy of this shard has answered in time. There is no answer without it. */
    void onUnavailable(int shard);
  }

  private final Loop loop;
  private final Asker asker;

  /**
   * It dials nobody until it is given a plan that has a store.
   *
   * @param runs gives those of the caller's feed. A copy that has missed one of them refuses
   */
  public StoreClient(Env env, long patienceMillis, Supplier<Runs> runs) {
    loop = env.loop();
    asker = new Asker(env, patienceMillis, runs);
  }

  /** Give it each plan. Calls may be made once one of those has had a store. */
  public void onPlan(Plan plan) {
    asker.onPlan(plan);
  }

  /** Whether it has a link to a holder of each shard. That is known even while it asks nothing. */
  public boolean reachesEveryShard() {
    return asker.reachesEveryShard();
  }

  /** All the live posts that have an id, as {@code Records.id} gives it, oldest first. */
  public void lookUp(byte[] id, long leastPosition, Reply<List<Stored>> reply) {
    asker.ask(
        shardOf(id),
        leastPosition,
        new Lookup(List.of(id), 0, /* needsFirst= */ true).toAsk(),
        in -> in.list(Stored::read),
        reply);
  }

  /** The same for each of the first ids of a lookup. */
  public void lookUp(Lookup lookup, long leastPosition, Reply<List<List<Stored>>> reply) {
    asker.ask(
        shardOf(lookup.ids().getFirst()), leastPosition, lookup.toAsk(), lookup::readAnswer, reply);
  }

  public int shardOf(byte[] id) {
    return Sharding.ofId(id, asker.shards());
  }

  /**
   * For each question, its nearest live matches in all shards, nearest first. One that is too
   * costly to keep the others waiting gets no answer, and is for {@link #nearestAtAnyCost}.
   */
  public void nearest(
      List<Question> questions,
      long leastPosition,
      Reply<List<Optional<List<StoredMatch>>>> reply) {
    search(questions, Pace.IN_TURN, leastPosition, answers -> answers, reply);
  }

  /** The same, ahead of those. */
  public void nearestPromptly(
      List<Question> questions,
      long leastPosition,
      Reply<List<Optional<List<StoredMatch>>>> reply) {
    search(questions, Pace.PROMPT, leastPosition, answers -> answers, reply);
  }

  /**
   * The same for one question, however long that takes. The matches may include posts that have
   * come or gone since the answer's position.
   */
  public void nearestAtAnyCost(
      Question question, long leastPosition, Reply<List<StoredMatch>> reply) {
    search(
        List.of(question),
        Pace.AT_ANY_COST,
        leastPosition,
        answers -> answers.getFirst().orElseThrow(),
        reply);
  }

  /**
   * The answers of all shards to at most {@link StoreProtocol#MAX_ITEMS} questions. A costly one
   * gets none, unless the pace allows it.
   */
  public void past(
      List<PastQuestion> questions, Pace pace, Reply<List<Optional<PastAnswer>>> reply) {
    List<Optional<PastAnswer>> all =
        new ArrayList<>(Collections.nCopies(questions.size(), Optional.of(PastAnswer.EMPTY)));
    long least = questions.stream().mapToLong(PastQuestion::to).max().orElse(0);
    Parts<List<Optional<PastAnswer>>> parts = new Parts<>(() -> all, least, reply);
    parts.search(
        pace,
        shards ->
            new Share<>(
                new PastQuery(shards.getFirst(), questions, pace),
                answers -> {
                  for (int i = 0; i < all.size(); i++) {
                    Optional<PastAnswer> part = answers.get(i);
                    all.set(i, all.get(i).flatMap(others -> part.map(others::and)));
                  }
                }));
  }

  private <T> void search(
      List<Question> questions,
      Pace pace,
      long leastPosition,
      Function<List<Optional<List<StoredMatch>>>, T> answer,
      Reply<T> reply) {
    List<ShardAnswers> all =
        questions.stream()
            .map(each -> new ShardAnswers(each, pace == Pace.AT_ANY_COST ? 1 : asker.shards()))
            .toList();
    Supplier<T> whole = () -> answer.apply(all.stream().map(ShardAnswers::nearest).toList());
    Reply<List<ShardAnswers>> shares =
        new Reply<>() {
          @Override
          public void onAnswer(List<ShardAnswers> unsure, long position) {
            if (unsure.isEmpty()) {
              reply.onAnswer(whole.get(), position);
              return;
            }
            unsure.forEach(ShardAnswers::askInFull);
            Parts<T> again = new Parts<>(whole, leastPosition, reply);
            again.position = position;
            gather(unsure, pace, again);
          }

          @Override
          public void onUnavailable(int shard) {
            reply.onUnavailable(shard);
          }
        };
    Supplier<List<ShardAnswers>> unsure =
        () -> all.stream().filter(ShardAnswers::mayLackOne).toList();
    gather(all, pace, new Parts<>(unsure, leastPosition, shares));
  }

  private void gather(List<ShardAnswers> all, Pace pace, Parts<?> parts) {
    for (int from = 0; from < all.size(); from += StoreProtocol.MAX_ITEMS) {
      List<ShardAnswers> some =
          all.subList(from, Math.min(all.size(), from + StoreProtocol.MAX_ITEMS));
      parts.search(pace, shards -> share(some, pace, shards));
    }
  }

  private static Share<List<Optional<List<StoredMatch>>>> share(
      List<ShardAnswers> some, Pace pace, List<Integer> shards) {
    List<Question> asked = some.stream().map(each -> each.forShards(shards.size())).toList();
    WireWriter ask = new WireWriter().u8(Call.NEAREST.ordinal());
    ask.list(asked, Question::write).u8(pace.ordinal());
    boolean atAnyCost = pace == Pace.AT_ANY_COST;
    return new Share<>(
        new StoreQuery.Plain<>(
            ask,
            in -> some.stream().map(_ -> readMatches(shards.getFirst(), atAnyCost, in)).toList()),
        found ->
            IntStream.range(0, some.size())
                .forEach(i -> some.get(i).add(asked.get(i), found.get(i))));
  }

  private static Optional<List<StoredMatch>> readMatches(
      int shard, boolean atAnyCost, WireReader in) {
    boolean answered = in.bool();
    if (atAnyCost && !answered) {
      throw new MalformedException("a question was passed over for its cost");
    }
    return Optional.of(in.list(_ -> StoredMatch.read(shard, in))).filter(_ -> answered);
  }

  /**
   * The records at some positions of a shard, {@link Records#asShown as they are shown}. A removed
   * one is kept for at least a minute. One that the answer lacks had been removed by the answer's
   * position, or was never in this shard.
   */
  public void bodies(
      int shard, long[] positions, long leastPosition, Reply<SortedMap<Long, byte[]>> reply) {
    shortBodies(shard, positions, Integer.MAX_VALUE, leastPosition, reply);
  }

  /** The same, but an empty record stands for each that has more than {@code longestBytes}. */
  public void shortBodies(
      int shard,
      long[] positions,
      int longestBytes,
      long leastPosition,
      Reply<SortedMap<Long, byte[]>> reply) {
    SortedMap<Long, byte[]> bodies = new TreeMap<>();
    long least = Math.max(leastPosition, Arrays.stream(positions).max().orElse(0));
    Parts<SortedMap<Long, byte[]>> parts = new Parts<>(() -> bodies, least, reply);
    Arrays.stream(positions)
        .boxed()
        .gather(Gatherers.windowFixed(StoreProtocol.MAX_ITEMS))
        .forEach(some -> order(shard, new BodyOrder(some, longestBytes), parts, bodies));
  }

  private static void order(
      int shard, BodyOrder order, Parts<?> parts, SortedMap<Long, byte[]> bodies) {
    parts.ask(
        shard,
        order,
        delivery -> {
          delivery.found().forEach(each -> bodies.put(each.position(), each.record()));
          if (!delivery.rest().isEmpty()) {
            order(shard, new BodyOrder(delivery.rest(), order.longestBytes()), parts, bodies);
          }
        });
  }

  /**
   * The first live subscribes after one position and through another, which every shard has
   * reached. A page of long ones may have fewer than the limit.
   *
   * @param owner as {@code SubscribeFacts} has it, or null for those of anybody
   */
  public void list(
      byte @Nullable [] owner, long after, long through, int limit, Reply<Listing> reply) {
    Listing[] page = {new Listing(List.of(), false)};
    Parts<Listing> parts = new Parts<>(() -> page[0], through, reply);
    WireWriter ask = new WireWriter().u8(Call.LIST.ordinal()).bool(owner != null);
    ask.bytes(owner == null ? new byte[0] : owner).varint(after).varint(through).varint(limit);
    for (int shard = 0; shard < asker.shards(); shard++) {
      parts.ask(shard, ask, Listing::read, found -> page[0] = page[0].with(found, limit));
    }
  }

  /** A page of one shard's live subscribes in an extent, as of a position or later. */
  public void pins(
      int shard, Extent extent, Pins.Cursor after, long leastPosition, Reply<Pins> reply) {
    WireWriter ask = new WireWriter().u8(Call.PINS.ordinal());
    extent.write(ask);
    after.write(ask);
    asker.ask(shard, leastPosition, ask, Pins::read, reply);
  }

  /** A shard's latest expiries of subscriptions, oldest first. */
  public void expired(int shard, long leastPosition, Reply<List<ExpiredSearch>> reply) {
    WireWriter ask = new WireWriter().u8(Call.EXPIRED.ordinal());
    asker.ask(shard, leastPosition, ask, in -> in.list(ExpiredSearch::read), reply);
  }

  /** Answers with a position once every shard has a copy that has reached it. */
  public void reach(long position, Reply<Long> reply) {
    Parts<Long> parts = new Parts<>(() -> position, position, reply);
    WireWriter ask = StoreProtocol.askForNothing();
    for (int shard = 0; shard < asker.shards(); shard++) {
      parts.ask(shard, ask, in -> in.list(Stored::read), _ -> {});
    }
  }

  /**
   * How far the sweeps of all shards have come. It needs format level 2.
   *
   * @param wallMillis the answer is no later
   */
  public void swept(long wallMillis, long leastPosition, Reply<Swept> reply) {
    Swept[] all = {new Swept(wallMillis, leastPosition)};
    Parts<Swept> parts = new Parts<>(() -> all[0], leastPosition, reply);
    WireWriter ask = new WireWriter().u8(Call.SWEPT.ordinal()).i64(wallMillis);
    for (int shard = 0; shard < asker.shards(); shard++) {
      parts.ask(
          shard,
          ask,
          WireReader::i64,
          millis -> all[0] = new Swept(Math.min(all[0].millis(), millis), parts.latest));
    }
  }

  /** Open calls hear nothing more. */
  public void close() {
    asker.close();
  }

  /** What some shards are asked for a call, and what takes their answer. */
  private record Share<P>(StoreQuery<P> query, Consumer<P> take) {}

  /** The asks that make up one call, and fill in its answer. */
  private final class Parts<T> {
    private final Supplier<T> answer;
    private final long leastPosition;
    private final Reply<T> reply;
    private long position = Long.MAX_VALUE;
    private long latest;
    private int open = 1;
    private boolean failed;

    Parts(Supplier<T> answer, long leastPosition, Reply<T> reply) {
      this.answer = answer;
      this.leastPosition = leastPosition;
      this.reply = reply;
      // A call may have no parts at all.
      loop.execute(this::endPart);
    }

    <P> void ask(int shard, WireWriter content, Function<WireReader, P> read, Consumer<P> take) {
      ask(shard, new StoreQuery.Plain<>(content, read), take);
    }

    <P> void ask(int shard, StoreQuery<P> query, Consumer<P> take) {
      open++;
      asker.ask(shard, leastPosition, query, part(take));
    }

    /** Asks all shards, and those that one node has together. */
    <P> void search(Pace pace, Function<List<Integer>, Share<P>> shareOf) {
      for (Asker.Team team : asker.teams(/* mayJoin= */ pace != Pace.AT_ANY_COST)) {
        open++;
        new Search<>(team, shareOf).start();
      }
    }

    /**
     * One part: a team's answer, or else those of all its shards, whichever comes first. A node
     * that was only slow has a head start on those that are asked in its place.
     */
    private final class Search<P> {
      private final Asker.Team team;
      private final Function<List<Integer>, Share<P>> shareOf;
      private boolean isOver;

      Search(Asker.Team team, Function<List<Integer>, Share<P>> shareOf) {
        this.team = team;
        this.shareOf = shareOf;
      }

      void start() {
        Share<P> share = shareOf.apply(team.shards());
        asker.ask(
            team, leastPosition, share.query(), oneOf(1, new ArrayList<>(), share), this::split);
      }

      private void split(long deadlineMillis) {
        List<Runnable> answers = new ArrayList<>();
        for (int shard : failed || isOver ? List.<Integer>of() : team.shards()) {
          Share<P> own = shareOf.apply(List.of(shard));
          Reply<P> reply = oneOf(team.shards().size(), answers, own);
          asker.askUntil(deadlineMillis, shard, leastPosition, own.query(), reply);
        }
      }

      /** Its answer counts once so many have been gathered. */
      private Reply<P> oneOf(int count, List<Runnable> answers, Share<P> share) {
        Reply<P> part = part(share.take());
        return new Reply<>() {
          @Override
          public void onAnswer(P answer, long at) {
            answers.add(() -> part.onAnswer(answer, at));
            if (!isOver && answers.size() == count) {
              isOver = true;
              open += count - 1;
              answers.forEach(Runnable::run);
            }
          }

          @Override
          public void onUnavailable(int silent) {
            if (!isOver) {
              part.onUnavailable(silent);
            }
          }
        };
      }
    }

    private <P> Reply<P> part(Consumer<P> take) {
      return new Reply<>() {
        @Override
        public void onAnswer(P part, long at) {
          if (!failed) {
            latest = Math.max(latest, at);
            take.accept(part);
            position = Math.min(position, at);
            endPart();
          }
        }

        @Override
        public void onUnavailable(int silent) {
          if (!failed) {
            failed = true;
            reply.onUnavailable(silent);
          }
        }
      };
    }

    private void endPart() {
      if (--open == 0) {
        reply.onAnswer(answer.get(), position == Long.MAX_VALUE ? leastPosition : position);
      }
    }
  }
}
