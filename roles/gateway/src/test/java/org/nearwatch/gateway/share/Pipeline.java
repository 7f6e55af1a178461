package org.nearwatch.gateway.share;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.nearwatch.core.cluster.Bill;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Outcome.Status;
import org.nearwatch.feed.Write;
import org.nearwatch.feed.WriteProtocol;
import org.nearwatch.testkit.SimWorld;

/**
 * Simulated gateways in front of a log and one group, on whose copies writes take time. The
 * gateways learn of the best copy's position and of all bills as late as real ones do.
 */
final class Pipeline {
  private static final int LOG_MILLIS = 25;
  private static final int POSITION_MILLIS = 50;
  private static final int LAGS_MILLIS = 100;
  private static final int REPORT_MILLIS = 500;
  private static final int LARGEST_BATCH = 1000;

  /** Writes in a row. {@code done} runs for each, as the best copy matches it. */
  private record Work(long last, double millisEach, long ackedAtMillis, Consumer<Work> done) {}

  /** A matcher that works through the whole feed. */
  final class Copy {
    private final ArrayDeque<Work> queue = new ArrayDeque<>();
    private final List<Long> worked = new ArrayList<>();
    private final double partOfSpeed;
    private List<Bill> bills = List.of(new Bill(0, REPORT_MILLIS, 0, new long[0]));
    private long matched;

    /** Of a write that it has begun. */
    private double restMillis;

    /** The age of its oldest unmatched write. */
    long worstLagMillis;

    long worstLagPositions;

    private Copy(double partOfSpeed) {
      this.partOfSpeed = partOfSpeed;
    }

    private long lagMillis() {
      return queue.isEmpty() ? 0 : loop.nowMillis() - queue.getFirst().ackedAtMillis();
    }

    private boolean hasWork() {
      return !queue.isEmpty() && lagMillis() >= wayMillis;
    }

    private void workOn() {
      if (!hasWork()) {
        return;
      }
      worstLagMillis = Math.max(worstLagMillis, lagMillis());
      worstLagPositions = Math.max(worstLagPositions, end - matched);
      if (speed > 0 && billsShowTheLoad) {
        worked.add(matched + 1);
      }
      for (double left = speed * partOfSpeed; left > 0 && hasWork(); ) {
        Work work = queue.getFirst();
        double needed = restMillis > 0 ? restMillis : work.millisEach();
        restMillis = needed - left;
        left -= needed;
        if (restMillis <= 0) {
          finishOneOf(work);
        }
      }
    }

    private void finishOneOf(Work work) {
      if (++matched == work.last()) {
        queue.removeFirst();
      }
      if (this == best) {
        work.done().accept(work);
      }
    }

    private List<Bill> closeBill() {
      int count = Math.min(40, worked.size());
      long[] sample =
          IntStream.range(0, count).mapToLong(i -> worked.get(i * worked.size() / count)).toArray();
      Bill last = bills.getLast();
      bills =
          List.of(last, new Bill(last.number() + 1, REPORT_MILLIS, 1000 * worked.size(), sample));
      worked.clear();
      return bills;
    }
  }

  /** A gateway's way to the log, whose leader grants all an even part of 0.4 s of its work. */
  private final class LogLine {
    private long openBytes;

    long grant() {
      return Math.clamp(
          (long) (0.4 * logBytesASecond / gateways.size()),
          WriteProtocol.LEAST_CREDIT_BYTES,
          WriteProtocol.MOST_CREDIT_BYTES);
    }

    void append(List<Write> writes, Runnable stored) {
      long bytes = FeedWriter.bytesOf(writes);
      double now = (double) loop.nowMillis();
      openBytes += bytes;
      logFreeAtMillis = Math.max(logFreeAtMillis, now) + 1e3 * (double) bytes / logBytesASecond;
      loop.schedule(
          logMillis + (long) (logFreeAtMillis - now),
          () -> {
            openBytes -= bytes;
            stored.run();
          });
    }
  }

  private record Unfilled(long position, long sinceMillis) {}

  private record Report(NodeStatus status, long atMillis) {}

  /** The seed sets how late each report is heard. {@code -Dshares.seed=2} tries another. */
  final SimWorld world = new SimWorld(Long.getLong("shares.seed", 1));

  final Loop loop = world.node(new Address("gateways", 1)).boot().loop();
  final List<FairShare> gateways = new ArrayList<>();
  final Copy best = new Copy(1);

  /** The matcher's speed. At 0 it has no router, and is idle. */
  double speed = 1;

  /** How long the best copy works before it tells its position. */
  int stepMillis;

  /** How long a write is on its way from the log to the copies, however few there are. */
  int wayMillis;

  /** Whether the first matcher says that it is compiling its code. */
  boolean isWarmingUp;

  /** How many results of subscribes with {@code existing} the store fills, in their order. */
  int fillsASecond = 1_000_000;

  /** Whether some old result, of no caller here, waits for the store all the time. */
  boolean hasStuckResult;

