package org.nearwatch.router;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.engine.TermSample;
import org.nearwatch.routing.Boxes;
import org.nearwatch.routing.RouteProtocol;
import org.nearwatch.routing.RouteProtocol.Reply;

/**
 * Keeps a router's summaries coming. For each group one copy is the <em>source</em>, which keeps
 * the summary narrow. A box is a fact about the group, whichever copy gives it, so any choice is
 * right, and a new source sends a whole summary only if the router lacks one.
 *
 * <p>Each choice has a number of its own, so that what a former source still had on its way is
 * known and ignored.
 */
final class Sources {
  /**
   * A router's news of a copy can be 11 ticks old, so one that is this near is as good as current.
   */
  private static final int CURRENT_TICKS = 16;

  /**
   * A source that trails a current copy by more is relieved, since its newcomers cost both copies
   * every post of their words. Less may be just one long step.
   */
  private static final int TRAILING_TICKS = CURRENT_TICKS + Tick.LONGEST_STRIDE;

  /**
   * A copy that lags itself must lead by that much more, up to five windows. Otherwise two busy
   * copies take turns, which cost overloaded matchers 11% of their time.
   */
  private static final int MOST_TRAILING_TICKS = 5 * RouteProtocol.WINDOW_TICKS;

  /**
   * Taking over costs a copy some milliseconds, so a source that keeps up stays for half a minute.
   */
  private static final int TENURE_TICKS = 1500;

  /**
   * A group is widened for a tick if a copy is within this many. Otherwise the kept tick lacks it,
   * and is routed again for all of that matcher's groups. Gateways refuse posts once a group is 10
   * s behind, so that is rare.
   */
  private static final int NEAR_TICKS = 1500;

  /**
   * The same for a copy that replays. A group is sent every post with a word of its newcomers up to
   * the furthest tick that is routed for it, so a wider pack would slow its own stragglers.
   */
  private static final int PACK_TICKS = 2 * RouteProtocol.WINDOW_TICKS;

  /** A summary that no copy has open is kept for so many sweeps, for an heir or a quick return. */
  private static final int IDLE_SWEEPS = 10;

  private static final class Source {
    final long id;
    final Holder holder;

    /** The newest tick when it was chosen. */
    final long chosenAt;

    /** Null once the router has the whole summary. */
    SummaryTable.@Nullable Draft draft;

    long stamp;

    /** It took over from another copy, and so may never free some of that one's boxes. */
    boolean tookOver;

    boolean hasSentSleepers;

    /** How many terms the group had at the stamp, if it has said. */
    int terms = Integer.MAX_VALUE;

    Source(long id, Holder holder, long chosenAt) {
      this.id = id;
      this.holder = holder;
      this.chosenAt = chosenAt;
    }
  }

  private static final class Copies {
    final List<Holder> holders = new ArrayList<>();
    @Nullable Source source;
  }

  private final SummaryTable table;
  private final Outline outline;
  private final Int2ObjectLinkedOpenHashMap<Copies> byGroup = new Int2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectOpenHashMap<Source> byId = new Long2ObjectOpenHashMap<>();
  private Int2IntOpenHashMap idleSweeps = new Int2IntOpenHashMap();

  private long lastId;
  private int awaited;

  /** It asks for no more summaries at once. This is low only after the heap was full. */
  private int mostAwaited = BoxTable.MAX_SLOTS;

  private long samples;

  /** The one source whose summary is on its way to replace another that is merely stale. */
  private @Nullable Source replacing;

  private long summariesAsked;
  private long summaries;
  private long narrowedBoxes;

  Sources(SummaryTable table, Outline outline) {
    this.outline = outline;
    this.table = table;
  }

  /** The groups that some copy has open. */
  IntSet groups() {
    return byGroup.keySet();
  }

  List<Holder> holders(int group) {
    Copies copies = byGroup.get(group);
    return copies == null ? List.of() : copies.holders;
  }

  boolean isSource(Session session, int group) {
    Copies copies = byGroup.get(group);
    return copies != null && copies.source != null && copies.source.holder.session.equals(session);
  }

  void add(Holder holder) {
    byGroup.computeIfAbsent(holder.group, _ -> new Copies()).holders.add(holder);
  }

  void remove(Holder holder) {
    Copies copies = byGroup.get(holder.group);
    copies.holders.remove(holder);
    if (copies.source != null && holder.equals(copies.source.holder)) {
      dismiss(copies);
    }
    if (copies.holders.isEmpty()) {
      byGroup.remove(holder.group);
    }
  }

  /** How many summaries it has asked for and not yet had. */
  int awaited() {
    return awaited;
  }

