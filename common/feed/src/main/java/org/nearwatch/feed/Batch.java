package org.nearwatch.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.feed.Outcome.Status;
import org.nearwatch.feed.WriteProtocol.Verdict;

/** The writes of one call to a {@link FeedWriter}, and their outcomes so far. */
final class Batch {
  /** The groups that take no new subscribe, and what one that falls into them is told. */
  record Closed(List<Integer> groups, Status status, String reason) {}

  private static final Verdict[] VERDICTS = Verdict.values();

  final List<Write> writes;
  final @Nullable String refusal;
  final Closed closed;
  final long begunMillis;
  final List<Outcome> outcomes;
  final Consumer<Batch> done;
  final long bytes;
  long end;

  /** See {@link FeedWriter#floor}. */
  long floor;

  Batch(
      List<Write> writes,
      @Nullable String refusal,
      Closed closed,
      long begunMillis,
      Consumer<Batch> done) {
    this.begunMillis = begunMillis;
    this.refusal = refusal;
    this.closed = closed;
    this.writes = writes;
    this.done = done;
    outcomes = new ArrayList<>(writes.size());
    bytes = bytesOf(writes);
  }

  static long bytesOf(List<Write> writes) {
    return writes.stream().mapToLong(Batch::bytesOf).sum();
  }

  /** Whether it is a barrier or a plan record, which must get through any overload. */
  boolean needsNoCredit() {
    return writes.isEmpty() || RecordKind.PLAN.isAt(writes.getFirst().record(), 0);
  }

  static int bytesOf(Write write) {
    return Fingerprint.BYTES + 3 + write.record().length;
  }

  static boolean isSubscribe(Write write) {
    return RecordKind.SUBSCRIBE.isAt(write.record(), 0);
  }

  /** {@code seen} is how far the feed was known to go before the request was first sent. */
  Outcome readOutcome(WireReader in, Write write, boolean resent, long seen) {
    Verdict verdict = in.oneOf(VERDICTS);
    Status status =
        switch (verdict) {
          case STORED -> Status.STORED;
          case SAME_ATTEMPT -> resent || !write.isKeyed() ? Status.STORED : Status.DUPLICATE;
          case DUPLICATE -> Status.DUPLICATE;
          case CONFLICT -> Status.CONFLICT;
          case REJECTED -> Status.REJECTED;
          case REFUSED -> Status.REFUSED;
          case PASSED_OVER -> Status.UNKNOWN;
          case STALE -> Status.STALE;
          case FENCED -> Status.FENCED;
          case EXPIRED -> Status.EXPIRED;
          case OUTDATED -> Status.OUTDATED;
        };
    long at = in.varlong();
    SubscriptionKey key = verdict.isInFeed() && isSubscribe(write) ? readKey(in, write, at) : null;
    RecordKind kind = RecordKind.of(write.record(), 0);
    Edit.Effect effect =
        (verdict.isInFeed() && kind == RecordKind.EDIT)
            ? new Edit.Effect(in.bool(), in.varlong())
            : null;
    if (verdict == Verdict.FENCED && kind == RecordKind.CLAIM) {
      return new Outcome(status, at, null).withNewestJob(in.varlong(), in.varlong());
    }
    boolean isPlan = kind == RecordKind.PLAN;
    WriteFence fence = write.fence();
    boolean isEarly = status == Status.FENCED && fence != null && fence.position() > at;
    if (resent
        && (status == Status.CONFLICT || (status == Status.REJECTED && !isPlan) || isEarly)) {
      // Another sending may be on its way still, and would be stored if the key expired, the plan
      // changed or the feed reached the fence first.
      return new Outcome(Status.UNKNOWN, 0, null);
    }
    if (resent && verdict == Verdict.SAME_ATTEMPT && write.isKeyed() && at <= seen) {
      // A retry has its first try's attempt bits by chance, or the log has lost writes. It is no
      // proof of either, so it is neither confirmed nor held against the log.
      return new Outcome(Status.UNKNOWN, 0, null);
    }
    if (status == Status.REFUSED && refusal != null) {
      return new Outcome(status, 0, null, refusal);
    }
    if (status == Status.REJECTED && isSubscribe(write) && !closed.groups().isEmpty()) {
      return new Outcome(closed.status(), 0, null, closed.reason());
    }
    if (effect != null && !write.isKeyed() && Edit.wasWithheld(write.record(), effect)) {
      return new Outcome(Status.WITHHELD, at, null);
    }
    return new Outcome(status, at, key, "", effect);
  }

  /** Why the rest must not be sent after the last so many outcomes, or null if it may. */
  @Nullable Status stopAmong(int newest) {
    for (int i = outcomes.size() - newest; i < outcomes.size(); i++) {
      Status status = outcomes.get(i).status();
      if (status == Status.UNKNOWN
          || status == Status.OUTDATED
          || (status == Status.STALE && Edit.leads(writes.get(i).record(), 0))) {
        return status;
      }
    }
    return null;
  }

  private static SubscriptionKey readKey(WireReader in, Write write, long at) {
    byte[] record = write.record();
    int latE7 = Records.latE7(record, 0);
    int lonE7 = Records.lonE7(record, 0);
    return new SubscriptionKey(at, latE7, lonE7, in.i32(), in.u16());
  }
}
