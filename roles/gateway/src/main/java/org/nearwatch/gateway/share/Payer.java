package org.nearwatch.gateway.share;

/**
 * Whose share of the cluster a request uses.
 *
 * @param id positive, and for a token the same on all gateways
 * @param presentMillis for how long after a request it counts as one of the cluster's writers
 */
public record Payer(long id, long presentMillis) {
  public static Payer ofToken(String digest) {
    return new Payer(1 + Integer.toUnsignedLong(digest.hashCode()), ShareLedger.FORGET_MILLIS);
  }

  /** One program may use one connection after another, so this is soon gone. */
  public static Payer ofConnection(int number) {
    return new Payer(1 + Integer.toUnsignedLong(number), 2000);
  }
}
