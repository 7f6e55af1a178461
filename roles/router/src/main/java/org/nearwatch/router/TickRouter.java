package org.nearwatch.router;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.StandIn;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.record.WholeTick;

/**
 * Takes one tick through the boxes, and sorts what passes by group. It reuses its scratch space.
 *
 * <p>A tick is bounded in bytes, but what passes is its terms times the groups. Where that is too
 * much to hold or to send, every group gets the {@link WholeTick} instead. So it does if the tick
 * removes a {@link StandIn}.
 */
final class TickRouter {
  private static final int CHANGE = -1;

  /**
   * A matcher takes about 130 bytes for each. A tick of 540,000 posts a second has half as many.
   */
  private static final int MOST_ITEMS = 200_000;

  /** The batch is emptied once it has so many terms. */
  private static final int BATCH_TERMS = 1 << 16;

  /** Hears of each record that has been worked on. */
  interface Laps {
    void lap(long position, int bytes);
  }

  private final Phrases phrases;
  private final Laps laps;
  private final int mostPicks;

  private final BoxTable table;
  private final Screens screens;
  private final Int2ObjectMap<Summary> summaries;
  private final RecordBatch batch;
  private final BoxScan scan;

  /** The slots of the groups that the tick is routed for. */
  private final BitSet chosen = new BitSet();

  /** For each probe that waits in the scan: its record, and its term's index in the batch. */
  private final int[] probedRecords = new int[BoxScan.PROBES];

  private final int[] probedTerms = new int[BoxScan.PROBES];
  private int probes;

  /** How many of the tick's records went before those of the batch. */
  private int recordsBefore;

  private int posts;
  private boolean overflowed;
  private boolean screening;

  /** As {@link RoutedTick} keeps them. */
  private final IntArrayList items = new IntArrayList();

  private final List<byte[]> loose = new ArrayList<>();
  private int looseBytes;

  /** The slots that each item passed, item after item, and where each item's end. */
  private int[] hits = new int[1024];

  private int hitCount;
  private final IntArrayList hitEnds = new IntArrayList();

  TickRouter(
      BoxTable table,
      Phrases phrases,
      Screens screens,
      Int2ObjectMap<Summary> summaries,
      int mostPicks,
      Laps laps) {
    this.laps = laps;
    this.phrases = phrases;
    this.mostPicks = mostPicks;
    this.table = table;
    this.screens = screens;
    this.summaries = summaries;
    batch = new RecordBatch(phrases);
    scan = new BoxScan(table);
  }

  /** Serves each of these groups whose summary covers the tick, and looks at no other's boxes. */
  RoutedTick route(Tick tick, Int2ObjectMap<Summary> groups) {
    chosen.clear();
    groups.values().forEach(this::choose);
    scan.choose(chosen);
    items.clear();
    loose.clear();
    looseBytes = 0;
    hitEnds.clear();
    hitCount = 0;
    recordsBefore = 0;
    posts = 0;
    overflowed = false;
    screening = screens.begin(tick);
    IntArrayList records = new IntArrayList(2 * tick.count());
    if (!tick.isPlan()) {
      tick.forEach(
          (position, data, at, length) -> {
            records.add(at);
            records.add(length);
            take(position, data, at, length);
            laps.lap(position, length);
          });
    }
    emptyBatch();
    if (!overflowed) {
      screens.end(hits);
      int[] picks = new int[hitCount];
      int[] slotEnds = sortBySlot(picks);
      if (hitCount + inheritedPicks(groups, slotEnds) <= mostPicks) {
        return new RoutedTick(
            tick,
            tick.isPlan() ? PlanChange.of(tick).steps() : List.of(),
            posts,
            records.elements(),
            items.toIntArray(),
            List.copyOf(loose),
            shares(groups, tick.endPosition(), summary -> share(summary, picks, slotEnds)));
      }
    }
    return new RoutedTick(
        WholeTick.of(tick, phrases),
        posts,
        shares(groups, tick.endPosition(), summary -> RoutedTick.Share.whole(summary.exactAt())));
  }

  private void take(long position, byte[] data, int at, int length) {
    posts += RecordKind.POST.isAt(data, at) ? 1 : 0;
    overflowed =
        overflowed
            || StandIn.isBlindRemove(data, at)
            || !batch.tryAdd(position, data, at, length, MOST_ITEMS);
    if (overflowed) {
      return;
    }
    if (Records.isPostOrRemove(data, at)) {
      routePost(batch.size() - 1);
    } else if (Records.hasGroup(data, at)) {
      routeChange(batch.size() - 1);
    }
    if (batch.firstTerm(batch.size()) >= BATCH_TERMS) {
      emptyBatch();
    }
  }

  private void emptyBatch() {
    runProbes();
    recordsBefore += batch.size();
    batch.clear();
  }

  private void choose(Summary summary) {
    chosen.set(summary.slot);
    for (int i = 0; i < summary.parents.size(); i++) {
      choose(summary.parents.get(i));
    }
  }

  private void routePost(int post) {
    int row = Box.row(batch.latE7(post));
    int column = Box.column(batch.lonE7(post));
    for (int t = batch.firstTerm(post); t < batch.firstTerm(post + 1) && !overflowed; t++) {
      probe(post, t, batch.term(t), row, column);
    }
  }

