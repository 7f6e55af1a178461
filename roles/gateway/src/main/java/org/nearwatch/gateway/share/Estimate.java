package org.nearwatch.gateway.share;

import org.nearwatch.core.record.Records;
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

  private static boolean isRemoval(Write write) {
    byte kind = Records.kind(write.subject(), 0);
    return kind != Records.POST && kind != Records.SUBSCRIBE;
  }

  static int wordBytes(Write write) {
    byte[] record = write.subject();
    return isRemoval(write) ? 0 : Records.wordsTo(record, 0) - Records.wordsFrom(record, 0);
  }

  static double millis(Write write) {
    return WRITE_MILLIS
        + WORD_BYTE_MILLIS * wordBytes(write)
        + BYTE_MILLIS * write.subject().length;
  }
}
