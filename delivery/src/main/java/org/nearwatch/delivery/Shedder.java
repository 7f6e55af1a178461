package org.nearwatch.delivery;

/**
 * Frees one stream's unsent results while the gateway is short of memory.
 *
 * <p>Behind a lasting lag the other groups' results pile up, and the stream <em>leaps</em>: it
 * sends them all, which frees them and asks no matcher for anything. While memory allows, it does
 * not leap again until the lagging copy has come that far, so that copy's results are still shown.
 * What cannot be sent at all is dropped, and asked for again later: the stream <em>parks</em>.
 */
final class Shedder {
  private static final int STALLED_MILLIS = 1000;
  private static final int LEAP_MILLIS = 250;

  private final Backlog backlog;
  private final Batcher batcher;
  private final Starter starter;
  private final EventSink sink;
  private final Directory directory;
  private final ClientTally tally;
  private long leapMillis;

  Shedder(
      Backlog backlog,
      Batcher batcher,
      Starter starter,
      EventSink sink,
      Directory directory,
      ClientTally tally,
      long nowMillis) {
    this.backlog = backlog;
    this.batcher = batcher;
    this.starter = starter;
    this.sink = sink;
    this.directory = directory;
    this.tally = tally;
    leapMillis = nowMillis;
  }

  /**
   * Leaps or parks if that would help. Says whether it parked for a stalled reader.
   *
   * @param stuckMillis how long the reader has had results waiting without finishing a batch
   */
  boolean makeRoom(long stuckMillis, long nowMillis) {
    if (sink.isWritable()) {
      if (nowMillis >= leapMillis) {
        leapMillis = nowMillis + LEAP_MILLIS;
        leaveLaggard();
      }
      return false;
    }
    if (stuckMillis > STALLED_MILLIS) {
      park();
    }
    return stuckMillis > STALLED_MILLIS;
  }

  /**
   * First results have lost their places to a stalled reader. The turnstile no longer bounds them,
   * and a second's worth of them could fill the heap.
   */
  void stranded() {
    if (tally.isOutOfMemory()) {
      park();
    }
  }

  private void leaveLaggard() {
    long limit = batcher.limit();
    boolean lags = limit < directory.expected();
    boolean overtaken = limit < batcher.leaptTo();
    if (lags && overtaken && tally.isOutOfMemory() && backlog.earliest() < batcher.leaptTo()) {
      park();
      starter.awaitsRoom = true;
    } else {
      batcher.setLeaping(lags && (!overtaken || tally.isVeryShortOfMemory()));
    }
  }

  /** Drops all that is unsent. Those watches start again when the reader has room. */
  private void park() {
    tally.parkings++;
    batcher.dropProgress();
    backlog.clear(
        watch -> {
          starter.started(watch);
          watch.rewind();
          starter.retry(watch);
        });
    starter.narrow();
  }
}
