package org.nearwatch.routing;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;

/**
 * Deals a matcher's asks to the routers.
 *
 * <p>The routers take the ticks in turn, and for each tick the others stand behind that one in a
 * fixed order. Every matcher works out the same order, so a tick is routed once. Matchers that
 * disagree only cause it to be routed twice.
 *
 * <p>An ask passes to the next in its order if its router declines it, falls silent, or is late.
 * Silent and late are judged against the typical router, since among many one is always quick. If
 * most are slow nothing moves, so overload does not feed on itself; and a slow router keeps its
 * turns, so it gives what it can.
 *
 * <p>Standbys come after all those in an ask's order, and take turns among themselves.
 */
final class Pool {
  /** About one tick, which is the finest that a wait needs to be known. */
  static final long REVIEW_MILLIS = 25;

  /** A matcher that takes more ticks at once is behind, and its boxes are late anyway. */
  private static final int MOST_STRIDE = 4;

  /** Longer than a router takes for its largest tick, with a pause of its collector. */
  private static final long PATIENCE_MILLIS = 140;

  /**
   * What is left of a router's longest wait after a second. Waits come in bursts, so among several
   * busy routers one always has none at this moment.
   */
  private static final double FADING = 0.5;

  /** A router that gets no tick to route is still kept up to date this often. */
  private static final long FLUSH_MILLIS = 200;

  /** An ask that all routers keep declining goes round five times a second in the end. */
  private static final int MOST_RESTING_REVIEWS = 7;

  /**
   * An ask that is <em>seized</em>, without waiting for its router to give it up, may be delivered
   * twice. One a second is 2% of a busy feed's ticks.
   */
  private static final long MILLIS_A_SEIZURE = 1000;

  /** Enough for what one of several routers owes after a pause. */
  private static final long MOST_SPARE_MILLIS = 4 * MILLIS_A_SEIZURE;

  /**
   * Silent for this much longer, a router loses every ask. Streams are then under a second late.
   */
  private static final long LOST_MILLIS = 300;

  private final Function<Address, RouterLink> dial;
  private final List<RouterLink> links = new ArrayList<>();
  private final Long2ObjectLinkedOpenHashMap<Ask> unanswered = new Long2ObjectLinkedOpenHashMap<>();
  private final Lead lead = new Lead();

  /** How many of the links take turns. The rest are standbys. */
  private int turns;

  /** For how long no standby has been needed. Its owner counts that, and this sets it back. */
  long standbyIdleMillis;

  private long dealtAgain;

  /** The newest tick at the last flush, and by how much that last rose. */
  private long flushedAtTick;

  private long stride = 1;

  /** The time that has been saved up for seizures. */
  private long spareMillis = MOST_SPARE_MILLIS;

  /** How much longer any router may be silent, since the typical one is slow. */
  private double graceMillis;

  Pool(Function<Address, RouterLink> dial) {
    this.dial = dial;
  }

  /** Changes the routers. Every matcher that uses them must give them in the same order. */
  void use(List<Address> routers, List<Address> standbys) {
    List<RouterLink> former = new ArrayList<>(links);
    links.clear();
    turns = routers.size();
    for (Address router : Stream.concat(routers.stream(), standbys.stream()).toList()) {
      RouterLink known =
          former.stream().filter(link -> link.address.equals(router)).findAny().orElse(null);
      former.remove(known);
      links.add(known == null ? dial.apply(router) : known);
      links.getLast().setStandby(links.size() > turns);
    }
    former.forEach(RouterLink::close);
  }

  List<RouterLink> links() {
    return links;
  }

  /** The newest tick that any router has named; -1 if none has. */
  long newestTick() {
    long newest = -1;
    for (int i = 0; i < links.size(); i++) {
      newest = Math.max(newest, links.get(i).newestTick);
    }
    return newest;
  }

  /** Whether any router is passing on the feed. */
  boolean isServed() {
    for (RouterLink link : links) {
      if (link.isHeard(0)) {
        return true;
      }
    }
    return false;
  }

  /** Whether any router runs, though it may not hear the feed. */
  boolean hasSignOfLife() {
    return links.stream().anyMatch(RouterLink::showsLife);
  }

  /** Whether one of these is passing on the feed. */
  boolean isServedBy(List<Address> routers) {
    return links.stream().anyMatch(link -> routers.contains(link.address) && isHeard(link));
  }

  private boolean isHeard(RouterLink link) {
    return link.isHeard(graceMillis);
  }

