package org.nearwatch.router;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.record.Widen;
import org.nearwatch.engine.TermSample;
import org.nearwatch.routing.Boxes;

/**
 * The summary of each group, shared by all its copies. It has no I/O, and is confined to one
 * thread.
 *
 * <p>It must {@link #read} the outline of every tick, and can then {@link #route} any of them, in
 * any order and any number of times.
 *
 * <p>A summary may be from the future of the tick, and then withholds posts that enter a result and
 * leave it again before the summary's stamp. Each member of a result lies within its final radius,
 * so a copy that is fed from such a summary is exact again once it has reached that stamp. That
 * holds for removes too. Until then it must show its results to nobody; see {@link
 * RoutedTick#exactAt}.
 */
public final class SummaryTable {
  private final Phrases phrases = new Phrases(term -> this.table.has(term));
  private final BoxTable table = new BoxTable(phrases::remove);
  private final Int2ObjectLinkedOpenHashMap<Summary> byGroup = new Int2ObjectLinkedOpenHashMap<>();
  private final Set<Losses.Gap> gaps = new LinkedHashSet<>();
  private final Sleepers sleepers = new Sleepers();
  private final Screens screens;
  private final TickRouter router;

  public SummaryTable() {
    this(RouterHeap.OWN.mostPicks());
  }

  /** For a simulator: one table that stands for so many routers, which take the ticks in turn. */
  public static SummaryTable ofPool(int routers) {
    return new SummaryTable(RouterHeap.OWN.mostPicks(), (_, _) -> {}, routers);
  }

  /** A tick goes whole if it has more than {@code mostPicks} pairs of an item and a group. */
  SummaryTable(int mostPicks) {
    this(mostPicks, (_, _) -> {});
  }

  SummaryTable(int mostPicks, TickRouter.Laps laps) {
    this(mostPicks, laps, 1);
  }

  private SummaryTable(int mostPicks, TickRouter.Laps laps, int turns) {
    screens = new Screens(table, turns);
    router = new TickRouter(table, phrases, screens, byGroup, mostPicks, laps);
  }

  /** A summary that is still arriving. It must be installed or discarded. */
  public final class Draft {
    private final int slot = table.takeSlot();

    private Draft() {}

    public void add(Boxes boxes) {
      boxes.forEach((term, box) -> table.put(slot, term, box));
    }

    /** Names one of the group's phrases, after its box. */
    public void addPhrase(byte[] phrase) {
      if (table.has(Terms.of(phrase, 0, phrase.length))) {
        phrases.add(phrase);
      }
    }

    public void discard() {
      table.release(slot);
    }
  }

  /** Whether there is no room for another summary until the next sweep has ended. */
  public boolean isFull() {
    return table.isFull();
  }

  /** Says whether many summaries are coming, which are cheaper to take in together. */
  public void gather(boolean on) {
    table.gather(on, RouterHeap.OWN);
  }

  public Draft draft() {
    return new Draft();
  }

  /**
   * Makes a draft the group's summary.
   *
   * @param stamp the position of the copy that it describes; at least the group's {@link #stamp}
   */
  public void install(int group, long stamp, Draft draft) {
    Summary summary = byGroup.get(group);
    if (summary == null) {
      byGroup.put(group, new Summary(table, phrases, screens, draft.slot, stamp));
    } else {
      requireRising(summary, stamp);
      summary.replace(draft.slot, stamp);
    }
  }

  /** Takes narrowings that the copy behind the group's summary had at a later position. */
  public void narrow(int group, long stamp, Boxes boxes) {
    Summary summary = Objects.requireNonNull(byGroup.get(group), "the group has no summary");
    requireRising(summary, stamp);
    summary.narrow(stamp, boxes);
  }

  /**
   * Says that the boxes which were just taken came from a copy that is exact only at this position.
   * It may hold a post whose remove was withheld, and so have too small a reach, but none that is
   * smaller than the true one gets by then. So the boxes count as being from there.
   */
  public void doubtUntil(int group, long exactAt) {
    Summary summary = Objects.requireNonNull(byGroup.get(group), "the group has no summary");
    summary.sourceExactAt = Math.max(summary.sourceExactAt, exactAt);
  }

  private static void requireRising(Summary summary, long stamp) {
    if (stamp < summary.stamp) {
      throw new IllegalArgumentException("a stamp of " + stamp + " follows " + summary.stamp);
    }
  }

  /** Whether a leap that it has read passed over this position. Boxes from there are too narrow. */
  boolean isLost(long stamp) {
    return !gaps.isEmpty() && gaps.stream().anyMatch(gap -> gap.covers(stamp));
  }

  /** The position at which the group's boxes were true; 0 if it has none. */
  public long stamp(int group) {
    Summary summary = byGroup.get(group);
    return summary == null ? 0 : summary.stamp;
  }

  /** Whether the group has a summary, and does not just rest on its parents'. */
  boolean hasOwnSummary(int group) {
    Summary summary = byGroup.get(group);
    return summary != null && summary.parents.isEmpty();
  }

