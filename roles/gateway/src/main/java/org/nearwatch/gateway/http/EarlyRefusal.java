package org.nearwatch.gateway.http;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Refusals;
import org.nearwatch.gateway.json.Op;

/**
 * Refuses one batch as soon as its lines show that the gateway would. Each reason is looked at
 * once, or else a long batch would need the throttle to stay open for all the time that it arrives.
 */
final class EarlyRefusal implements Consumer<Op> {
  private final Supplier<Refusals> refusals;
  private boolean hasPost;
  private boolean isBulkLoad;
  private int subscribes;

  EarlyRefusal(Supplier<Refusals> refusals) {
    this.refusals = refusals;
  }

  @Override
  public void accept(Op op) {
    if (op.addsPost() && !hasPost) {
      hasPost = true;
      raise(refusals.get().posts());
    } else if (op == Op.SUBSCRIBE && !isBulkLoad) {
      Refusals now = refusals.get();
      isBulkLoad = ++subscribes > now.reserve();
      raise(isBulkLoad ? now.bulkLoad() : null);
    }
  }

  private static void raise(@Nullable Problem refusal) {
    if (refusal != null) {
      throw refusal;
    }
  }
}