  /** The median of the longest recent waits for the routers that speak, but for one. */
  private double typicalWait(int kind, @Nullable RouterLink but) {
    double[] waits = new double[links.size()];
    int count = 0;
    for (RouterLink link : links) {
      if (!link.equals(but) && link.isHeard(0)) {
        waits[count++] = link.usualWaitMillis[kind];
      }
    }
    Arrays.sort(waits, 0, count);
    return count == 0 ? 0 : waits[(count - 1) / 2];
  }

  /** How many asks have been taken from a router that was late, silent or lost. */
  long dealtAgain() {
    return dealtAgain;
  }

  void deal(Ask ask) {
    unanswered.put(ask.id, ask);
    place(ask);
  }

  /** Ends an ask that has had its answer. */
  void settle(Ask ask) {
    unanswered.remove(ask.id);
  }

  @Nullable Ask find(long id) {
    return unanswered.get(id);
  }

  void declined(RouterLink link, long id) {
    Ask ask = unanswered.get(id);
    if (ask != null && link.equals(ask.link)) {
      ask.declined.add(link);
      ask.moves += ask.recalled ? 1 : 0;
      place(ask);
    }
  }

  /** Deals the asks of a router that has forgotten them. */
  void lost(RouterLink link) {
    for (Ask ask : unanswered.values()) {
      if (link.equals(ask.link)) {
        dealtAgain++;
        place(ask);
      }
    }
  }

  private void place(Ask ask) {
    RouterLink link = first(ask, this::isHeard);
    give(ask, link != null || isServed() ? link : first(ask, RouterLink::isOpen));
  }

  private void give(Ask ask, @Nullable RouterLink link) {
    ask.link = link;
    ask.waitedMillis = 0;
    ask.recalled = false;
    if (link != null) {
      ask.standsIn = ask.refusals > 0 || !link.equals(links.get(Math.floorMod(ask.tick, turns)));
      standbyIdleMillis = links.indexOf(link) < turns ? standbyIdleMillis : 0;
      link.ask(ask);
    }
  }

  /** The first router in the tick's order that is fit and has not declined the ask. */
  private @Nullable RouterLink first(Ask ask, Predicate<RouterLink> isFit) {
    RouterLink link = first(ask, isFit, 0, turns);
    return link == null ? first(ask, isFit, turns, links.size() - turns) : link;
  }

  private @Nullable RouterLink first(Ask ask, Predicate<RouterLink> isFit, int from, int count) {
    for (int rank = 0; rank < count; rank++) {
      // One router's ticks have different stand-ins, so its share is spread over all the others.
      long offset = rank == 0 ? 0 : 1 + (ask.tick / count + rank) % (count - 1);
      RouterLink link = links.get(from + Math.floorMod(ask.tick + offset, count));
      if (isFit.test(link) && !ask.declined.contains(link)) {
        return link;
      }
    }
    return null;
  }

  /**
   * Sends what is due: all that waits for the routers of the next ticks that it can still reach in
   * time, since their narrowings count now, and any ask whose tick is near. Other asks can wait.
   */
  void flush(int window) {
    long newest = newestTick();
    boolean hasRisen = newest > flushedAtTick;
    stride = hasRisen ? Math.min(newest - flushedAtTick, MOST_STRIDE) : stride;
    flushedAtTick = newest;
    for (Ask ask : unanswered.values()) {
      RouterLink link = ask.link;
      if (link != null
          && ask.tick > newest + lead.least()
          && ask.tick <= newest + lead.most() + stride) {
        if (hasRisen && lead.takeTurn()) {
          link.sound(newest);
        }
        if (link.hasMoreThanAsks()) {
          link.flush();
        }
      }
    }
    for (RouterLink link : links) {
      if (link.holdsAskThrough(newest + window / 2)) {
        link.flush();
      }
    }
  }

  void echoed(long ticks) {
    lead.echoed(ticks);
  }

  /** The {@link Lead}, in ticks. */
  int lead() {
    return lead.most();
  }

  /** Whether a wait or a silence may soon be too long, so that every review counts. */
  boolean isTense() {
    long newest = newestTick();
    for (Ask ask : unanswered.values()) {
      if (ask.link == null || ask.tick <= newest) {
        return true;
      }
    }
    return links.stream().anyMatch(RouterLink::isFallingSilent);
  }

