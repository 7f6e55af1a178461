package org.nearwatch.gateway.share;

/**
 * Whose share of the cluster a request uses.
 *
 * @param id positive, and for a token the same on all gateways
 */
public record Payer(long id, boolean isToken) {
  public static Payer ofToken(String digest) {
    return new Payer(1 + Integer.toUnsignedLong(digest.hashCode()), /* isToken= */ true);
  }

  public static Payer ofConnection(int number) {
    return new Payer(1 + Integer.toUnsignedLong(number), /* isToken= */ false);
  }
}
