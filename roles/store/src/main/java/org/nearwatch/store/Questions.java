package org.nearwatch.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.storage.Match;
import org.nearwatch.storage.Question;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Inquiry;

/** The questions of one ask, which are answered a step at a time. */
final class Questions {
  /** One or two milliseconds. A question that needs more than one such step is costly. */
  private static final long STEP_EFFORT = 1 << 20;

  /** Whether costly questions are answered too. */
  final boolean atAnyCost;

  private final ArrayDeque<Question> left;
  private final WireWriter answers = new WireWriter();
  private @Nullable Contents searched;
  private @Nullable Inquiry inquiry;
  private long beganAt = Long.MAX_VALUE;

  Questions(List<Question> questions, boolean atAnyCost) {
    left = new ArrayDeque<>(questions);
    this.atAnyCost = atAnyCost;
  }

  boolean areAnswered() {
    return left.isEmpty();
  }

  /** The position of the first step. The log strikes from a fill what has been removed since. */
  long beganAt() {
    return beganAt;
  }

  void step(Contents contents, long position) throws IOException {
    beganAt = Math.min(beganAt, position);
    if (inquiry == null || !contents.equals(searched)) {
      inquiry = contents.inquire(left.getFirst());
      searched = contents;
    }
    boolean done = inquiry.advance(STEP_EFFORT);
    if (done || !atAnyCost) {
      answers.bool(done).list(done ? inquiry.matches() : List.of(), Match::write);
      left.removeFirst();
      inquiry = null;
    }
  }

  void write(WireWriter out) {
    out.raw(answers.array(), 0, answers.size());
  }
}