  /** Whether the group has an eighth more boxes than the terms that it had at its stamp. */
  boolean hasFarMoreBoxes(int group, int terms) {
    Summary summary = byGroup.get(group);
    return summary != null && summary.leastBoxesAtStamp() - (long) terms > terms / 8;
  }

  /** The position through which ticks can be routed for the group; -1 if it has no summary. */
  public long readThrough(int group) {
    Summary summary = byGroup.get(group);
    return summary == null ? -1 : summary.readThrough;
  }

  /**
   * Takes a tick, or its outline, for the groups that have read as far as {@code previous}.
   *
   * @param previous the end of the tick before; less than this one's start only after a leap
   */
  public void read(long previous, Tick tick) {
    long start = tick.startPosition();
    if (previous < start) {
      gaps.add(new Losses.Gap(previous, start));
      screens.clear();
      forget(group -> isLost(stamp(group)) || isLost(byGroup.get(group).exactAt()));
    }
    if (!tick.isPlan()) {
      tick.forEach(
          (position, data, at, length) -> {
            boolean widens = length > 0 && RecordKind.WIDEN.isAt(data, at);
            Summary summary =
                widens || (length > 0 && Records.bringsKeywords(data, at))
                    ? byGroup.get(Records.group(data, at))
                    : null;
            if (summary == null || !summary.readsOnFrom(previous, start)) {
              return;
            }
            if (widens) {
              readWiden(summary, position, Widen.read(data, at, length));
            } else {
              screens.read(position, tick.number(), data, at);
              readKeywords(summary, position, data, Revision.searchAt(data, at));
            }
          });
    }
    List<Step> steps = tick.isPlan() ? PlanChange.of(tick).steps() : List.of();
    for (var entry : Int2ObjectMaps.fastIterable(byGroup)) {
      Summary summary = entry.getValue();
      if (summary.readsOnFrom(previous, start)) {
        summary.readThrough = tick.endPosition();
      }
      // A summary may have been taken at the very tick that retires its group.
      if (summary.readThrough == tick.endPosition() && retires(steps, entry.getIntKey())) {
        summary.retiredAt = tick.endPosition();
        summary.readThrough = Summary.RETIRED;
      }
    }
    steps.forEach(step -> bequeath(step, tick.endPosition()));
  }

  /**
   * Bounds the keywords that wait for copies which are far behind. While they take more than {@code
   * mostBytes}, each summary that has just read this tick <em>rests</em> if it has more than its
   * share. No group can take another's share, so every copy can go on.
   */
  void restAfter(Tick tick, long mostBytes) {
    if (byGroup.values().stream().mapToLong(Summary::waitingBytes).sum() > mostBytes) {
      for (Summary summary : byGroup.values()) {
        if (summary.readsOnFrom(tick.endPosition(), tick.endPosition())
            && summary.waitingBytes() > mostBytes / byGroup.size()) {
          summary.rest(tick.number());
        }
      }
    }
  }

  /**
   * Whether the group's summary rests, and is still ahead of a copy at this tick. If the copy has
   * caught up with it through other routers, this ends the rest.
   */
  boolean restsAhead(int group, long tick) {
    Summary summary = byGroup.get(group);
    if (summary != null && summary.isResting() && tick >= summary.restsAtTick) {
      summary.widenThrough(summary.readThrough);
    }
    return summary != null && summary.isResting();
  }

  /** Whether any summary would read on from a position in this range. */
  boolean readsAnyOf(long from, long to) {
    return byGroup.values().stream()
        .anyMatch(each -> each.readThrough >= from && each.readThrough < to && !each.isResting());
  }

  private static boolean retires(List<Step> steps, int group) {
    return !steps.isEmpty() && steps.stream().anyMatch(step -> step.retires(group));
  }

  private static void readKeywords(Summary summary, long position, byte[] data, int at) {
    long box =
        Records.hasFacts(data, at)
            ? Box.ofCircle(
                Records.latE7(data, at), Records.lonE7(data, at), SubscribeFacts.of(data, at).cap())
            : Box.EVERYWHERE;
    readWords(summary, position, box, data, Records.wordsFrom(data, at), Records.wordsTo(data, at));
  }

  private static void readWords(
      Summary summary, long position, long box, byte[] data, int first, int last) {
    for (int from = first, to; from < last; from = to + 1) {
      to = Terms.fieldEnd(data, from, last);
      byte[] phrase = Phrases.isPhrase(data, from, to) ? Arrays.copyOfRange(data, from, to) : null;
      summary.arrive(position, Terms.of(data, from, to), box, phrase);
    }
  }

  /** A subscription's phrases are known while it is awake, since their terms have boxes. */
  private static void readWiden(Summary summary, long position, Widen widen) {
    for (Widen.Entry entry : widen.entries()) {
      long box = Box.ofCircle(entry.latE7(), entry.lonE7(), entry.rank());
      if (entry.wakes()) {
        readWords(summary, position, box, entry.words(), 0, entry.words().length);
        continue;
      }
      for (int term : entry.terms()) {
        summary.arrive(position, term, box, null);
      }
    }
  }

