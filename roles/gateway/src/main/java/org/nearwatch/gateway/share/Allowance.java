package org.nearwatch.gateway.share;

import static org.nearwatch.gateway.share.FeedQueue.LONGEST_WAY_MILLIS;

import org.nearwatch.core.cluster.Roster;

/**
 * How much unmatched work a gateway's callers may have, in milliseconds of the busiest nodes' time.
 *
 * <pre>
 * budget = slack + lag × half the time that other writes leave those nodes
 * </pre>
 *
 * <p>When the nodes are never idle, the lag is the unmatched work itself, and so settles at twice
 * the slack. Callers who need under half of that time fit in the budget at any lag, so a stall or a
 * distant link does not hold them up. When the budget is used up, those who owe most wait.
 */
final class Allowance {
  /** It must cover the way through the log and back, or the nodes would run dry. */
  private static final double AIM_MILLIS = 120;

  private static final double SURE_SHARE = 0.5;

  /**
   * A caller who is alone delays nobody else, and gains from long steps and from riding out pauses.
   */
  private static final double AIM_ALONE_MILLIS = 800;

  private static final double SURE_SHARE_ALONE = 0.75;

  /** What is left for a gateway however busy the others keep the nodes. */
  private static final double LEAST_PART = 0.05;

  /** The estimate that a new caller may have under way: 40 posts of 900 bytes, or 900 of 40. */
  private static final double FIRST_TRUST_MILLIS = 10;

  /** By the time that the trust is large, a bill has come, or nobody is working. */
  private static final double TRUST_DOUBLES_MILLIS = 500;

  /** Writes beyond the usual rate may cost many times their price, until their bill comes. */
  private static final double MOST_GROWTH = 1.5;

  /** Bills and prices may be wrong or missing. No more is let in than takes this long to match. */
  private static final double LONGEST_QUEUE_MILLIS = 10_000;

  /** That limit while most groups are late. It is well within the time that a read may wait. */
  private static final double LONGEST_COMMON_QUEUE_MILLIS = 3000;

  /**
   * So few writes cannot fill a network, which is the load that no bill shows. If they are late and
   * not dear, they are delayed on the way, and letting fewer in would not make them less late.
   */
  private static final int SHORT_QUEUE_POSITIONS = 10_000;

  /** So one large batch is stored whole, also by a cluster that has just started. */
  private static final double LONGEST_FINISH_MILLIS = 10_000;

  /** Below this, a cluster has no use for refusals. */
  private static final double IDLE = 1.0 / 3;

  private final ShareLedger ledger;
  private final Billing billing;
  private final WriterCount writers;
  private final FeedQueue queue = new FeedQueue();
  private double budget;
  private double lagMillis;
  private double trustMillis;
  private long reviewedAtMillis;

  /** A writer may owe this much, though the budget is used up. */
  private double level;

  /** This gateway's part of the feed's queue. */
  private double part;

  /** How many unmatched writes this gateway may have, whatever they seem to cost. */
  private double mostWrites;

  /** The same, unless it is to finish a lone batch. */
  private double promptWrites;

  private long overloadMillis;
  private boolean isRestarting;

  Allowance(ShareLedger ledger, WriterCount writers) {
    this.writers = writers;
    this.ledger = ledger;
    billing = new Billing(ledger);
  }

  void read(Roster roster) {
    billing.read(roster);
    writers.read(roster);
    isRestarting = Restarts.areUnderWay(roster);
  }

  private boolean hasOneWriter() {
    return !writers.areSeveral(reviewedAtMillis);
  }

  /** The lag at which greedy callers settle. */
  double aimMillis() {
    return hasOneWriter() ? AIM_ALONE_MILLIS : AIM_MILLIS;
  }

  void review(FairShare.Headway headway, long nowMillis) {
    queue.review(headway.matched(), headway.end(), nowMillis);
    reviewedAtMillis = nowMillis;
    lagMillis = ledger.lagMillis(nowMillis);
    long standstill = ledger.standstillMillis(nowMillis);
    double ours = Math.clamp(ledger.use() + billing.spare(), LEAST_PART, 1);
    double hadMillis =
        ledger.use() * lagMillis
            + billing.spare() * Math.min(lagMillis, (double) (LONGEST_WAY_MILLIS + standstill));
    double sure = hasOneWriter() ? SURE_SHARE_ALONE : SURE_SHARE;
    // With the root, the gateway that takes most of the time is the first to run out.
    double slack = (1 - sure) * aimMillis() * (hasOneWriter() ? ours : Math.sqrt(ours));
    budget =
        slack
            + Math.min(
                sure * Math.min(hadMillis, lagMillis), MOST_GROWTH * ledger.demand() * lagMillis);
    if (hasOneWriter() && lagMillis < AIM_ALONE_MILLIS) {
      // Among many nodes one is always full, as in a move. It matters only once a queue forms.
      budget = Math.max(budget, (1 - billing.busiestRole()) * LONGEST_WAY_MILLIS);
    }
    part =
        Math.clamp(
            (double) ledger.queuedWrites() / (double) Math.max(1, queue.length()), LEAST_PART, 1);
    // A queue that will take much less than its oldest write has waited is left from a fault.
    double leftOver = SURE_SHARE_ALONE * lagMillis;
    boolean mostAreLate =
        queue.isFull() && !isShort() && headway.medianGroupMillis() > LONGEST_WAY_MILLIS;
    overloadMillis =
        mostAreLate && queueMillis(queue.length()) > leftOver ? headway.medianGroupMillis() : 0;
    mostWrites = part * queue.mostPositions(Math.max(leftOver, LONGEST_QUEUE_MILLIS));
    promptWrites =
        mostAreLate
            ? part * queue.mostPositions(Math.max(leftOver, LONGEST_COMMON_QUEUE_MILLIS))
            : mostWrites;
    if (queue.isFull()) {
      budget = Math.min(budget, promptWrites * ledger.millisEach());
    }
    trustMillis =
        FIRST_TRUST_MILLIS
            * Math.max(1, part * StrictMath.pow(2, lagMillis / TRUST_DOUBLES_MILLIS));
    level = fairLevel();
  }

