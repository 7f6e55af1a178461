package org.nearwatch.router;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import org.nearwatch.core.geo.Box;

/**
 * For each term, the box that each <em>slot</em> has for it. A slot is a small number that stands
 * for one summary. A term's <em>entry</em> is a {@link BoxList} if few slots have it, and a {@link
 * BoxRoll} if many do. A term that no slot has takes no memory.
 *
 * <p>Changes come a few to a group, and each needs lines from main memory. So they are queued, and
 * made together before the table is next read.
 *
 * <p>No slot keeps a list of its own terms. So the boxes of those that are released are freed in a
 * <em>sweep</em> over all terms, and only then are their numbers used again.
 */
final class BoxTable {
  /** A list holds each slot in a short. */
  static final int MAX_SLOTS = 0xffff;

  /**
   * A term gets a roll once one slot in so many has it. Then a scan of either reads about as much.
   */
  private static final int SLOTS_TO_A_BOX = 4;

  /** A shorter list is scanned in the time that it takes to work out a post's rings. */
  private static final int LEAST_ROLL = 64;

  /** So many changes' cache misses overlap. */
  private static final int QUEUED_CHANGES = 128;

  /**
   * Some sixty summaries of a large cluster, which give each term about ten boxes. It takes 55 MB.
   */
  private static final int GATHERED_CHANGES = 1 << 21;

  /** A term's places in the map, which is 30% full just after it has doubled, and before that. */
  static final int TERM_BYTES = 40;

  /** An array's header, and what rounds it up. */
  static final int ARRAY_BYTES = 24;

  /** A shorter run of one term's changes says too little about how many slots will have it. */
  private static final int TELLING_RUN = 8;

  /** A slice of a sweep looks at about a millisecond's worth of boxes. */
  private static final int SWEEP_SLICE_BOXES = 500_000;

  /** Finding a term's list misses the cache, which costs as much as scanning many boxes. */
  private static final int BOXES_WORTH_A_TERM = 100;

  /** A sweep waits no longer once one slot in so many is released. */
  private static final int SLOTS_TO_A_RELEASED_ONE = 8;

  /** Keeps the compiler from dropping the loads that only fetch. */
  int touched;

  final Homes homes = new Homes();

  private final Entries entries = new Entries();
  private final IntConsumer termGone;
  private final BitSet taken = new BitSet();
  private final BitSet begun = new BitSet();
  private final BitSet released = new BitSet();
  private final BitSet leaving = new BitSet();

  /** The same by slot, with every bit set for one that is leaving. */
  private final byte[] leavingMarks = new byte[MAX_SLOTS + 1];

  private int[] termsToSweep = new int[0];
  private int swept;
  private long sweepsPutOff;
  private long boxes;
  private long entryBytes;
  private final int[] boxesBySlot = new int[MAX_SLOTS];

  private final ChangeQueue queue = new ChangeQueue(QUEUED_CHANGES);
  private int queueLimit = QUEUED_CHANGES;

  /** For the runs of one term's changes that are made together: their terms, and their bounds. */
  private final int[] runTerms = new int[QUEUED_CHANGES];

  private final int[] runStarts = new int[QUEUED_CHANGES + 1];

  /** {@code termGone} hears of each term that has lost its last box. */
  BoxTable(IntConsumer termGone) {
    this.termGone = termGone;
    entries.defaultReturnValue(BoxList.NONE);
  }

  boolean isFull() {
    return taken.nextClearBit(0) >= MAX_SLOTS;
  }

  int takeSlot() {
    if (isFull()) {
      throw new IllegalStateException("a table holds at most " + MAX_SLOTS + " summaries");
    }
    int slot = taken.nextClearBit(0);
    taken.set(slot);
    boxesBySlot[slot] = 0;
    homes.vacate(slot);
    return slot;
  }

  /** One more than the highest slot that a scan can give. */
  int slotLimit() {
    return taken.length();
  }

  /** Leaves a slot's boxes to the next sweep. Scans give it until then. */
  void release(int slot) {
    released.set(slot);
  }

  /** Looks up the entries of some terms, and loads their heads. */
  Object[] fetch(int[] terms, int count) {
    flush();
    return lookUp(terms, count);
  }