  /** Lets so much time pass. An ask that it finds waiting has done so for one review at least. */
  void review(long millis) {
    long newest = newestTick();
    // For each router: the longest wait of its live asks, and of its others.
    long[] longest = new long[2 * links.size()];
    for (Ask ask : List.copyOf(unanswered.values())) {
      RouterLink link = ask.link;
      if (!ask.isWanted()) {
        unanswered.remove(ask.id);
        if (link != null) {
          link.cancel(ask);
        }
      } else if (link == null) {
        retry(ask);
      } else if (ask.tick <= newest) {
        ask.waitedMillis += REVIEW_MILLIS;
        int cell = cell(link, ask, newest);
        longest[cell] = Math.max(longest[cell], ask.waitedMillis);
      }
    }
    double fading = StrictMath.pow(FADING, millis / 1e3);
    for (int cell = 0; cell < longest.length; cell++) {
      double[] usual = links.get(cell / 2).usualWaitMillis;
      usual[cell % 2] = Math.max((double) longest[cell], fading * usual[cell % 2]);
    }
    // Replays wait long by design, so their waits count only while the matcher has nothing newer.
    boolean isLive = unanswered.values().stream().anyMatch(ask -> kind(ask, newest) == 0);
    graceMillis = 2 * typicalWait(isLive ? 0 : 1, null);
    spareMillis = Math.min(spareMillis + millis, MOST_SPARE_MILLIS);
    long spare = spareMillis;
    double[] typical = new double[longest.length];
    Arrays.setAll(
        typical,
        cell -> longest[cell] > PATIENCE_MILLIS ? typicalWait(cell % 2, links.get(cell / 2)) : 0);
    unanswered.values().forEach(ask -> moveIfLate(ask, newest, longest, typical, spare));
    lead.age(millis);
    for (RouterLink link : links) {
      link.age(millis, graceMillis);
      link.unflushedMillis += link.hasUnflushed() ? millis : 0;
      if (link.unflushedMillis >= FLUSH_MILLIS) {
        link.flush();
      }
    }
  }

  /** Routers that all decline are taking in summaries, and each round of asks delays that. */
  private void retry(Ask ask) {
    if (--ask.restingReviews < 0) {
      ask.restingReviews =
          ask.declined.isEmpty() ? 0 : Math.min(ask.refusals++, MOST_RESTING_REVIEWS);
      ask.declined.clear();
      place(ask);
    }
  }

  private int cell(RouterLink link, Ask ask, long newest) {
    return 2 * links.indexOf(link) + kind(ask, newest);
  }

  private static int kind(Ask ask, long newest) {
    return ask.tick < newest - RouteProtocol.LIVE_TICKS ? 1 : 0;
  }

  /**
   * All that a late router owes is recalled at once, so that it starts afresh. It declines what it
   * has not sent. If its network is the limit, the rest is on its way, and to seize that only adds
   * to the load.
   */
  private void moveIfLate(Ask ask, long newest, long[] longest, double[] typical, long spare) {
    RouterLink from = ask.link;
    if (from == null || (ask.tick > newest && isHeard(from))) {
      return;
    }
    long waited = longest[cell(from, ask, newest)];
    // Patience doubles with each move, so that an ask gets its answer however slow all are.
    long patience = PATIENCE_MILLIS << Math.min(ask.moves, 8);
    int kind = kind(ask, newest);
    RouterLink to;
    if (!isHeard(from) && (ask.moves == 0 || ask.tick > newest)) {
      to = first(ask, this::isHeard);
    } else if (waited > patience + 2 * typical[cell(from, ask, newest)]) {
      to =
          first(
              ask,
              other ->
                  isHeard(other)
                      && other.newestTick >= ask.tick
                      && waited > patience + other.usualWaitMillis[kind]);
    } else {
      return;
    }
    if (to == null) {
      // Those that declined it may have become able since, and it must not wait here for ever.
      ask.declined.clear();
      return;
    }
    boolean mayBeSent = ask.tick <= newest;
    boolean isLost = !from.isHeard(graceMillis + LOST_MILLIS);
    boolean seizes = !mayBeSent || isLost || spare > 0;
    if (!ask.recalled) {
      ask.recalled = true;
      seizes |= from.cancel(ask);
      from.unflushedMillis = FLUSH_MILLIS;
      dealtAgain++;
    }
    if (seizes) {
      spareMillis -= mayBeSent && !isLost ? MILLIS_A_SEIZURE : 0;
      ask.moves += mayBeSent ? 1 : 0;
      give(ask, to);
    }
  }
}
