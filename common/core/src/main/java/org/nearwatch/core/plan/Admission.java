package org.nearwatch.core.plan;

import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Gives each new subscription its anchor and lane. It is part of the log's replicated state: the
 * same calls in the same order give the same answers on every log node.
 */
public final class Admission {
  /**
   * They take 64 KiB of each checkpoint. Words that share one may get a worse anchor, never a wrong
   * result.
   */
  private static final int COUNTERS = 1 << 14;

  /** Only busy words matter, and a sample finds them while sparing the log most posts' words. */
  private static final int SAMPLE_ONE_IN = 8;

  /** About 35 s at 60,000 posts a second, so that anchors follow what is busy now. */
  private static final long HALVE_EVERY_POSITIONS = 1 << 21;

  private final int[] mentions;
  private final SurgeRule surges;
  private long halvings;

  public Admission() {
    this(new int[COUNTERS], 0, new SurgeRule());
  }

  private Admission(int[] mentions, long halvings, SurgeRule surges) {
    this.surges = surges;
    this.mentions = mentions;
    this.halvings = halvings;
  }

  /**
   * For version 5 of the log's rules, in which a pause between surges restores the allowance of
   * newcomers that may be spread.
   */
  public void renewAllowances() {
    surges.renewAllowances();
  }

  /** Spreads every surge from now on, whatever its size and whatever came before it. */
  public void liftAllowance() {
    surges.liftAllowance();
  }

  /** Called before each entry's records, with the leader's time of day, which may jump. */
  public void beginTick(long wallMillis) {
    surges.advanceTo(wallMillis);
  }

  /** Called for each post that takes a position. */
  public void observePost(long position, byte[] data, int at) {
    if (position / HALVE_EVERY_POSITIONS > halvings) {
      halvings = position / HALVE_EVERY_POSITIONS;
      for (int i = 0; i < COUNTERS; i++) {
        mentions[i] >>= 1;
      }
    }
    if (Terms.mix(position) % SAMPLE_ONE_IN != 0) {
      return;
    }
    int to = Records.wordsTo(data, at);
    for (int start = Records.wordsFrom(data, at); start < to; ) {
      int end = Terms.wordEnd(data, start, to);
      int slot = Terms.of(data, start, end) & (COUNTERS - 1);
      mentions[slot] = Math.min(mentions[slot] + 1, Integer.MAX_VALUE - 1);
      start = end + 1;
    }
  }

  /** The key of the subscribe that takes {@code position}. The plan must have a lane. */
  public SubscriptionKey admit(Plan plan, long position, byte[] data, int at) {
    int anchor = 0;
    int to = Records.keywordsTo(data, at);
    for (int start = Records.wordsFrom(data, at); start < to; ) {
      int end = Terms.fieldEnd(data, start, to);
      int term = Terms.anchorOf(data, start, end);
      if (anchor == 0 || mentions[term & (COUNTERS - 1)] > mentions[anchor & (COUNTERS - 1)]) {
        anchor = term;
      }
      start = end + 1;
    }
    int latE7 = Records.latE7(data, at);
    int lonE7 = Records.lonE7(data, at);
    SubscriptionKey atHome = new SubscriptionKey(position, latE7, lonE7, anchor, 0);
    int lane = surges.laneOf(plan, atHome);
    return lane == 0 ? atHome : new SubscriptionKey(position, latE7, lonE7, anchor, lane);
  }

  public void write(WireWriter out) {
    surges.write(out.ints(mentions, COUNTERS).varint(halvings));
  }

  public static Admission read(WireReader in) {
    int[] mentions = in.ints();
    if (mentions.length != COUNTERS) {
      throw new MalformedException("the admission state has the wrong size");
    }
    return new Admission(mentions, in.varlong(), SurgeRule.read(in));
  }
}
