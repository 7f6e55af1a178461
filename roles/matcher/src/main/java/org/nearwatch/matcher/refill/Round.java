package org.nearwatch.matcher.refill;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nearwatch.engine.Want;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoredMatch;

/**
 * The wants that are asked for together, of any groups: a widen for each, and one call. A sleeper
 * is in the call first, to learn how far to widen, or routers would send it posts from the whole
 * world.
 */
final class Round {
  /**
   * A store answers so many in some milliseconds. One that a survey may yet answer is not counted.
   */
  static final int MOST_QUESTIONS = 64;

  /** With the next, it keeps a widen and a fill within the longest record. */
  private static final int MOST_WANTS = 2048;

  private static final int MOST_TERMS = 1 << 15;

  /** A matcher has up to 13 rounds open, and the store queues their answers on one link. */
  private static final int MOST_SURVEY_BYTES = 2 << 20;

  private record Asking(Needs needs, Want want, Asked question) {}

  /** A question, and who will answer it: its surveys, or else this answer of the call. */
  private static final class Asked {
    final SharedQuestion shared;
    final List<Survey> surveys = new ArrayList<>();
    int answer = -1;

    /** With one, the question is its want's alone. */
    @Nullable WakeAnswer wakeAnswer;

    Asked(Want first) {
      shared = new SharedQuestion(first);
    }
  }

  /** What the store's answer came to for one group. */
  record Answered(FillDraft fill, List<Wake> wakes, List<Want> unserved) {}

  /** A sleeper, the rank within which its list would be full, and what is kept for its fill. */
  record Wake(Want want, double rank, @Nullable WakeAnswer wakeAnswer) {}

  final Map<Needs, List<Want>> widening = new LinkedHashMap<>();
  private final List<Asking> asking = new ArrayList<>();
  private final List<Asked> questions = new ArrayList<>();
  private final Map<ByteBuffer, Asked> bySubscribe = new HashMap<>();
  private final Map<Survey.Subject, Survey> bySubject = new HashMap<>();
  private final Set<Survey> surveys = new LinkedHashSet<>();
  private int strangers;
  private int surveyBytes;
  private int size;
  private int terms;
  private long searchBytes;
  private long lastWiden;
  private final StandingSurveys standing;
  private final Map<Survey.Subject, Survey> standingBySubject = new HashMap<>();

  Round(StandingSurveys standing) {
    this.standing = standing;
  }

  void add(Needs needs, Want want) {
    size++;
    searchBytes += want.subscribe().length;
    if (want.needsWiden()) {
      terms += want.terms().length + (want.isAsleep() ? want.wordBytes() / Integer.BYTES : 0);
    }
    if (want.needsWiden() && !want.isAsleep()) {
      widening.computeIfAbsent(needs, _ -> new ArrayList<>()).add(want);
      return;
    }
    WakeAnswer wakeAnswer = needs.takeWakeAnswer(want);
    Asked question =
        wakeAnswer != null && wakeAnswer.serves(want) && standing.mayBuildOn(wakeAnswer.readAt())
            ? askOnFrom(wakeAnswer, want)
            : askInFull(needs, want);
    asking.add(new Asking(needs, want, question));
    lastWiden = Math.max(lastWiden, want.widen());
  }

  private Asked askOnFrom(WakeAnswer wakeAnswer, Want want) {
    Asked question = new Asked(want);
    question.wakeAnswer = wakeAnswer;
    questions.add(question);
    strangers++;
    return question;
  }

  private Asked askInFull(Needs needs, Want want) {
    ByteBuffer subscribe = ByteBuffer.wrap(want.subscribe());
    Asked question = bySubscribe.get(subscribe);
    boolean isApart = needs.takeApart(want);
    if (question == null) {
      question = new Asked(want);
      questions.add(question);
      bySubscribe.put(subscribe, question);
      strangers += isApart || !findNeighbours(question, want) ? 1 : 0;
    } else {
      question.shared.join(want);
    }
    if (isApart
        || (!StandingSurveys.isNewcomer(want)
            && question.surveys.stream().anyMatch(Survey::stands))) {
      question.surveys.clear();
    }
    return question;
  }

  /** Says whether each of its keywords has some. */
  private boolean findNeighbours(Asked question, Want want) {
    boolean hasAll = true;
    List<Survey.Subject> subjects = Survey.Subject.of(want);
    boolean stands = StandingSurveys.isNewcomer(want) && standing.admit(want, subjects);
    for (Survey.Subject subject : subjects) {
      Survey survey =
          stands
              ? standingBySubject.computeIfAbsent(subject, standing::next)
              : bySubject.computeIfAbsent(subject, Survey::new);
      question.surveys.add(survey);
      surveyBytes -= survey.answerBytes();
      hasAll &= !survey.join(question.shared);
      surveyBytes += survey.answerBytes();
    }
    return hasAll && !question.surveys.isEmpty();
  }

