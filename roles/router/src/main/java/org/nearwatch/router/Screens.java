package org.nearwatch.router;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.geo.Disc;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Tick;

/**
 * Withholds the posts that a young subscription cannot need, before its matcher has had time to say
 * so. See journal/routing-newcomers.md.
 *
 * <p>A subscribe opens its terms' boxes to the whole world. A <em>screen</em> stands behind such a
 * box. It has the box as it was before, which holds all the older circles, and the {@link Newcomer}
 * that opened it. A post passes if either may need it at the end of its tick, which is the only
 * place at which a copy stands.
 *
 * <p>The table is right without any screen, so one can be dropped at any time. It must be dropped
 * when any other circle is added to its term. Only subscriptions that no post can leave are
 * followed, since a router does not see the removes of the others' ticks.
 */
final class Screens {
  /** Marks a hit that a screen has stopped. */
  static final int STOPPED = -1;

  /** About a second, after which the matcher's boxes are narrower than a router's circles. */
  private static final int TICKS = 64;

  /** They take about 3 MB. A bulk load or a surge has far more, which go unfollowed. */
  private static final int MOST = 4096;

  /** Each post of the term is tried on all. */
  private static final int MOST_A_SCREEN = 8;

  /** With its keywords' other spellings. */
  private static final int MOST_WORDS_BYTES = 128;

  private static final int MOST_KEYWORDS = 8;

  private record Screen(long key, long box, long tick, List<Newcomer> newcomers) {}

  /** How many routers it stands for, which take the ticks in turn: 1, but in a simulator. */
  private final int turns;

  private final BoxTable table;
  private final Long2ObjectLinkedOpenHashMap<Newcomer> byPosition =
      new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectOpenHashMap<Screen> screens = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<Screen> oldestFirst = new ArrayDeque<>();

  /** The hits of this tick that only newcomers may need: each one's index, screen and post. */
  private final IntArrayList doubtfulHits = new IntArrayList();

  private final List<Screen> doubtfulScreens = new ArrayList<>();
  private final LongArrayList doubtfulPosts = new LongArrayList();
  private final DoubleArrayList doubtfulVectors = new DoubleArrayList();

  private final double[] vector = new double[3];
  private long vectorsPost = -1;
  private long routedThrough;
  private int turn;
  private long stopped;

  Screens(BoxTable table, int turns) {
    this.table = table;
    this.turns = turns;
  }

  /** Takes note of a record that brings keywords. */
  void read(long position, long tick, byte[] data, int at) {
    if (byPosition.size() < MOST
        && position > routedThrough
        && !table.isGathering()
        && isPlain(data, at)) {
      byPosition.put(position, new Newcomer(position, tick, data, at, turns));
    }
  }

  /** Whether it takes every later post that has a keyword, and never loses one. */
  private static boolean isPlain(byte[] data, int at) {
    if (!RecordKind.SUBSCRIBE.isAt(data, at) || SubscribeFacts.needsStore(data, at)) {
      return false;
    }
    int from = Records.wordsFrom(data, at);
    int to = Records.wordsTo(data, at);
    return to - from <= MOST_WORDS_BYTES
        && Records.countFields(data, from, to) <= MOST_KEYWORDS
        && Records.keywordsTo(data, at) == to
        && (!Records.hasFacts(data, at) || SubscribeFacts.of(data, at).where().length == 0);
  }

  /** The record at this position is about to add a circle to the slot's box for a term. */
  void beforeWidening(int slot, int term, long position) {
    Newcomer newcomer = byPosition.isEmpty() ? null : byPosition.get(position);
    if (newcomer == null) {
      drop(slot, term);
      return;
    }
    long key = key(slot, term);
    long box = table.box(slot, term);
    Screen screen = screens.get(key);
    if (box != Box.EVERYWHERE) {
      screen = new Screen(key, box, newcomer.tick, new ArrayList<>(List.of(newcomer)));
      screens.put(key, screen);
      oldestFirst.add(screen);
    } else if (screen != null && screen.newcomers().size() < MOST_A_SCREEN) {
      screen.newcomers().add(newcomer);
    } else {
      screens.remove(key);
    }
  }

