package org.nearwatch.gateway.share;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Follows each piece that goes to the log until it is matched and billed, and keeps the accounts.
 */
final class ShareLedger {
  /** A bill takes a report, a roster and a review to get here. */
  private static final long BILLING_MILLIS = 1500;

  static final double RATE_MEMORY_MILLIS = 3000;

  /** How long a quiet caller is remembered. */
  static final long FORGET_MILLIS = 60_000;

  /** A piece that is not matched by then may have been lost with the log's history. */
  private static final long WRITE_OFF_MILLIS = 600_000;

  /** A standstill this long says nothing of how fast writes are matched. */
  private static final long STALL_MILLIS = 250;

  /** Two seconds of single writes at the full rate, in about 15 MB. */
  private static final int MOST_PIECES = 120_000;

  /** Writes of one caller that go to the log together. */
  static final class Piece {
    private final Account account;
    final double estimate;
    private final int writes;
    final long sentAtMillis;
    private long first;
    private long last;
    private long matchedAtMillis;
    private double billed;
    private boolean isOpen;

    private Piece(Account account, int writes, double estimate, long sentAtMillis) {
      this.writes = writes;
      this.account = account;
      this.estimate = estimate;
      this.sentAtMillis = sentAtMillis;
    }
  }

  private record Kind(WriterCount.Writer writer, Purpose purpose) {}

  private record Caller(Payer payer, Kind kind) {}

  /** The least lately used first. */
  private final LinkedHashMap<Caller, Account> accounts = new LinkedHashMap<>(16, 0.75f, true);

  private final Set<Account> debtors = new LinkedHashSet<>();
  private final Account everyone = new Account(1, null);
  private final Map<Kind, Account> pools = new LinkedHashMap<>();
  private final LinkedHashSet<Piece> unanswered = new LinkedHashSet<>();
  private final ArrayDeque<Piece> unmatched = new ArrayDeque<>();
  private final ArrayDeque<Piece> unbilled = new ArrayDeque<>();

  /** Those that are billed, and were matched while the oldest unmatched one waited. */
  private final ArrayDeque<Piece> billed = new ArrayDeque<>();

  private final NavigableMap<Long, Piece> byFirst = new TreeMap<>();
  private double debt;
  private long owedWrites;
  private long unansweredWrites;
  private double lastMillisEach = Estimate.WRITE_MILLIS;
  private long matched;
  private double recentCost;
  private double use;
  private double warmDemand;
  private long billsReach;
  private long billedThrough;
  private long movedAtMillis;
  private long stalledFromMillis;
  private long stalledToMillis;
  private long repricedAtMillis;

  ShareLedger(long nowMillis) {
    repricedAtMillis = nowMillis;
  }

  Account accountOf(Payer payer, WriterCount.Writer writer, Purpose purpose, long nowMillis) {
    Account account =
        accounts.computeIfAbsent(new Caller(payer, new Kind(writer, purpose)), this::newAccount);
    account.seenAtMillis = nowMillis;
    return account;
  }

  private Account newAccount(Caller caller) {
    if (caller.payer().isToken()) {
      return new Account(everyone.price(), null);
    }
    Account pool = pools.computeIfAbsent(caller.kind(), _ -> new Account(everyone.price(), null));
    return new Account(pool.price(), pool);
  }

  Piece send(Account account, int writes, double estimate, long nowMillis) {
    movedAtMillis = debtors.isEmpty() ? nowMillis : movedAtMillis;
    Piece piece = new Piece(account, writes, estimate, nowMillis);
    unansweredWrites += writes;
    owedWrites += writes;
    unanswered.add(piece);
    debtors.add(account);
    account.owe(estimate, writes);
    debt += estimate * account.price();
    recentCost += estimate * account.price();
    lastMillisEach = estimate * account.price() / writes;
    return piece;
  }