  int size() {
    return size;
  }

  /** The length of all its searches, of which any may come to be a question. */
  long searchBytes() {
    return searchBytes;
  }

  boolean isFull() {
    return strangers >= MOST_QUESTIONS
        || surveyBytes >= MOST_SURVEY_BYTES
        || size >= MOST_WANTS
        || terms >= MOST_TERMS;
  }

  /** Call it once, when all have been added. The surveys come last. */
  List<Question> questions() {
    List<Question> all = new ArrayList<>();
    for (Asked each : questions) {
      if (!each.surveys.isEmpty() && each.surveys.stream().allMatch(Survey::isWorthAsking)) {
        surveys.addAll(each.surveys);
      } else {
        each.answer = all.size();
        Question whole = each.shared.question();
        all.add(each.wakeAnswer == null ? whole : each.wakeAnswer.narrow(whole));
      }
    }
    surveys.forEach(survey -> all.add(survey.question()));
    return all;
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
  Collection<Round> passedOver(List<Optional<List<StoredMatch>>> answers) {
    Map<Asked, Round> rounds = new LinkedHashMap<>();
    for (Asking each : asking) {
      if (isPassedOver(each, answers) && !each.want().isAsleep()) {
        rounds
            .computeIfAbsent(each.question(), _ -> new Round(new StandingSurveys()))
            .add(each.needs(), each.want());
      }
    }
    return rounds.values();
  }

  private static boolean isPassedOver(Asking asking, List<Optional<List<StoredMatch>>> answers) {
    return asking.question().answer >= 0 && answers.get(asking.question().answer).isEmpty();
  }

  private static SharedQuestion.@Nullable Share shareOf(
      Asking asking, List<Optional<List<StoredMatch>>> answers) {
    Asked question = asking.question();
    if (question.answer >= 0) {
      List<StoredMatch> answer = answers.get(question.answer).orElseThrow();
      return question.shared.shareOf(
          asking.want(), question.wakeAnswer == null ? answer : question.wakeAnswer.with(answer));
    }
    SharedQuestion.Share share = Survey.shareOf(asking.want(), question.surveys);
    if (share == null) {
      asking.needs().setApart(asking.want());
    }
    return share;
  }

  /** Whether any of its wants still stands, and has not been met by another copy's fill. */
  boolean isWanted(Predicate<Needs> isRunning) {
    return asking.stream()
        .anyMatch(each -> isRunning.test(each.needs()) && each.needs().stands(each.want()));
  }

  /** Once the answers are shared out: the earliest position at which any of them was read. */
  long readAt(long position) {
    long least = surveys.stream().mapToLong(Survey::readAt).reduce(position, Math::min);
    for (Asked each : questions) {
      least = each.wakeAnswer == null ? least : Math.min(least, each.wakeAnswer.readAt());
    }
    return least;
  }

  Map<Needs, Answered> shareOut(List<Optional<List<StoredMatch>>> answers, long position) {
    var last = answers.listIterator(answers.size() - surveys.size());
    surveys.forEach(survey -> survey.take(last.next(), position));
    Map<Needs, Answered> byGroup = new LinkedHashMap<>();
    for (Asking each : asking) {
      Want want = each.want();
      Answered answered =
          byGroup.computeIfAbsent(
              each.needs(),
              _ -> new Answered(new FillDraft(), new ArrayList<>(), new ArrayList<>()));
      if (isPassedOver(each, answers)) {
        if (want.isAsleep()) {
          // Its matches are so rare that it reaches far in any case.
          answered.wakes().add(new Wake(want, want.rank(), null));
        }
        continue;
      }
      SharedQuestion.Share share = answered.fill().isFull() ? null : shareOf(each, answers);
      if (share == null) {
        answered.unserved().add(want);
      } else if (want.isAsleep()) {
        // A crowd does better to share a question again.
        boolean isAlone = each.question().answer >= 0 && !each.question().shared.isShared();
        var wakeAnswer = isAlone ? new WakeAnswer(want, share.matches(), position) : null;
        answered.wakes().add(new Wake(want, share.bound().rank(), wakeAnswer));
      } else {
        answered.fill().add(want, share);
      }
    }
    return byGroup;
  }
}
