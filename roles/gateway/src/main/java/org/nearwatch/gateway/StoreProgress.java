package org.nearwatch.gateway;

import org.nearwatch.storage.StoreClient;

/**
 * Learns how far every shard of the store has come, by asking them all to answer at the feed's end.
 * The roster says so too, but too late to pace writes by.
 */
final class StoreProgress implements StoreClient.Reply<Long> {
  private final StoreClient store;
  private long position;
  private long asked;
  private boolean asking;
  private boolean isDown;

  StoreProgress(StoreClient store) {
    this.store = store;
  }

  /** While it does not {@code matter}, the shards are taken to keep up, and are spared the asks. */
  void review(long feedEnd, boolean matter) {
    if (!asking && !matter) {
      position = Long.MAX_VALUE;
      asked = feedEnd;
    } else if (!asking && feedEnd > asked) {
      position = isDown ? position : asked;
      asked = feedEnd;
      asking = true;
      store.reach(feedEnd, this);
    }
  }

  long position() {
    return position;
  }

  @Override
  public void onAnswer(Long answer, long reached) {
    position = reached;
    asked = reached;
    isDown = false;
    asking = false;
  }

  /** Posts go on without a shard that is down. */
  @Override
  public void onUnavailable(int shard) {
    position = Long.MAX_VALUE;
    isDown = true;
    asking = false;
  }
}
