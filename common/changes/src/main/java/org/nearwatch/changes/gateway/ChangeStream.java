package org.nearwatch.changes.gateway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.changes.protocol.Page;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.plan.Plan;

/**
 * One reader's stream of changes. It goes in rounds. A round has an <em>aim</em>, a position that
 * the groups have just passed, and asks each for its results as of exactly that. So all its changes
 * have one position, and once every group has answered, a progress there is true.
 *
 * <p>A group that cannot answer holds back only the progress. When nothing is left to ask, the next
 * round starts without waiting. So it is with a result that is short at the aim, if the store
 * cannot tell what it was there: a later round has it whole, with all that entered meanwhile. A
 * result that is withheld waits in the same way. Confined to its loop.
 */
public final class ChangeStream {
  /** A group that nobody offers is mostly being split, and worth this wait to finish a round. */
  private static final long ABSENCE_MILLIS = 1000;

  /** While the feed rests, a progress is repeated, so that a reader can tell that from a fault. */
  private static final long REPEAT_MILLIS = 2000;

  /**
   * A round is cut short once it has had cold pages for this long. The groups that have caught up
   * are then asked again while their new matches are still in memory. Otherwise those would go cold
   * too, and a reader that is faster than the changes might never catch up. A round that waits for
   * its reader is not cut short, since that reader would never see one end.
   */
  private static final long COLD_MILLIS = 2000;

  /**
   * A position to resume from that is no progress rests on results as of later aims. If that
   * history is lost, a match that it pushed out unseen may be back. A reader keeps only the number,
   * so such a position is rounded down to one that leaves {@link #ROUGH_REMAINDER} when divided by
   * this.
   */
  private static final int ROUGH_STEP = 1024;

  /** Far from the round numbers that people type. */
  private static final int ROUGH_REMAINDER = 677;

  /** A withheld result may be freed while the feed rests, so it is asked for at the same aim. */
  private static final long RETRY_MILLIS = 500;

  private static final long NEVER = Long.MAX_VALUE;

  private final ChangeClient client;
  private final Loop loop;
  private final Matchers matchers;
  private final Part part;
  private final int everyMillis;
  private final ChangeSink sink;
  private final ReaderLag readerLag;

  /** By group, for all of the plan's. */
  private final Map<Integer, Lap> laps = new LinkedHashMap<>();

  /** The laps that are short of the aim and have no question open. Some may have left the plan. */
  private final ArrayDeque<Lap> due = new ArrayDeque<>();

  /** Those of them that no copy could answer when they were last tried. */
  private final List<Lap> blocked = new ArrayList<>();

  /** No position below this is shown: the reader is past it, or it may be of a lost history. */
  private final long floor;

  /** The reader has, or does not want, the matches up to here of all groups. */
  private long known;

  /** The last progress, or where the stream began. */
  private long settled;

  private long aim = -1;
  private boolean reached;
  private long aimedAtMillis;
  private long answeredAtMillis;
  private long announcedAtMillis;
  private long lastMark = -1;
  private long markMovedAtMillis;
  private long cutShortAtMillis = NEVER;
  private int asking;
  private int unread;
  private boolean closed;

  ChangeStream(
      ChangeClient client,
      Loop loop,
      Matchers matchers,
      Plan plan,
      long after,
      Part part,
      int everyMillis,
      ChangeSink sink) {
    this.client = client;
    this.loop = loop;
    this.matchers = matchers;
    this.part = part;
    this.everyMillis = everyMillis;
    this.sink = sink;
    readerLag = new ReaderLag(client::feedEnd);
    List<Losses.Gap> gaps = plan.losses().gaps();
    floor = Math.max(after, gaps.isEmpty() ? 0 : gaps.getLast().before());
    // In a lost history, a post of any age may have been pushed out unseen, and now be back.
    boolean mayRestOnALoss = rough(after) == after && after < floor;
    known = plan.losses().isLost(after) || mayRestOnALoss ? 0 : after;
    settled = known;
    follow(plan);
  }

  /** The reader has taken a page or a progress. */
  public void taken() {
    unread--;
    pump();
  }

  /**
   * A position to resume from, for a reader that has all that the sink has been given. It has every
   * match up to there that is still in a result. It moves on even if no round comes to its end.
   */
  public long known() {
    return Math.max(settled, rough(known));
  }

  private static long rough(long position) {
    return position - Math.floorMod(position - ROUGH_REMAINDER, ROUGH_STEP);
  }

  /** The position through which the reader has had a progress, or is itself why it has not. */
  long served() {
    return Math.max(settled, readerLag.through());
  }

  long aim() {
    return aim;
  }

  boolean isInRound() {
    return aim >= 0 && !reached;
  }

  public void close() {
    if (!closed) {
      closed = true;
      client.closed(this);
    }
  }

  void refuse(String reason) {
    close();
    sink.refused(reason);
  }

  void follow(Plan plan) {
    Map<Integer, Lap> born = new LinkedHashMap<>();
    for (Group group : plan.groups().values()) {
      if (!laps.containsKey(group.id())) {
        born.put(group.id(), firstLap(plan, group));
      }
    }
    laps.keySet().retainAll(plan.groups().keySet());
    laps.putAll(born);
    born.values().stream().filter(lap -> lap.known() < aim).forEach(due::add);
  }

  private Lap firstLap(Plan plan, Group group) {
    List<Lap> parents = group.parents().stream().map(laps::get).filter(Objects::nonNull).toList();
    if (group.parents().isEmpty()
        && !group.rebuilt()
        && !plan.losses().emptyAt().containsKey(group.id())) {
      // A new lane's. One in place of a lost group cannot speak for the time before it.
      return new Lap(group.id(), part, Math.max(known, group.bornAt()));
    }
    if (parents.isEmpty() || parents.size() < group.parents().size()) {
      return new Lap(group.id(), part, known);
    }
    return parents.size() == 1
        ? parents.getFirst().heir(group.id(), part)
        : Lap.joining(group.id(), part, parents);
  }