  /** Takes the positions that it has got. Both are 0 if it is known to have none. */
  void answered(Piece piece, long first, long last) {
    unanswered.remove(piece);
    unansweredWrites -= piece.writes;
    piece.first = first;
    piece.last = last;
    if (last == 0) {
      writeOff(piece);
    } else {
      unmatched.add(piece);
      byFirst.put(first, piece);
    }
  }

  /** Ends the debt for the pieces whose last positions are matched. */
  void advance(long matchedNow, double aimMillis, long nowMillis) {
    // Other gateways' writes may stand first. That is no standstill.
    if (!unmatched.isEmpty() && matchedNow > Math.min(matched, unmatched.getFirst().last - 1)) {
      if (isStalled(nowMillis) && nowMillis - movedAtMillis >= standstillMillis(nowMillis)) {
        stalledFromMillis = movedAtMillis;
        stalledToMillis = nowMillis;
      }
      movedAtMillis = nowMillis;
    }
    matched = matchedNow;
    while (!unmatched.isEmpty() && unmatched.getFirst().last <= matched) {
      Piece piece = unmatched.removeFirst();
      release(piece);
      piece.account.onMatched(piece.estimate, aimMillis, nowMillis);
      piece.matchedAtMillis = nowMillis;
      unbilled.add(piece);
    }
  }

  private void release(Piece piece) {
    Account account = piece.account;
    account.owe(-piece.estimate, -piece.writes);
    owedWrites -= piece.writes;
    debt -= piece.estimate * account.price();
    if (account.unmatchedWrites == 0) {
      debtors.remove(account);
    }
  }

  private void writeOff(Piece piece) {
    release(piece);
    close(piece, /* complete= */ false);
  }

  private void open(Piece piece) {
    if (!piece.isOpen) {
      piece.isOpen = true;
      piece.account.open(piece.estimate);
      everyone.open(piece.estimate);
    }
  }

  /** Notes that the bills cover the feed up to about a position. */
  void billsReach(long position) {
    if (position > billsReach) {
      byFirst.subMap(billsReach, false, position, true).values().forEach(this::open);
      billsReach = position;
    }
  }

  private void close(Piece piece, boolean complete) {
    open(piece);
    byFirst.remove(piece.first, piece);
    piece.account.close(piece.estimate, piece.billed, complete);
    everyone.close(piece.estimate, piece.billed, complete);
  }

  /** Charges the caller who wrote at a position, if that was one of this gateway's. */
  void charge(long position, double millis) {
    Map.Entry<Long, Piece> entry = byFirst.floorEntry(position);
    if (entry != null && position <= entry.getValue().last) {
      entry.getValue().billed += millis;
      entry.getValue().account.charge(millis);
      everyone.charge(millis);
    }
  }

  /** To be called once the newest bills have been charged. */
  void reprice(long nowMillis) {
    while (!unbilled.isEmpty() && (isOverfull() || isBilled(unbilled.getFirst(), nowMillis))) {
      Piece piece = unbilled.removeFirst();
      close(piece, isBilled(piece, nowMillis));
      billedThrough = Math.max(billedThrough, piece.last);
      billed.add(piece);
    }
    while (!unmatched.isEmpty()
        && (isOverfull() || nowMillis - unmatched.getFirst().sentAtMillis > WRITE_OFF_MILLIS)) {
      writeOff(unmatched.removeFirst());
    }
    while (!accounts.isEmpty()
        && (accounts.size() > MOST_PIECES
            || nowMillis - accounts.firstEntry().getValue().seenAtMillis > FORGET_MILLIS)) {
      accounts.pollFirstEntry();
    }
    double millis = (double) (nowMillis - repricedAtMillis);
    repricedAtMillis = nowMillis;
    // While nothing is matched nothing is learnt, and so nothing is forgotten.
    double kept = unbilled.isEmpty() ? 1 : Account.MEMORY_MILLIS / (Account.MEMORY_MILLIS + millis);
    everyone.reprice(1, kept);
    for (Account pool : pools.values()) {
      pool.reprice(everyone.price(), kept);
      pool.age(millis, nowMillis);
    }
    recentCost = 0;
    double offeredCost = 0;
    double leastPrice = everyone.price();
    for (Account account : accounts.values()) {
      account.reprice(everyone.price(), kept);
      account.age(millis, nowMillis);
      recentCost += account.sent * account.price();
      offeredCost += account.offered * account.price();
      leastPrice = Math.min(leastPrice, account.writer().highestPrice());
    }
    warmDemand = offeredCost / Math.max(1, leastPrice) / RATE_MEMORY_MILLIS;
    debt = debtors.stream().mapToDouble(Account::debt).sum();
    if (!isStalled(nowMillis)) {
      measureUse(nowMillis);
    }
  }

