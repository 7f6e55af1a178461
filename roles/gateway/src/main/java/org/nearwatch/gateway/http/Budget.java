package org.nearwatch.gateway.http;

import java.util.concurrent.atomic.AtomicLong;

/** An amount that all connections share. Safe on any thread. */
final class Budget {
  private final long capacity;
  private final AtomicLong used = new AtomicLong();

  Budget(long capacity) {
    this.capacity = capacity;
  }

  /** Takes an amount if it fits. */
  boolean tryTake(long amount) {
    long before = used.getAndUpdate(now -> now + amount <= capacity ? now + amount : now);
    return before + amount <= capacity;
  }

  /** Takes an amount that is spent already, whether or not it fits. */
  void take(long amount) {
    used.addAndGet(amount);
  }

  void give(long amount) {
    used.addAndGet(-amount);
  }

  /** Over half is taken, so it is time to get some back. */
  boolean isShort() {
    return used.get() > capacity / 2;
  }

  boolean isOverdrawn() {
    return used.get() > capacity;
  }

  boolean isOverdrawnTwice() {
    return used.get() > 2 * capacity;
  }

  long used() {
    return used.get();
  }

  long capacity() {
    return capacity;
  }
}