  /** Tries the blocked laps again, and starts the next round if it is time. */
  void review() {
    if (unread >= client.window()) {
      readerLag.readerIsBehind();
    }
    if (reached && loop.nowMillis() - aimedAtMillis < everyMillis) {
      readerLag.excuse(matchers.commonMark(laps.keySet()));
    }
    blocked.reversed().forEach(due::addFirst);
    blocked.clear();
    pump();
    if (!closed && asking == 0 && unread < client.window()) {
      if (isRoundOver()) {
        takeAim();
      }
      repeatAtRest();
      pump();
    }
  }

  private boolean isRoundOver() {
    long now = loop.nowMillis();
    if (!due.isEmpty()) {
      return now >= cutShortAtMillis;
    }
    if (blocked.isEmpty()) {
      return aim < 0
          || (reached ? now - aimedAtMillis >= everyMillis || restsPastAim(now) : awaitsFills());
    }
    return blocked.stream().allMatch(lap -> matchers.isLive(lap.group))
        || now - answeredAtMillis >= Math.max(ABSENCE_MILLIS, everyMillis);
  }

  private boolean awaitsFills() {
    return laps.values().stream().anyMatch(lap -> lap.waits().areAny());
  }

  /** Whether the writes since the aim have stopped, so that a progress is owed for the rest. */
  private boolean restsPastAim(long now) {
    if (everyMillis <= REPEAT_MILLIS) {
      return false;
    }
    long mark = matchers.commonMark(laps.keySet());
    if (mark != lastMark) {
      lastMark = mark;
      markMovedAtMillis = now;
    }
    return mark > aim && now - markMovedAtMillis >= REPEAT_MILLIS && client.feedRestsAt(mark);
  }

  private void takeAim() {
    blocked.forEach(lap -> lap.refusers.clear());
    long mark = matchers.commonMark(laps.keySet());
    cutShortAtMillis = NEVER;
    if (mark > aim && mark >= floor) {

      long least = laps.values().stream().mapToLong(Lap::owedAfter).min().orElseThrow();
      known = Math.max(known, Math.min(least, client.planCompleteThrough()));
      // Those furthest behind go first, so that each has its turn however few rounds end.
      boolean wasCutShort = !due.isEmpty();
      Comparator<Lap> order =
          Comparator.comparingLong(lap -> wasCutShort && lap.known() >= aim ? -1 : lap.known());
      due.clear();
      blocked.clear();
      laps.values().stream().filter(lap -> lap.known() < mark).sorted(order).forEach(due::add);
      due.forEach(lap -> lap.refusers.clear());
      aim = mark;
      reached = false;
      readerLag.roundBegins();
      aimedAtMillis = loop.nowMillis();
      answeredAtMillis = aimedAtMillis;
    } else if (due.isEmpty() && loop.nowMillis() - answeredAtMillis >= RETRY_MILLIS) {
      laps.values().stream()
          .filter(lap -> lap.known() == aim && lap.waits().withheld().areAny())
          .filter(lap -> !blocked.contains(lap))
          .forEach(due::add);
    }
  }

  private void repeatAtRest() {
    if (reached
        && loop.nowMillis() - announcedAtMillis >= REPEAT_MILLIS
        && client.feedRestsAt(aim)
        && laps.keySet().stream().allMatch(group -> matchers.position(group) >= aim)) {
      announce(aim);
    }
  }

  private void pump() {
    boolean goesOn = !closed && loop.nowMillis() < cutShortAtMillis;
    while (goesOn && !due.isEmpty() && asking + unread < client.window()) {
      Lap lap = due.removeFirst();
      if (isCurrent(lap)) {
        ask(lap);
      }
    }
    // A plan that is older than the aim may lack a lane.
    if (!closed
        && isInRound()
        && asking == 0
        && due.isEmpty()
        && blocked.isEmpty()
        && client.planCompleteThrough() >= aim
        && !awaitsFills()) {
      reached = true;
      known = aim;
      settled = aim;
      announce(aim);
    }
  }

  private void ask(Lap lap) {
    QuestionLink link = matchers.choose(lap, aim);
    if (link == null) {
      blocked.add(lap);
    } else {
      asking++;
      link.ask(lap.next(part, settled, aim), page -> onAnswer(lap, link, page));
    }
  }

  private void onAnswer(Lap lap, QuestionLink link, @Nullable Page page) {
    asking--;
    if (!closed && isCurrent(lap)) {
      if (page == null) {
        lap.refusers.add(link);
      } else {
        lap.withholder = page.waits().withheld().areAny() ? link : null;
        take(lap, page);
      }
      if (page == null || lap.isUnderWay(part)) {
        due.addFirst(lap);
      } else if (lap.known() < aim) {
        due.addLast(lap);
      }
    }
    pump();
  }

  private void take(Lap lap, Page page) {
    answeredAtMillis = loop.nowMillis();
    lap.advance(part, page);
    readerLag.pageCame(/* farBehind= */ page.cold());
    if (page.cold()) {
      cutShortAtMillis = Math.min(cutShortAtMillis, answeredAtMillis + COLD_MILLIS);
    }
    if (!page.isEmpty()) {
      unread++;
      sink.changes(page);
    }
    if (unread >= client.window()) {
      cutShortAtMillis = NEVER;
    }
  }

  private boolean isCurrent(Lap lap) {
    return lap.equals(laps.get(lap.group));
  }

  void announce(long position) {
    announcedAtMillis = loop.nowMillis();
    unread++;
    sink.progress(position);
  }
}
