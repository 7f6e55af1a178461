package org.nearwatch.gateway.share;

import java.util.function.LongSupplier;

/**
 * Shares out the credit that the log's leader gives this gateway. Writes wait for it at the door,
 * where a light caller can pass a heavy one, and where a refusal is sure to have stored nothing.
 */
final class LogShare {
  /** An edit takes credit only after its lookup. One that is older may wait for a dead shard. */
  private static final double LOOKUP_MILLIS = 200;

  private final LongSupplier credit;
  private final LongSupplier grant;

  /** The unanswered bytes, fading with their age. */
  private double young;

  private long fadedAtMillis;
  private int accounts;

  LogShare(LongSupplier credit, LongSupplier grant, long nowMillis) {
    this.credit = credit;
    this.grant = grant;
    fadedAtMillis = nowMillis;
  }

  /** Those who need less than half of an even part do not wait for the others' answers. */
  boolean takes(Account account, long bytes, long nowMillis) {
    fade(nowMillis);
    long granted = grant.getAsLong();
    return (credit.getAsLong() > 0 && young < (double) granted)
        || account.unansweredBytes + bytes <= granted / (2L * (accounts + 1));
  }

  void sent(Account account, long bytes, long nowMillis) {
    fade(nowMillis);
    young += (double) bytes;
    accounts += account.unansweredBytes == 0 ? 1 : 0;
    account.unansweredBytes += bytes;
  }

  void answered(Account account, long bytes, long sentAtMillis) {
    young -= (double) bytes * keptSince(sentAtMillis, fadedAtMillis);
    account.unansweredBytes -= bytes;
    accounts -= account.unansweredBytes == 0 ? 1 : 0;
  }

  private void fade(long nowMillis) {
    young *= keptSince(fadedAtMillis, nowMillis);
    fadedAtMillis = nowMillis;
  }

  private static double keptSince(long fromMillis, long toMillis) {
    return StrictMath.exp((double) (fromMillis - toMillis) / LOOKUP_MILLIS);
  }
}
