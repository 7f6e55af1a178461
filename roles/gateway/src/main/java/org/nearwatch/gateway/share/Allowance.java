package org.nearwatch.gateway.share;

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

  /** A longer lag, while writes are being matched, shows that some node has no time to spare. */
  private static final double LONGEST_WAY_MILLIS = 500;

  /** The estimate that a new caller may have under way: 40 posts of 900 bytes, or 900 of 40. */
  private static final double FIRST_TRUST_MILLIS = 10;

  /** By the time that the trust is large, a bill has come, or nobody is working. */
  private static final double TRUST_DOUBLES_MILLIS = 500;

  /** Writes beyond the usual rate may cost many times their price, until their bill comes. */
  private static final double MOST_GROWTH = 1.5;

  /**
   * A lag that has grown so long while writes were matched is from a load that no bill shows. That
   * is then held to this lag, and has ended at half of it.
   */
  private static final double LONGEST_LAG_MILLIS = 10_000;

  /** So one large batch is stored whole, also by a cluster that has just started. */
  private static final double LONGEST_FINISH_MILLIS = 10_000;

  /** Below this, a cluster has no use for refusals. */
  private static final double IDLE = 1.0 / 3;

  private final ShareLedger ledger;
  private final Billing billing;
  private final WriterCount writers;
  private double budget;
  private double lagMillis;
  private double trustMillis;
  private long reviewedAtMillis;

  /** A writer may owe this much, though the budget is used up. */
  private double level;

  private boolean overrun;

  Allowance(ShareLedger ledger, WriterCount writers) {
    this.writers = writers;
    this.ledger = ledger;
    billing = new Billing(ledger);
  }

  void read(Roster roster) {
    billing.read(roster);
    writers.read(roster);
  }

  private boolean hasOneWriter() {
    return !writers.areSeveral(reviewedAtMillis);
  }

  /** The lag at which greedy callers settle. */
  double aimMillis() {
    return hasOneWriter() ? AIM_ALONE_MILLIS : AIM_MILLIS;
  }

  void review(long nowMillis) {
    reviewedAtMillis = nowMillis;
    lagMillis = ledger.lagMillis(nowMillis);
    long standstill = ledger.standstillMillis(nowMillis);
    overrun = lagMillis - standstill > (overrun ? LONGEST_LAG_MILLIS / 2 : LONGEST_LAG_MILLIS);
    double ours = Math.clamp(ledger.use() + billing.spare(), LEAST_PART, 1);
    double hadMillis =
        ledger.use() * lagMillis
            + billing.spare() * Math.min(lagMillis, LONGEST_WAY_MILLIS + standstill);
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
    trustMillis =
        FIRST_TRUST_MILLIS * (overrun ? 1 : StrictMath.pow(2, lagMillis / TRUST_DOUBLES_MILLIS));
    level = fairLevel();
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
        Math.max(share, level - writer.debt()),
        Math.max(trustLeft(account), trustLeft(writer)) * account.price());
  }

  /**
   * A price is a second old. So a caller's load may grow only as fast as it is seen to be matched.
   */
  private double trustLeft(Account account) {
    return trustMillis
        - account.unmatched
        + account.matchedWithin(aimMillis(), reviewedAtMillis)
        + account.billedRate() * (overrun ? LONGEST_LAG_MILLIS : MOST_GROWTH * lagMillis);
  }

  /**
   * Whether a write that can wait no longer had better go than be refused. With one writer, a few
   * overloaded nodes among many idle ones are left to the planner.
   */
  boolean isIdle() {
    return !overrun && (hasOneWriter() ? billing.busiestRole() : billing.busiestNode()) < IDLE;
  }

  /** Whether a batch that has begun and can wait no longer may end, if that takes so long. */
  boolean mayFinish(double millis) {
    return hasOneWriter() && !overrun && ledger.debt() + millis <= LONGEST_FINISH_MILLIS;
  }
}
