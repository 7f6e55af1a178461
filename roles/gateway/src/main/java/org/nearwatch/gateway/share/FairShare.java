package org.nearwatch.gateway.share;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.Records;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Outcome.Status;
import org.nearwatch.feed.Write;

/**
 * Lets each caller's writes into the feed as fast as its share of the cluster can match them. The
 * log would take them all, and then everybody's results would wait behind them.
 *
 * <p>A caller owes the time that its unmatched writes will take. While that is over its {@link
 * Allowance}, its requests wait here, and others go past. A large one goes in pieces, in order.
 * What is still waiting when its time is up is refused. Confined to the node's loop.
 */
public final class FairShare {
  /** It leaves the last piece a second of the time that a request may take. */
  static final long PATIENCE_MILLIS = 4000;

  /** No pause or surge holds a request for so long. */
  private static final long GREEDY_MILLIS = 1000;

  /** While somebody waits. Positions come no more often. */
  private static final long REVIEW_MILLIS = 10;

  /** About one request to the log. */
  private static final int PIECE_BYTES = 512 << 10;

  /** The log sends no bills. One caller may fill half of what a gateway has under way to it. */
  private static final int UNANSWERED_BYTES = 2 << 20;

  /** So a caller's small request passes its bulk load, and a large one is not passed for ever. */
  private static final double MILLIS_BEHIND_FOR_A_WRITE = 1;

  private static final Outcome UNKNOWN = new Outcome(Status.UNKNOWN, 0, null);
  private static final Outcome OVER_SHARE = new Outcome(Status.OVER_SHARE, 0, null);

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
   */
  public record Headway(long end, long matched, long slowestCopyMillis) {}

  private record Request(
      Account account,
      WriterCount.Writer writer,
      List<Write> writes,
      int subscribes,
      long beganMillis,
      BooleanSupplier isAwaited,
      Log log,
      Consumer<List<Outcome>> done,
      List<Outcome> outcomes) {
    double turn() {
      return beganMillis + MILLIS_BEHIND_FOR_A_WRITE * writes.size();
    }

    /** What its writes cost, from one of them on. */
    double millisFrom(int first) {
      return account.price() * writes.stream().skip(first).mapToDouble(Estimate::millis).sum();
    }

    void end(Outcome ofTheRest) {
      outcomes.addAll(Collections.nCopies(writes.size() - outcomes.size(), ofTheRest));
      done.accept(outcomes);
    }
  }

  private final Loop loop;
  private final Supplier<Headway> headway;
  private final LongPredicate mayBeAbandoned;
  private final ShareLedger ledger;
  private final Allowance allowance;
  private final WriterCount writers = new WriterCount();
  private final BulkPace bulk;

  /** Bounded by the server's room for requests. */
  private final Map<Account, Queue<Request>> waiting = new LinkedHashMap<>();

  private boolean reviewIsDue;
  private long reviewedAtMillis;
  private long held;

  /**
   * Makes one that knows of no caller.
   *
   * @param mayBeAbandoned says of a request of some age whether its caller may have given it up
   */
  public FairShare(Loop loop, Supplier<Headway> headway, LongPredicate mayBeAbandoned) {
    this.loop = loop;
    this.headway = headway;
    this.mayBeAbandoned = mayBeAbandoned;
    ledger = new ShareLedger(loop.nowMillis());
    allowance = new Allowance(ledger, writers);
    bulk = new BulkPace(loop.nowMillis());
    reviewedAtMillis = loop.nowMillis() - REVIEW_MILLIS;
  }

  /**
   * Sends writes in their order, and gives an outcome for each. Removals that come alone never
   * wait, since they take work away.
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
    if (writes.stream().allMatch(Estimate::isRemoval)) {
      log.append(writes, done);
      return;
    }
    WriterCount.Writer writer = WriterCount.of(payer, writes);
    Account account = ledger.accountOf(payer, writer, loop.nowMillis());
    offer(
        new Request(
            account,
            writer,
            writes,
            Write.count(writes, Records.SUBSCRIBE),
            beganMillis,
            isAwaited,
            log,
            done,
            new ArrayList<>(writes.size())));
  }

  /** To be called a few times a second. */
  public void read(Roster roster) {
    allowance.read(roster);
    ledger.reprice(loop.nowMillis());
    review();
  }

  /** To be called every few ticks. */
  public void review() {
    reviewedAtMillis = loop.nowMillis();
    Headway now = headway.get();
    ledger.advance(now.matched(), allowance.aimMillis(), reviewedAtMillis);
    allowance.review(now, reviewedAtMillis);
    bulk.review(now.slowestCopyMillis(), reviewedAtMillis);
    if (!waiting.isEmpty()) {
      serveWaiting();
    }
  }

  /** The part of a node's time that the callers have lately asked for. */
  public double demand() {
    return ledger.demand();
  }

  public void report(NodeStatus.Builder status) {
    status
        .writer(writers.here(loop.nowMillis()))
        .figure("callers_waiting", waiting.size())
        .figure("requests_held_total", held)
        .figure("unmatched_work_millis", Math.round(ledger.debt()));
  }