  private Object[] lookUp(int[] terms, int count) {
    // A new array, since the collector makes each store into an old one wait for all earlier ones.
    Object[] out = new Object[count];
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += entries.touch(terms[i]);
    }
    for (int i = 0; i < count; i++) {
      out[i] = entries.get(terms[i]);
    }
    for (int i = 0; i < count; i++) {
      sum += out[i] instanceof byte[] ? 1 : 0;
    }
    touched = sum;
    return out;
  }

  boolean has(int term) {
    flush();
    return entries.containsKey(term);
  }

  /** It makes the queued changes first, so it is for rare use. */
  long box(int slot, int term) {
    flush();
    return boxOf(entries.get(term), slot);
  }

  void put(int slot, int term, long box) {
    enqueue(slot, term, box, /* adds= */ false);
  }

  /** Makes the slot's box for a term hold another as well. */
  void widen(int slot, int term, long box) {
    enqueue(slot, term, box, /* adds= */ box != Box.EVERYWHERE);
  }

  private void enqueue(int slot, int term, long box, boolean adds) {
    begun.set(slot);
    queue.add(slot, term, box, adds);
    if (queue.size() >= queueLimit) {
      flush();
    }
  }

  /**
   * Says whether many summaries are coming. Then far more changes wait, so that an entry is fetched
   * once for a run of them.
   */
  void gather(boolean on, RouterHeap heap) {
    queueLimit = on ? Math.min(GATHERED_CHANGES, heap.mostGatheredChanges()) : QUEUED_CHANGES;
    if (!on) {
      flush();
      queue.trim();
    }
  }

  boolean isGathering() {
    return queueLimit > QUEUED_CHANGES;
  }

  /** Makes the queued changes. */
  void flush() {
    queue.sort();
    // The summaries that have yet to begin are likely to have the terms that the others have.
    double growth =
        queue.size() > QUEUED_CHANGES ? (double) taken.cardinality() / begun.cardinality() : 1;
    for (int next = 0, end = queue.size(); next < end; ) {
      int runs = 0;
      for (; runs < QUEUED_CHANGES && next < end; runs++) {
        runTerms[runs] = queue.term(next);
        runStarts[runs] = next;
        next = queue.endOfRun(next);
      }
      runStarts[runs] = next;
      change(runs, growth);
    }
    queue.clear();
  }

  /** Makes some runs of changes in order, having fetched in stages what they will need. */
  private void change(int runs, double growth) {
    Object[] fetched = lookUp(runTerms, runs);
    int sum = 0;
    for (int i = 0; i < runs; i++) {
      sum +=
          fetched[i] instanceof byte[] roll
              ? BoxRoll.touch(roll, queue.slot(runStarts[i]))
              : BoxList.touchSlots((short[]) fetched[i]);
    }
    touched = sum;
    // A bit for the low bits of each term whose entry has moved since it was fetched.
    long moved = 0;
    for (int i = 0; i < runs; i++) {
      long bit = 1L << runTerms[i];
      Object entry = (moved & bit) == 0 ? fetched[i] : entries.get(runTerms[i]);
      int before = size(entry);
      int run = runStarts[i + 1] - runStarts[i];
      Object after =
          run >= TELLING_RUN && growth > 1 && entry instanceof short[] list
              ? withRoomFor(list, (int) Math.min(homes.limit(), growth * (before + run)))
              : entry;
      for (int next = runStarts[i]; next < runStarts[i + 1]; next++) {
        int slot = queue.slot(next);
        long box = queue.box(next);
        after = change(after, slot, queue.adds(next) ? Box.union(boxOf(after, slot), box) : box);
      }
      replace(runTerms[i], entry, before, after);
      moved |= after.equals(entry) ? 0 : bit;
    }
  }

  /** Growing there by steps would leave five times as much garbage, in memory that is new. */
  private Object withRoomFor(short[] list, int size) {
    return suitsRoll(size) ? toRoll(list) : BoxList.withRoomFor(list, size);
  }

  private boolean suitsRoll(int size) {
    return size >= LEAST_ROLL && size * SLOTS_TO_A_BOX >= homes.limit();
  }

  private Object change(Object entry, int slot, long box) {
    int before = size(entry);
    Object after =
        entry instanceof byte[] roll
            ? changeRoll(roll, slot, box)
            : changeList((short[]) entry, slot, box);
    boxesBySlot[slot] += size(after) - before;
    return after;
  }

  private static long boxOf(Object entry, int slot) {
    if (entry instanceof byte[] roll) {
      return slot < BoxRoll.capacity(roll) ? BoxRoll.box(roll, slot) : Box.EMPTY;
    }
    int place = BoxList.find((short[]) entry, slot);
    return place < 0 ? Box.EMPTY : BoxList.box((short[]) entry, place);
  }

  private static int size(Object entry) {
    return entry instanceof byte[] roll ? BoxRoll.size(roll) : BoxList.size((short[]) entry);
  }

  private Object changeList(short[] list, int slot, long box) {
    int place = BoxList.find(list, slot);
    if (box == Box.EMPTY) {
      return place < 0 ? list : BoxList.remove(list, place);
    } else if (place >= 0) {
      BoxList.set(list, place, box);
      return list;
    }
    short[] longer = BoxList.add(list, slot, box);
    return suitsRoll(BoxList.size(longer)) ? toRoll(longer) : longer;
  }

  private Object changeRoll(byte[] roll, int slot, long box) {
    if (box == Box.EMPTY) {
      BoxRoll.remove(roll, slot);
      return fitting(roll);
    }
    byte[] roomy = slot < BoxRoll.capacity(roll) ? roll : BoxRoll.grown(roll, rollSlots());
    BoxRoll.put(roomy, slot, box, homes.reach(slot, box));
    return roomy.length == roll.length ? roll : fitting(roomy);
  }

  /** With room to spare, since each new slot may make every roll grow. */
  private int rollSlots() {
    return Math.min(MAX_SLOTS, homes.limit() + homes.limit() / 16);
  }

  private byte[] toRoll(short[] list) {
    byte[] roll = BoxRoll.of(rollSlots());
    for (int place = 0; place < BoxList.size(list); place++) {
      int slot = BoxList.slot(list, place);
      long box = BoxList.box(list, place);
      BoxRoll.put(roll, slot, box, homes.reach(slot, box));
    }
    return roll;
  }

  /**
   * A roll becomes a list again at half the share at which it was made, so none flips to and fro.
   */
  private static Object fitting(byte[] roll) {
    if (2 * SLOTS_TO_A_BOX * BoxRoll.size(roll) >= BoxRoll.capacity(roll)) {
      return roll;
    }
    short[] list = BoxList.NONE;
    for (int slot = 0; slot < BoxRoll.capacity(roll); slot++) {
      long box = BoxRoll.box(roll, slot);
      list = box == Box.EMPTY ? list : BoxList.add(list, slot, box);
    }
    return list;
  }

  /** Does a slice of a sweep, and returns whether that sweep has more to do. */
  boolean sweep() {
    flush();
    if (leaving.isEmpty() && !beginSweep()) {
      return false;
    }
    for (int work = 0; work < SWEEP_SLICE_BOXES && swept < termsToSweep.length; ) {
      int end = Math.min(swept + QUEUED_CHANGES, termsToSweep.length);
      work += sweep(Arrays.copyOfRange(termsToSweep, swept, end));
      swept = end;
    }
    if (swept < termsToSweep.length) {
      return true;
    }
    taken.andNot(leaving);
    begun.andNot(leaving);
    leaving.clear();
    termsToSweep = new int[0];
    return false;
  }

  /** Frees all that has been released, however long that takes. */
  void sweepAtOnce() {
    while (!leaving.isEmpty() || !released.isEmpty()) {
      var _ = sweep();
    }
  }

  /**
   * A sweep reads the whole table, however few slots it frees, while a released slot costs only
   * what it did in use. So it is put off once for each slice that it will take.
   */
  private boolean beginSweep() {
    if (released.isEmpty()
        || (++sweepsPutOff * SWEEP_SLICE_BOXES < boxes
            && released.cardinality() * SLOTS_TO_A_RELEASED_ONE < taken.cardinality())) {
      return false;
    }
    sweepsPutOff = 0;
    leaving.or(released);
    Arrays.fill(leavingMarks, (byte) 0);
    leaving.stream().forEach(slot -> leavingMarks[slot] = -1);
    released.clear();
    termsToSweep = entries.keySet().toIntArray();
    swept = 0;
    return true;
  }

  /** Returns the work that it took, in boxes. */
  private int sweep(int[] terms) {
    Object[] fetched = fetch(terms, terms.length);
    int sum = 0;
    for (Object entry : fetched) {
      sum += entry instanceof short[] list ? BoxList.touchSlots(list) : 0;
    }
    touched = sum;
    int work = 0;
    for (int i = 0; i < terms.length; i++) {
      int before = size(fetched[i]);
      replace(terms[i], fetched[i], before, withoutLeaving(fetched[i]));
      work += before + BOXES_WORTH_A_TERM;
    }
    return work;
  }

  private Object withoutLeaving(Object entry) {
    if (entry instanceof byte[] roll) {
      BoxRoll.removeAll(roll, leavingMarks);
      return fitting(roll);
    }
    return BoxList.removeAll((short[]) entry, leavingMarks);
  }

  private void replace(int term, Object before, int sizeBefore, Object after) {
    boxes += size(after) - sizeBefore;
    if (size(after) == 0 && sizeBefore > 0) {
      entryBytes -= bytes(entries.remove(term));
      termGone.accept(term);
    } else if (!after.equals(before)) {
      entryBytes += bytes(after) - bytes(entries.put(term, after));
    }
  }

  private static long bytes(Object entry) {
    if (entry.equals(BoxList.NONE)) {
      return 0;
    }
    return ARRAY_BYTES
        + (entry instanceof byte[] roll
            ? roll.length
            : (long) Short.BYTES * ((short[]) entry).length);
  }

  /** The heap that its entries hold, spare places included. It leaves queued changes waiting. */
  long bytes() {
    return entryBytes + (long) TERM_BYTES * entries.size();
  }

  int terms() {
    flush();
    return entries.size();
  }

  int boxesOf(int slot) {
    flush();
    return boxesBySlot[slot];
  }

  long boxes() {
    flush();
    return boxes;
  }

  @SuppressWarnings("serial")
  private static final class Entries extends Int2ObjectOpenHashMap<Object> {
    Entries() {
      super(16, 0.6f);
    }

    /** Loads the place at which a look-up of the term starts. */
    int touch(int term) {
      int at = HashCommon.mix(term) & mask;
      Object[] values = value;
      return key[at] + (values[at] == null ? 0 : 1);
    }
  }
}