  void drop(int slot, int term) {
    if (!screens.isEmpty()) {
      screens.remove(key(slot, term));
    }
  }

  /** Before the slot can stand for another summary. */
  void dropSlot(int slot) {
    screens.keySet().removeIf((long key) -> key >>> Integer.SIZE == slot);
  }

  /** As when the posts that were counted may have been lost. */
  void clear() {
    byPosition.clear();
    screens.clear();
    oldestFirst.clear();
  }

  private static long key(int slot, int term) {
    return (long) slot << Integer.SIZE | Integer.toUnsignedLong(term);
  }

  /**
   * Begins a tick, and returns whether its hits may be screened. Those of an older tick may not:
   * they would be counted twice, or stopped by posts that come after them.
   */
  boolean begin(Tick tick) {
    doubtfulHits.clear();
    doubtfulScreens.clear();
    doubtfulPosts.clear();
    doubtfulVectors.clear();
    if (tick.startPosition() < routedThrough) {
      return false;
    }
    routedThrough = tick.endPosition();
    turn = Math.floorMod(tick.number(), turns);
    long oldest = tick.number() - TICKS;
    while (!byPosition.isEmpty() && byPosition.firstEntry().getValue().tick < oldest) {
      byPosition.removeFirst();
    }
    while (!oldestFirst.isEmpty() && oldestFirst.element().tick() < oldest) {
      Screen screen = oldestFirst.remove();
      screens.remove(screen.key(), screen);
    }
    return !screens.isEmpty();
  }

  /** Takes the slots whose boxes for one term of a post have let it through. */
  void screen(RecordBatch batch, int post, int term, int[] hits, int from, int to) {
    if (batch.kind(post) != RecordKind.POST) {
      return;
    }
    int row = Box.row(batch.latE7(post));
    int column = Box.column(batch.lonE7(post));
    for (int hit = from; hit < to; hit++) {
      Screen screen = screens.get(key(hits[hit], batch.term(term)));
      // In a small cluster most posts lie in the older box. To count those took a third of a
      // router.
      if (screen != null && !Disc.containsCell(screen.box(), row, column)) {
        hits[hit] = mayBeNeeded(batch, post, term, screen, hit) ? hits[hit] : stop();
      }
    }
  }

  /** Counts the post, and notes it for the end of the tick unless nearer ones have come already. */
  private boolean mayBeNeeded(RecordBatch batch, int post, int term, Screen screen, int hit) {
    if (vectorsPost != batch.position(post)) {
      vectorsPost = batch.position(post);
      Sphere.unitVector(batch.latE7(post), batch.lonE7(post), vector, 0);
    }
    boolean needed = false;
    for (Newcomer newcomer : screen.newcomers()) {
      double rank = newcomer.rank(vector, 0);
      newcomer.count(batch, post, term, rank, turn);
      needed |= newcomer.mayTake(vectorsPost, rank, turn);
    }
    if (needed) {
      doubtfulHits.add(hit);
      doubtfulScreens.add(screen);
      doubtfulPosts.add(vectorsPost);
      doubtfulVectors.addElements(doubtfulVectors.size(), vector);
    }
    return needed;
  }

  private int stop() {
    stopped++;
    return STOPPED;
  }

  /** Ends the tick, and marks the hits that nobody needs as {@link #STOPPED}. */
  void end(int[] hits) {
    for (int i = 0; i < doubtfulHits.size(); i++) {
      boolean needed = false;
      for (Newcomer newcomer : doubtfulScreens.get(i).newcomers()) {
        double rank = newcomer.rank(doubtfulVectors.elements(), 3 * i);
        needed |= newcomer.mayTake(doubtfulPosts.getLong(i), rank, turn);
      }
      if (!needed) {
        hits[doubtfulHits.getInt(i)] = stop();
      }
    }
  }

  /** How many pairs of a post's term and a group it has stopped. */
  long stopped() {
    return stopped;
  }
}
