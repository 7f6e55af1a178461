package org.nearwatch.routing;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.WholeTick;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Picks;

/**
 * One or more ticks for copies that stand together. Their records come in one batch or several,
 * which the copies share, and each copy has its picks from each batch. Those are unpacked for one
 * copy at a time, so the memory does not grow with the copies. It is valid only during the
 * listener's call.
 */
public final class RouteStep {
  /** The router has found each post's terms, so this batch looks for no phrases. */
  private final RecordBatch batch = new RecordBatch(new Phrases());

  /** A tick message, where its items lie in the batch, and each copy's share of it. */
  private record Part(TickMessage message, int[] placed, int[] shares) {}

  private final List<Part> parts = new ArrayList<>();
  private WholeTick.@Nullable Slices slices;
  private int batches;
  private int records;
  private List<ClientRoute> routes = List.of();
  private long tick;
  private long position;
  private long leaptTo;
  private int checksum;
  private long run;
  private long wallMillis;

  RouteStep() {}

  void begin(List<ClientRoute> moving) {
    routes = moving;
    batch.clear();
    batches = 0;
    records = 0;
  }

  /** Takes the tick message that each of the routes awaits next, and moves them to its end. */
  void add(TickMessage tickMessage) {
    int[] placed = tickMessage.addRecordsTo(batch);
    batch.endTick(tickMessage.end);
    Engine.prepare(batch);
    int[] shares = new int[routes.size()];
    parts.add(new Part(tickMessage, placed, shares));
    WholeTick whole = tickMessage.whole;
    slices = whole == null ? null : whole.slices(batch, this::keywords);
    records = whole == null ? batch.size() : whole.tick().count();
    for (int copy = 0; copy < routes.size(); copy++) {
      ClientRoute route = routes.get(copy);
      int share = route.awaited.removeFirst().share();
      shares[copy] = share;
      leaptTo = tickMessage.start > route.position ? Math.max(leaptTo, tickMessage.end) : leaptTo;
      route.tick = tickMessage.tick;
      route.position = tickMessage.end;
      route.fedFrom(tickMessage.exactAt(share));
      route.checksum = tickMessage.checksumAfter;
    }
    tick = tickMessage.tick;
    position = tickMessage.end;
    checksum = tickMessage.checksumAfter;
    run = tickMessage.run;
    wallMillis = tickMessage.wallMillis;
  }

  /** How many further ticks have come for these copies, and wait for their next steps. */
  public int ticksWaiting() {
    int waiting = 0;
    for (ClientRoute.Awaited each : routes.getFirst().awaited) {
      if (each.ask().tickMessage == null) {
        break;
      }
      waiting++;
    }
    return waiting;
  }

  private Phrases keywords() {
    var keywords = new Phrases();
    routes.forEach(route -> route.engine.forEachKeyword(keywords::add));
    return keywords;
  }

  /** Lets go of the tick messages and the engines. */
  void end() {
    routes = List.of();
    parts.clear();
    slices = null;
    batch.clear();
  }

  /** Moves on to the first batch or the next, and returns whether there is one. */
  public boolean nextBatch() {
    return slices == null ? batches++ == 0 : slices.next();
  }

  /** The number of records in all its batches. */
  public int records() {
    return records;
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

  /** Puts a copy's picks from the present batch in place of those given, on any thread. */
  public Picks picks(int copy, Picks picks) {
    picks.clear();
    if (slices != null) {
      picks.addAll(batch, group(copy));
    }
    for (Part part : parts) {
      part.message().addPicksTo(picks, part.shares()[copy], part.placed());
    }
    return picks;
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

  /** Where the latest leap landed that this or an earlier step has crossed, or 0. */
  public long leaptTo() {
    return leaptTo;
  }

  /** The feed's running checksum at {@link #position}. */
  public int checksum() {
    return checksum;
  }

  /** The run that the last tick names. */
  public long run() {
    return run;
  }

  /** The log's time of day at the last tick, for figures only. */
  public long wallMillis() {
    return wallMillis;
  }
}