  double logBytesASecond = Double.POSITIVE_INFINITY;

  int idleMatchers;
  boolean billsShowTheLoad = true;
  boolean gatewaysWerePaused;
  int logMillis = LOG_MILLIS;
  Status status = Status.STORED;

  private final List<Copy> copies = new ArrayList<>(List.of(best));
  private final Map<FairShare, LogLine> logLines = new HashMap<>();
  private final ArrayDeque<Unfilled> unfilled = new ArrayDeque<>();
  private double logFreeAtMillis;
  private List<Report> heard = List.of();
  private long end;
  private long told;
  private long toldAtMillis;
  private long toldBestMillis;
  private long toldSlowestMillis;
  private int callers;

  Pipeline(int gatewayCount) {
    for (int i = 0; i < gatewayCount; i++) {
      LogLine line = new LogLine();
      FairShare gateway =
          new FairShare(
              loop,
              this::headway,
              _ -> gatewaysWerePaused,
              () -> line.grant() - line.openBytes,
              line::grant);
      gateways.add(gateway);
      logLines.put(gateway, line);
      loop.every(50, gateway::review);
      loop.every(250, () -> gateway.read(roster()));
    }
    workOn();
    loop.every(POSITION_MILLIS, this::tell);
    loop.every(LAGS_MILLIS, () -> toldSlowestMillis = copies.getLast().lagMillis());
    loop.every(LAGS_MILLIS, () -> toldBestMillis = best.lagMillis());
    loop.every(REPORT_MILLIS, this::report);
  }

  void run(int seconds) {
    world.runFor(1000L * seconds);
  }

  /** Adds a matcher of the same group. To be called before the first write. */
  Copy slowerCopy(double partOfSpeed) {
    copies.add(new Copy(partOfSpeed));
    return copies.getLast();
  }

  private FairShare.Headway headway() {
    return new FairShare.Headway(
        end, told, toldSlowestMillis, idleMatchers > 0 ? 0 : toldBestMillis);
  }

  private void tell() {
    for (int i = 0; i < fillsASecond / (1000 / POSITION_MILLIS) && !unfilled.isEmpty(); i++) {
      unfilled.remove();
    }
    if (loop.nowMillis() - toldAtMillis >= stepMillis) {
      told = best.matched;
      toldAtMillis = loop.nowMillis();
    }
  }

  private void workOn() {
    world.after(1, this::workOn);
    copies.forEach(Copy::workOn);
  }

  private void report() {
    Bill last = best.bills.getLast();
    List<NodeStatus.Builder> all = new ArrayList<>();
    for (Copy copy : copies) {
      all.add(node("copy" + all.size(), Role.MATCHER).bills(copy.closeBill()));
    }
    all.getFirst().figure(Signal.WARMING_UP, isWarmingUp ? 1 : 0);
    reportFills(all.getFirst());
    for (int i = 0; i < idleMatchers; i++) {
      Bill none = new Bill(last.number(), REPORT_MILLIS, 0, new long[0]);
      all.add(node("m" + i, Role.MATCHER).bills(List.of(none)));
    }
    for (FairShare gateway : gateways) {
      all.add(node("g" + all.size(), Role.GATEWAY));
      gateway.report(all.getLast());
    }
    List<Report> reports =
        all.stream().map(each -> new Report(each.build(), loop.nowMillis())).toList();
    loop.schedule(world.random().nextInt(REPORT_MILLIS), () -> heard = reports);
  }

  private void reportFills(NodeStatus.Builder matcher) {
    long waitMillis = unfilled.isEmpty() ? 0 : loop.nowMillis() - unfilled.getFirst().sinceMillis();
    matcher.figure(Signal.SHORT_WAIT_MILLIS, hasStuckResult ? loop.nowMillis() : waitMillis);
    if (unfilled.size() > fillsASecond / 2 && (hasStuckResult || waitMillis >= 500)) {
      long[] oldest = unfilled.stream().limit(4096).mapToLong(Unfilled::position).toArray();
      matcher.arrears(
          IntStream.range(0, 32).mapToLong(i -> oldest[i * oldest.length / 32]).toArray());
    }
  }

  private static NodeStatus.Builder node(String name, Role role) {
    return new NodeStatus.Builder(new NodeSpec(name, role, name, new Address(name, 1), 0));
  }

  private Roster roster() {
    Roster roster = new Roster(new TreeMap<>());
    for (Report each : heard) {
      var sighting = new Roster.Sighting(each.status(), loop.nowMillis() - each.atMillis());
      roster.sightings().put(each.status().node().name(), sighting);
    }
    return roster;
  }

  /** One whose posts have so many bytes of words, and take the matcher so long. */
  Poster poster(int wordBytes, double millisEach) {
    return new Poster(
        new Write(Records.post(0, 0, new byte[wordBytes], new byte[0]), null), millisEach);
  }

  /** One whose subscribes take the matcher so long. */
  Poster subscriber(double millisEach) {
    return new Poster(
        new Write(Records.subscribe(0, 0, 1, new byte[20], new byte[0]), null), millisEach);
  }

