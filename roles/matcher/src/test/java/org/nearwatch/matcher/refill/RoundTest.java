package org.nearwatch.matcher.refill;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.record.Fill;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Where;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Want;
import org.nearwatch.storage.StoredMatch;

class RoundTest {
  private record Source(long position, boolean isServed, boolean isCurrent, boolean isSource)
      implements Refiller.Standing {}

  @ParameterizedTest
  @CsvSource({"5, false", "5, true", "80, false", "80, true"})
  void theAnswersForManyCrowdsTakeAFewMegabytes(int spellings, boolean filters) {
    long bytes =
        gather(32, spellings, filters).questions().stream()
            .mapToLong(each -> each.count() * (each.withAttributes() ? 500L : 50L))
            .sum();

    assertThat(bytes).isBetween(1L, 8L << 20);
  }

  @Test
  void oneCrowdSharesAQuestionForEachKeyword() {
    Round round = gather(10_000, 5, /* filters= */ true);

    assertThat(round.size()).isGreaterThan(2000);
    assertThat(round.questions()).hasSize(5).allMatch(each -> each.withAttributes());
  }

  @Test
  void aKeywordIsOneQuestionHoweverManySpellingsItHas() {
    String spellings = "a 1 b 2\na1 b2\na1 b 2\na 1 b2";

    Round round = gather(10_000, spellings, /* filters= */ false);

    assertThat(round.questions()).hasSize(1);
    assertThat(new String(round.questions().getFirst().subscribe(), UTF_8)).contains(spellings);
  }

  @Test
  void aSleeperIsWokenOnlyAsFarAsFillsItsListWithLaterPosts() {
    Needs needs = new Needs(0, new Engine(), new Source(1, true, true, true));
    byte[] subscribe = Records.subscribe(0, 0, 1, "lamp".getBytes(UTF_8), new byte[0]);
    double far = Double.POSITIVE_INFINITY;
    Round round = new Round(new StandingSurveys());
    for (long position : List.of(10L, 20L, 40L)) {
      round.add(
          needs,
          new Want(position, 0, far, 2, position, subscribe, new int[0], true, true, true, true));
    }
    assertThat(round.widening).isEmpty();
    assertThat(round.questions()).hasSize(1);

    var reworded = new StoredMatch(0.1, 50, 15, 0, 0, 0, null);
    List<StoredMatch> answer =
        List.of(reworded, new StoredMatch(0.2, 30, 0, 0, 0), new StoredMatch(0.3, 45, 0, 0, 0));

    assertThat(round.shareOut(List.of(Optional.of(answer)), 0).get(needs).wakes())
        .map(Round.Wake::rank)
        .containsExactly(0.2, 0.3, far);
  }

  @ParameterizedTest
  @CsvSource({"5, 100", "100, 10"})
  void aWokenOnesFillAsksOnlyForLaterPostsUnlessSomeMayBeReworded(long reworded, long after) {
    Needs needs = new Needs(0, new Engine(), new Source(1, true, true, true));
    byte[] subscribe = Records.subscribe(0, 0, 1, "lamp".getBytes(UTF_8), new byte[0]);
    var standing = new StandingSurveys();
    standing.allowAfter(reworded);
    Round first = new Round(standing);
    first.add(needs, new Want(10, 0, 1, 2, 10, subscribe, new int[0], true, true, true, true));
    var _ = first.questions();
    var old = List.of(new StoredMatch(0.2, 30, 0, 0, 0), new StoredMatch(0.3, 101, 0, 0, 0));
    needs.keep(
        first.shareOut(List.of(Optional.of(old)), 100).get(needs).wakes().getFirst().wakeAnswer());

    Round second = new Round(standing);
    second.add(
        needs, new Want(10, 120, 0.3, 2, 10, subscribe, new int[0], true, true, false, true));

    assertThat(second.questions()).map(each -> each.after()).containsExactly(after);
    var answer = old.stream().filter(each -> each.position() > after).toList();
    byte[] fill =
        second.shareOut(List.of(Optional.of(answer)), 130).get(needs).fill().toRecord(0, 1);
    assertThat(Fill.read(fill, 0, fill.length).posts())
        .map(Fill.Post::position)
        .containsExactly(30L, 101L);
    assertThat(second.readAt(130)).isEqualTo(after == 100 ? 100 : 130);
  }

  private static Round gather(int crowd, int spellings, boolean filters) {
    String words = IntStream.range(0, spellings).mapToObj(i -> "w" + i).collect(joining("\n"));
    return gather(crowd, words, filters);
  }

  /** If there are filters, only the second of each crowd has one. */
  private static Round gather(int crowd, String lines, boolean filters) {
    Needs needs = new Needs(0, new Engine(), new Source(1, true, true, true));
    byte[] words = lines.getBytes(UTF_8);
    int spellings = (int) lines.lines().count();
    byte[] cheap = new Where().between("price", null, new Value("5")).toBytes();
    double far = Double.POSITIVE_INFINITY;
    Round round = new Round(new StandingSurveys());
    for (int i = 0; !round.isFull(); i++) {
      byte[] where = filters && i % crowd == 1 ? cheap : new byte[0];
      var facts = new SubscribeFacts(4, false, far, spellings, new int[0], new byte[0], where);
      byte[] subscribe =
          Records.subscribe((i / crowd) << 20, i % crowd, 1, words, facts, new byte[0]);
      round.add(
          needs, new Want(i + 1, 1, far, 5, 0, subscribe, new int[0], true, false, false, false));
    }
    return round;
  }
}
