package org.nearwatch.storage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.io.Probe;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Runs;
import org.nearwatch.storage.StoreProtocol.Word;

/** Gets each ask answered by one copy of its shard, over one link to each store node. */
final class Asker {
  /** A node that owes answers and gives none for this long is not waited for alone. */
  private static final long SILENCE_MILLIS = 200;

  /** How long a copy that has refused is asked only after the others. */
  private static final long PASS_OVER_MILLIS = 2000;

  private static final long REVIEW_MILLIS = 50;

  /**
   * A node that may owe so much of bodies is asked for no more. An ask that was given up counts
   * until it is answered, so a node that is slow is not given the same work again and again.
   */
  private static final int MOST_OWED_BYTES = 4 << 20;

  private final Env env;
  private final Loop loop;
  private final long patienceMillis;
  private final Supplier<Runs> runs;
  private final SortedMap<String, Line> lines = new TreeMap<>();
  private final Map<Long, Ask<?>> asks = new LinkedHashMap<>();

  /** The holders of each. */
  private List<List<Line>> shards = List.of();

  private int level;
  private boolean isClosed;
  private Loop.@Nullable Timer review;
  private long numbers = StoreProtocol.GREETING + 1;

  Asker(Env env, long patienceMillis, Supplier<Runs> runs) {
    this.runs = runs;
    this.env = env;
    this.patienceMillis = patienceMillis;
    loop = env.loop();
  }

  int shards() {
    if (shards.isEmpty()) {
      throw new IllegalStateException("the plan has no store");
    }
    return shards.size();
  }

  void onPlan(Plan plan) {
    if (!plan.hasStore()) {
      return;
    }
    level = plan.level();
    for (String name : List.copyOf(lines.keySet())) {
      Member member = plan.members().get(name);
      if (member == null || !member.node().address().equals(line(name).address)) {
        line(name).close();
        lines.remove(name);
      }
    }
    for (Member store : plan.withRole(Role.STORE)) {
      lines.computeIfAbsent(store.name(), _ -> new Line(store.node().address()));
    }
    shards =
        plan.shards().stream()
            .map(each -> each.stores().stream().map(this::line).toList())
            .toList();
  }

  <T> void ask(
      int shard,
      long leastPosition,
      WireWriter content,
      Function<WireReader, T> read,
      StoreClient.Reply<T> reply) {
    ask(shard, leastPosition, new StoreQuery.Plain<>(content, read), reply);
  }

  <T> void ask(int shard, long leastPosition, StoreQuery<T> query, StoreClient.Reply<T> reply) {
    askUntil(loop.nowMillis() + patienceMillis, shard, leastPosition, query, reply);
  }

  <T> void askUntil(
      long deadlineMillis,
      int shard,
      long leastPosition,
      StoreQuery<T> query,
      StoreClient.Reply<T> reply) {
    Objects.checkIndex(shard, shards());
    Ask<T> ask = new Ask<>(shard, leastPosition, query, reply);
    ask.deadlineMillis = deadlineMillis;
    start(ask);
  }

  boolean reachesEveryShard() {
    return shards.stream().allMatch(all -> all.stream().anyMatch(one -> one.link.isOpen()));
  }

  /** Shards for one search. Several have a node that is to search them together, at once. */
  static final class Team {
    private final List<Integer> shards;
    private final @Nullable Line line;

    private Team(List<Integer> shards, @Nullable Line line) {
      this.shards = shards;
      this.line = line;
    }

    List<Integer> shards() {
      return shards;
    }
  }

  /** Divides all shards among few of the nodes that are well, the least busy first. */
  List<Team> teams(boolean mayJoin) {
    List<Team> teams = new ArrayList<>();
    List<Integer> left = new ArrayList<>(IntStream.range(0, shards()).boxed().toList());
    if (mayJoin && level >= StoreProtocol.JOINT_LEVEL) {
      List<Line> all = new ArrayList<>(lines.values());
      Collections.rotate(all, Math.floorMod(Terms.mix(numbers), all.size()));
      all.sort(Comparator.comparingInt(line -> line.owed.size()));
      for (Line line : all) {
        List<Integer> own = left.stream().filter(line::isFitFor).toList();
        if (own.size() > 1) {
          teams.add(new Team(own, line));
          left.removeAll(own);
        }
      }
    }
    left.forEach(shard -> teams.add(new Team(List.of(shard), null)));
    return teams;
  }

