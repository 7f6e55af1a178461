package org.nearwatch.router;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.routing.Boxes;

/**
 * One group's boxes in a router, and the rules by which they change.
 *
 * <p>The boxes cover the group's subscriptions as they were at the {@link #stamp}. Only a subscribe
 * or a widen makes a circle larger, so that is enough for any later post or remove, but for those
 * since. Each of them waits until a tick at or past it is routed, and then <em>widens</em> its
 * terms: it adds its circle to their boxes, which for a subscribe with no cap is everywhere. A
 * narrowing that is older than it is ignored for those terms. So no narrowing is ever needed for a
 * right answer, and a matcher sends only those that pay.
 */
final class Summary {
  /** The {@link #readThrough} of a group that has been split or merged. */
  static final long RETIRED = Long.MAX_VALUE;

  /** Its objects, and its entries in the router's other maps. */
  private static final long OWN_BYTES = 1024;

  /** An entry of a map from terms to positions that has just doubled. */
  private static final long NOTE_BYTES = 32;

  int slot;

  /** The position at which the boxes were true. For a tick before it they are from the future. */
  long stamp;

  /** See {@link SummaryTable#doubtUntil}. */
  long sourceExactAt;

  /** It knows of each of the group's subscribes and widens through here. */
  long readThrough;

  /** The number of the last tick that it read before it was told to {@link #rest}. */
  long restsAtTick;

  /** Where the group was split or merged, if the feed has been read that far. */
  long retiredAt = Long.MAX_VALUE;

  /** The groups that it was made from. Their boxes stand in until it has a summary of its own. */
  List<Summary> parents = List.of();

  /** The groups that were made from it. */
  final List<Integer> heirs = new ArrayList<>();

  private final BoxTable table;
  private final Phrases phrases;
  private final Screens screens;
  private final PendingTerms arrivals = new PendingTerms();
  private final Widenings widenedAt = new Widenings();

  /** For a term, the stamp of a box that came before the subscribes that it covers were read. */
  private final Int2LongOpenHashMap narrowedAhead = new Int2LongOpenHashMap(0);

  /** The position of the last record that widened anything. */
  private long widenedThrough;

  /** How many widenings were left when the old ones were last cleared out. */
  private int widenedAtKept;

  /** It reads no more of the feed while more keywords than this wait. */
  private int mostArrivals = Integer.MAX_VALUE;

  Summary(BoxTable table, Phrases phrases, Screens screens, int slot, long stamp) {
    this.screens = screens;
    this.table = table;
    this.phrases = phrases;
    this.slot = slot;
    this.stamp = stamp;
    readThrough = stamp;
  }

  /** The position from which a copy that is fed from these boxes is exact. */
  long exactAt() {
    return Math.max(stamp, sourceExactAt);
  }

  /** Takes note of a term of a subscribe or a widen. They come in the order of the feed. */
  void arrive(long position, int term, long box, byte @Nullable [] phrase) {
    if (narrowedAhead.isEmpty() || position > narrowedAhead.get(term)) {
      arrivals.add(position, term, box, phrase);
    } else {
      screens.drop(slot, term);
      learnPhrase(term, phrase);
    }
  }

  /** Whether it takes the tick that follows one of these positions. */
  boolean readsOnFrom(long previous, long start) {
    return (readThrough == previous || readThrough == start) && !isResting();
  }

  /** Stops reading the feed until half of the waiting keywords have gone. */
  void rest(long tick) {
    restsAtTick = tick;
    mostArrivals = arrivals.size() / 2;
  }

  boolean isResting() {
    return mostArrivals < Integer.MAX_VALUE;
  }

  long waitingBytes() {
    return arrivals.waitingBytes();
  }

  private byte @Nullable [] removeArrival() {
    if (arrivals.size() - 1 <= mostArrivals) {
      mostArrivals = Integer.MAX_VALUE;
    }
    return arrivals.removeFirst();
  }

  /** Whether a tick that ends here can be routed for the group, with no more widening. */
  boolean covers(long end) {
    return readThrough >= end
        && !arrivals.hasAnyThrough(end)
        && (parents.isEmpty() || parents.stream().allMatch(parent -> parent.covers(end)));
  }

