package org.nearwatch.routing;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.nearwatch.engine.Engine;

/** One copy's way through the feed: where it stands, and what it has asked for. */
final class ClientRoute {
  static final long UNKNOWN = -1;

  /** One of an ask's shares. */
  record Awaited(Ask ask, int share) {}

  final int group;
  final Engine engine;

  /** The engine has applied the feed through here. */
  long position;

  /** The tick that ends there, once a router has said which that is. */
  long tick = UNKNOWN;

  /** The feed's checksum after that tick. */
  int checksum;

  /** Before this position its results may lack posts; see {@code SummaryTable}. */
  long exactAt;

  /** The stamps ahead of it of all summaries that it was fed from. A leap may pass over any. */
  private final NavigableSet<Long> stampsAhead = new TreeSet<>();

  /** Its next ticks, in order and with none left out. */
  final ArrayDeque<Awaited> awaited = new ArrayDeque<>();

  /** The routers that it narrows for, each with the number that it was given there. */
  final Map<RouterLink, Long> audience = new LinkedHashMap<>();

  /** Its engine's count of subscribes when it last sent a narrowing. */
  long arrivalsAtStamp;

  /** Its engine's {@link Engine#sleepingChanges} when all its routers last had a sample. */
  long sleepingChangesAtSample;

  boolean open = true;
  boolean caughtUp;

  /** Whether it had no {@link Window} of its own when ticks were last asked for. */
  boolean isReplaying;

  /** For how long the feed has been past it while it took no step. */
  long stalledMillis;

  ClientRoute(int group, long position, long exactAt, Engine engine) {
    this.group = group;
    this.position = position;
    fedFrom(exactAt);
    this.engine = engine;
  }

  /** It has come to its position by a summary with this stamp. */
  void fedFrom(long stamp) {
    exactAt = Math.max(exactAt, stamp);
    if (stamp > position) {
      stampsAhead.add(stamp);
    }
    while (!stampsAhead.isEmpty() && stampsAhead.first() <= position) {
      stampsAhead.pollFirst();
    }
  }

  /** False if a leap from its position to there passes over a summary that it was fed from. */
  boolean mayLeapTo(long start) {
    return stampsAhead.headSet(start).isEmpty();
  }

  long askedThrough() {
    return tick + awaited.size();
  }
}
