package org.nearwatch.matcher.refill;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.engine.DatedResult;
import org.nearwatch.engine.RankedMatch;
import org.nearwatch.engine.Retrospect;
import org.nearwatch.matcher.refill.StorePast.Backlog;
import org.nearwatch.storage.PastAnswer;
import org.nearwatch.storage.PastQuestion;
import org.nearwatch.storage.StoreClient;
import org.nearwatch.storage.StoreProtocol.Pace;
import org.nearwatch.storage.StoredMatch;
import org.nearwatch.testkit.SimWorld;

class StorePastTest {
  private static final long POST = 7;
  private static final List<Long> TOLD = List.of(POST);
  private static final List<Long> UNTOLD = List.of(-1L);
  private static final DatedResult SHORT = new DatedResult(List.of(), 0, /* isShort= */ true);
  private static final Optional<PastAnswer> FOUND =
      Optional.of(
          new PastAnswer(
              List.of(new StoredMatch(1, POST, 0, 0, 0)), List.of(), PastAnswer.Memory.WHOLE));

  private record Call(
      List<PastQuestion> questions,
      Pace pace,
      StoreClient.Reply<List<Optional<PastAnswer>>> reply) {
    void answer(Optional<PastAnswer> each) {
      reply.onAnswer(Collections.nCopies(questions.size(), each), 100);
    }
  }

  private final SimWorld world = new SimWorld(1);
  private final List<Call> calls = new ArrayList<>();
  private final List<List<Long>> answers = new ArrayList<>();
  private Backlog backlog = Backlog.NONE;
  private final StorePast past =
      new StorePast(
          world.node(new Address("matcher", 1)).boot().loop(),
          (questions, pace, reply) -> calls.add(new Call(questions, pace, reply)),
          () -> backlog);

  @Test
  void equalQuestionsShareAnAnswer() {
    recall(10, 10, 20);
    assertThat(calls.getFirst().questions()).map(PastQuestion::to).containsExactly(10L, 20L);

    calls.removeFirst().answer(FOUND);
    assertThat(answers).containsExactly(TOLD, TOLD, TOLD);
    assertThat(calls).isEmpty();
  }

  @Test
  void aPastThatIsForgottenOrContradictsTheCopyIsNotTold() {
    recall(10);
    calls.removeFirst().answer(Optional.of(PastAnswer.FORGOTTEN));
    var other = new RankedMatch(POST + 1, 0, POST + 1, /* waited= */ false, 0);
    recall(new DatedResult(List.of(other), 0, /* isShort= */ false), 20);
    calls.removeFirst().answer(FOUND);

    assertThat(answers).containsExactly(UNTOLD, UNTOLD);
  }

  /** Otherwise each page of changes would wait for the store's client to give up. */
  @Test
  void nothingWaitsForAStoreThatIsCutOffOrBehindUntilItAnswersAProbe() {
    recall(20, 10);
    for (int failures = 0; failures < 2; failures++) {
      calls.removeFirst().reply().onUnavailable(0);
      recall(30);
      assertThat(past.isPrompt()).isFalse();
      assertThat(calls).flatMap(Call::questions).map(PastQuestion::to).containsExactly(20L);
    }
    assertThat(answers).containsExactly(UNTOLD, UNTOLD, UNTOLD, UNTOLD);

    calls.removeFirst().answer(FOUND);
    recall(40);
    calls.removeFirst().answer(FOUND);
    assertThat(answers).hasSize(5).endsWith(TOLD);
  }

  @Test
  void aBacklogStopsOnlyTheRecallsThatWouldCoverItAndNoneThatIsAskedAnyway() {
    assertThat(past.isPromptForAll()).isTrue();
    backlog = Backlog.UNWATCHED;
    assertThat(past.isPromptForAll()).isFalse();
    assertThat(past.isPrompt()).isTrue();
    backlog = Backlog.WATCHED;
    assertThat(past.isPrompt()).isFalse();

    recall(10);
    calls.removeFirst().answer(FOUND);
    assertThat(answers).containsExactly(TOLD);
  }

  @Test
  void aFewPreviewsPassABacklogButACrowdIsLeftToItsFills() {
    backlog = Backlog.WATCHED;
    int asked = 0;
    for (; past.forPreviews().isPromptForAll(); asked++) {
      past.forPreviews().recall(question(SHORT, 10 + asked), _ -> {});
      world.runFor(1);
    }

    assertThat(calls).hasSize(2);
    assertThat(asked).isEqualTo(10);
  }

  @Test
  void fewCallsAreOpenAndAQueueThatStandsIsNotPrompt() {
    for (int to = 10; to < 20; to++) {
      recall(to);
    }
    assertThat(calls).hasSize(4);
    assertThat(past.isPrompt()).isTrue();
    world.runFor(500);
    assertThat(past.isPrompt()).isFalse();

    calls.removeFirst().answer(FOUND);
    assertThat(calls.getLast().questions()).hasSize(6);
    assertThat(past.isPrompt()).isTrue();
  }

  @Test
  void aCostlyQuestionIsAskedAloneAndAwaitedForASecond() {
    recall(10, 20);
    calls.removeFirst().answer(Optional.empty());
    assertThat(calls).map(Call::pace).containsExactly(Pace.AT_ANY_COST, Pace.AT_ANY_COST);

    calls.removeFirst().answer(FOUND);
    world.runFor(1100);
    calls.removeFirst().answer(FOUND);
    assertThat(answers).containsExactly(TOLD, UNTOLD);
  }

  @Test
  void searchesThatWaitForTheStoreAreBoundedByTheirBytes() {
    int bytes = question(SHORT, 1).subscribe().length;
    var small =
        new StorePast(
            world.node(new Address("small", 1)).boot().loop(),
            (questions, pace, reply) -> calls.add(new Call(questions, pace, reply)),
            () -> backlog,
            128L * 5 * bytes);
    List<DatedResult> results = new ArrayList<>();
    for (int to = 10; to < 30; to++) {
      assertThat(small.isPrompt()).isEqualTo(to < 15);
      small.recall(question(SHORT, to), results::add);
    }
    world.runFor(10);
    assertThat(calls).flatMap(Call::questions).hasSize(10);
    assertThat(results).hasSize(10).containsOnlyNulls();
    assertThat(small.isPrompt()).isFalse();

    calls.removeFirst().answer(FOUND);
    assertThat(small.isPrompt()).isTrue();
  }

  private static Retrospect question(DatedResult own, long to) {
    var facts = SubscribeFacts.plain(1, /* existing= */ true, 1);
    byte[] subscribe = Records.subscribe(0, 0, 1, "lamp".getBytes(UTF_8), facts, new byte[4]);
    return new Retrospect(1, subscribe, 1, 1, to, own);
  }

  private void recall(long... positions) {
    recall(SHORT, positions);
  }

  private void recall(DatedResult own, long... positions) {
    for (long to : positions) {
      past.recall(
          question(own, to),
          result ->
              answers.add(
                  result == null
                      ? UNTOLD
                      : result.matches().stream().map(RankedMatch::post).toList()));
    }
    world.runFor(10);
  }
}
