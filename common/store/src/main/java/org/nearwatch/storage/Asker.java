package org.nearwatch.storage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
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
import org.nearwatch.storage.StoreProtocol.Word;

/** Gets each ask answered by one copy of its shard, over one link to each store node. */
final class Asker {
  /** A node that owes answers and gives none for this long is not waited for alone. */
  private static final long SILENCE_MILLIS = 200;

  /** How long a copy that has refused is asked only after the others. */
  private static final long PASS_OVER_MILLIS = 2000;

  private static final long REVIEW_MILLIS = 50;

  private final Env env;
  private final Loop loop;
  private final long patienceMillis;
  private final SortedMap<String, Line> lines = new TreeMap<>();
  private final Map<Long, Ask<?>> asks = new LinkedHashMap<>();

  /** The holders of each. */
  private List<List<Line>> shards = List.of();

  private Loop.@Nullable Timer review;
  private long numbers = StoreProtocol.GREETING + 1;

  Asker(Env env, long patienceMillis) {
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
    Objects.checkIndex(shard, shards());
    Ask<T> ask = new Ask<>(shard, leastPosition, content, read, reply);
    asks.put(ask.number, ask);
    ask.advance();
    if (review == null) {
      review = loop.schedule(REVIEW_MILLIS, this::review);
    }
  }

  void close() {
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
      } else if (asks.remove(ask.number) != null) {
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
    final WireWriter content;
    final Function<WireReader, T> read;
    final StoreClient.Reply<T> reply;

    Ask(
        int shard,
        long leastPosition,
        WireWriter content,
        Function<WireReader, T> read,
        StoreClient.Reply<T> reply) {
      this.shard = shard;
      this.leastPosition = leastPosition;
      this.content = content;
      this.read = read;
      this.reply = reply;
    }

    /** Asks one more copy, unless a node that is still heard from has yet to answer. */
    void advance() {
      List<Line> holders = shards.get(shard);
      Line best = null;
      for (int i = 0; i < holders.size(); i++) {
        Line line = holders.get(Math.floorMod(Terms.mix(number) / 2 + i, holders.size()));
        boolean owes = line.owed.contains(number);
        if (owes && !line.isSilent()) {
          return;
        } else if (!owes
            && line.link.isWritable()
            && !refusedBy.contains(line)
            && (best == null || line.goesBefore(best, shard))) {
          best = line;
        }
      }
      if (best != null) {
        best.send(this);
      }
    }

    void take(WireReader in) {
      long position = in.varlong();
      T answer = read.apply(in);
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

    /** The asks that the node has not answered, though another may have. */
    final Set<Long> owed = new HashSet<>();

    private final Map<Integer, Long> passedOverUntilMillis = new HashMap<>();
    private long heardAtMillis;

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
        owed.clear();
        link.redial();
      }
    }

    void close() {
      probe.reset();
      link.close();
    }

    boolean isSilent() {
      return !owed.isEmpty() && loop.nowMillis() - heardAtMillis >= SILENCE_MILLIS;
    }

    boolean goesBefore(Line other, int shard) {
      boolean isPassedOver = isPassedOver(shard);
      return isPassedOver == other.isPassedOver(shard)
          ? owed.size() < other.owed.size()
          : !isPassedOver;
    }

    private boolean isPassedOver(int shard) {
      return isSilent()
          || loop.nowMillis() < passedOverUntilMillis.getOrDefault(shard, Long.MIN_VALUE);
    }

    void send(Ask<?> ask) {
      heardAtMillis = owed.isEmpty() ? loop.nowMillis() : heardAtMillis;
      owed.add(ask.number);
      WireWriter message = new WireWriter(ask.content.size() + 32);
      message.varint(ask.number).varint(ask.shard).varint(ask.leastPosition);
      link.send(message.raw(ask.content.array(), 0, ask.content.size()));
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
      boolean isOwed = word == Word.WORKING ? owed.contains(number) : owed.remove(number);
      Ask<?> ask = isOwed ? asks.get(number) : null;
      if (ask != null && word == Word.WORKING) {
        ask.deadlineMillis = loop.nowMillis() + patienceMillis;
      } else if (ask != null && word == Word.ANSWER) {
        ask.take(in);
      } else if (ask != null) {
        passedOverUntilMillis.put(ask.shard, loop.nowMillis() + PASS_OVER_MILLIS);
        ask.refusedBy.add(this);
        ask.advance();
      }
    }

    @Override
    public void onWritable(Link drained) {
      asks.values().forEach(Ask::advance);
    }

    @Override
    public void onClosed(Link closed) {
      probe.reset();
      owed.clear();
      asks.values().forEach(Ask::advance);
    }
  }
}
