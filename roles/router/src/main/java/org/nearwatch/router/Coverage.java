package org.nearwatch.router;

import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.nearwatch.routing.RouteProtocol.Reply;

/**
 * Brings a router to where it can serve every open copy. That takes the tick at which the copy
 * stands, a summary of its group, and the outline of the feed since that summary.
 */
final class Coverage {
  /** Copies that asked for ticks that the outline does not reach back to. */
  private record Replay(Session session, long position, int[] groups) {}

  /**
   * A look at a thousand groups takes a millisecond or two of cache misses, so a group that lacks
   * nothing has one at one review in this many. Only a matcher that lags needs them sooner.
   */
  private static final int QUIET_REVIEWS = 32;

  /** A lagging matcher's groups have a look as often as each router is sure to hear from it. */
  private static final int LAGGING_REVIEWS = 4;

  final Sources sources;
  private final SummaryTable table;
  private final Outline outline;
  private final List<Holder> unlocated = new ArrayList<>();
  private final List<Replay> replays = new ArrayList<>();

  /** The groups that may lack a source, a summary, or the outline since that summary. */
  private final IntSet unsettled = new IntLinkedOpenHashSet();

  /** Where passes have lately met holes in the feed. None begins there until this is cleared. */
  private final LongSet holes = new LongOpenHashSet();

  private int reviews;

  Coverage(SummaryTable table, Outline outline) {
    this.table = table;
    this.outline = outline;
    sources = new Sources(table, outline);
  }

  void open(Holder holder) {
    sources.add(holder);
    unsettled.add(holder.group);
    if (!locate(holder)) {
      unlocated.add(holder);
    }
  }

  void close(Holder holder) {
    unlocated.remove(holder);
    sources.remove(holder);
    unsettled.add(holder.group);
  }

  /** Tells the copies whose positions have become known which tick ends there. */
  void locateWaiting() {
    unlocated.removeIf(this::locate);
  }

  private boolean locate(Holder holder) {
    Outline.Stop stop = outline.at(holder.openedAt);
    if (stop == null) {
      return false;
    }
    holder.located = true;
    holder.tick = Math.max(holder.tick, stop.tick());
    holder.session.hasKeptUp = !holder.isReplaying();
    holder.session.send(
        Session.reply(Reply.LOCATED)
            .varint(holder.group)
            .varint(stop.position())
            .varint(stop.tick())
            .i32(stop.checksum()));
    sources.choose(holder.group);
    unsettled.add(holder.group);
    return true;
  }

  /** Whether the ask's tick can be routed for its groups now, or as soon as it exists. */
  boolean canServe(Session.Ask ask, long position) {
    if (ask.tick() > outline.newestTick()) {
      return outline.position() >= 0 && (unsettled.isEmpty() || covers(ask, outline.position()));
    }
    Outline.Stop stop = outline.endOf(ask.tick());
    if (stop == null && replays.stream().noneMatch(known -> known.position() <= position)) {
      replays.add(new Replay(ask.session(), position, ask.groups()));
    }
    return stop != null && covers(ask, stop.position());
  }

  boolean covers(Session.Ask ask, long end) {
    for (int group : ask.groups()) {
      if (table.readThrough(group) < end && ask.session().holds(group)) {
        return false;
      }
    }
    return true;
  }

  /** Sees to whatever is lacking, and returns whether every open group can be served. */
  boolean review(Collection<Session> sessions) {
    locateWaiting();
    sources.allowReplacement();
    long oldest = Long.MAX_VALUE;
    boolean complete = true;
    if (++reviews % QUIET_REVIEWS == 0) {
      unsettled.addAll(sources.groups());
      holes.clear();
    }
    if (reviews % LAGGING_REVIEWS == 0) {
      sessions.stream()
          .filter(session -> !sources.keepsUp(session.tick))
          .forEach(session -> unsettled.addAll(session.groups()));
    }
    unsettled.retainAll(sources.groups());
    for (IntIterator groups = unsettled.iterator(); groups.hasNext(); ) {
      int group = groups.nextInt();
      if (sources.holders(group).stream().allMatch(holder -> holder.session.isTurnedAway())) {
        groups.remove();
        continue;
      }
      boolean kept = sources.choose(group);
      if (table.restsAhead(group, foremostTick(group))) {
        continue;
      }
      long read = table.readThrough(group);
      oldest = read < 0 ? oldest : earlier(oldest, read);
      complete &= read >= outline.position();
      if (read >= outline.position() && kept) {
        groups.remove();
      }
    }
    for (Holder holder : unlocated) {
      oldest = earlier(oldest, holder.openedAt);
    }
    replays.removeIf(replay -> outline.at(replay.position()) != null);
    for (Replay replay : replays) {
      oldest = earlier(oldest, replay.position());
    }
    outline.passFrom(oldest);
    return complete;
  }

  private long earlier(long oldest, long needed) {
    return holes.contains(needed) ? oldest : Math.min(oldest, needed);
  }

  /** A summary that ends there still serves the copies before it, but one past it needs another. */
  void holeAfter(long position) {
    holes.add(position);
    replays.removeIf(replay -> replay.position() == position);
    Outline.Stop stop = outline.at(position);
    IntSet past = new IntOpenHashSet();
    for (int group : sources.groups()) {
      if (table.readThrough(group) == position
          && (stop == null || foremostTick(group) > stop.tick())) {
        past.add(group);
      }
    }
    table.forget(past::contains);
    unsettled.addAll(sources.groups());
  }

  private long foremostTick(int group) {
    long tick = 0;
    for (Holder holder : sources.holders(group)) {
      tick = Math.max(tick, holder.tick);
    }
    return tick;
  }

  /** Tells whoever may stand at a position that the log cannot go on from there. */
  void trimmed(long position) {
    for (int group : sources.groups()) {
      for (Holder holder : sources.holders(group)) {
        if (table.readThrough(group) == position
            || (!holder.located && holder.openedAt == position)) {
          refuse(holder.session, group, position);
        }
      }
    }
    for (Replay replay : replays) {
      for (int i = 0; replay.position() == position && i < replay.groups().length; i++) {
        refuse(replay.session(), replay.groups()[i], position);
      }
    }
    // A copy that has moved on since it was opened ignores the refusal, and may still be a source.
    unlocated.forEach(holder -> holder.located = holder.openedAt == position);
    unlocated.removeIf(holder -> holder.located);
    replays.removeIf(replay -> replay.position() == position);
    table.forget(group -> table.readThrough(group) == position);
    unsettled.addAll(sources.groups());
  }

  private static void refuse(Session session, int group, long position) {
    session.send(Session.reply(Reply.TRIMMED).varint(group).varint(position));
  }
}
