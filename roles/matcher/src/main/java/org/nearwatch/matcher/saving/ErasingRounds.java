package org.nearwatch.matcher.saving;

import org.nearwatch.core.cluster.Erasure;
import org.nearwatch.core.cluster.FileAge;
import org.nearwatch.core.io.Env;

/** Says when a round of compaction must leave no garbage, since any may be a removed post. */
final class ErasingRounds {
  private static final String GARBAGE = "garbage-";

  private final Env env;
  private final Erasure erasure;
  private final FileAge running;

  /** For how long the matcher has run since such a round last did all its work. */
  private long ageMillis;

  private long mayBeginAtMillis = Long.MIN_VALUE;
  private long rounds;
  private long countedRounds;
  private boolean counting;

  ErasingRounds(Env env, Erasure erasure) {
    this.env = env;
    this.erasure = erasure;
    running = new FileAge(env.loop(), erasure);
  }

  void review() {
    long millis = counting ? 0 : running.takeDueMillis();
    if (millis == 0) {
      return;
    }
    counting = true;
    long ended = rounds;
    boolean anew = ended > countedRounds;
    env.loop()
        .offload(
            () -> {
              if (anew) {
                FileAge.forget(env.disk(), GARBAGE);
              }
              return FileAge.add(env.disk(), GARBAGE, millis);
            },
            age -> {
              counting = false;
              countedRounds = ended;
              ageMillis = rounds == ended ? Math.max(age, ageMillis + millis) : 0;
            },
            _ -> {
              counting = false;
              ageMillis += millis;
            });
  }

  /** Whether the round that begins now is one. Those that fail leave room for others between. */
  boolean begin() {
    boolean due =
        ageMillis >= erasure.rewriteMillis() && env.loop().nowMillis() >= mayBeginAtMillis;
    if (due) {
      mayBeginAtMillis = env.loop().nowMillis() + 2 * erasure.stepMillis();
    }
    return due;
  }

  void onComplete() {
    rounds++;
    ageMillis = 0;
  }

  boolean areLate() {
    return ageMillis > erasure.rewriteMillis() + erasure.feedMillis();
  }
}
