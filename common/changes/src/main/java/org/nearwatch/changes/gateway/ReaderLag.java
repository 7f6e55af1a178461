package org.nearwatch.changes.gateway;

import java.util.function.LongSupplier;

/**
 * How much of one stream's lag is its reader's doing, and so does not make the cluster unhealthy. A
 * reader may start far back, read slowly, or want its changes merged. After the first two the
 * stream must catch up, and is excused for as long as the pages for that keep coming.
 */
final class ReaderLag {
  private final LongSupplier feedEnd;
  private long through;
  private boolean catchesUp;
  private boolean nextRoundCatchesUp;

  ReaderLag(LongSupplier feedEnd) {
    this.feedEnd = feedEnd;
    readerIsBehind();
  }

  /** The stream is not late for lacking what was written up to here. */
  long through() {
    return through;
  }

  void readerIsBehind() {
    catchesUp = true;
    nextRoundCatchesUp = true;
    excuse(feedEnd.getAsLong());
  }

  void roundBegins() {
    catchesUp = nextRoundCatchesUp;
    nextRoundCatchesUp = false;
  }

  /** {@code farBehind} says that this round leaves the next one much to do. */
  void pageCame(boolean farBehind) {
    if (catchesUp) {
      nextRoundCatchesUp |= farBehind;
      excuse(feedEnd.getAsLong());
    }
  }

  void excuse(long position) {
    through = Math.max(through, position);
  }
}