  /** Rises whenever a summary is asked for or arrives. */
  long progress() {
    return summariesAsked + summaries;
  }

  /** Lets the next stale summary be replaced, unless the last is still on its way. */
  void allowReplacement() {
    if (replacing != null && (replacing.draft == null || !byId.containsKey(replacing.id))) {
      replacing = null;
    }
  }

  /** Whether a copy at this tick is at or near the newest. */
  boolean keepsUp(long tick) {
    return tick + CURRENT_TICKS >= outline.newestTick();
  }

  /**
   * Gives the group the best source that it can have. A stale summary is still right, and a new one
   * costs the router as much as a tick, so those are replaced one at a time.
   *
   * @return whether the group's summary is whole, and kept narrow by the copy that should
   */
  boolean choose(int group) {
    Copies copies = byGroup.get(group);
    if (copies.source != null && copies.source.draft == null && !isInTable(copies.source)) {
      relieve(copies);
    }
    Source source = copies.source;
    Holder best = best(copies);
    if (best == null) {
      return false;
    }
    boolean stays = source != null && best.equals(source.holder);
    boolean littered =
        source != null && source.tookOver && table.hasFarMoreBoxes(group, source.terms);
    if (source != null && stays && !littered) {
      return source.draft == null;
    }
    boolean replaces = table.hasOwnSummary(group);
    // A stamp that is no position of this feed may be from a lost history, whose boxes must all go.
    if (replaces && !stays && outline.at(table.stamp(group)) != null) {
      Source next = appoint(copies, best, Reply.TAKE_OVER);
      next.stamp = table.stamp(group);
      next.tookOver = true;
      return true;
    }
    boolean stampIsAhead = !stays && table.stamp(group) > outline.position();
    if (!table.isFull()
        && awaited < mostAwaited
        && (!replaces || (!stampIsAhead && (replacing == null || replacing.equals(source))))) {
      Source next = appoint(copies, best, Reply.SUMMARIZE);
      next.draft = table.draft();
      awaited++;
      summariesAsked++;
      replacing = replaces ? next : replacing;
    }
    return false;
  }

  /**
   * The foremost copy relieves a source that trails. Routers may disagree about that, and then two
   * copies do the work, so in quiet times they all return to the one of the highest rank.
   */
  private @Nullable Holder best(Copies copies) {
    Holder foremost = null;
    Holder preferred = null;
    for (Holder holder : copies.holders) {
      if (holder.located && !holder.session.isTurnedAway()) {
        foremost = foremost == null || holder.tick > foremost.tick ? holder : foremost;
        boolean outranks = preferred == null || holder.rank > preferred.rank;
        preferred = outranks && keepsUp(holder.tick) ? holder : preferred;
      }
    }
    Source source = copies.source;
    if (source != null && (foremost == null || !trails(source, foremost))) {
      boolean served =
          source.draft == null && outline.newestTick() > source.chosenAt + TENURE_TICKS;
      boolean yields = served && preferred != null && preferred.rank > source.holder.rank;
      return yields ? preferred : source.holder;
    }
    return source == null && preferred != null ? preferred : foremost;
  }

  /** A copy whose window has shrunk asks for nothing for a while, but its stamps still move. */
  private boolean trails(Source source, Holder foremost) {
    long ownLag = Math.max(0, outline.newestTick() - foremost.tick);
    long least = foremost.tick - Math.min(TRAILING_TICKS + ownLag, MOST_TRAILING_TICKS);
    if (source.holder.tick >= least) {
      return false;
    }
    Outline.Stop stamped = outline.at(source.stamp);
    return stamped == null || stamped.tick() < least;
  }

  private Source appoint(Copies copies, Holder holder, Reply order) {
    relieve(copies);
    Source source = new Source(++lastId, holder, outline.newestTick());
    copies.source = source;
    byId.put(source.id, source);
    holder.session.send(
        Session.reply(order)
            .varint(holder.group)
            .varint(source.id)
            .varint(table.stamp(holder.group)));
    return source;
  }

  private void relieve(Copies copies) {
    if (copies.source != null) {
      Holder holder = copies.source.holder;
      holder.session.send(Session.reply(Reply.RELIEVED).varint(holder.group));
      dismiss(copies);
    }
  }

  /** Adds the groups that a tick must widen, but for those whose copies are all far behind it. */
  void addGroupsNear(Tick tick, IntList groups) {
    for (int group : table.groupsShortOf(tick.endPosition())) {
      List<Holder> holders = holders(group);
      boolean near = holders.isEmpty();
      for (int i = 0; i < holders.size(); i++) {
        Holder holder = holders.get(i);
        near |= holder.tick >= tick.number() - (holder.isReplaying() ? PACK_TICKS : NEAR_TICKS);
      }
      if (near) {
        groups.add(group);
      }
    }
  }

