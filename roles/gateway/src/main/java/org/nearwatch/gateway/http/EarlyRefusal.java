package org.nearwatch.gateway.http;

import java.util.EnumSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.json.Op;

/**
 * Refuses one batch at its first post or subscribe, if the gateway would. That costs next to
 * nothing, so retries do not feed an overload. It looks once for each kind, or else a long batch
 * would need the way to stay open for all the time that it arrives.
 */
final class EarlyRefusal implements Consumer<Op> {
  /** Why the gateway would refuse a subscribe, or else a post, or null. */
  interface Reasons {
    @Nullable Problem refusal(boolean ofSubscribe);
  }

  private final Reasons reasons;
  private final Set<Op> seen = EnumSet.noneOf(Op.class);

  EarlyRefusal(Reasons reasons) {
    this.reasons = reasons;
  }

  @Override
  public void accept(Op op) {
    if ((op.addsPost() || op.hasSearch()) && seen.add(op)) {
      Problem problem = reasons.refusal(op.hasSearch());
      if (problem != null) {
        throw problem;
      }
    }
  }
}