  /**
   * Asks a team that has just been made. If its node refuses, or falls silent, {@code split} is to
   * ask each shard by itself until a deadline. The reply then hears only of a late answer.
   */
  <T> void ask(
      Team team,
      long leastPosition,
      StoreQuery<T> query,
      StoreClient.Reply<T> reply,
      LongConsumer split) {
    Ask<T> ask = new Ask<>(team.shards.getFirst(), leastPosition, query, reply);
    if (team.line != null) {
      ask.joint = new Joint(team.shards.subList(1, team.shards.size()), team.line, split);
    }
    start(ask);
  }

  private record Joint(List<Integer> further, Line line, LongConsumer split) {}

  private void start(Ask<?> ask) {
    asks.put(ask.number, ask);
    ask.advance();
    if (review == null) {
      review = loop.schedule(REVIEW_MILLIS, this::review);
    }
  }

  void close() {
    isClosed = true;
    asks.clear();
    lines.values().forEach(Line::close);
  }

  private Line line(String store) {
    return Objects.requireNonNull(lines.get(store));
  }

  private void review() {
    lines.values().forEach(Line::review);
    for (Ask<?> ask : List.copyOf(asks.values())) {
      if (loop.nowMillis() < ask.deadlineMillis) {
        ask.refusedBy.clear();
        ask.advance();
      } else if (asks.remove(ask.number) != null && !ask.isSplit) {
        ask.reply.onUnavailable(ask.shard);
      }
    }
    review = asks.isEmpty() ? null : loop.schedule(REVIEW_MILLIS, this::review);
  }

  private final class Ask<T> {
    final long number = numbers++;
    long deadlineMillis = loop.nowMillis() + patienceMillis;
    final List<Line> refusedBy = new ArrayList<>(0);
    final int shard;
    final long leastPosition;
    final StoreQuery<T> query;
    final StoreClient.Reply<T> reply;
    @Nullable Joint joint;
    boolean wasSent;
    boolean isSplit;
    long silenceMillis = SILENCE_MILLIS;

    Ask(int shard, long leastPosition, StoreQuery<T> query, StoreClient.Reply<T> reply) {
      this.shard = shard;
      this.leastPosition = leastPosition;
      this.query = query;
      this.reply = reply;
    }

    /** Asks one more copy, unless a node that is still heard from has yet to answer. */
    void advance() {
      if (joint != null) {
        advance(joint);
        return;
      }
      List<Line> holders = shards.get(shard);
      Line best = null;
      for (int i = 0; i < holders.size(); i++) {
        Line line = holders.get(Math.floorMod(Terms.mix(number) / 2 + i, holders.size()));
        boolean owes = line.owed.containsKey(number);
        if (owes && !line.isSilentFor(silenceMillis)) {
          return;
        } else if (!owes
            && line.hasRoomFor(query)
            && !refusedBy.contains(line)
            && (best == null || line.goesBefore(best, shard))) {
          best = line;
        }
      }
      if (best != null) {
        best.send(this);
      }
    }

    private void advance(Joint together) {
      Line line = together.line();
      if (isSplit) {
        return;
      } else if (!wasSent && line.hasRoomFor(query)) {
        line.send(this);
      } else if (!line.owed.containsKey(number) || line.isSilentFor(silenceMillis)) {
        isSplit = true;
        // The caller may be going through the asks.
        loop.execute(
            () -> {
              if (!isClosed) {
                together.split().accept(deadlineMillis);
              }
            });
      }
    }

    void take(WireReader in) {
      long position = in.varlong();
      T answer = query.readAnswer(in);
      if (position < leastPosition) {
        throw new MalformedException("an answer is from before the position that was asked for");
      }
      asks.remove(number);
      reply.onAnswer(answer, position);
    }
  }

  private final class Line implements LinkHandler {
    final Address address;
    final Redial link;
    private final Probe probe;

    /** The asks that the node has not answered, though another may have, and their bytes. */
    final Map<Long, Integer> owed = new HashMap<>();

    private long owedBytes;
    private final Map<Integer, Long> passedOverUntilMillis = new HashMap<>();
    private long heardAtMillis;
    private Runs told = Runs.NONE;

    Line(Address address) {
      this.address = address;
      link = new Redial(env, () -> address, StoreProtocol.SERVICE, this);
      probe =
          new Probe(
              env.network(),
              address,
              StoreProtocol.SERVICE,
              in -> in.varlong() == StoreProtocol.GREETING ? in.i64() : null);
    }

