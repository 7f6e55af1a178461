package org.nearwatch.routing;

import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Picks;

/**
 * One or more ticks for copies that stand together: a batch of records that they share, and each
 * one's picks from it. It is valid only during the listener's call.
 */
public final class RouteStep {
  /** The router has found each post's terms, so this batch looks for no phrases. */
  private final RecordBatch batch = new RecordBatch(new Phrases());

  private final List<Picks> picks = new ArrayList<>();
  private List<ClientRoute> routes = List.of();
  private long tick;
  private long position;
  private int checksum;
  private long wallMillis;

  RouteStep() {}

  void begin(List<ClientRoute> moving) {
    routes = moving;
    batch.clear();
    for (int copy = 0; copy < moving.size(); copy++) {
      if (copy == picks.size()) {
        picks.add(new Picks());
      }
      picks.get(copy).clear();
    }
  }

  /** Takes the tick message that each of the routes awaits next, and moves them to its end. */
  void add(TickMessage tickMessage) {
    int[] placed = tickMessage.addRecordsTo(batch);
    Engine.prepare(batch);
    for (int copy = 0; copy < routes.size(); copy++) {
      ClientRoute route = routes.get(copy);
      int share = route.awaited.removeFirst().share();
      tickMessage.addPicksTo(picks.get(copy), share, placed);
      route.exactAt = Math.max(route.exactAt, tickMessage.exactAt(share));
      route.tick = tickMessage.tick;
      route.position = tickMessage.end;
      route.checksum = tickMessage.checksumAfter;
    }
    tick = tickMessage.tick;
    position = tickMessage.end;
    checksum = tickMessage.checksumAfter;
    wallMillis = tickMessage.wallMillis;
  }

  /** Lets go of the tick messages and the engines. */
  void end() {
    routes = List.of();
    batch.clear();
  }

  public RecordBatch batch() {
    return batch;
  }

  /** How many copies move, counting those that picked nothing. */
  public int copies() {
    return routes.size();
  }

  public int group(int copy) {
    return routes.get(copy).group;
  }

  public Picks picks(int copy) {
    return picks.get(copy);
  }

  /**
   * The position from which the copy's results are exact. If that is past this step's, the copy
   * must not be served, checkpointed or copied until it has got there. It is never past a
   * retirement.
   */
  public long exactAt(int copy) {
    return routes.get(copy).exactAt;
  }

  /** The number of the last tick. */
  public long tick() {
    return tick;
  }

  /** The end of the last tick, where all these copies stand afterwards. */
  public long position() {
    return position;
  }

  /** The feed's running checksum at {@link #position}. */
  public int checksum() {
    return checksum;
  }

  /** The log's time of day at the last tick, for figures only. */
  public long wallMillis() {
    return wallMillis;
  }
}
