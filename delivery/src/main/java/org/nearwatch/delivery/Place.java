package org.nearwatch.delivery;

/** One watch's place at the {@link Turnstile}. */
final class Place {
  enum State {
    ASKED,

    /** The answer is here, and waits for the stream's turn. */
    ANSWERED,

    /** The answer is here, and waits for the reader to make room. */
    STALLED,
    GIVEN_BACK
  }

  final Turnstile.Lane lane;
  final Watch watch;
  State state = State.ASKED;

  /** The pass in which it was taken or, once it has stalled, in which it did. */
  long since;

  Place(Turnstile.Lane lane, Watch watch, long since) {
    this.lane = lane;
    this.watch = watch;
    this.since = since;
  }

  boolean hasAnswer() {
    return state == State.ANSWERED || state == State.STALLED;
  }
}
