package org.nearwatch.storage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Joins the shards' answers to one question. Posts fall into shards by a hash, so each is first
 * asked only for a generous share of the matches.
 */
final class Gathering {
  private final Question question;
  private final List<Match> nearest = new ArrayList<>();
  private int share;
  private boolean isPassedOver;

  /** The last match of each shard that gave all that it was asked for. */
  private final List<Match> cuts = new ArrayList<>();

  Gathering(Question question, int shards) {
    this.question = question;
    // Too few for under one question in 100.
    double mean = (double) question.count() / shards;
    share = Math.min(question.count(), (int) (mean + 3.5 * Math.sqrt(mean) + 2));
  }

  Question forEachShard() {
    return new Question(question.subscribe(), question.after(), question.reach(), share);
  }

  void add(Optional<List<Match>> answer) {
    isPassedOver |= answer.isEmpty();
    List<Match> matches = answer.orElse(List.of());
    if (matches.size() == share) {
      cuts.add(matches.getLast());
    }
    nearest.addAll(matches);
    Collections.sort(nearest);
    nearest.subList(Math.min(nearest.size(), question.count()), nearest.size()).clear();
  }

  /** Whether a shard may have kept back one of the nearest. */
  boolean mayLackOne() {
    return !isPassedOver
        && !cuts.isEmpty()
        && (nearest.size() < question.count()
            || Collections.min(cuts).compareTo(nearest.getLast()) < 0);
  }

  void askInFull() {
    share = question.count();
    nearest.clear();
    cuts.clear();
  }

  /** Empty if it was too costly for a shard. */
  Optional<List<Match>> nearest() {
    return isPassedOver ? Optional.empty() : Optional.of(nearest);
  }
}