  private boolean isShort() {
    return queue.length() < SHORT_QUEUE_POSITIONS;
  }

  /** The largest debt, once the largest are cut to one size at which all fit in the budget. */
  private double fairLevel() {
    double[] debts =
        ledger.debtors().stream()
            .map(Account::writer)
            .distinct()
            .mapToDouble(Account::debt)
            .sorted()
            .toArray();
    double rest = budget;
    for (int i = 0; i < debts.length; i++) {
      if (debts[i] * (debts.length - i) >= rest) {
        return rest / (debts.length - i);
      }
      rest -= debts[i];
    }
    return debts.length == 0 ? 0 : debts[debts.length - 1];
  }

  /** What a caller may add to its debt now, if so many callers in all are waiting to. */
  double room(Account account, int rivals) {
    double equalPart = budget / (ledger.debtors().size() + rivals);
    double share = Math.max((budget - ledger.debt()) / rivals, equalPart - account.debt());
    Account writer = account.writer();
    return Math.min(
        Math.max(share, account.roomWithin(level)),
        Math.max(trustLeft(account), trustLeft(writer)) * account.price());
  }

  /** Whether a request of this cost would leave others nothing of the room for going first. */
  boolean isLarge(double millis) {
    return millis > level / 2;
  }

  /**
   * A price is a second old. So a caller's load may grow only as fast as it is seen to be matched.
   */
  private double trustLeft(Account account) {
    return trustMillis
        - account.unmatched
        + account.matchedWithin(aimMillis(), reviewedAtMillis)
        + account.billedRate() * MOST_GROWTH * lagMillis;
  }

  /**
   * Whether a write that can wait no longer had better go than be refused. With one writer, a few
   * overloaded nodes among many idle ones are left to the planner. With several, the nodes may be
   * idle for a stall, after which the others would have to wait for all that went meanwhile.
   */
  boolean hasIdleTime(Account account, double millis) {
    return hasOneWriter()
        ? billing.busiestRole() < IDLE
        : billing.busiestNode() < IDLE
            && account.writer().debt() + millis <= SURE_SHARE * part * lagMillis;
  }

  /** Whether a writer would still need under half of the time, however small the budget is. */
  boolean isSure(Account account, double millis) {
    return account.writer().debt() + millis <= LONGEST_WAY_MILLIS + SURE_SHARE * part * lagMillis;
  }

  /**
   * Whether a restart keeps callers waiting, and not their own writes. If it were those, holding
   * them would have ended the lag, and what waits would take the nodes longer than it has waited.
   * What is owed says little of that, since a stall leaves all that went during it owed.
   */
  boolean isRestartToBlame(Submission request, double waitingMillis) {
    double movingMillis = lagMillis - (double) ledger.standstillMillis(reviewedAtMillis);
    boolean isBesideToken = !hasOneWriter() && request.account().isToken();
    double unowedMillis =
        isBesideToken ? 0 : FairShare.PATIENCE_MILLIS - ledger.debt() * writers.gateways();
    return isRestarting
        && lagMillis > LONGEST_WAY_MILLIS
        && (queueTakes(request.rest().size()) || (isShort() && movingMillis < LONGEST_QUEUE_MILLIS))
        && waitingMillis * writers.gateways()
            <= SURE_SHARE * lagMillis + Math.max(LONGEST_WAY_MILLIS, unowedMillis);
  }

  /** Whether the feed's queue has room for so many more of this gateway's writes. */
  boolean queueTakes(int writes) {
    return (double) (ledger.owedWrites() + writes) <= promptWrites;
  }

  /** How far most groups are behind, if that is for want of time and not after a fault, or 0. */
  long overloadMillis() {
    return overloadMillis;
  }

  /** If not, a request is slow for another reason, such as its size or the log. */
  boolean isTight() {
    return ledger.debt() > budget / 2;
  }

  /** Whether a caller's writer sends about as much as it used to without having to wait. */
  boolean isUsual(Account account) {
    return account.writer().sent < MOST_GROWTH * account.writer().usuallySent;
  }

  /** How much of the lag that callers settle at there is now, from 0 to 1. */
  double fullness() {
    return Math.min(1, lagMillis / AIM_MILLIS);
  }

  /** The part of the lag that is the writes of a caller's writer. */
  double queuedMillis(Account account) {
    return Math.min(lagMillis, account.writer().debt() * writers.gateways());
  }

  /** By how much so many writes would lengthen that queue. */
  double queueMillis(long writes) {
    return (double) writes * queue.millisEach();
  }

  /** Whether a batch that has begun and can wait no longer may end, if that takes so long. */
  boolean mayFinish(int writes, double millis) {
    return hasOneWriter()
        && (double) (ledger.owedWrites() + writes) <= mostWrites
        && ledger.debt() + millis <= LONGEST_FINISH_MILLIS;
  }
}
