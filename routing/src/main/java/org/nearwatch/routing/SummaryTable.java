package org.nearwatch.routing;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.engine.Picks;

/**
 * Decides which routes get which records. It has no I/O, and is confined to one thread.
 *
 * <p>Each route stands at a position of its own. {@link #route} moves some of them, which stand
 * together, over the next stretch of the feed, and leaves the others alone. It scans only the
 * shelves that those routes are on.
 *
 * <p>Nothing is missed, because radii only shrink: an old summary is merely too wide. The one thing
 * that needs a wider summary is a subscribe, and the table meets that in feed order, before the
 * next post. {@code RouteSummary} has the rules that keep a late narrowing from undoing it.
 */
public final class SummaryTable {
  /** Hears each (route, record) once, in the order of the records. */
  public interface Sink {
    /** The mask has each word through which a post could enter one of the route's results. */
    void pick(int route, int record, int words);
  }

  private static final int PREFETCH_RECORDS = 16;
  private static final int IDLE = Integer.MAX_VALUE;

  /** For the routes that keep up with the feed. */
  final Shelf liveShelf = new Shelf();

  private final TermBoxes boxes = new TermBoxes();
  private final List<Shelf> scanned = new ArrayList<>();
  private final Newcomers newcomers;
  private final Int2ObjectOpenHashMap<List<RouteSummary>> byGroup = new Int2ObjectOpenHashMap<>();
  private @Nullable RouteSummary[] routes = new RouteSummary[0];

  /** For each route of the current pass, the last record that it was given. Otherwise IDLE. */
  private int[] lastPick = new int[0];

  /** The routes that have picked the record in hand, and for each route the words that it wants. */
  private int[] pickers = new int[0];

  private int pickerCount;
  private int[] wanted = new int[0];

  private int[] masks = new int[0];
  private int[] hits = new int[0];

  public SummaryTable(Narrowing narrowing) {
    newcomers = new Newcomers(narrowing);
    byGroup.defaultReturnValue(new ArrayList<>());
  }

  /** Whether there is no id left for another route. */
  public boolean isFull() {
    return boxes.isFull();
  }

  /** Opens a route with an empty summary, and returns its id: a small number, reused in time. */
  public int open(int group, long position) {
    return open(group, position, liveShelf);
  }

  int open(int group, long position, Shelf shelf) {
    RouteSummary route = new RouteSummary(boxes, shelf, group, position);
    if (route.id >= routes.length) {
      int before = routes.length;
      routes = Arrays.copyOf(routes, 2 * route.id + 16);
      pickers = new int[routes.length];
      wanted = new int[routes.length];
      masks = new int[routes.length];
      hits = new int[routes.length];
      lastPick = Arrays.copyOf(lastPick, routes.length);
      Arrays.fill(lastPick, before, routes.length, IDLE);
    }
    routes[route.id] = route;
    byGroup.computeIfAbsent(group, _ -> new ArrayList<>(1)).add(route);
    return route.id;
  }

  /** The shelf that takes a route's new boxes. */
  Shelf shelf(int route) {
    return boxes.shelf(route);
  }

  /** Adds to a route's opening summary. Give each term once, before the route first moves. */
  public void summarize(int route, int term, long box) {
    boxes.add(get(route).id, term, box);
  }

  /**
   * Offers a box that covers the route's subscriptions of a term as they were at {@code stamp}.
   *
   * @return false, having changed nothing, if the stamp is ahead of the route, where the box would
   *     be too narrow, or behind an earlier stamp
   */
  public boolean narrow(int route, long stamp, int term, long box) {
    RouteSummary summary = get(route);
    if (!summary.accept(stamp)) {
      return false;
    }
    summary.narrow(stamp, term, box, newcomers.follows(summary, term));
    return true;
  }

  /**
   * Declares that each term of each subscribe through {@code stamp} has had a narrowing since.
   *
   * @return false, having changed nothing, for a stamp that {@link #narrow} would refuse
   */
  public boolean settle(int route, long stamp) {
    RouteSummary summary = get(route);
    if (!summary.accept(stamp)) {
      return false;
    }
    summary.settledThrough = stamp;
    return true;
  }

  /** Closes a route. {@link #sweep} frees its memory. */
  public void close(int route) {
    RouteSummary summary = get(route);
    routes[route] = null;
    List<RouteSummary> copies = byGroup.get(summary.group);
    copies.remove(summary);
    if (copies.isEmpty()) {
      byGroup.remove(summary.group);
    }
    newcomers.close(summary);
    boxes.close(route);
  }

  /** Has the next {@link #sweep} move a route to a shelf. It may go on over the feed meanwhile. */
  void shelve(int route, Shelf shelf) {
    boxes.shelve(get(route).id, shelf);
  }

  /**
   * Does a slice of a sweep, and returns whether it has more. A sweep frees or moves the boxes of
   * the routes that were closed or shelved before it began.
   */
  public boolean sweep() {
    return boxes.sweep();
  }

