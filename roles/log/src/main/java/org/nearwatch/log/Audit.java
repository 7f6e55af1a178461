package org.nearwatch.log;

import java.util.List;
import java.util.function.IntSupplier;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireWriter;

/**
 * Compares the log nodes' whole states every few entries, and so finds a fork that has not changed
 * any tick or answer yet. A copy is no second witness, so such a fork must be found before it is
 * copied. A difference holds no write back: feeds from 0.1.0 may all three differ in their oldest
 * retry key, with no harm done.
 *
 * <p>If two nodes differ only here and the third has no state, that one may copy neither. An
 * operator is then asked to stop one of the two until it has.
 */
final class Audit {
  private static final Format SERVICE = new Format("feed-audits", 1);

  /** Under a second when idle. Encoding a state for every entry would cost too much. */
  static final int EVERY_ENTRIES = 8;

  private final Witnesses witnesses;
  private final WireWriter scratch = new WireWriter();

  Audit(Env env, List<Address> peers, IntSupplier needed) {
    witnesses = new Witnesses(env, SERVICE, peers, needed, _ -> {});
  }

  /** Call it after each entry. */
  void note(FeedState state, boolean alone) {
    if (state.applied().index() % EVERY_ENTRIES == 0 && state.rules().giveEqualStates()) {
      witnesses.testify(state.applied(), state.digestOfAll(scratch), alone);
    }
  }

  /** This node's state is gone. */
  void withdraw() {
    witnesses.withdraw();
  }

  /**
   * Whether a second node had the same state shortly before this entry, or since. An audit is left
   * out if the consensus uses its index for an entry of its own.
   */
  boolean vouchesFor(LogPoint point) {
    return witnesses.agreedIndex() >= Math.max(0, point.index() - 2 * EVERY_ENTRIES);
  }

  boolean isDisputed() {
    return witnesses.disputant() != null;
  }

  boolean isOutvoted() {
    return witnesses.isOutvoted();
  }
}
