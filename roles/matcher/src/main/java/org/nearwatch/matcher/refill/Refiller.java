package org.nearwatch.matcher.refill;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Widen;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Want;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.matcher.refill.Needs.Urgency;
import org.nearwatch.matcher.room.WakeRoom;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoreClient;
import org.nearwatch.storage.StoredMatch;

/**
 * Asks for what a matcher's engines want: a widen, then a question to the store, then a fill.
 * Confined to the loop. The pacing is explained in journal/refill-pacing.md.
 *
 * <p>A want is taken up again whenever its record has been applied or may have failed, and an
 * engine gives all its wants anew when it is loaded, split or merged. So none is ever forgotten.
 */
public final class Refiller {
  /** What a copy's wants are worth just now. */
  public interface Standing {
    /** It has applied the feed through here. */
    long position();

    /** It has caught up once, and is exact. */
    boolean isServed();

    /** It is at or near the newest tick. */
    boolean isCurrent();

    /** It gives the routers its group's summary. */
    boolean isSource();
  }

  /** After a refusal or a silence. A retired group's copy meets its retirement in this time. */
  private static final long REST_MILLIS = 100;

  /** Half of the 2 s within which a result is promised. */
  private static final long LATE_MILLIS = 1000;

  /**
   * So many subscriptions of one lane may be on their way through the log and back. A widened one
   * is costly to match until its fill, so a copy that lags must not go on widening.
   */
  private static final int MOST_WRITING = 4096;

  /** A surge may fall to one matcher, which must then keep all the store's threads busy. */
  private static final int MOST_URGENT_CALLS = 6;

  /** The store takes them in turn, so a very long search does not keep back a shorter one. */
  private static final int MOST_COSTLY_CALLS = 8;

  private final Loop loop;
  private final FeedWriter writer;
  private final StoreClient store;
  private final WakeRoom wakeRoom;

  /** The most heap that a lane's searches and questions take, but for one more search. */
  private final long laneBytes;

  private final LateFills lateFills;
  private final RefillTime refillTime = new RefillTime();
  private final SortedMap<Integer, Needs> byGroup = new TreeMap<>();

  private final Lane awaited = new Lane(List.of(Urgency.SHORT_AND_WATCHED, Urgency.WATCHED), false);

  /** However many sleepers are watched at once, no result that is awake waits behind them. */
  private final Lane waking = new Lane(List.of(Urgency.ASLEEP_AND_WATCHED), false);

  private final Lane urgent = new Lane(List.of(Urgency.SHORT), false);
  private final Lane routine = new Lane(List.of(Urgency.ROUTINE), true);

  /** Questions that take the store long. Each is a call of its own, and holds up no lane. */
  private final Lane costly = new Lane(List.of(), false);

  /** Those that wanted anything at the last review, in the order of their next turns. */
  private final List<Needs> wanting = new ArrayList<>();

  private final StandingSurveys standingSurveys = new StandingSurveys();
  private int turn;

  /** A question is written for each shard, and copied once more to be sent. */
  private int copiesOfAQuestion;

  private String obstacle = "";
  private long widens;
  private long fills;
  private long shortFills;
  private long questions;
  private long costlyQuestions;
  private long failures;

  public Refiller(
      Loop loop, FeedWriter writer, StoreClient store, WakeRoom wakeRoom, long laneBytes) {
    this.wakeRoom = wakeRoom;
    this.laneBytes = laneBytes;
    this.loop = loop;
    this.writer = writer;
    this.store = store;
    lateFills =
        new LateFills(
            () -> (long) awaited.passedOver.size() + urgent.passedOver.size(), loop.nowMillis());
  }

  /** Until the newest level is finalized, its rewording is still to come. */
  void follow(Plan plan, FormatLevel level) {
    copiesOfAQuestion = 2 * plan.shards().size();
    if (plan.level() == level.newest() && !plan.oldSpellings()) {
      standingSurveys.allowAfter(plan.position());
    } else {
      standingSurveys.forbid();
    }
  }

  public void add(int group, Engine engine, Standing standing) {
    remove(group);
    byGroup.put(group, new Needs(group, engine, standing));
  }

  public void remove(int group) {
    standingSurveys.forget();
    Needs needs = byGroup.remove(group);
    if (needs != null) {
      wanting.remove(needs);
      needs.close();
    }
  }

  /** Call it after each step, and often while the feed rests. */
  public void review() {
    wanting.clear();
    standingSurveys.review(loop.nowMillis());
    long refillMillis = refillTime.millis(loop.nowMillis());
    for (Needs needs : byGroup.values()) {
      if (needs.review(loop.nowMillis(), refillMillis)) {
        wanting.add(needs);
      }
      if (needs.hasParked()) {
        wakeRoom.noteWait();
        needs.unpark(wakeRoom.isOpen() ? Round.MOST_QUESTIONS : 0, loop.nowMillis());
      }
    }
    awaited.advance();
    waking.advance();
    urgent.advance();
    routine.advance();
    askCostly();
  }

