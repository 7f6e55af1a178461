package org.nearwatch.workload;

import static org.nearwatch.workload.Schedule.FIRST_LOAD_POST;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Which post each edit and withdrawal is for, and when posts expire. It keeps nothing for a post,
 * so a stock of any size is free, and every share of a run gets the same answers.
 *
 * <p>A <i>listing</i> is a new post with its edits, and has the number of that post. Numbers come
 * in rounds of 240, and a number's slot in its round fixes its fate:
 *
 * <pre>
 * | new, will expire | new, will be withdrawn, ever sooner | edits |
 * </pre>
 *
 * <p>Each slot has its own age, in rounds. The edit in a slot is always for the listing of one
 * certain slot that many rounds ago, and withdrawal {@code n}, which is due with post {@code n},
 * for that of its own slot. Locations and words are drawn from a hash of the number, so they are
 * independent of the fate. The <i>stock</i> is what the rounds before 0 would have left live.
 */
public final class Lives {
  /** The expiry of a post that has none. */
  public static final long NEVER = Long.MAX_VALUE;

  /** Stands for a write that is never made. */
  public static final long NONE = -1;

  /** Holds a sixth and a twentieth exactly. Shares are rounded to whole slots. */
  private static final int ROUND = 240;

  /** The stock's posts count down from here, as they would from 0. */
  private static final long STOCK_END = Heap.NUMBERS;

  private static final double GOLDEN_RATIO = 0.6180339887498949;

  private record Edit(int slot, long age, boolean equal) {}

  private final WorkloadOptions options;
  private final int arrivals;
  private final int expiring;

  /** The rounds from a post to its expiry. */
  private final long term;

  /** The rounds that the listing of each slot stays, longest first. */
  private final long[] stays;

  private final Edit[] edits;
  private final Heap dealer;
  private final Heap crowd;

  Lives(WorkloadOptions options) {
    this.options = options;
    MarketOptions market = options.market;
    edits = new Edit[market.stock == 0 ? 0 : (int) Math.round(ROUND * market.editShare)];
    arrivals = ROUND - edits.length;
    int withdrawn = market.stock == 0 ? 0 : (int) Math.round(arrivals * market.withdrawnShare);
    expiring = arrivals - withdrawn;
    term = (long) Math.ceil(market.stock / (expiring + withdrawn * market.withdrawnWithin / 2));
    stays = new long[arrivals];
    for (int slot = 0; slot < arrivals; slot++) {
      double part =
          slot < expiring ? 1 : market.withdrawnWithin * (arrivals - slot - 0.5) / withdrawn;
      stays[slot] = (long) Math.ceil(term * part);
    }
    for (int i = 0; i < edits.length; i++) {
      int slot = i * arrivals / edits.length;
      int first = firstEditOf(slot);
      double part = (i - first + (i + 1) * GOLDEN_RATIO % 1) / (firstEditOf(slot + 1) - first);
      boolean equal =
          Math.round((i + 1) * market.equalEditShare) > Math.round(i * market.equalEditShare);
      edits[i] = new Edit(slot, 1 + (long) (part * (stays[slot] - 1)), equal);
    }
    dealer =
        new Heap(STOCK_END, market.dealerPosts, 0, market.dealerLeavesAt, 1, market.dealerExpires);
    crowd =
        new Heap(
            STOCK_END + Heap.NUMBERS,
            market.crowdPosts,
            options.surgeAt + options.surgeSeconds,
            market.crowdLosesEvery,
            Integer.MAX_VALUE,
            false);
  }

  private int firstEditOf(int slot) {
    return Math.ceilDiv(slot * edits.length, arrivals);
  }

  /** Tells whether any post ever leaves. */
  public boolean postsLeave() {
    return term > 0;
  }

  /** Returns the dealer's heap and the crowd's, either of which may be empty. */
  public List<Heap> heaps() {
    return List.of(dealer, crowd);
  }

  /** Tells whether a post is one of a heap. */
  public boolean inHeap(long number) {
    return number >= STOCK_END;
  }

  boolean isAmongCrowd(long number) {
    return crowd.has(number);
  }

