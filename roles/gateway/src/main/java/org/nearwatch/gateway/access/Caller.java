package org.nearwatch.gateway.access;

/**
 * One who showed a good credential. {@link Tokens#refusal} says what it may do at each moment.
 *
 * @param issuer the digest of the bearer token that was shown, or that signed the read token
 */
public record Caller(String issuer, long expiresAtSeconds) {
  /** The issuer of everybody, on a gateway without keys. */
  static final String NO_TOKEN = "none";

  public boolean hasToken() {
    return !issuer.equals(NO_TOKEN);
  }
}
