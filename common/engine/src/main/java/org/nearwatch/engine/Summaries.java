package org.nearwatch.engine;

import static org.nearwatch.engine.SummarySink.HIGHEST_PRICE;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.nearwatch.core.geo.Box;

/**
 * Works out a box for each term, and notes the terms whose box is worth working out again.
 *
 * <p>A box is a term's places widened by its circles, so it shrinks much only when the widest
 * circles do. Each list remembers its widest ball, and is <em>stale</em> once a ball falls from
 * above half that area to below it. A short list's box is cheap to work out, and such boxes let
 * most posts through, so it is stale as soon as its widest ball shrinks. So is any, while boxes
 * have the lowest price.
 *
 * <p>Every router applies every box, so a stale one is replaced only when it has let through the
 * sink's {@link SummarySink#price} in probes. A box that is too wide for a word that nobody posts
 * stays so, and costs nothing. A subscribe opens its terms to the whole world, so their next box is
 * worth its price at once.
 *
 * <p>A term may have a second list, in the {@link FilterIndex}. Its box holds both.
 *
 * <p>Nothing is noted before the first summary, so an engine with no route has no queue to bound.
 */
final class Summaries {
  /** This many codes halve a ball's area. */
  static final int HALF_AREA = 4;

  /** Terms whose box has paid for a new one, or that have lost their list; oldest first. */
  private final IntLinkedOpenHashSet due = new IntLinkedOpenHashSet(0);

  private boolean published;
  private int price = HIGHEST_PRICE;

  /** Notes that routers have added a record's circle to its terms' boxes, or perhaps more. */
  void noteWidened(Store store, byte[] page, int at) {
    if (published) {
      noteWidened(store.index, Subscriptions.listedTerms(page, at), Subscriptions.code(page, at));
      noteWidened(store.filters.index, FilterIndex.terms(page, at), Subscriptions.code(page, at));
    }
  }

  private static void noteWidened(TermIndex index, int[] terms, int code) {
    for (int term : terms) {
      int list = index.lists.get(term);
      if (code == Balls.EVERYWHERE) {
        index.labels.setWidest(list, code);
        index.labels.addProbes(list, HIGHEST_PRICE);
      } else {
        int probes = index.labels.probes(list);
        index.labels.setWidest(list, Math.max(code, index.labels.widest(list)));
        index.labels.addProbes(list, probes);
        index.labels.setStale(list, true);
      }
    }
  }

  /** Notes a term that has lost a subscription. Its last one always frees the box. */
  void noteDeparture(Store store, int term) {
    if (published && !(markStale(store.index, term) || markStale(store.filters.index, term))) {
      due.add(term);
    }
  }

  /** Returns whether the term has a list. */
  private static boolean markStale(TermIndex index, int term) {
    int list = index.lists.get(term);
    if (list != Blocks.NONE) {
      index.labels.setStale(list, true);
    }
    return list != Blocks.NONE;
  }

  void noteProbes(TermIndex index, int term, int list, int count) {
    if (published) {
      index.labels.addProbes(list, count);
      if (index.labels.isStale(list) && index.labels.probes(list) >= price) {
        index.labels.setStale(list, false);
        due.add(term);
      }
    }
  }

  /** Notes that a ball in a term's list has gone from one code to another. */
  void noteShrunk(TermIndex index, int term, int list, int old, int code) {
    if (published) {
      int widest = index.labels.widest(list);
      boolean isLong = index.labels.hasDirectory(list);
      if ((isLong && passes(old, code, widest - HALF_AREA))
          || ((!isLong || price == 1) && passes(old, code, widest - 1))) {
        if (index.labels.probes(list) >= price) {
          due.add(term);
        } else {
          index.labels.setStale(list, true);
        }
      }
    }
  }

  private static boolean passes(int old, int code, int mark) {
    return code <= mark && old > mark;
  }

  /** Notes every term of a store that has just been rebuilt, and so forgot its widest balls. */
  void noteAll(Store store) {
    for (AddressTable lists : List.of(store.index.lists, store.filters.index.lists)) {
      for (int slot = 0; published && slot < lists.slots(); slot++) {
        if (lists.address(slot) != Blocks.NONE) {
          due.add(lists.key(slot));
        }
      }
    }
  }

  void stop() {
    published = false;
    due.clear();
  }

  boolean hasAny() {
    return !due.isEmpty();
  }

