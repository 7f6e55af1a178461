package org.nearwatch.log;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.SourceClaim;
import org.nearwatch.feed.SourceId;

/**
 * The position of each source's last claim, for the sources that were claimed last. Any other
 * counts as claimed where the newest forgotten one was. So forgetting lets no write in, and a
 * source that is never claimed takes no room.
 */
final class Epochs {
  /** Each takes some 100 bytes of heap, and 40 of a checkpoint. It is one of the {@link Rules}. */
  static final int MOST_SOURCES = 1 << 15;

  /** {@code began} is when the claimant's job did, by {@link #clock}. */
  private record Held(long epoch, long began, long beganBy) {}

  /** Oldest first. */
  private final SequencedMap<SourceId, Held> claimed = new LinkedHashMap<>();

  private Held forgotten = new Held(0, 0, 0);
  private long leaptAt;

  /** Milliseconds. It starts so late that 0 is before any job. */
  private long clock = SourceClaim.MOST_AGE_MILLIS + 1;

  private long sum;

  /** It never falls. */
  long of(SourceId source) {
    return claimed.getOrDefault(source, forgotten).epoch();
  }

  /** No job that has claimed the source began less long ago. */
  long ageOf(SourceId source) {
    long began = Math.max(claimed.getOrDefault(source, forgotten).began(), leaptAt);
    return Math.min(clock - began, SourceClaim.MOST_AGE_MILLIS);
  }

  /** The time of day that the source's last claim named, or 0. The log only keeps it. */
  long beganBy(SourceId source) {
    return claimed.getOrDefault(source, forgotten).beganBy();
  }

  /** It must be no more than has passed, or an older job could pass for the newest. */
  void pass(long millis) {
    clock += Math.max(0, millis);
  }

  /** A leap may have lost the claim of a job that had just begun. */
  void leap() {
    leaptAt = clock;
  }

  void claim(SourceClaim claim, long position) {
    long newest = claimed.getOrDefault(claim.source(), forgotten).began();
    long began = Math.max(newest, clock - claim.ageMillis());
    hold(claim.source(), new Held(position, began, claim.beganByMillis()));
  }

  private void hold(SourceId source, Held held) {
    Held former = claimed.putLast(source, held);
    sum += hash(source, held) - (former == null ? 0 : hash(source, former));
    if (claimed.size() > MOST_SOURCES) {
      var oldest = claimed.sequencedEntrySet().removeFirst();
      Held last = oldest.getValue();
      forgotten = new Held(last.epoch(), Math.max(forgotten.began(), last.began()), 0);
      sum -= hash(oldest.getKey(), last);
    }
  }

  /** Equal on two nodes that have the same epochs. */
  long digest() {
    return sum + Terms.mix(forgotten.epoch() + 31 * (forgotten.began() + 31 * leaptAt)) + clock;
  }

  private static long hash(SourceId source, Held held) {
    long times = held.began() + 31 * held.beganBy();
    return Terms.mix(source.high() + 31 * (source.low() + 31 * (held.epoch() + 31 * times)));
  }

  void write(WireWriter out) {
    out.varint(clock).varint(leaptAt).varint(forgotten.epoch()).varint(forgotten.began());
    out.varint(claimed.size());
    claimed.forEach(
        (source, held) ->
            source.write(out).varint(held.epoch()).varint(held.began()).varint(held.beganBy()));
  }

  static Epochs read(WireReader in) {
    var epochs = new Epochs();
    epochs.clock = in.varlong();
    epochs.leaptAt = in.varlong();
    epochs.forgotten = new Held(in.varlong(), in.varlong(), 0);
    for (int left = in.varint(); left > 0; left--) {
      epochs.hold(SourceId.read(in), new Held(in.varlong(), in.varlong(), in.varlong()));
    }
    return epochs;
  }
}
