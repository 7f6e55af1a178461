package org.nearwatch.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.storage.PastAnswer;
import org.nearwatch.storage.PastQuestion;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoreProtocol.Pace;
import org.nearwatch.storage.StoredMatch;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Inquiry;
import org.nearwatch.store.index.View;

/** The questions of one ask, which are answered off the loop, a turn at a time. */
final class Questions {
  /** One or two milliseconds. A question that needs more than one for each shard is costly. */
  private static final long STEP_EFFORT = 1 << 20;

  /**
   * One for more posts may take a step for each so many. It stands for a crowd, all of whom would
   * otherwise ask for themselves.
   */
  private static final int POSTS_A_STEP = 32;

  final Pace pace;

  /** The first is the one that the ask names. */
  private final List<Integer> shards;

  private final List<UnsweptMatches> unswept;

  private final boolean areOfThePast;

  private final ArrayDeque<Function<View, Inquiry>> left = new ArrayDeque<>();
  private final WireWriter answers = new WireWriter();

  /** Where each of the answers ends. */
  private final IntList ends = new IntArrayList();

  private List<Contents> searched = List.of();
  private @Nullable Inquiry inquiry;
  private long beganAt = Long.MAX_VALUE;

  /** The one field that the loop reads during a turn. */
  private volatile boolean hasMoved;

  private Questions(List<Integer> shards, Pace pace, boolean areOfThePast) {
    this.shards = shards;
    unswept = shards.stream().map(_ -> new UnsweptMatches(areOfThePast)).toList();
    this.pace = pace;
    this.areOfThePast = areOfThePast;
  }

  static Questions ofThePresent(List<Integer> shards, List<Question> asked, Pace pace) {
    Questions questions = new Questions(shards, pace, /* areOfThePast= */ false);
    asked.forEach(each -> questions.left.add(view -> new Inquiry(each, view)));
    return questions;
  }

  static Questions ofThePast(List<Integer> shards, List<PastQuestion> asked, Pace pace) {
    Questions questions = new Questions(shards, pace, /* areOfThePast= */ true);
    asked.forEach(each -> questions.left.add(view -> new Inquiry(each, view)));
    return questions;
  }

  boolean areAnswered() {
    return left.isEmpty();
  }

  /** The position of the first step. The log strikes from a fill what has been removed since. */
  long beganAt() {
    return beganAt;
  }

  /** On the loop: what the next turn will search, which is to be closed after it. */
  View view(List<Contents> contents, long position) {
    beganAt = Math.min(beganAt, position);
    inquiry = contents.equals(searched) ? inquiry : null;
    searched = contents;
    return new View(contents.stream().map(Contents::view).toList());
  }

  boolean searches(Contents contents) {
    return searched.contains(contents);
  }

  /** On any thread: a step for each question, up to one that needs more and may have it. */
  void takeTurn(View view) throws IOException {
    while (!left.isEmpty()) {
      inquiry = inquiry == null ? left.getFirst().apply(view) : inquiry;
      boolean done = false;
      int steps = shards.size() + (inquiry.count() - 1) / POSTS_A_STEP;
      for (int step = 0; !done && step < steps; step++) {
        done = inquiry.advance(view, STEP_EFFORT);
        hasMoved = true;
      }
      if (!done && pace == Pace.AT_ANY_COST) {
        return;
      }
      endQuestion(done ? inquiry : null);
    }
  }

  /**
   * Between turns: leaves out the question at which the last one has thrown, as if it were costly,
   * and says whether it could. It is then asked alone, and its refusal is no other's.
   */
  boolean passOver() {
    if (pace != Pace.AT_ANY_COST) {
      endQuestion(null);
    }
    return pace != Pace.AT_ANY_COST;
  }

  private void endQuestion(@Nullable Inquiry done) {
    answers.bool(done != null);
    if (!areOfThePast) {
      List<StoredMatch> matches = done == null ? List.of() : done.matches();
      answers.list(matches, (each, _) -> each.write(shards.getFirst(), answers));
    } else if (done != null) {
      done.past().write(shards.getFirst(), answers);
    }
    if (done != null) {
      done.forEachMatch(
          (match, expiry) -> unsweptOf(match.shard()).add(ends.size(), match.position(), expiry));
    }
    left.removeFirst();
    ends.add(answers.size());
    inquiry = null;
  }

  /** On the loop, even during a turn: whether a step has ended since this was last asked. */
  boolean takeMoved() {
    if (!hasMoved) {
      return false;
    }
    hasMoved = false;
    return true;
  }

  /** For the loop, once all are answered. */
  UnsweptMatches unsweptOf(int shard) {
    return unswept.get(shards.indexOf(shard));
  }

  boolean awaitSweep() {
    return !areOfThePast && unswept.stream().anyMatch(UnsweptMatches::areAny);
  }

  /** A question that still names an overdue post is left out, or its past is not told. */
  void write(WireWriter out) {
    BitSet withheld = new BitSet();
    unswept.forEach(each -> each.markQuestions(withheld));
    for (int question = 0, from = 0; question < ends.size(); from = ends.getInt(question++)) {
      if (!withheld.get(question)) {
        out.raw(answers.array(), from, ends.getInt(question) - from);
      } else if (areOfThePast) {
        PastAnswer.FORGOTTEN.write(shards.getFirst(), out.bool(true));
      } else {
        out.bool(false).varint(0);
      }
    }
  }
}
