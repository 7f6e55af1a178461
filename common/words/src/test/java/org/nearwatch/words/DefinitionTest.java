package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.words.Listings.Pair;
import org.nearwatch.words.released.ReleasedWords;

class DefinitionTest {
  private static final int PAIRS = 30_000;

  @Test
  void aKeywordFindsWhatThePageSaysAndNothingElse() {
    int found = 0;
    int missed = 0;
    for (Pair pair : Listings.pairs(1).limit(PAIRS).toList()) {
      if (Stored.refusal(pair.keyword()) != null) {
        continue;
      }
      boolean isFound = Stored.mentions(Stored.post(pair.text()), Stored.keywords(pair.keyword()));
      assertThat(isFound).as("%s", pair).isEqualTo(PlainWords.finds(pair.keyword(), pair.text()));
      found += isFound ? 1 : 0;
      missed += isFound ? 0 : 1;
    }
    assertThat(List.of(found, missed)).allMatch(count -> count > 0.4 * PAIRS);
    assertThat(PAIRS - found - missed).as("refused").isLessThan(PAIRS / 200);
  }

  @Test
  void aKeywordMayLeaveOutAnyOfManyHyphensAndBeginAndEndAtAny() {
    List<Pair> pairs =
        Listings.chains(1)
            .filter(one -> Stored.refusal(one.keyword()) == null)
            .limit(1000)
            .toList();
    int found = 0;
    for (Pair pair : pairs) {
      boolean isFound = Stored.mentions(Stored.post(pair.text()), Stored.keywords(pair.keyword()));
      assertThat(isFound).as("%s", pair).isEqualTo(PlainWords.finds(pair.keyword(), pair.text()));
      found += isFound ? 1 : 0;
    }
    assertThat(found).isBetween(300, 800);
  }

  @Test
  void aKeywordOfTheFirstReleaseFindsWhatItFound() {
    assertThat(Listings.pairs(2).limit(PAIRS))
        .filteredOn(pair -> !ReleasedWords.of(pair.keyword()).isEmpty())
        .filteredOn(
            pair ->
                Stored.mentions(ReleasedWords.of(pair.text()), ReleasedWords.of(pair.keyword())))
        .isNotEmpty()
        .allMatch(
            pair -> Stored.mentions(Stored.post(pair.text()), ReleasedWords.of(pair.keyword())));
  }

  /**
   * Each line has a text, and after tabs the spellings that the release stored for a keyword that
   * found it there. Left out is what 0.2.0 wrongly found in sizes, which 0.3.0 did not.
   */
  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.3.0"})
  void aKeywordOfALaterReleaseFindsWhatItFound(String release) throws IOException {
    try (InputStream in = getClass().getResourceAsStream("found-by-" + release + ".tsv")) {
      assertThat(new String(requireNonNull(in).readAllBytes(), UTF_8).lines())
          .hasSizeGreaterThan(100)
          .filteredOn(
              line -> {
                String[] cells = line.split("\t", 2);
                return !Stored.mentions(Stored.post(cells[0]), cells[1].replace('\t', '\n'));
              })
          .as("only a number that has a model's letter after it is no longer found")
          .containsExactly("37,38 / 1000a+b\t1000", "А4e bike 38\tа 4");
    }
  }
}