    /** Dials again if the link has outlived its node's process. */
    void review() {
      if (isSilent() && probe.findsDead(REVIEW_MILLIS, 0)) {
        probe.reset();
        forgetOwed();
        link.redial();
      }
    }

    void close() {
      probe.reset();
      link.close();
    }

    private void forgetOwed() {
      owed.clear();
      owedBytes = 0;
    }

    boolean hasRoomFor(StoreQuery<?> query) {
      return link.isWritable() && (owedBytes < MOST_OWED_BYTES || query.answerBytes() == 0);
    }

    /**
     * Those that have waited for room go on, oldest first. Their wait in a moving queue is free.
     */
    private void free(int bytes) {
      boolean wasFull = owedBytes >= MOST_OWED_BYTES;
      owedBytes -= bytes;
      if (wasFull && bytes > 0) {
        for (Ask<?> ask : asks.values()) {
          if (!ask.wasSent && shards.get(ask.shard).contains(this)) {
            ask.deadlineMillis = loop.nowMillis() + patienceMillis;
          }
          ask.advance();
        }
      }
    }

    boolean isSilent() {
      return isSilentFor(SILENCE_MILLIS);
    }

    boolean isSilentFor(long millis) {
      return !owed.isEmpty() && loop.nowMillis() - heardAtMillis >= millis;
    }

    boolean goesBefore(Line other, int shard) {
      boolean isPassedOver = isPassedOver(shard);
      return isPassedOver == other.isPassedOver(shard)
          ? owed.size() < other.owed.size()
          : !isPassedOver;
    }

    boolean isFitFor(int shard) {
      return link.isWritable() && shards.get(shard).contains(this) && !isPassedOver(shard);
    }

    private boolean isPassedOver(int shard) {
      return isSilent()
          || loop.nowMillis() < passedOverUntilMillis.getOrDefault(shard, Long.MIN_VALUE);
    }

    @Override
    public void onOpen(Link opened) {
      told = Runs.NONE;
    }

    private void tellRuns() {
      Runs latest = runs.get();
      if (!latest.equals(told)) {
        WireWriter message = new WireWriter().varint(StoreProtocol.GREETING);
        latest.write(message);
        link.send(message);
      }
      told = latest;
    }

    void send(Ask<?> ask) {
      tellRuns();
      heardAtMillis = owed.isEmpty() ? loop.nowMillis() : heardAtMillis;
      int bytes = ask.query.answerBytes();
      owed.put(ask.number, bytes);
      owedBytes += bytes;
      ask.wasSent = true;
      WireWriter content = ask.query.toAsk();
      WireWriter message = new WireWriter(content.size() + 32);
      message.varint(ask.number).varint(ask.shard).varint(ask.leastPosition);
      if (ask.joint != null) {
        message.u8(StoreProtocol.Call.JOINT.ordinal());
        message.list(ask.joint.further(), (shard, _) -> message.varint(shard));
      }
      link.send(message.raw(content.array(), 0, content.size()));
    }

    @Override
    public void onMessage(Link from, WireReader in) {
      long number = in.varlong();
      heardAtMillis = loop.nowMillis();
      probe.reset();
      if (number == StoreProtocol.GREETING) {
        probe.greeted(in.i64());
        return;
      }
      Word word = in.oneOf(Word.values());
      Integer bytes = word == Word.WORKING ? owed.get(number) : owed.remove(number);
      Ask<?> ask = bytes != null ? asks.get(number) : null;
      if (ask != null && word == Word.WORKING) {
        // These are the long asks of a busy store, which can least afford to do them twice.
        ask.silenceMillis = Math.max(SILENCE_MILLIS, patienceMillis / 2);
        ask.deadlineMillis = loop.nowMillis() + patienceMillis;
      } else if (ask != null && word == Word.ANSWER) {
        ask.take(in);
      } else if (ask != null) {
        int unfit = in.hasMore() ? in.varint() : ask.shard;
        passedOverUntilMillis.put(unfit, loop.nowMillis() + PASS_OVER_MILLIS);
        ask.refusedBy.add(this);
        ask.advance();
      }
      // Only now, or an ask that the answer has led to would pass those that wait.
      if (bytes != null && word != Word.WORKING) {
        free(bytes);
      }
    }

    @Override
    public void onWritable(Link drained) {
      asks.values().forEach(Ask::advance);
    }

    @Override
    public void onClosed(Link closed) {
      probe.reset();
      forgetOwed();
      asks.values().forEach(Ask::advance);
    }
  }
}