  void widenThrough(long end) {
    widenOwnThrough(end);
    for (int i = 0; i < parents.size(); i++) {
      parents.get(i).widenThrough(end);
    }
  }

  private void widenOwnThrough(long end) {
    while (arrivals.hasAnyThrough(end)) {
      int term = arrivals.firstTerm();
      widenedThrough = arrivals.firstPosition();
      long box = arrivals.firstBox();
      boolean open = box == Box.EVERYWHERE;
      screens.beforeWidening(slot, term, widenedThrough);
      if (widenedAt.put(term, open ? widenedThrough : -widenedThrough) <= 0) {
        table.widen(slot, term, box);
      } else if (!open) {
        widenedAt.put(term, widenedThrough);
      }
      learnPhrase(term, removeArrival());
    }
  }

  /** Takes some boxes, each of which covers its term's subscriptions as of the stamp. */
  void narrow(long newStamp, Boxes boxes) {
    widenOwnThrough(newStamp);
    if (readThrough >= stamp && !narrowedAhead.isEmpty()) {
      narrowedAhead.clear();
      narrowedAhead.trim();
    }
    if (widenedThrough <= newStamp && !widenedAt.isEmpty()) {
      widenedAt.clear();
      widenedAt.trim(Widenings.KEPT_PLACES);
    } else if (widenedAt.size() > 2 * widenedAtKept + Widenings.KEPT_PLACES) {
      widenedAt.values().removeIf(position -> Math.abs(position) <= newStamp);
      widenedAtKept = widenedAt.size();
    }
    boxes.forEach(
        (term, box) -> {
          long widened = widenedAt.isEmpty() ? 0 : widenedAt.remove(term);
          if (Math.abs(widened) > newStamp) {
            widenedAt.put(term, widened);
            return;
          }
          table.put(slot, term, box);
          if (newStamp > readThrough) {
            narrowedAhead.put(term, newStamp);
          }
        });
    stamp = newStamp;
  }

  void release() {
    screens.dropSlot(slot);
    table.release(slot);
  }

  /** Changes to another slot, which holds a whole summary. */
  void replace(int newSlot, long newStamp) {
    release();
    slot = newSlot;
    parents = List.of();
    sourceExactAt = 0;
    widenedAt.values().removeIf(position -> Math.abs(position) <= newStamp);
    widenedAt.keySet().forEach((int term) -> table.put(slot, term, Box.EVERYWHERE));
    readThrough = Math.max(readThrough, newStamp);
    stamp = newStamp;
    while (arrivals.hasAnyThrough(stamp)) {
      int term = arrivals.firstTerm();
      learnPhrase(term, removeArrival());
    }
  }

  /** A phrase is known for as long as its term has a box. One without has been unsubscribed. */
  private void learnPhrase(int term, byte @Nullable [] phrase) {
    if (phrase != null && table.has(term)) {
      phrases.add(phrase);
    }
  }

  /** Its boxes, less any that subscribes since the stamp may have added. */
  int leastBoxesAtStamp() {
    return table.boxesOf(slot) - widenedAt.size();
  }

  boolean restsOn(Summary other) {
    return equals(other) || parents.stream().anyMatch(parent -> parent.restsOn(other));
  }

  /** What it remembers beside its boxes, in entries. */
  int notes() {
    return arrivals.size() + widenedAt.size() + narrowedAhead.size();
  }

  /** The heap that it holds beside its boxes, and what its waiting terms will add to the table. */
  long bytes() {
    return OWN_BYTES + arrivals.bytes() + widenedAt.bytes() + NOTE_BYTES * narrowedAhead.size();
  }

  /**
   * For a term, the position at which it was last widened, negated unless its box is known to be
   * everywhere. Only those after the stamp matter.
   */
  @SuppressWarnings("serial")
  private static final class Widenings extends Int2LongOpenHashMap {
    /** It does not shrink below this, or a bulk load would make it anew for each narrowing. */
    static final int KEPT_PLACES = 512;

    Widenings() {
      super(0);
    }

    long bytes() {
      return (long) (Integer.BYTES + Long.BYTES) * n;
    }

    @Override
    protected void rehash(int places) {
      if (places > n || places >= KEPT_PLACES) {
        super.rehash(places);
      }
    }
  }
}
