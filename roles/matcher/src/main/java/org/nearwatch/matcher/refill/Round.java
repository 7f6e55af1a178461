package org.nearwatch.matcher.refill;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  Map<Needs, Answered> shareOut(List<List<Match>> answers) {
    Map<Needs, Answered> byGroup = new LinkedHashMap<>();
    for (Asking each : asking) {
      Answered answered =
          byGroup.computeIfAbsent(
              each.needs(), _ -> new Answered(new FillDraft(), new ArrayList<>()));
      SharedQuestion.Share share =
          questions.get(each.question()).shareOf(each.want(), answers.get(each.question()));
      if (share == null) {
        answered.unserved().add(each.want());
      } else {
        answered.fill().add(each.want(), share);
      }
    }
    return byGroup;
  }
}
