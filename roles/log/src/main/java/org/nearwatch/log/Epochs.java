package org.nearwatch.log;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.SourceId;

/**
 * The position of each source's last claim, for the sources that were claimed last. Any other
 * counts as claimed where the newest forgotten one was. So forgetting lets no write in, and a
 * source that is never claimed takes no room.
 */
final class Epochs {
  /** They take 3 MB of heap, and 0.7 MB of a checkpoint. It is one of the {@link Rules}. */
  static final int MOST_SOURCES = 1 << 15;

  /** Oldest first. */
  private final SequencedMap<SourceId, Long> claimed = new LinkedHashMap<>();

  private long forgotten;
  private long sum;

  /** It never falls. */
  long of(SourceId source) {
    return claimed.getOrDefault(source, forgotten);
  }

  void claim(SourceId source, long position) {
    Long former = claimed.putLast(source, position);
    sum += hash(source, position) - (former == null ? 0 : hash(source, former));
    if (claimed.size() > MOST_SOURCES) {
      var oldest = claimed.sequencedEntrySet().removeFirst();
      forgotten = oldest.getValue();
      sum -= hash(oldest.getKey(), forgotten);
    }
  }

  /** Equal on two nodes that have the same epochs. */
  long digest() {
    return sum + forgotten;
  }

  private static long hash(SourceId source, long epoch) {
    return Terms.mix(source.high() + 31 * (source.low() + 31 * epoch));
  }

  void write(WireWriter out) {
    out.varint(forgotten).varint(claimed.size());
    claimed.forEach((source, epoch) -> source.write(out).varint(epoch));
  }

  static Epochs read(WireReader in) {
    var epochs = new Epochs();
    epochs.forgotten = in.varlong();
    for (int left = in.varint(); left > 0; left--) {
      epochs.claim(SourceId.read(in), in.varlong());
    }
    return epochs;
  }
}
