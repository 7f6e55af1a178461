package org.nearwatch.gateway.http;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.json.Op;

/**
 * Refuses one batch at its first post or subscribe, if the gateway would. That costs next to
 * nothing, so retries do not feed an overload. It looks once, or else a long batch would need the
 * way to stay open for all the time that it arrives.
 */
final class EarlyRefusal implements Consumer<Op> {
  private final Supplier<@Nullable Problem> refusal;
  private boolean hasLooked;

  EarlyRefusal(Supplier<@Nullable Problem> refusal) {
    this.refusal = refusal;
  }

  @Override
  public void accept(Op op) {
    if (!hasLooked && (op.addsPost() || op == Op.SUBSCRIBE)) {
      hasLooked = true;
      Problem problem = refusal.get();
      if (problem != null) {
        throw problem;
      }
    }
  }
}
