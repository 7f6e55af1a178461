package org.nearwatch.gateway.share;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Loop;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Outcome.Status;
import org.nearwatch.feed.Write;

/**
 * Lets each caller's writes into the feed as fast as its share of the cluster can store and match
 * them. Otherwise everybody's results would wait behind them.
 *
 * <p>A request waits here, while others go past, for the log's credit ({@link LogShare}), for its
 * caller's share of the nodes' time ({@link Allowance}), or for what its subscribes will cost later
 * ({@link SubscribePace}, {@link BulkPace}). A large one goes in pieces, in order. What is still
 * waiting when its time is up is refused, with the {@link WaitCause reason}. Confined to the node's
 * loop.
 */
public final class FairShare {
  /** It leaves the last piece a second of the time that a request may take. */
  static final long PATIENCE_MILLIS = 4000;

  /** No pause or surge holds a request for so long. */
  private static final long GREEDY_MILLIS = 1000;

  /** Results are promised within this time, so a line that stays longer is an overload. */
  static final long FRESH_MILLIS = 2000;

  /** The patience in an overload. What is stored after this wait still shows in time. */
  private static final long SHED_MILLIS = 500;

  /** While somebody waits. Positions come no more often. */
  private static final long REVIEW_MILLIS = 10;

  /** About one request to the log. */
  private static final int PIECE_BYTES = 512 << 10;

  private static final Outcome UNKNOWN = new Outcome(Status.UNKNOWN, 0, null);

  /** Sends writes to the log. */
  public interface Log {
    void append(List<Write> writes, Consumer<List<Outcome>> done);
  }

  /**
   * How far the cluster has come.
   *
   * @param end the feed's last position
   * @param matched the position that every group and every shard has worked through
   * @param slowestCopyMillis the greatest lag of any copy in service
   * @param medianGroupMillis the lag of the median group, by its best copy
   */
  public record Headway(long end, long matched, long slowestCopyMillis, long medianGroupMillis) {}

  private final Loop loop;
  private final Supplier<Headway> headway;
  private final LongPredicate mayBeAbandoned;
  private final ShareLedger ledger;
  private final Allowance allowance;
  private final WriterCount writers = new WriterCount();
  private final LogShare logShare;
  private final BulkPace bulk;
  private final SubscribePace pace;

  /** Bounded by the server's room for requests. */
  private final Map<Account, Queue<Submission>> waiting = new LinkedHashMap<>();

  /** Those of them who wait for their {@link SubscribePace}, and so want little of the budget. */
  private final Set<Account> paced = new HashSet<>();

  /** What the first of each line waited for at the last review. */
  private final Set<WaitCause> holds = EnumSet.noneOf(WaitCause.class);

  private final Map<WaitCause, Long> heldMillis = new EnumMap<>(WaitCause.class);

  /** For each writer whose line is too long, since when it has been. */
  private final Map<Account, Long> jammedSinceMillis = new HashMap<>();

  private long logShortUntilMillis = Long.MIN_VALUE;
  private boolean reviewIsDue;
  private long reviewedAtMillis;
  private long held;

  /**
   * Makes one that knows of no caller.
   *
   * @param mayBeAbandoned says of a request of some age whether its caller may have given it up
   * @param credit see {@link FeedWriter#credit}
   * @param grant see {@link FeedWriter#grant}
   */
  public FairShare(
      Loop loop,
      Supplier<Headway> headway,
      LongPredicate mayBeAbandoned,
      LongSupplier credit,
      LongSupplier grant) {
    logShare = new LogShare(credit, grant, loop.nowMillis());
    this.loop = loop;
    this.headway = headway;
    this.mayBeAbandoned = mayBeAbandoned;
    ledger = new ShareLedger(loop.nowMillis());
    allowance = new Allowance(ledger, writers);
    pace = new SubscribePace(loop.nowMillis());
    bulk = new BulkPace(loop.nowMillis());
    reviewedAtMillis = loop.nowMillis() - REVIEW_MILLIS;
  }

