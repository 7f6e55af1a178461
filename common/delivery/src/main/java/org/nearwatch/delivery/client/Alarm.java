package org.nearwatch.delivery.client;

/**
 * Runs a task at the earliest time that was set since it was last cleared. Clearing it and setting
 * it for later cost nothing, as a stream does at every turn: it looks again when the old time
 * comes.
 */
final class Alarm implements Runnable {
  private static final long NEVER = Long.MAX_VALUE;

  private final Scheduler scheduler;
  private final Runnable task;
  private long wantedMillis = NEVER;
  private long armedMillis = NEVER;

  Alarm(Scheduler scheduler, Runnable task) {
    this.scheduler = scheduler;
    this.task = task;
  }

  boolean isSet() {
    return wantedMillis != NEVER;
  }

  void set(long millis) {
    wantedMillis = Math.min(wantedMillis, Scheduler.onGrid(millis));
    arm();
  }

  void clear() {
    wantedMillis = NEVER;
  }

  @Override
  public void run() {
    long now = scheduler.nowMillis();
    armedMillis = armedMillis <= now ? NEVER : armedMillis;
    if (wantedMillis <= now) {
      clear();
      task.run();
    } else {
      arm();
    }
  }

  private void arm() {
    if (wantedMillis < armedMillis) {
      armedMillis = wantedMillis;
      scheduler.at(armedMillis, this);
    }
  }
}