  /**
   * It takes a whole lag to see every gateway's writes matched. Over less, each gateway in turn
   * would seem to have the nodes to itself, and fill the whole queue anew.
   */
  private void measureUse(long nowMillis) {
    long millis = Math.max(BILLING_MILLIS, lagMillis(nowMillis) - standstillMillis(nowMillis));
    while (!billed.isEmpty()
        && (billed.size() > MOST_PIECES
            || nowMillis - billed.getFirst().matchedAtMillis >= millis)) {
      billed.removeFirst();
    }
    use =
        Stream.concat(billed.stream(), unbilled.stream())
                .mapToDouble(each -> each.estimate * each.account.price())
                .sum()
            / (double) millis;
  }

  private static boolean isBilled(Piece piece, long nowMillis) {
    return nowMillis - piece.matchedAtMillis >= BILLING_MILLIS;
  }

  private boolean isOverfull() {
    return unmatched.size() + unbilled.size() > MOST_PIECES;
  }

  Collection<Account> debtors() {
    return debtors;
  }

  /** That of all callers. */
  double debt() {
    return debt;
  }

  /** How many writes that is for. */
  long owedWrites() {
    return owedWrites;
  }

  /** Those of them that are in the feed, and still wait there. */
  long queuedWrites() {
    Piece next = unmatched.peekFirst();
    return owedWrites
        - unansweredWrites
        - (next == null ? 0 : Math.clamp(matched + 1 - next.first, 0, next.writes));
  }

  /** The mean debt for one of them, or for the last that there were. */
  double millisEach() {
    return owedWrites == 0 ? lastMillisEach : debt / (double) owedWrites;
  }

  /** The part of a node's time that all callers have lately got, at their present prices. */
  double use() {
    return use;
  }

  /** The part of a node's time that all callers have lately asked for. */
  double demand() {
    return recentCost / RATE_MEMORY_MILLIS;
  }

  /**
   * The same for all that they have offered, if the cheapest writer's writes cost their estimate.
   * Cold code makes every writer dear, and a flood only its own.
   */
  double warmDemand() {
    return warmDemand;
  }

  /** A node that works at or before this position keeps nobody waiting. */
  long billedThrough() {
    return billedThrough;
  }

  /** The age of the oldest unmatched piece. */
  long lagMillis(long nowMillis) {
    long oldest = unmatched.isEmpty() ? nowMillis : unmatched.getFirst().sentAtMillis;
    return nowMillis
        - (unanswered.isEmpty() ? oldest : Math.min(oldest, unanswered.getFirst().sentAtMillis));
  }

  /** For how much of that nothing at all was matched, now or in the last stall. */
  long standstillMillis(long nowMillis) {
    long oldest = nowMillis - lagMillis(nowMillis);
    return Math.max(
        nowMillis - Math.max(oldest, movedAtMillis),
        stalledToMillis - Math.max(oldest, stalledFromMillis));
  }

  private boolean isStalled(long nowMillis) {
    return !debtors.isEmpty() && nowMillis - movedAtMillis >= STALL_MILLIS;
  }
}
