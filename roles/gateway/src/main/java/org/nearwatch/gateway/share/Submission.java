package org.nearwatch.gateway.share;

import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;

/** The writes of one request, with the outcomes of those that have been answered. */
record Submission(
    Account account,
    WriterCount.Writer writer,
    Purpose purpose,
    List<Write> writes,
    int subscribes,
    double estimate,
    long bytes,
    long beganMillis,
    BooleanSupplier isAwaited,
    FairShare.Log log,
    Consumer<List<Outcome>> done,
    List<Outcome> outcomes) {
  /** So a caller's small request passes its bulk load, and a large one is not passed for ever. */
  private static final double MILLIS_BEHIND_FOR_A_WRITE = 1;

  double turn() {
    return beganMillis + MILLIS_BEHIND_FOR_A_WRITE * writes.size();
  }

  List<Write> rest() {
    return writes.subList(outcomes.size(), writes.size());
  }

  /** What all its writes cost. */
  double millis() {
    return account.price() * estimate;
  }

  /** What its writes cost, from one of them on. */
  double millisFrom(int first) {
    return account.price() * writes.stream().skip(first).mapToDouble(Estimate::millis).sum();
  }

  void end(Outcome ofTheRest) {
    outcomes.addAll(Collections.nCopies(writes.size() - outcomes.size(), ofTheRest));
    done.accept(outcomes);
  }
}
