package org.nearwatch.storage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Joins the shards' answers to one question. Posts fall into shards by a hash, so each is first
 * asked only for a generous share of the matches.
 */
final class ShardAnswers {
  private final Question question;
  private List<StoredMatch> nearest = List.of();
  private final int shards;
  private boolean asksInFull;
  private boolean isPassedOver;

  /** The last match of each shard that gave all that it was asked for. */
  private final List<StoredMatch> cuts = new ArrayList<>();

  ShardAnswers(Question question, int shards) {
    this.question = question;
    this.shards = shards;
  }

  /** What to ask of so many shards together. */
  Question forShards(int asked) {
    // Too few for about one question in 20.
    double mean = (double) question.count() * asked / shards;
    int share = Math.min(question.count(), (int) (mean + 2.2 * Math.sqrt(mean) + 1.6));
    return asksInFull
        ? question
        : new Question(
            question.subscribe(),
            question.after(),
            question.reach(),
            share,
            question.withAttributes());
  }

  void add(Question asked, Optional<List<StoredMatch>> answer) {
    isPassedOver |= answer.isEmpty();
    List<StoredMatch> matches = answer.orElse(List.of());
    if (matches.size() == asked.count()) {
      cuts.add(matches.getLast());
    }
    int count = Math.min(question.count(), nearest.size() + matches.size());
    List<StoredMatch> merged = new ArrayList<>(count);
    for (int old = 0, added = 0; merged.size() < count; ) {
      boolean isOld =
          added == matches.size()
              || (old < nearest.size() && nearest.get(old).compareTo(matches.get(added)) < 0);
      merged.add(isOld ? nearest.get(old++) : matches.get(added++));
    }
    nearest = merged;
  }

  /** Whether a shard may have kept back one of the nearest. */
  boolean mayLackOne() {
    return !isPassedOver
        && !cuts.isEmpty()
        && (nearest.size() < question.count()
            || Collections.min(cuts).compareTo(nearest.getLast()) < 0);
  }

  void askInFull() {
    asksInFull = true;
    nearest = List.of();
    cuts.clear();
  }

  /** Empty if it was too costly for a shard. */
  Optional<List<StoredMatch>> nearest() {
    return isPassedOver ? Optional.empty() : Optional.of(nearest);
  }
}