  /**
   * Goes by subscription, which works out each circle's box only once. A further summary leaves the
   * notes alone, since they describe the boxes that the first one's readers have.
   */
  void summarize(Store store, SummarySink sink) {
    boolean first = !published;
    published = true;
    Int2LongMap filterBoxes = filterBoxes(store, first);
    AddressTable lists = store.index.lists;
    long[] boxes = new long[lists.slots()];
    byte[] widest = new byte[boxes.length];
    Arrays.fill(boxes, Box.EMPTY);
    store.subscriptions.forEach(
        record -> {
          byte[] page = store.subscriptions.arena.page(record);
          int at = Arena.at(record);
          long box = Subscriptions.box(page, at);
          int code = Subscriptions.code(page, at);
          for (int i = 0; i < Subscriptions.listedCount(page, at); i++) {
            int slot = lists.find(Subscriptions.term(page, at, i));
            boxes[slot] = Box.union(boxes[slot], box);
            widest[slot] = (byte) Math.max(code, widest[slot] & Balls.CODE_MASK);
          }
        });
    for (int slot = 0; slot < boxes.length; slot++) {
      if (lists.address(slot) != Blocks.NONE) {
        if (first) {
          store.index.labels.setWidest(lists.address(slot), widest[slot]);
          store.index.labels.addProbes(
              lists.address(slot), boxes[slot] == Box.EVERYWHERE ? HIGHEST_PRICE : 0);
        }
        sink.accept(lists.key(slot), Box.union(boxes[slot], filterBoxes.remove(lists.key(slot))));
      }
    }
    filterBoxes.forEach(sink::accept);
  }

  /** This forgets the lists' notes, so after a further summary they count as stale. */
  private static Int2LongMap filterBoxes(Store store, boolean first) {
    TermIndex index = store.filters.index;
    Cover cover = new Cover(index, store.subscriptions.arena);
    Int2LongMap boxes = new Int2LongLinkedOpenHashMap(0);
    boxes.defaultReturnValue(Box.EMPTY);
    for (int slot = 0; slot < index.lists.slots(); slot++) {
      int list = index.lists.address(slot);
      if (list != Blocks.NONE) {
        boxes.put(index.lists.key(slot), cover.ofTerm(index.lists.key(slot)));
        index.labels.setStale(list, !first);
      }
    }
    return boxes;
  }

  /**
   * Begins noting for readers that have their boxes from another copy. Those of subscriptions after
   * {@code since} may be far too wide, so they count as stale. It works out no box.
   */
  void resume(Store store, long since) {
    TermIndex index = store.index;
    if (!published) {
      published = true;
      Cover cover = new Cover(index, store.subscriptions.arena);
      index.lists.forEachWarmed(
          index.slab,
          Slab.WARM_BYTES,
          0,
          index.lists.size(),
          list -> index.labels.setWidest(list, cover.widestCode(list)));
    }
    TermIndex filters = store.filters.index;
    filters.lists.forEachWarmed(
        filters.slab,
        Slab.WARM_BYTES,
        0,
        filters.lists.size(),
        list -> filters.labels.setStale(list, true));
    Subscriptions all = store.subscriptions;
    all.byPosition.forEachWarmed(
        all.arena,
        Subscriptions.HEAD_BYTES,
        0,
        store.size(),
        record -> {
          byte[] page = all.arena.page(record);
          int at = Arena.at(record);
          int terms =
              Subscriptions.position(page, at) > since ? Subscriptions.listedCount(page, at) : 0;
          for (int i = 0; i < terms; i++) {
            index.labels.setStale(index.lists.get(Subscriptions.term(page, at, i)), true);
          }
        });
  }

  void drain(Store store, SummarySink sink, BooleanSupplier hasTime) {
    price = sink.price();
    if (!published) {
      summarize(store, sink);
    } else if (!due.isEmpty()) {
      Cover cover = new Cover(store.index, store.subscriptions.arena);
      Cover filters = new Cover(store.filters.index, store.subscriptions.arena);
      for (int warmed = 0; !due.isEmpty() && hasTime.getAsBoolean(); warmed--) {
        if (warmed == 0) {
          warmed = cover.warm(due.iterator());
        }
        int term = due.removeFirstInt();
        long box = Box.union(cover.ofTerm(term), filters.ofTerm(term));
        // The box that it would replace is no narrower, so everywhere is not worth saying.
        if (box != Box.EVERYWHERE) {
          sink.accept(term, box);
        }
      }
    }
  }
}
