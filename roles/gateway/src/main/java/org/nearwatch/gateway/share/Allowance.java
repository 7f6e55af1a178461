package org.nearwatch.gateway.share;

import static org.nearwatch.gateway.share.FeedQueue.LONGEST_WAY_MILLIS;

import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;

/**
 * How much unmatched work a gateway's callers may have, in milliseconds of the busiest nodes' time.
 *
 * <pre>
 * budget = slack + way × all their time + (lag − way) × half their time
 * </pre>
 *
 * <p>Their time is what the nodes report: the part that went into this gateway's writes, and what
 * is spare. The way is the part of the lag that is no queue at those nodes, since it was spent
 * before the log answered, or stood while they had time to spare. Holding writes back cannot
 * shorten it.
 *
 * <p>When the nodes are never idle, the rest of the lag is the unmatched work itself, and so
 * settles at twice the slack. Callers who need under half of the time fit in the budget at any lag,
 * so a stall does not hold them up. When the budget is used up, those who owe most wait.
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

  /** What is left for a gateway however much of the feed's queue the others have. */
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

  /** A node that is busier may have a queue. With less than three quarters it has none. */
  private static final double FULL = 0.9;

  private static final double NO_QUEUE = 0.75;

  /** A load that would take less of a warm node is worth some seconds of lag on a cold one. */
  private static final double MODEST = 0.25;

  private final ShareLedger ledger;
  private final Billing billing;
  private final WriterCount writers;
  private final FeedQueue queue = new FeedQueue();
  private final Least logMillis = new Least();
  private final Least standingMillis = new Least();
  private double budget;
  private double lagMillis;
  private double wayMillis;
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
  private boolean isWarmingUp;

  Allowance(ShareLedger ledger, WriterCount writers) {
    this.writers = writers;
    this.ledger = ledger;
    billing = new Billing(ledger);
  }

  void read(Roster roster) {
    billing.read(roster);
    writers.read(roster);
    isWarmingUp =
        roster.sightings().values().stream()
            .anyMatch(each -> each.up() && each.status().get(Signal.WARMING_UP) > 0);
  }

  /** Notes how long the log, and any lookups before it, took for a piece. */
  void onStored(long tookMillis, long nowMillis) {
    logMillis.note((double) tookMillis, nowMillis);
  }

  private boolean hasOneWriter() {
    return !writers.areSeveral(reviewedAtMillis);
  }

  /** The lag at which greedy callers settle. */
  private double aimMillis() {
    return hasOneWriter() ? AIM_ALONE_MILLIS : AIM_MILLIS;
  }

  /** What was matched within this time may be sent again on top of the usual. */
  double trustedMillis() {
    return aimMillis() + wayMillis;
  }

  void review(FairShare.Headway headway, long nowMillis) {
    queue.review(headway.matched(), headway.end(), nowMillis);
    reviewedAtMillis = nowMillis;
    lagMillis = ledger.lagMillis(nowMillis);
    standingMillis.note(lagMillis, nowMillis);
    double standstill = (double) ledger.standstillMillis(nowMillis);
    double idle = Math.min(1, billing.spare() / (1 - NO_QUEUE));
    double way =
        Math.max(
            Math.min(lagMillis, logMillis.value()), idle * (standingMillis.value() - standstill));
    wayMillis = Math.max(0, way - AIM_MILLIS);
    budget = isColdAndModest() ? LONGEST_QUEUE_MILLIS / writers.gateways() : budget(standstill);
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
            * Math.max(
                1 + wayMillis / AIM_MILLIS,
                part * StrictMath.pow(2, lagMillis / TRUST_DOUBLES_MILLIS));
    level = fairLevel();
  }

  /** Cold code gets faster by being run, and no refusal would make it so sooner. */
  private boolean isColdAndModest() {
    return isWarmingUp && ledger.warmDemand() * writers.gateways() < MODEST;
  }

  private double budget(double standstillMillis) {
    double spare = billing.spare();
    // With less than an even part, a gateway's light callers would wait for another's flood.
    double use = Math.max(ledger.use(), (1 - spare) / writers.gateways());
    double sure = hasOneWriter() ? SURE_SHARE_ALONE : SURE_SHARE;
    double slack = (1 - sure) * aimMillis() * Math.min(1, use + spare);
    double had =
        use * lagMillis + spare * Math.min(lagMillis, LONGEST_WAY_MILLIS + standstillMillis);
    double rest = (1 - sure) * ledger.use() + spare / writers.gateways();
    double sum = slack + sure * Math.min(had, lagMillis) + rest * wayMillis;
    // Among many nodes one is always full, as in a move. It matters only once a queue forms.
    return hasOneWriter() && lagMillis < AIM_ALONE_MILLIS
        ? Math.max(sum, (1 - billing.busiestRole()) * LONGEST_WAY_MILLIS)
        : sum;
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
    double equalPart = account.isGreedy() ? 0 : budget / (ledger.debtors().size() + rivals);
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
        + account.matchedWithin(trustedMillis(), reviewedAtMillis)
        + account.billedRate() * MOST_GROWTH * lagMillis;
  }

  /**
   * Whether a write that can wait no longer had better go than be refused. With one writer, a few
   * overloaded nodes among many idle ones are left to the planner.
   */
  boolean hasIdleTime() {
    return hasOneWriter() && billing.busiestRole() < IDLE;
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

  /** From 0 to 1: whether a router or a matcher says that it is full, and writes queue for it. */
  double fullness() {
    return Math.min(1, Math.min(queuedMillis() / AIM_MILLIS, billing.busiestMatching() / FULL));
  }

  /** The part of the lag that writes spend in a queue at the nodes. */
  double queuedMillis() {
    return lagMillis - wayMillis;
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
