package org.nearwatch.delivery.client;

import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.delivery.WarmedMap;

/** A gateway's read or watch of one subscription. It follows its group from copy to copy. */
abstract class Interest implements WarmedMap.Value {
  final SubscriptionKey key;
  @Nullable Source source;

  /** Its place in the source's list. */
  int slot;

  /** The copy that has the request, and the request's name on the link to it. */
  @Nullable RemoteCopy asked;

  long id;

  /**
   * Where it was given up or leapt over, or 0. The group that took the lost one's place never had
   * it, and so says that it is gone.
   */
  long lostAt;

  Interest(SubscriptionKey key) {
    this.key = key;
  }

  @Override
  public long touch() {
    return id;
  }

  /** Sends the request to a copy. */
  abstract void ask(RemoteCopy copy);

  /** The copy that was asked will say no more. It had sent every change up to there. */
  abstract void interrupted(long sentThrough);

  /**
   * A result has come.
   *
   * @param subscribe the subscribe record, in the answer to a read
   */
  abstract void result(Cut cut, byte @Nullable [] subscribe, Whole version);

  /** The last result has gained posts. */
  void gained(Cut cut, Gain gain) {
    throw new MalformedException("only a watch can gain posts");
  }

  abstract void gone(Cut cut);

  /** It is gone, since its time had come. */
  void expired(Cut cut) {
    ended(cut, 0);
  }

  /** The log lost its subscribe, and gave the position to another. */
  final void displaced(Cut cut) {
    ended(cut, key.position());
  }

  /** Its group knows better than the plan where it was given up, or with 0 that it never was. */
  final void ended(Cut cut, long givenUpAt) {
    lostAt = givenUpAt;
    gone(cut);
  }

  /** The matcher has no room for the request. */
  abstract void refused(String reason);

  /** The result has not changed since it was known. */
  void same(Cut cut) {
    throw new MalformedException("only a watch can be unchanged");
  }

  /** The result has changed or is short, and will follow. */
  abstract void held(Cut cut);

  void joined(Source joined) {}

  void left(Source left) {}

  /** Takes the request back from the copy that has it, if any. */
  final void recall() {
    if (asked != null) {
      asked.link.forget(this);
      interrupted(asked.front.sentThrough);
      asked = null;
    }
  }

  /** Withdraws the request, if there is one. */
  final void detach() {
    if (source != null) {
      source.remove(this);
    }
  }
}