  /**
   * Sends writes in their order, and gives an outcome for each.
   *
   * @param isAwaited says false once nobody waits for the outcomes
   */
  public void send(
      Payer payer,
      List<Write> writes,
      long beganMillis,
      BooleanSupplier isAwaited,
      Log log,
      Consumer<List<Outcome>> done) {
    Purpose purpose = Purpose.of(writes);
    if (purpose == Purpose.FREE) {
      log.append(writes, done);
      return;
    }
    WriterCount.Writer writer = WriterCount.of(payer, writes);
    Account account = ledger.accountOf(payer, writer, purpose, loop.nowMillis());
    double estimate = writes.stream().mapToDouble(Estimate::millis).sum();
    account.offered += estimate;
    offer(
        new Submission(
            account,
            writer,
            purpose,
            writes,
            Write.countSearches(writes),
            estimate,
            FeedWriter.bytesOf(writes),
            beganMillis,
            isAwaited,
            log,
            done,
            new ArrayList<>(writes.size())));
  }

  /** To be called a few times a second. */
  public void read(Roster roster) {
    allowance.read(roster);
    pace.read(roster, writers.gateways());
    ledger.reprice(loop.nowMillis());
    review();
  }

  /** To be called every few ticks. */
  public void review() {
    long millis = loop.nowMillis() - reviewedAtMillis;
    reviewedAtMillis = loop.nowMillis();
    Headway now = headway.get();
    ledger.advance(now.matched(), allowance.trustedMillis(), reviewedAtMillis);
    allowance.review(now, reviewedAtMillis);
    bulk.review(now.slowestCopyMillis(), reviewedAtMillis);
    pace.review(allowance.overloadMillis(), allowance.fullness(), paced, reviewedAtMillis);
    if (!waiting.isEmpty()) {
      serveWaiting();
    }
    holds.clear();
    waiting.values().forEach(line -> holds.add(holdOf(line.element())));
    holds.forEach(hold -> heldMillis.merge(hold, millis, Long::sum));
    noteJams();
  }

  /** The part of a node's time that the callers have lately asked for. */
  public double demand() {
    return ledger.demand();
  }

  public void report(NodeStatus.Builder status) {
    status
        .writer(writers.here(loop.nowMillis()))
        .figure(Signal.POSTS_CROWDED_MILLIS, pace.crowdedMillis())
        .figure("callers_waiting", waiting.size())
        .figure("requests_held_total", held)
        .figure("unmatched_work_millis", Math.round(ledger.debt()));
    for (WaitCause hold : WaitCause.values()) {
      status.figure(hold.figure, heldMillis.getOrDefault(hold, 0L) / 1e3);
    }
  }

  private void offer(Submission request) {
    writers.note(isRival(request) ? request.writer().greedy() : request.writer(), loop.nowMillis());
    if (loop.nowMillis() - reviewedAtMillis >= REVIEW_MILLIS) {
      review();
    }
    noteCrowding(request);
    double room =
        waiting.containsKey(lineOf(request)) ? 0 : room(request, waiting.size() - paced.size() + 1);
    if (room > 0) {
      sendPiece(request, room);
      return;
    }
    held++;
    waiting
        .computeIfAbsent(
            lineOf(request), _ -> new PriorityQueue<>(Comparator.comparingDouble(Submission::turn)))
        .add(request);
    reviewSoon();
  }

  /**
   * Whether its connection counts as a second writer, for whose sake the lag is kept short.
   * Subscribes that wait for their windows wait for the posts. If those were held for them in turn,
   * the windows would narrow further, and the door would stay shut while the matchers have time.
   */
  private boolean isRival(Submission request) {
    return request.account().isGreedy() && (request.subscribes() == 0 || !pace.hasLatelyHeld());
  }

  /** A pool with its usual load has no culprit, and its requests are best taken in turn. */
  private Account lineOf(Submission request) {
    Account account = request.account();
    boolean isPerson = request.subscribes() == 1 && request.writes().size() == 1;
    return allowance.isUsual(account) && !account.isGreedy() && !isPerson
        ? account.writer()
        : account;
  }

  private double room(Submission request, int rivals) {
    Account account = request.account();
    if (!logTakes(request)
        || bulk.holds(request.subscribes())
        || pace.room(account, request.rest()) == 0) {
      return 0;
    }
    double room = allowance.room(account, rivals);
    double next = Estimate.millis(request.writes().get(request.outcomes().size()));
    return room >= next * account.price() || account.unmatchedWrites == 0 ? room : 0;
  }

  private boolean logTakes(Submission request) {
    return logShare.takes(request.account(), request.bytes(), loop.nowMillis());
  }

