package org.nearwatch.gateway.access;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import org.jspecify.annotations.Nullable;
import org.nearwatch.gateway.Problem;

/** The rights that one request has relied on, which its caller must keep until it ends. */
public final class Pass {
  private final Tokens tokens;
  private final Caller caller;
  private final Set<List<Right>> needs = new CopyOnWriteArraySet<>();

  public Pass(Tokens tokens, Caller caller) {
    this.tokens = tokens;
    this.caller = caller;
  }

  /** Refuses the caller unless it is an operator or has one of these rights. */
  public void require(List<Right> anyOf) {
    if (!needs.contains(anyOf)) {
      Problem refusal = tokens.refusal(caller, anyOf);
      if (refusal != null) {
        throw refusal;
      }
      needs.add(anyOf);
    }
  }

  /** Why the request may not go on, or null. */
  public @Nullable Problem lapse() {
    for (List<Right> anyOf : needs) {
      Problem refusal = tokens.refusal(caller, anyOf);
      if (refusal != null) {
        return refusal;
      }
    }
    return null;
  }
}
