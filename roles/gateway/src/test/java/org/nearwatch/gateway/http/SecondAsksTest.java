package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.feed.Outcome.Status.CONFLICT;
import static org.nearwatch.feed.Outcome.Status.DUPLICATE;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.Seal;
import org.nearwatch.gateway.json.WriteParser;

class SecondAsksTest {
  private static final String POST = "{'op':'post','id':'p','lat':1,'lon':2,'text':'%s'}";
  private static final String SUBSCRIBE =
      "{'op':'subscribe','key':'s','lat':1,'lon':2,'k':3,'keywords':['ー自転車']}";

  private final WriteParser parser =
      new WriteParser(new SplittableRandom(1), () -> new Seal(new byte[32]));

  /** The checks are those that 0.2.0 gave, before and after it had split "いろ〱". */
  @ParameterizedTest
  @CsvSource({"ed8b3557759b0000, 8809704a1fd70000", "ed8b8e88c27a0000, 880960a68dc00000"})
  void aRetryIsKnownHoweverTheReleaseSplitIt(String post, String subscribe) {
    Set<String> stored = Set.of(post, subscribe);
    List<Write> writes =
        Stream.of(
                POST.formatted("bike"),
                POST.formatted("ー自転車ー 美品です"),
                POST.formatted("ー自転車"),
                SUBSCRIBE)
            .map(json -> json.replace('\'', '"').getBytes(UTF_8))
            .map(line -> parser.parse(null, line, 0, line.length).write())
            .toList();
    List<Outcome> outcomes = new ArrayList<>();

    SecondAsks.settle(
        writes,
        answers(writes, stored),
        (asks, done) -> done.accept(answers(asks, stored)),
        outcomes::addAll);

    assertThat(outcomes)
        .map(Outcome::status)
        .containsExactly(CONFLICT, DUPLICATE, CONFLICT, DUPLICATE);
    assertThat(writes.getFirst().secondAsk()).isNull();
  }

  private static List<Outcome> answers(List<Write> writes, Set<String> stored) {
    return writes.stream()
        .map(write -> stored.contains(Long.toHexString(write.check())) ? DUPLICATE : CONFLICT)
        .map(status -> new Outcome(status, 0, null))
        .toList();
  }
}