  private WaitCause holdOf(Submission held) {
    if (isPaced(held)) {
      return pace.holdOf(held.account(), held.rest());
    } else if (bulk.holds(held.subscribes())) {
      return WaitCause.COPY;
    }
    return logTakes(held) ? WaitCause.SHARE : WaitCause.LOG;
  }

  private void reviewSoon() {
    if (!reviewIsDue && !waiting.isEmpty()) {
      reviewIsDue = true;
      loop.schedule(
          REVIEW_MILLIS,
          () -> {
            reviewIsDue = false;
            review();
          });
    }
  }

  private void serveWaiting() {
    List<Map.Entry<Account, Queue<Submission>>> callers = new ArrayList<>(waiting.entrySet());
    callers.sort(
        Comparator.comparingDouble(
            holds.contains(WaitCause.LOG)
                ? each -> each.getKey().unansweredBytes + each.getValue().element().bytes()
                : each -> each.getKey().debt()));
    List<Submission> overdue = new ArrayList<>();
    paced.clear();
    callers.stream()
        .filter(each -> isPaced(each.getValue().element()))
        .forEach(each -> paced.add(each.getKey()));
    int rivals = callers.size() - paced.size();
    for (Map.Entry<Account, Queue<Submission>> caller : callers) {
      Queue<Submission> requests = caller.getValue();
      requests.removeIf(request -> isOverdue(request) && overdue.add(request));
      requests.stream()
          .filter(this::showsGreed)
          .forEach(each -> each.account().markGreedy(loop.nowMillis()));
      while (!requests.isEmpty() && room(requests.element(), Math.max(1, rivals)) > 0) {
        Submission next = requests.remove();
        sendPiece(next, room(next, Math.max(1, rivals)));
      }
      requests.stream().limit(1).forEach(this::noteCrowding);
      rivals -= paced.contains(caller.getKey()) ? 0 : 1;
    }
    waiting.values().removeIf(Queue::isEmpty);
    paced.retainAll(waiting.keySet());
    overdue.forEach(this::settle);
    reviewSoon();
  }

  /** Idle nodes excuse a long line, unless it is the log that has lately been short. */
  private void noteJams() {
    long now = loop.nowMillis();
    logShortUntilMillis = holds.contains(WaitCause.LOG) ? now + FRESH_MILLIS : logShortUntilMillis;
    Set<Account> late = new HashSet<>();
    if (!allowance.hasIdleTime() || now < logShortUntilMillis) {
      waiting.values().stream()
          .flatMap(Queue::stream)
          .filter(each -> now - each.beganMillis() >= FRESH_MILLIS)
          .forEach(each -> late.add(each.account().writer()));
    }
    jammedSinceMillis.keySet().retainAll(late);
    late.forEach(writer -> jammedSinceMillis.putIfAbsent(writer, now));
  }

  private boolean isPaced(Submission request) {
    return pace.room(request.account(), request.rest()) < request.rest().size();
  }

  private void noteCrowding(Submission held) {
    if (held.purpose() == Purpose.POSTING && allowance.isUsual(held.account())) {
      long waitedMillis =
          allowance.isTight() && logTakes(held) ? loop.nowMillis() - held.beganMillis() : 0;
      pace.onCrowded(waitedMillis + allowance.queuedMillis());
    }
  }

  private boolean showsGreed(Submission held) {
    return (loop.nowMillis() - held.beganMillis() >= GREEDY_MILLIS
            && !allowance.isUsual(held.account()))
        || (held.account().goesFirst() && allowance.isLarge(held.millis()));
  }

  private boolean isOverdue(Submission request) {
    return loop.nowMillis() - request.beganMillis() >= patienceMillis(request)
        || isAbandoned(request);
  }

  /**
   * Posts and withdrawals that are being refused anyway wait only briefly. Or they would fill their
   * client's connections, and the rest would queue there, to come long after the overload has
   * ended.
   */
  private long patienceMillis(Submission request) {
    Account line = lineOf(request);
    long now = loop.nowMillis();
    if (request.purpose() == Purpose.SUBSCRIBING || !line.answersForWriter()) {
      return PATIENCE_MILLIS;
    } else if (line.isBeingRefused(now)) {
      return SHED_MILLIS;
    }
    boolean isJammed = now - jammedSinceMillis.getOrDefault(line.writer(), now) >= FRESH_MILLIS;
    return isJammed ? FRESH_MILLIS : PATIENCE_MILLIS;
  }