  /** A change keeps its turn among the items by a probe that finds nothing, since no term is 0. */
  private void routeChange(int record) {
    probe(record, CHANGE, 0, 0, 0);
  }

  private void probe(int record, int index, int term, int row, int column) {
    scan.add(term, row, column);
    probedRecords[probes] = record;
    probedTerms[probes] = index;
    if (++probes == BoxScan.PROBES) {
      runProbes();
    }
  }

  private void runProbes() {
    scan.run();
    for (int probe = 0, from = 0; probe < probes; from = scan.end(probe++)) {
      int t = probedTerms[probe];
      int found = scan.end(probe) - from;
      overflowed |= hitCount + found > mostPicks || hitEnds.size() == MOST_ITEMS;
      if (overflowed) {
        break;
      } else if (t == CHANGE) {
        addChange(probedRecords[probe]);
      } else if (found > 0) {
        makeRoom(found);
        System.arraycopy(scan.hits(), from, hits, hitCount, found);
        if (screening) {
          screens.screen(batch, probedRecords[probe], t, hits, hitCount, hitCount + found);
        }
        addTerm(probedRecords[probe], t, found);
      }
    }
    probes = 0;
  }

  private void addTerm(int record, int t, int found) {
    if (batch.isLoose(t)) {
      addItem(record, 0, ~loose.size(), found);
      loose.add(batch.termArray(record, t));
      looseBytes += WholeTick.bytesOfLoose(loose.getLast());
      overflowed |= looseBytes > WholeTick.MOST_LOOSE_BYTES;
    } else {
      addItem(record, batch.termFrom(t), batch.termTo(t), found);
    }
  }

  private void addChange(int record) {
    Summary summary = summaries.get(Records.group(batch.array(record), batch.offset(record)));
    if (summary != null && chosen.get(summary.slot)) {
      makeRoom(1);
      hits[hitCount] = summary.slot;
      addItem(record, 0, 0, 1);
    }
  }

  private void makeRoom(int more) {
    if (hitCount + more > hits.length) {
      hits = Arrays.copyOf(hits, Math.min(2 * (hitCount + more), mostPicks + more));
    }
  }

  private void addItem(int record, int from, int to, int found) {
    items.add(recordsBefore + record);
    items.add(from);
    items.add(to);
    hitCount += found;
    hitEnds.add(hitCount);
  }

  /** A counting sort. It fills {@code picks} with items, and returns where each slot's end. */
  private int[] sortBySlot(int[] picks) {
    int[] next = new int[table.slotLimit()];
    for (int i = 0; i < hitCount; i++) {
      if (hits[i] != Screens.STOPPED) {
        next[hits[i]]++;
      }
    }
    for (int slot = 0, start = 0; slot < next.length; slot++) {
      int count = next[slot];
      next[slot] = start;
      start += count;
    }
    int[] ends = hitEnds.elements();
    for (int item = 0, i = 0; item < hitEnds.size(); item++) {
      for (; i < ends[item]; i++) {
        if (hits[i] != Screens.STOPPED) {
          picks[next[hits[i]]++] = item;
        }
      }
    }
    return next;
  }

  /** The picks that the groups which rest on their parents will hold once more. */
  private static long inheritedPicks(Int2ObjectMap<Summary> groups, int[] slotEnds) {
    long count = 0;
    for (Summary summary : groups.values()) {
      count += summary.parents.isEmpty() ? 0 : picksWithParents(summary, slotEnds);
    }
    return count;
  }

  private static long picksWithParents(Summary summary, int[] slotEnds) {
    long count = (long) slotEnds[summary.slot] - firstPick(summary, slotEnds);
    for (Summary parent : summary.parents) {
      count += picksWithParents(parent, slotEnds);
    }
    return count;
  }

  private static int firstPick(Summary summary, int[] slotEnds) {
    return summary.slot == 0 ? 0 : slotEnds[summary.slot - 1];
  }

  private static Int2ObjectMap<RoutedTick.Share> shares(
      Int2ObjectMap<Summary> groups, long end, Function<Summary, RoutedTick.Share> share) {
    Int2ObjectMap<RoutedTick.Share> shares = new Int2ObjectOpenHashMap<>(groups.size());
    for (Int2ObjectMap.Entry<Summary> entry : Int2ObjectMaps.fastIterable(groups)) {
      Summary summary = entry.getValue();
      if (summary.retiredAt < end) {
        shares.put(entry.getIntKey(), RoutedTick.Share.NOTHING);
      } else if (summary.covers(end)) {
        shares.put(entry.getIntKey(), share.apply(summary));
      }
    }
    return shares;
  }

  /** A parent's stamp is never past its heir's birth, so only the heir's own counts. */
  private static RoutedTick.Share share(Summary summary, int[] picks, int[] slotEnds) {
    int from = firstPick(summary, slotEnds);
    int to = slotEnds[summary.slot];
    if (summary.parents.isEmpty()) {
      return new RoutedTick.Share(picks, from, to, summary.exactAt());
    }
    IntArrayList all = new IntArrayList(picks, from, to - from);
    for (Summary parent : summary.parents) {
      RoutedTick.Share share = share(parent, picks, slotEnds);
      all.addElements(all.size(), share.items(), share.from(), share.to() - share.from());
    }
    int[] merged = all.intStream().sorted().distinct().toArray();
    return new RoutedTick.Share(merged, 0, merged.length, summary.exactAt());
  }
}