  /** The same with {@code existing}, so that each also needs a fill. */
  Poster newcomers(double millisEach) {
    SubscribeFacts facts = SubscribeFacts.plain(1, true, 1);
    return new Poster(
        new Write(Records.subscribe(0, 0, 1, new byte[20], facts, new byte[0]), null), millisEach);
  }

  /** One whose withdrawals take the matcher so long. */
  Poster withdrawer(double millisEach) {
    return new Poster(Write.draft(new byte[] {1}, null, null, new byte[0]), millisEach);
  }

  /** A caller, who takes the gateways in turn. */
  final class Poster {
    final Write write;
    Payer caller = Payer.ofToken("token " + callers++);
    List<FairShare> through = gateways;
    double millisEach;
    int aSecond;
    boolean hasLeft;
    long sent;
    long refused;

    /** What it was told at its last refusal. */
    String reason = "";

    /** From sending to a refusal. */
    long worstRefusalMillis;

    double usedMillis;

    /** Requests that took longer than the log does. */
    int slow;

    /** From sending to an answer. */
    long worstAnswerMillis;

    /** From sending to matching. */
    long worstMillis;

    /** From the log's acknowledgement to matching. */
    long worstLagMillis;

    private int turn;
    private boolean hasKey = true;
    private final ArrayDeque<Payer> idleConnections = new ArrayDeque<>();

    Poster(Write write, double millisEach) {
      this.write = write;
      this.millisEach = millisEach;
    }

    void forget() {
      usedMillis = 0;
      slow = 0;
      worstMillis = 0;
      worstLagMillis = 0;
      worstAnswerMillis = 0;
      worstRefusalMillis = 0;
    }

    /** Each request under way then has a connection to itself. */
    Poster withoutKey() {
      hasKey = false;
      return this;
    }

    private Payer connect() {
      return idleConnections.isEmpty()
          ? Payer.ofConnection(callers++)
          : idleConnections.removeLast();
    }

    Poster steadily(int firstRate) {
      aSecond = firstRate;
      loop.every(
          20,
          () -> {
            for (int left = aSecond / 50; left > 0; left -= LARGEST_BATCH) {
              send(Math.min(left, LARGEST_BATCH), _ -> {});
            }
          });
      return this;
    }

    Poster greedily(int connections, int batch) {
      for (int i = 0; i < connections; i++) {
        send(batch, _ -> loop.schedule(1, () -> greedily(1, batch)));
      }
      return this;
    }

    void send(int count, Consumer<List<Outcome>> done) {
      send(count, loop.nowMillis(), done);
    }

    void send(int count, long beganMillis, Consumer<List<Outcome>> done) {
      FairShare gateway = through.get(turn++ % through.size());
      LogLine line = Objects.requireNonNull(logLines.get(gateway));
      FairShare.Log log =
          (writes, answered) -> {
            sent += writes.size();
            line.append(writes, () -> answered.accept(store(writes.size(), beganMillis)));
          };
      Payer payer = hasKey ? caller : connect();
      gateway.send(
          payer,
          Collections.nCopies(count, write),
          beganMillis,
          () -> !hasLeft,
          log,
          outcomes -> {
            if (!hasKey) {
              idleConnections.add(payer);
            }
            slow += loop.nowMillis() - beganMillis > logMillis + 1 ? 1 : 0;
            refused += outcomes.stream().filter(each -> !each.isInFeed()).count();
            worstAnswerMillis = Math.max(worstAnswerMillis, loop.nowMillis() - beganMillis);
            if (!outcomes.getLast().isInFeed()) {
              reason = outcomes.getLast().reason();
              worstRefusalMillis = Math.max(worstRefusalMillis, loop.nowMillis() - beganMillis);
            }
            done.accept(outcomes);
          });
    }

    private List<Outcome> store(int count, long beganMillis) {
      if (status != Status.STORED) {
        return Collections.nCopies(count, new Outcome(status, 1, null));
      }
      double millis = millisEach;
      boolean needsFill = FillDebtors.needsFill(write);
      Consumer<Work> done =
          work -> {
            usedMillis += millis;
            if (needsFill) {
              unfilled.add(new Unfilled(best.matched, loop.nowMillis()));
            }
            worstMillis = Math.max(worstMillis, loop.nowMillis() - beganMillis);
            worstLagMillis = Math.max(worstLagMillis, loop.nowMillis() - work.ackedAtMillis());
          };
      List<Outcome> outcomes = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        outcomes.add(new Outcome(status, ++end, null));
      }
      Work stored = new Work(end, millis, loop.nowMillis(), done);
      copies.forEach(copy -> copy.queue.add(stored));
      return outcomes;
    }

    @Override
    public String toString() {
      return "used %.0f ms, worst %d, lag %d, answer %d, refused %d"
          .formatted(usedMillis, worstMillis, worstLagMillis, worstAnswerMillis, refused);
    }
  }
}