  /** Moves every open route over the batch. */
  public void route(RecordBatch batch, Sink picks) {
    IntList all = new IntArrayList();
    for (RouteSummary route : routes) {
      if (route != null) {
        all.add(route.id);
      }
    }
    if (batch.size() > 0) {
      route(batch, batch.position(batch.size() - 1), all, picks);
    }
  }

  /**
   * Moves some routes to {@code endPosition}.
   *
   * @param batch all the posts, subscribes and unsubscribes between the routes and the end
   */
  public void route(RecordBatch batch, long endPosition, IntList moving, Sink picks) {
    long first = batch.size() == 0 ? endPosition : batch.position(0);
    for (int i = 0; i < moving.size(); i++) {
      RouteSummary route = get(moving.getInt(i));
      if (route.position >= first) {
        throw new IllegalStateException(
            "a route of group %d at %d was offered %d"
                .formatted(route.group, route.position, first));
      }
      newcomers.expire(route);
      route.position = endPosition;
      lastPick[route.id] = -1;
    }
    boxes.findShelves(moving, scanned);
    for (int record = 0; record < batch.size(); record++) {
      for (int i = 0; record % PREFETCH_RECORDS == 0 && i < scanned.size(); i++) {
        scanned.get(i).prefetch(batch, record, Math.min(record + PREFETCH_RECORDS, batch.size()));
      }
      if (batch.kind(record) == Records.POST) {
        routePost(batch, record);
      } else {
        routeChange(batch, record);
      }
      for (int i = 0; i < pickerCount; i++) {
        picks.pick(pickers[i], record, wanted[pickers[i]]);
      }
      pickerCount = 0;
    }
    for (int i = 0; i < moving.size(); i++) {
      lastPick[moving.getInt(i)] = IDLE;
    }
  }

  private void routePost(RecordBatch batch, int post) {
    int row = Box.row(batch.latE7(post));
    int column = Box.column(batch.lonE7(post));
    for (int t = batch.firstTerm(post); t < batch.firstTerm(post + 1); t++) {
      int term = batch.term(t);
      int word = Picks.word(t - batch.firstTerm(post));
      for (int shelf = 0; shelf < scanned.size(); shelf++) {
        int found = BoxList.scan(scanned.get(shelf).list(term), row, column, masks, hits);
        for (int i = 0; i < found; i++) {
          pick(hits[i], post, word);
        }
      }
      offer(newcomers.of(term), batch, post);
    }
  }

  private void offer(Followed followed, RecordBatch batch, int post) {
    for (int i = 0; i < followed.size(); i++) {
      int route = followed.route(i);
      if (lastPick[route] != IDLE && followed.mayReach(i, batch.vector(post), 3 * post)) {
        Newcomers.Keyword keyword = followed.get(i);
        if (keyword.newcomer.offer(batch, post, keyword.words)) {
          pick(route, post, wordsOf(batch, post, keyword.term));
        }
        followed.refresh(i);
      }
    }
  }

  private void routeChange(RecordBatch batch, int record) {
    int group = Records.group(batch.array(record), batch.offset(record));
    for (RouteSummary route : byGroup.get(group)) {
      if (lastPick[route.id] != IDLE) {
        if (batch.kind(record) == Records.SUBSCRIBE) {
          newcomers.admit(route, batch, record);
        }
        pick(route.id, record, 0);
      }
    }
  }

  /** A newcomer takes a post only once, perhaps at a word that merely shares its keyword's term. */
  private static int wordsOf(RecordBatch batch, int post, int term) {
    int words = 0;
    for (int t = batch.firstTerm(post); t < batch.firstTerm(post + 1); t++) {
      words |= batch.term(t) == term ? Picks.word(t - batch.firstTerm(post)) : 0;
    }
    return words;
  }

  private void pick(int route, int record, int words) {
    if (lastPick[route] < record) {
      lastPick[route] = record;
      pickers[pickerCount++] = route;
      wanted[route] = words;
    } else {
      wanted[route] |= words;
    }
  }

  private RouteSummary get(int route) {
    return Objects.requireNonNull(routes[route], "the route is closed");
  }

  /** The number of terms that have a box, counted once for each shelf. */
  public int terms() {
    return boxes.shelves().mapToInt(Shelf::terms).sum();
  }

  /** The number of shelves in use, which is 1 when all routes have long been live. */
  long shelves() {
    return boxes.shelves().count();
  }

  public long boxes() {
    return boxes.shelves().mapToLong(Shelf::boxes).sum();
  }

  /** The newcomers' keywords that the table follows by itself. */
  public int followedKeywords() {
    return newcomers.size();
  }

  /** How many newcomers' keywords were ever let through everywhere instead. */
  public long widenedKeywords() {
    return newcomers.widened();
  }

  /** What the routes remember beside their boxes, in entries. */
  int notes() {
    return Arrays.stream(routes).filter(Objects::nonNull).mapToInt(RouteSummary::notes).sum();
  }
}