  /** Returns how many pieces the stock comes in. */
  public long stockPieces() {
    return term;
  }

  /** Returns the posts of a piece of the stock, at most 240. Piece 0 is the oldest. */
  public LongStream stockPiece(long piece) {
    long age = term - piece;
    int live = expiring;
    while (live < arrivals && stays[live] >= age) {
      live++;
    }
    return LongStream.range(number(-age, 0), number(-age, 0) + live);
  }

  /** Counts the stock that is left if the run begins so long after its expiries did. */
  public long stockLeft(double lateSeconds) {
    double rounds = Math.clamp(lateSeconds * options.postRate / ROUND, 0, (double) term);
    return LongStream.of(stays).sum() - Math.round(rounds * expiring);
  }

  /** Returns the time from a post to its expiry. */
  public double termSeconds() {
    return (double) term * ROUND / options.postRate;
  }

  /** Tells whether a post is an edit. */
  public boolean isEdit(long number) {
    return number < FIRST_LOAD_POST && slot(number) >= arrivals;
  }

  /** Returns the listing of a post, whose id it has. */
  public long listingOf(long number) {
    if (!isEdit(number)) {
      return number;
    }
    Edit edit = edits[slot(number) - arrivals];
    return number(round(number) - edit.age(), edit.slot());
  }

  /** Returns the post's own number, or for an edit that changes nothing, that which it repeats. */
  public long versionOf(long number) {
    if (!isEqualEdit(number)) {
      return number;
    }
    long listing = listingOf(number);
    return editsOf(listing).filter(n -> n < number && !isEqualEdit(n)).max().orElse(listing);
  }

  /** Tells whether a post is an edit that changes nothing. */
  public boolean isEqualEdit(long number) {
    return isEdit(number) && edits[slot(number) - arrivals].equal();
  }

  /** Returns the edits of a listing. The stock's begin with the run. */
  public LongStream editsOf(long listing) {
    if (!hasRound(listing)) {
      return LongStream.empty();
    }
    return IntStream.range(firstEditOf(slot(listing)), firstEditOf(slot(listing) + 1))
        .mapToLong(i -> (round(listing) + edits[i].age()) * ROUND + arrivals + i)
        .filter(number -> number >= 0);
  }

  /** Tells whether a withdrawal of the same number is due with a post of the run. */
  public boolean isWithdrawal(long number) {
    return slot(number) >= expiring && slot(number) < arrivals;
  }

  /** Returns the listing that a withdrawal is for. */
  public long withdrawnBy(long withdrawal) {
    int slot = slot(withdrawal);
    return inHeap(withdrawal) ? withdrawal : number(round(withdrawal) - stays[slot], slot);
  }

  /** Returns the number that a listing's withdrawal has if it is ever sent, or {@link #NONE}. */
  public long withdrawalOf(long listing) {
    if (inHeap(listing)) {
      return listing;
    }
    return hasRound(listing) && isWithdrawal(listing)
        ? number(round(listing) + stays[slot(listing)], slot(listing))
        : NONE;
  }

  /** Returns when a post of a heap expires, in seconds of the run, or infinity. */
  double heapExpiresAt(long number) {
    return dealer.has(number) && dealer.expires()
        ? dealer.leavesAt(number)
        : Double.POSITIVE_INFINITY;
  }

  /** Tells whether a number is that of a post of the stock. No other write has such a number. */
  public static boolean inStock(long number) {
    return number >= 2 * FIRST_LOAD_POST && number < STOCK_END;
  }

  /** Returns a number as it would be if those of the stock could be negative. */
  static long signed(long number) {
    return inStock(number) ? number - STOCK_END : number;
  }

  static boolean hasRound(long number) {
    return signed(number) < FIRST_LOAD_POST;
  }

  private static long round(long number) {
    return Math.floorDiv(signed(number), ROUND);
  }

  private static int slot(long number) {
    return Math.floorMod(signed(number), ROUND);
  }

  private static long number(long round, int slot) {
    return round * ROUND + slot + (round < 0 ? STOCK_END : 0);
  }
}