  private void offer(Request request) {
    Account account = request.account();
    writers.note(
        account.isGreedy() ? request.writer().greedy() : request.writer(), loop.nowMillis());
    if (loop.nowMillis() - reviewedAtMillis >= REVIEW_MILLIS) {
      review();
    }
    double room = waiting.containsKey(account) ? 0 : room(request, waiting.size() + 1);
    if (room > 0) {
      sendPiece(request, room);
      return;
    }
    held++;
    waiting
        .computeIfAbsent(
            account, _ -> new PriorityQueue<>(Comparator.comparingDouble(Request::turn)))
        .add(request);
    reviewSoon();
  }

  private double room(Request request, int rivals) {
    Account account = request.account();
    if (account.unansweredBytes >= UNANSWERED_BYTES || bulk.holds(request.subscribes())) {
      return 0;
    }
    double room = allowance.room(account, rivals);
    double next = Estimate.millis(request.writes().get(request.outcomes().size()));
    return room >= next * account.price() || account.unmatchedPieces == 0 ? room : 0;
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
    List<Map.Entry<Account, Queue<Request>>> callers = new ArrayList<>(waiting.entrySet());
    callers.sort(Comparator.comparingDouble(each -> each.getKey().debt()));
    List<Request> overdue = new ArrayList<>();
    int rivals = callers.size();
    for (Map.Entry<Account, Queue<Request>> caller : callers) {
      Queue<Request> requests = caller.getValue();
      requests.removeIf(request -> isOverdue(request) && overdue.add(request));
      if (requests.stream().anyMatch(this::showsGreed)) {
        caller.getKey().markGreedy(loop.nowMillis());
      }
      while (!requests.isEmpty() && room(requests.element(), rivals) > 0) {
        Request next = requests.remove();
        sendPiece(next, room(next, rivals));
      }
      rivals--;
    }
    waiting.values().removeIf(Queue::isEmpty);
    overdue.forEach(this::settle);
    reviewSoon();
  }

  private boolean showsGreed(Request held) {
    return loop.nowMillis() - held.beganMillis() >= GREEDY_MILLIS
        || (held.account().goesFirst() && allowance.isLarge(held.millisFrom(0)));
  }

  private boolean isOverdue(Request request) {
    return loop.nowMillis() - request.beganMillis() >= PATIENCE_MILLIS || isAbandoned(request);
  }

  private boolean isAbandoned(Request request) {
    return !request.isAwaited().getAsBoolean()
        || mayBeAbandoned.test(loop.nowMillis() - request.beganMillis());
  }

  private void settle(Request request) {
    if (isAbandoned(request)) {
      request.end(UNKNOWN);
    } else if (mayFinish(request) && request.account().unansweredBytes < UNANSWERED_BYTES) {
      sendPiece(request, Double.POSITIVE_INFINITY);
    } else {
      request.end(OVER_SHARE);
    }
  }

  private boolean mayFinish(Request request) {
    int rest = request.writes().size() - request.outcomes().size();
    double millis = request.millisFrom(request.outcomes().size());
    if (!allowance.queueTakes(rest)) {
      return request
          .account()
          .takeOverdraft(Math.max(millis, allowance.queueMillis(rest)), loop.nowMillis());
    }
    return allowance.hasIdleTime(request.account(), millis)
        || (!request.outcomes().isEmpty() && waiting.isEmpty() && allowance.mayFinish(millis))
        || request.account().takeOverdraft(millis, loop.nowMillis());
  }

  /** At least one write goes, whatever it costs. */
  private void sendPiece(Request request, double roomMillis) {
    List<Write> writes = request.writes();
    int from = request.outcomes().size();
    int to = from;
    int bytes = 0;
    double estimate = 0;
    double most = roomMillis / request.account().price();
    while (to < writes.size()
        && (to == from || estimate + Estimate.millis(writes.get(to)) <= most)
        && bytes < PIECE_BYTES) {
      bytes += writes.get(to).subject().length;
      estimate += Estimate.millis(writes.get(to++));
    }
    bulk.send(Write.count(writes.subList(from, to), Records.SUBSCRIBE));
    ShareLedger.Piece piece =
        ledger.send(request.account(), to - from, estimate, bytes, loop.nowMillis());
    request
        .log()
        .append(writes.subList(from, to), outcomes -> onAnswered(request, piece, outcomes));
  }

  private void onAnswered(Request request, ShareLedger.Piece piece, List<Outcome> outcomes) {
    long first = 0;
    long last = 0;
    for (Outcome outcome : outcomes) {
      if (outcome.status() == Status.STORED) {
        first = first == 0 ? firstPosition(outcome) : first;
        last = outcome.position();
      }
    }
    ledger.answered(piece, first, last);
    if (last == 0 && outcomes.getLast().isInFeed()) {
      request.account().onMatched(piece.estimate, allowance.aimMillis(), loop.nowMillis());
    }
    request.outcomes().addAll(outcomes);
    if (request.outcomes().size() == request.writes().size()
        || outcomes.getLast().stopsLaterWrites()) {
      request.end(outcomes.getLast());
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