  private boolean isAbandoned(Submission request) {
    return !request.isAwaited().getAsBoolean()
        || mayBeAbandoned.test(loop.nowMillis() - request.beganMillis());
  }

  private void settle(Submission request) {
    if (isAbandoned(request)) {
      request.end(UNKNOWN);
      return;
    }
    // Then it is late for the time that its earlier pieces took, which is not its caller's doing.
    boolean hasRoom =
        !request.outcomes().isEmpty()
            && !isPaced(request)
            && room(request, 1) >= request.millisFrom(request.outcomes().size());
    if ((hasRoom && FeedWriter.bytesOf(request.rest()) <= PIECE_BYTES)
        || (logTakes(request) && mayFinish(request))) {
      sendPiece(request, Double.POSITIVE_INFINITY, request.rest().size());
    } else {
      request.account().markRefused(loop.nowMillis());
      request.end((hasRoom ? WaitCause.LOG : holdOf(request)).refusal());
    }
  }

  private boolean mayFinish(Submission request) {
    int rest = request.rest().size();
    double millis = request.millisFrom(request.outcomes().size());
    if (!request.outcomes().isEmpty() && waiting.isEmpty() && allowance.mayFinish(rest, millis)) {
      return true;
    } else if (isPaced(request)) {
      return false;
    }
    Account account = request.account();
    return allowance.queueTakes(rest)
        ? allowance.hasIdleTime() || account.takeOverdraft(millis, loop.nowMillis())
        : account.takeOverdraft(Math.max(millis, allowance.queueMillis(rest)), loop.nowMillis());
  }

  private void sendPiece(Submission request, double roomMillis) {
    sendPiece(request, roomMillis, pace.room(request.account(), request.rest()));
  }

  /** At least one write goes, whatever it costs. */
  private void sendPiece(Submission request, double roomMillis, int mostWrites) {
    List<Write> writes = request.writes();
    int from = request.outcomes().size();
    int to = from;
    int bytes = 0;
    double estimate = 0;
    double most = roomMillis / request.account().price();
    while (to < from + mostWrites
        && (to == from || estimate + Estimate.millis(writes.get(to)) <= most)
        && bytes < PIECE_BYTES) {
      bytes += writes.get(to).subject().length;
      estimate += Estimate.millis(writes.get(to++));
    }
    bulk.send(Write.countSearches(writes.subList(from, to)));
    pace.send(request.account(), request.rest(), to - from);
    if (to - from == writes.size() && !waiting.containsKey(lineOf(request))) {
      request.account().writer().sentFreely += estimate;
    }
    ShareLedger.Piece piece = ledger.send(request.account(), to - from, estimate, loop.nowMillis());
    long logBytes = FeedWriter.bytesOf(writes.subList(from, to));
    logShare.sent(request.account(), logBytes, loop.nowMillis());
    request
        .log()
        .append(
            writes.subList(from, to),
            outcomes -> {
              logShare.answered(request.account(), logBytes, piece.sentAtMillis);
              allowance.onStored(loop.nowMillis() - piece.sentAtMillis, loop.nowMillis());
              onAnswered(request, piece, outcomes);
            });
  }

  private void onAnswered(Submission request, ShareLedger.Piece piece, List<Outcome> outcomes) {
    long first = 0;
    long last = 0;
    for (Outcome outcome : outcomes) {
      if (outcome.status() == Status.STORED) {
        first = first == 0 ? firstPosition(outcome) : first;
        last = outcome.position();
      }
    }
    ledger.answered(piece, first, last);
    if (last > 0) {
      pace.stored(request.account(), request.rest().subList(0, outcomes.size()), first, last);
    } else if (outcomes.getLast().isInFeed()) {
      request.account().onMatched(piece.estimate, allowance.trustedMillis(), loop.nowMillis());
    }
    request.outcomes().addAll(outcomes);
    Outcome stop = Outcome.firstStop(outcomes);
    if (stop != null || request.outcomes().size() == request.writes().size()) {
      request.end(stop == null ? outcomes.getLast() : stop);
    } else if (isOverdue(request)) {
      settle(request);
    } else {
      offer(request);
    }
  }

  /** An edit's own position follows its post, and the removal of the one that this replaces. */
  private static long firstPosition(Outcome outcome) {
    Edit.Effect effect = outcome.effect();
    return outcome.position()
        - (effect == null || !effect.changed() ? 0 : effect.old() > 0 ? 2 : 1);
  }
}