  /** The copies that replay, and need a tick now or soon. */
  List<Holder> packBefore(long tick) {
    List<Holder> pack = new ArrayList<>();
    for (Copies copies : byGroup.values()) {
      for (Holder holder : copies.holders) {
        if (holder.tick < tick && holder.tick >= tick - PACK_TICKS && holder.isReplaying()) {
          pack.add(holder);
        }
      }
    }
    return pack;
  }

  /** Whether the summary that it narrows is still there, and has not been dropped. */
  private boolean isInTable(Source source) {
    int group = source.holder.group;
    return table.readThrough(group) >= 0 && table.stamp(group) == source.stamp;
  }

  private void dismiss(Copies copies) {
    Source source = copies.source;
    if (source != null) {
      if (source.draft != null) {
        source.draft.discard();
        awaited--;
      }
      byId.remove(source.id);
      copies.source = null;
    }
  }

  /** The summary that a session is sending under this number, unless it has been relieved. */
  SummaryTable.@Nullable Draft draft(Session from, long id) {
    Source source = find(from, id);
    return source == null ? null : source.draft;
  }

  void complete(Session from, long id, long stamp, long exactAt) {
    Source source = find(from, id);
    if (source != null && isLost(stamp, exactAt)) {
      relieve(byGroup.get(source.holder.group));
    } else if (source != null && source.draft != null) {
      requireRising(source, stamp);
      table.install(source.holder.group, stamp, source.draft);
      table.doubtUntil(source.holder.group, exactAt);
      source.draft = null;
      awaited--;
      source.stamp = stamp;
      summaries++;
    }
  }

  void narrow(Session from, long id, long stamp, long exactAt, int terms, Boxes boxes) {
    Source source = find(from, id);
    if (source != null && source.draft == null && isInTable(source) && !isLost(stamp, exactAt)) {
      requireRising(source, stamp);
      table.narrow(source.holder.group, stamp, boxes);
      table.doubtUntil(source.holder.group, exactAt);
      source.stamp = stamp;
      source.terms = terms;
      if (!source.hasSentSleepers) {
        table.noteSleepers(source.holder.group, null);
      }
      narrowedBoxes += boxes.size();
    }
  }

  void noteSleepers(Session from, long id, TermSample sample) {
    Source source = find(from, id);
    if (source != null) {
      table.noteSleepers(source.holder.group, sample);
      source.hasSentSleepers = true;
      samples += sample.distinct();
    }
  }

  /** Rises by the number of terms that each sample of sleepers stands for. */
  long sampledTerms() {
    return samples;
  }

  private boolean isLost(long stamp, long exactAt) {
    return table.isLost(stamp) || table.isLost(exactAt);
  }

  private @Nullable Source find(Session from, long id) {
    Source source = byId.get(id);
    return source != null && source.holder.session.equals(from) ? source : null;
  }

  private void requireRising(Source source, long stamp) {
    if (stamp < table.stamp(source.holder.group)) {
      throw new MalformedException("the stamps of group " + source.holder.group + " go back");
    }
  }

  /** Drops the summaries that have been of no use for some sweeps. */
  void dropIdle() {
    Int2IntOpenHashMap idle = new Int2IntOpenHashMap();
    for (int group : table.groups()) {
      if (!byGroup.containsKey(group) && !table.isInherited(group)) {
        idle.put(group, idleSweeps.get(group) + 1);
      }
    }
    idleSweeps = idle;
    table.forget(group -> idle.get(group) > IDLE_SWEEPS);
  }

  /** Frees at once the summaries that no matcher needs, but for those that were turned away. */
  void dropUnserved() {
    for (Copies copies : byGroup.values()) {
      if (copies.source != null && copies.source.holder.session.isTurnedAway()) {
        relieve(copies);
      }
    }
    table.forget(
        group ->
            holders(group).stream().allMatch(holder -> holder.session.isTurnedAway())
                && !table.isInherited(group));
    table.sweepAtOnce();
  }

  /** Frees the summaries that are on their way, and asks for none until {@link #askForMore}. */
  void giveUpAwaited() {
    mostAwaited = 0;
    for (Copies copies : byGroup.values()) {
      if (copies.source != null && copies.source.draft != null) {
        relieve(copies);
      }
    }
    table.sweepAtOnce();
  }

  void askForMore() {
    mostAwaited = Math.clamp(2L * mostAwaited, 1, BoxTable.MAX_SLOTS);
  }

  void report(NodeStatus.Builder status) {
    status.figure("summaries_total", summaries).figure("narrowed_boxes_total", narrowedBoxes);
  }
}