  private void askCostly() {
    askCostly(awaited.passedOver);
    askCostly(waking.passedOver);
    askCostly(urgent.passedOver);
    askCostly(routine.passedOver);
  }

  private void askCostly(ArrayDeque<Round> rounds) {
    while (costly.calls < MOST_COSTLY_CALLS && costly.writing < MOST_WRITING && !rounds.isEmpty()) {
      Round round = rounds.removeFirst();
      if (round.isWanted(this::isRunning)) {
        costlyQuestions++;
        store.nearestAtAnyCost(
            round.questions().getFirst(),
            round.leastPosition(),
            costly.open(round, 0, answer -> List.of(Optional.of(answer))));
      } else {
        round.asking().forEach(this::resume);
      }
    }
  }

  private void resume(Needs needs, List<Want> wants) {
    if (isRunning(needs)) {
      needs.resume(wants, loop.nowMillis());
    }
  }

  private boolean isRunning(Needs needs) {
    return needs.equals(byGroup.get(needs.group));
  }

  /** Whether more results wait than it can ask for at once, as after a rebuild. */
  public boolean hasBacklog() {
    return wanting.stream().mapToLong(Needs::shortCount).sum() > MOST_WRITING;
  }

  /**
   * Watched results have a backlog while all their calls are open, and the next could not take the
   * rest.
   */
  StorePast.Backlog backlog() {
    if (awaited.calls >= MOST_URGENT_CALLS
        && wanting.stream().mapToLong(Needs::watchedShortDue).sum() > Round.MOST_QUESTIONS) {
      return StorePast.Backlog.WATCHED;
    }
    return hasBacklog() ? StorePast.Backlog.UNWATCHED : StorePast.Backlog.NONE;
  }

  private long longestWaitMillis() {
    return wanting.stream()
        .mapToLong(needs -> needs.longestWaitMillis(loop.nowMillis()))
        .max()
        .orElse(0);
  }

  /** The heap that the waiting wants take. */
  public long bytes() {
    return wanting.stream().mapToLong(Needs::bytes).sum();
  }

  public void report(NodeStatus.Builder status) {
    long longest = longestWaitMillis();
    long waiting = wanting.stream().mapToLong(Needs::shortCount).sum();
    status
        .figure("widens_total", widens)
        .figure("fills_total", fills)
        .figure("fills_short_total", shortFills)
        .figure("fill_questions_total", questions)
        .figure("fill_questions_costly_total", costlyQuestions)
        .figure("refill_failures_total", failures)
        .figure("refills_queued", wanting.stream().mapToLong(Needs::queued).sum())
        .figure("subscriptions_short", waiting)
        .figure(Signal.SHORT_WAIT_MILLIS, longest);
    lateFills.report(status, loop.nowMillis());
    if (longest >= LATE_MILLIS) {
      status.trouble(
          Trouble.Harm.LATE,
          "%d results wait for the store to name their next nearest posts, some for over %d ms: %s"
              .formatted(
                  waiting,
                  LATE_MILLIS,
                  obstacle.isEmpty() ? "more are needed than it can give just now" : obstacle));
    }
  }

  /** Wants that share a window. So a backlog of routine ones never holds up one that is awaited. */
  private final class Lane {
    private final List<Urgency> urgencies;

    /** It has one call open at a time, and then leaves the store alone for as long as that took. */
    private final boolean isPaced;

    private final ArrayDeque<Round> passedOver = new ArrayDeque<>();
    private int calls;
    private int writing;
    private long questionBytes;
    private long restUntilMillis = Long.MIN_VALUE;

    Lane(List<Urgency> urgencies, boolean isPaced) {
      this.urgencies = urgencies;
      this.isPaced = isPaced;
    }

    void advance() {
      while (!wanting.isEmpty()
          && calls < (isPaced ? 1 : MOST_URGENT_CALLS)
          && writing < MOST_WRITING
          && loop.nowMillis() >= restUntilMillis) {
        Round round = gather();
        if (round.size() == 0) {
          return;
        }
        round.widening.forEach(this::widen);
        ask(round);
      }
    }

    private Round gather() {
      standingSurveys.review(loop.nowMillis());
      Round round = new Round(standingSurveys);
      Collections.rotate(wanting, ++turn);
      long leftBytes = laneBytes - heldBytes();
      for (Urgency urgency : urgencies) {
        for (Needs needs : wanting) {
          for (Want want;
              !round.isFull()
                  && (1 + copiesOfAQuestion) * round.searchBytes() < leftBytes
                  && (want = needs.take(urgency, loop.nowMillis())) != null; ) {
            add(round, needs, want);
          }
        }
      }
      return round;
    }

    private void add(Round round, Needs needs, Want want) {
      if (want.isAsleep() && !wakeRoom.isOpen()) {
        needs.park(want);
        return;
      }
      if (want.isAsleep()) {
        wakeRoom.spend(want);
      }
      round.add(needs, want);
    }