  /** An heir's subscriptions are its parents', so it is served from the moment of its birth. */
  private void bequeath(Step step, long position) {
    switch (step) {
      case Step.SplitGroup split ->
          bequeath(List.of(split.group()), split.into().groups(), position);
      case Step.MergeGroups merge ->
          bequeath(List.of(merge.low(), merge.high()), List.of(merge.merged()), position);
      default -> {}
    }
  }

  private void bequeath(List<Integer> parentGroups, List<Integer> heirs, long position) {
    List<Summary> parents = new ArrayList<>();
    for (int group : parentGroups) {
      Summary parent = byGroup.get(group);
      if (parent == null || parent.retiredAt != position) {
        return;
      }
      parents.add(parent);
    }
    for (int heir : heirs) {
      if (!byGroup.containsKey(heir) && !table.isFull()) {
        Summary summary = new Summary(table, phrases, screens, table.takeSlot(), position);
        summary.parents = parents;
        byGroup.put(heir, summary);
        parents.forEach(parent -> parent.heirs.add(heir));
      }
    }
  }

  /**
   * Routes a whole tick.
   *
   * @param wanted the groups that it is routed for, with their heirs. Any other is served only if
   *     that widens nothing: a group that is far behind must not open up to its future's screens
   */
  public RoutedTick route(Tick tick, IntCollection wanted) {
    wanted.forEach((int group) -> widen(group, tick.endPosition()));
    return router.route(tick, byGroup);
  }

  /** Routes a tick for some groups and their heirs, and no other. The fewer, the less it costs. */
  public RoutedTick routeOnly(Tick tick, IntCollection groups) {
    Int2ObjectMap<Summary> only = new Int2ObjectLinkedOpenHashMap<>();
    groups.forEach((int group) -> gather(group, tick.endPosition(), only));
    groups.forEach((int group) -> widen(group, tick.endPosition()));
    return router.route(tick, only);
  }

  private void gather(int group, long end, Int2ObjectMap<Summary> into) {
    Summary summary = byGroup.get(group);
    if (summary != null && into.put(group, summary) == null && summary.retiredAt < end) {
      summary.heirs.forEach(heir -> gather(heir, end, into));
    }
  }

  private void widen(int group, long end) {
    Summary summary = byGroup.get(group);
    if (summary != null && summary.retiredAt < end) {
      summary.heirs.forEach(heir -> widen(heir, end));
    } else if (summary != null) {
      summary.widenThrough(end);
    }
  }

  /** The groups that cannot be served through a position as they stand, without a widening. */
  IntList groupsShortOf(long end) {
    IntList groups = new IntArrayList();
    for (var entry : Int2ObjectMaps.fastIterable(byGroup)) {
      if (!entry.getValue().covers(end)) {
        groups.add(entry.getIntKey());
      }
    }
    return groups;
  }

  /** The groups that have a summary. */
  public IntList groups() {
    return new IntArrayList(byGroup.keySet());
  }

  int groupCount() {
    return byGroup.size();
  }

  /** Drops the summaries of some groups, and of any heir that still rests on them. */
  public void forget(IntPredicate test) {
    List<Summary> gone = groups().intStream().filter(test).mapToObj(byGroup::get).toList();
    if (gone.isEmpty()) {
      return;
    }
    for (int group : groups()) {
      if (gone.stream().anyMatch(byGroup.get(group)::restsOn)) {
        byGroup.remove(group).release();
      }
    }
  }

  /** Whether an heir that has no summary of its own rests on the group's. */
  public boolean isInherited(int group) {
    Summary summary = byGroup.get(group);
    return summary != null
        && summary.heirs.stream()
            .map(heir -> byGroup.get((int) heir))
            .anyMatch(heir -> heir != null && heir.parents.contains(summary));
  }

  /** Does a millisecond or so of freeing dropped boxes, and returns whether that sweep has more. */
  public boolean sweep() {
    return table.sweep();
  }

  void sweepAtOnce() {
    table.sweepAtOnce();
  }

  void noteSleepers(int group, @Nullable TermSample sample) {
    sleepers.put(group, sample);
  }

  /**
   * What it would grow by if all sleepers woke. A parent's count until its heirs have their own.
   */
  long sleepersBytes() {
    sleepers.keepOnly(
        group ->
            byGroup.containsKey(group)
                && (byGroup.get(group).heirs.isEmpty() || isInherited(group)));
    return sleepers.bytes(table::has);
  }

  /** How many pairs of a post's term and a group {@link Screens} has stopped. */
  long screened() {
    return screens.stopped();
  }

  public int terms() {
    return table.terms();
  }

  public long boxes() {
    return table.boxes();
  }

  public int phrases() {
    table.flush();
    return phrases.size();
  }

  /** The heap that it holds, and will once the subscribes that it has read have their boxes. */
  public long bytes() {
    return table.bytes()
        + phrases.bytes()
        + byGroup.values().stream().mapToLong(Summary::bytes).sum();
  }

  /** What the summaries remember beside their boxes, in entries. */
  public int notes() {
    return byGroup.values().stream().mapToInt(Summary::notes).sum();
  }
}
