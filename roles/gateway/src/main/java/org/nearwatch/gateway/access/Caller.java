package org.nearwatch.gateway.access;

import java.util.Set;
import java.util.stream.Collectors;
import org.nearwatch.gateway.Problem;

/**
 * One who showed a good credential.
 *
 * @param issuer the digest of the bearer token that was shown, or that signed the read token
 */
public record Caller(Set<Right> rights, String issuer, long expiresAtSeconds) {
  /** The issuer of everybody, on a gateway without keys. */
  static final String NO_TOKEN = "none";

  public boolean hasToken() {
    return !issuer.equals(NO_TOKEN);
  }

  /** Refuses the caller unless it is an operator or has one of these rights. */
  public void require(Right... anyOf) {
    if (rights.contains(Right.OPERATE)) {
      return;
    }
    for (Right right : anyOf) {
      if (rights.contains(right)) {
        return;
      }
    }
    throw new Problem(
        403,
        "this call needs a token to %s, got one to %s"
            .formatted(
                anyOf[0].label(),
                rights.stream().map(Right::label).collect(Collectors.joining(" and "))));
  }
}
