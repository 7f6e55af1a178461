package org.nearwatch.matcher.refill;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.nearwatch.engine.Want;
import org.nearwatch.storage.Match;
import org.nearwatch.storage.Question;

/** The wants that are asked for together, of any groups: a widen for each, and one call. */
final class Round {
  /** A store's loop answers so many in some tens of milliseconds, even if it has all shards. */
  private static final int MOST_QUESTIONS = 64;

  /** With the next, it keeps a widen and a fill within the longest record. */
  private static final int MOST_WANTS = 2048;

  private static final int MOST_TERMS = 1 << 15;

  private record Asking(Needs needs, Want want, int question) {}

  /** What the store's answer came to for one group. */
  record Answered(FillDraft fill, List<Want> unserved) {}

  final Map<Needs, List<Want>> widening = new LinkedHashMap<>();
  private final List<Asking> asking = new ArrayList<>();
  private final List<SharedQuestion> questions = new ArrayList<>();
  private final Map<ByteBuffer, Integer> indexBySubscribe = new HashMap<>();
  private int size;
  private int terms;
  private long lastWiden;

  void add(Needs needs, Want want) {
    size++;
    if (want.needsWiden()) {
      widening.computeIfAbsent(needs, _ -> new ArrayList<>()).add(want);
      terms += want.terms().length;
      return;
    }
    int index =
        indexBySubscribe.computeIfAbsent(ByteBuffer.wrap(want.subscribe()), _ -> questions.size());
    if (index == questions.size()) {
      questions.add(new SharedQuestion(want));
    } else {
      questions.get(index).join(want);
    }
    asking.add(new Asking(needs, want, index));
    lastWiden = Math.max(lastWiden, want.widen());
  }

  int size() {
    return size;
  }

  boolean isFull() {
    return questions.size() >= MOST_QUESTIONS || size >= MOST_WANTS || terms >= MOST_TERMS;
  }

  List<Question> questions() {
    return questions.stream().map(SharedQuestion::question).toList();
  }

  /**
   * The store must have come this far. A post between an earlier answer and the widen would be in
   * neither the fill nor the copy, whose reach was still too small for it.
   */
  long leastPosition() {
    return lastWiden;
  }

  /** Those that wait for the store. */
  Map<Needs, List<Want>> asking() {
    Map<Needs, List<Want>> byGroup = new LinkedHashMap<>();
    asking.forEach(
        each -> byGroup.computeIfAbsent(each.needs(), _ -> new ArrayList<>()).add(each.want()));
    return byGroup;
  }

  /** A round of its own for each question that was too costly to be answered with the others. */
  Collection<Round> passedOver(List<Optional<List<Match>>> answers) {
    Map<Integer, Round> rounds = new LinkedHashMap<>();
    for (Asking each : asking) {
      if (answers.get(each.question()).isEmpty()) {
        rounds.computeIfAbsent(each.question(), _ -> new Round()).add(each.needs(), each.want());
      }
    }
    return rounds.values();
  }

  /** Whether any of its wants still stands, and has not been met by another copy's fill. */
  boolean isWanted(Predicate<Needs> isRunning) {
    return asking.stream()
        .anyMatch(each -> isRunning.test(each.needs()) && each.needs().stands(each.want()));
  }

  Map<Needs, Answered> shareOut(List<Optional<List<Match>>> answers) {
    Map<Needs, Answered> byGroup = new LinkedHashMap<>();
    for (Asking each : asking) {
      List<Match> answer = answers.get(each.question()).orElse(null);
      if (answer == null) {
        continue;
      }
      Answered answered =
          byGroup.computeIfAbsent(
              each.needs(), _ -> new Answered(new FillDraft(), new ArrayList<>()));
      SharedQuestion.Share share = questions.get(each.question()).shareOf(each.want(), answer);
      if (share == null) {
        answered.unserved().add(each.want());
      } else {
        answered.fill().add(each.want(), share);
      }
    }
    return byGroup;
  }
}
