package org.nearwatch.sim;

import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.record.Terms;
import org.nearwatch.testkit.SimWorld;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The history of a run: a digest of all of it, counts of what happened, and a log for replays. */
final class Trace {
  private static final Logger LOG = LoggerFactory.getLogger(Trace.class);

  private final SimWorld world;
  private final SortedMap<String, Long> counts = new TreeMap<>();

  /** The stream with events that wait for a flush. A gateway renders them all in one buffer. */
  @Nullable CheckedStream unflushed;

  private long digest;
  private @Nullable Address lastNode;

  Trace(SimWorld world) {
    this.world = world;
    world.beforeEachTask(this::starts);
  }

  /** The nodes' own log lines carry the thread's name, so that is made to say when and where. */
  private void starts(Address node) {
    lastNode = node;
    absorb(world.nowNanos() + node.hashCode());
    if (LOG.isInfoEnabled()) {
      Thread.currentThread().setName(world.nowMillis() + " " + node.host());
    }
  }

  void absorb(long value) {
    digest = Terms.mix(digest + value);
  }

  void count(String kind) {
    counts.merge(kind, 1L, Long::sum);
  }

  /** Counts an event that is rare enough to be logged too. */
  void note(String kind, Object detail) {
    count(kind);
    if (LOG.isInfoEnabled()) {
      Thread.currentThread().setName(world.nowMillis() + " world");
      LOG.info("{}: {}", kind, detail);
    }
  }

  long nowMillis() {
    return world.nowMillis();
  }

  long digest() {
    return digest;
  }

  SortedMap<String, Long> counts() {
    return counts;
  }

  String whereabouts() {
    return "at " + world.nowMillis() + " ms, last on " + lastNode;
  }
}
