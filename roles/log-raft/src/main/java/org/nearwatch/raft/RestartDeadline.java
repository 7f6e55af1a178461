package org.nearwatch.raft;

import org.jspecify.annotations.Nullable;

/**
 * Times the steps between two runs of the server, which the {@link Watchdog} cannot see. A thread
 * that hangs in one cannot be replaced, since it may yet touch the folder. Meanwhile this node
 * keeps every other at the start gate. So the process ends. Confined to the loop.
 */
final class RestartDeadline {
  /** What the node waits for. */
  enum Stage {
    /** Ratis gives each of its parts a few seconds to end. */
    STOP("stopping its Raft server", 30_000),

    /** It may read gigabytes, and a limit that a slow disk could reach would end every start. */
    START("reading or preparing its Raft log", 15 * 60_000);

    private final String words;
    final long limitMillis;

    Stage(String words, long limitMillis) {
      this.words = words;
      this.limitMillis = limitMillis;
    }
  }

  /** Longer than a restart takes after a failed write. */
  private static final long TROUBLE_MILLIS = 5000;

  /** A longer gap between two looks was this node's own pause. */
  private static final long LONGEST_POLL_MILLIS = 1000;

  private final ConditionTimer waited = new ConditionTimer(LONGEST_POLL_MILLIS);
  private final ConditionTimer onSoundDisk = new ConditionTimer(LONGEST_POLL_MILLIS);
  private @Nullable Stage stage;

  /**
   * Takes a look, and throws if the step is past its limit. A new process could do no better on a
   * disk that hangs, so only the time on a sound one counts.
   */
  void note(@Nullable Stage present, boolean isDiskSound, long nowMillis) {
    stage = present;
    waited.note(present != null, nowMillis);
    onSoundDisk.note(present != null && isDiskSound, nowMillis);
    if (present != null && onSoundDisk.millis() >= present.limitMillis) {
      throw new IllegalStateException(
          "this node has been %s for %d s, though its disk works: start it again"
              .formatted(present.words, waited.millis() / 1000));
    }
  }

  void noteStepEnded(long nowMillis) {
    note(null, true, nowMillis);
  }

  @Nullable String trouble() {
    if (stage == null || waited.millis() < TROUBLE_MILLIS) {
      return null;
    }
    return ("it is still %s, and no other log node can start meanwhile. It exits if that takes %d s"
            + " on a disk that works")
        .formatted(stage.words, stage.limitMillis / 1000);
  }
}