    private long heldBytes() {
      long bytes = questionBytes;
      for (Urgency urgency : urgencies) {
        for (Needs needs : wanting) {
          bytes += needs.askedBytes(urgency);
        }
      }
      return bytes;
    }

    private void widen(Needs needs, List<Want> wants) {
      Widen widen = new Widen(needs.group, wants.stream().map(Want::widenEntry).toList());
      write(needs, wants, widen.toRecord());
    }

    private void wake(Needs needs, List<Round.Wake> due) {
      due.stream().map(Round.Wake::wakeAnswer).filter(Objects::nonNull).forEach(needs::keep);
      if (!due.isEmpty()) {
        var entries = due.stream().map(each -> each.want().widenEntry(each.rank())).toList();
        write(
            needs,
            due.stream().map(Round.Wake::want).toList(),
            new Widen(needs.group, entries).toRecord());
      }
    }

    private void ask(Round round) {
      List<Question> asked = round.questions();
      if (asked.isEmpty()) {
        return;
      }
      questions += asked.size();
      long bytes =
          copiesOfAQuestion * asked.stream().mapToLong(each -> each.subscribe().length).sum();
      // A backlog of wakes would keep reads and watched fills waiting in the store's queues.
      if (equals(awaited) || (equals(waking) && !round.isFull())) {
        store.nearestPromptly(asked, round.leastPosition(), open(round, bytes, answers -> answers));
      } else {
        store.nearest(asked, round.leastPosition(), open(round, bytes, answers -> answers));
      }
    }

    /** Counts a call as open, until the reply hears of it. */
    <T> StoreClient.Reply<T> open(
        Round round, long bytes, Function<T, List<Optional<List<StoredMatch>>>> each) {
      calls++;
      questionBytes += bytes;
      long beganMillis = loop.nowMillis();
      return new StoreClient.Reply<>() {
        @Override
        public void onAnswer(T answer, long position) {
          calls--;
          questionBytes -= bytes;
          refillTime.onStep(beganMillis, loop.nowMillis());
          restUntilMillis = isPaced ? 2 * loop.nowMillis() - beganMillis : restUntilMillis;
          List<Optional<List<StoredMatch>>> answers = each.apply(answer);
          round
              .shareOut(answers, position)
              .forEach((needs, answered) -> fill(needs, answered, round.readAt(position)));
          passedOver.addAll(round.passedOver(answers));
          advance();
          askCostly();
        }

        @Override
        public void onUnavailable(int shard) {
          calls--;
          questionBytes -= bytes;
          String cause = "no copy of its shard " + shard + " answers";
          round.asking().forEach((needs, wants) -> fail(needs, wants, cause));
        }
      };
    }

    private void fill(Needs needs, Round.Answered answered, long readAt) {
      if (isRunning(needs)) {
        needs.resume(answered.unserved(), loop.nowMillis());
        if (!answered.fill().wants.isEmpty()) {
          write(needs, answered.fill().wants, answered.fill().toRecord(needs.group, readAt));
        }
        wake(needs, answered.wakes());
      }
    }

    private void write(Needs needs, List<Want> wants, byte[] record) {
      long beganMillis = loop.nowMillis();
      Runnable back =
          () -> {
            writing -= wants.size();
            refillTime.onStep(beganMillis, loop.nowMillis());
          };
      boolean taken =
          writer.append(
              List.of(new Write(record, null)),
              outcomes -> onOutcome(needs, wants, outcomes.getFirst(), back));
      if (taken) {
        writing += wants.size();
      } else {
        fail(needs, wants, "the log is too busy to take fills");
      }
    }
  }

  private void onOutcome(Needs needs, List<Want> wants, Outcome outcome, Runnable back) {
    if (!outcome.isInFeed()) {
      back.run();
      fail(needs, wants, "the log has not taken the last fills");
      return;
    }
    obstacle = "";
    if (wants.getFirst().needsWiden()) {
      widens += wants.size();
    } else {
      fills += wants.size();
      long ofShort = wants.stream().filter(Want::isShort).count();
      shortFills += ofShort;
      lateFills.onFilled(ofShort, wanting, loop.nowMillis());
    }
    if (!isRunning(needs)) {
      back.run();
    } else {
      needs.onWritten(wants, outcome.position(), back);
      needs.review(loop.nowMillis(), refillTime.millis(loop.nowMillis()));
      awaited.advance();
      waking.advance();
      urgent.advance();
    }
  }

  /** The engine of a copy that has stopped may be another thread's by now. */
  private void fail(Needs needs, List<Want> wants, String cause) {
    standingSurveys.forget();
    if (isRunning(needs)) {
      obstacle = cause;
      failures += wants.size();
      needs.onFailed(wants, loop.nowMillis(), REST_MILLIS);
    }
  }
}
