package org.nearwatch.gateway.share;

import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.feed.Write;

/**
 * What a write may cost the busiest node, to judge by its size. That holds for a small cluster and
 * popular words. A caller's {@link Account#price} corrects it.
 */
final class Estimate {
  static final double WRITE_MILLIS = 0.001;
  private static final double WORD_BYTE_MILLIS = 0.000_25;
  private static final double BYTE_MILLIS = 0.000_004;

  private Estimate() {}

  static int wordBytes(Write write) {
    byte[] record = write.subject();
    int at = Revision.searchAt(record, 0);
    RecordKind kind = RecordKind.of(record, at);
    return kind == RecordKind.POST || kind == RecordKind.SUBSCRIBE
        ? Records.wordsTo(record, at) - Records.wordsFrom(record, at)
        : 0;
  }

  static double millis(Write write) {
    return WRITE_MILLIS
        + WORD_BYTE_MILLIS * wordBytes(write)
        + BYTE_MILLIS * write.subject().length;
  }
}
