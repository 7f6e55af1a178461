package org.nearwatch.matcher.saving;

import java.util.Set;
import org.nearwatch.core.cluster.Erasure;
import org.nearwatch.core.cluster.LastingStates;
import org.nearwatch.core.io.Env;

/** Says when a round of compaction must leave no garbage, since any may be a removed post. */
final class ErasingRounds {
  /** It lasts until such a round has done all its work. */
  private static final String UNERASED = "unerased";

  private final Env env;
  private final Erasure erasure;
  private final LastingStates garbage;
  private long mayBeginAtMillis = Long.MIN_VALUE;

  ErasingRounds(Env env, Erasure erasure) {
    this.env = env;
    this.erasure = erasure;
    garbage = new LastingStates(env, erasure, "garbage-");
  }

  void review() {
    garbage.review(Set.of(UNERASED));
  }

  /** Whether the round that begins now is one. Those that fail leave room for others between. */
  boolean begin() {
    boolean due =
        garbage.millis(UNERASED) >= erasure.rewriteMillis()
            && env.loop().nowMillis() >= mayBeginAtMillis;
    if (due) {
      mayBeginAtMillis = env.loop().nowMillis() + 2 * erasure.stepMillis();
    }
    return due;
  }

  void onComplete() {
    garbage.end(UNERASED);
  }

  boolean areLate() {
    return garbage.millis(UNERASED) > erasure.rewriteMillis() + erasure.feedMillis();
  }
}
