package org.nearwatch.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class ListingsTest {
  private static final String LISTINGS = "--shape=listings";

  private static Tidewell with(String options) {
    return new Tidewell(CommandLine.populateCommand(new WorkloadOptions(), options.split(" ")));
  }

  private static List<GeneratedPost> posts(Tidewell tidewell, int count) {
    return IntStream.range(0, count).mapToObj(tidewell::post).toList();
  }

  private static List<String> keywords(Tidewell tidewell, int subscriptions) {
    return IntStream.range(0, subscriptions)
        .mapToObj(tidewell::subscription)
        .flatMap(subscription -> subscription.keywords().stream())
        .toList();
  }

  private static List<String> wordsOfText(GeneratedPost post) {
    return Stream.of(post.text().toLowerCase(Locale.ROOT).replace('é', 'e').split("\\W+"))
        .filter(word -> !word.isEmpty())
        .toList();
  }

  /** Returns every keyword that the text mentions. */
  private static Set<String> mentioned(GeneratedPost post) {
    List<String> words = wordsOfText(post);
    var runs = new HashSet<String>();
    for (int from = 0; from < words.size(); from++) {
      for (int to = from + 1; to <= Math.min(words.size(), from + 4); to++) {
        runs.add(String.join(" ", words.subList(from, to)));
      }
    }
    return runs;
  }

  @Test
  void postsHaveTheStatedLengthStopWordsAndRepeats() {
    List<GeneratedPost> posts = posts(with("--huge-post-share=0 " + LISTINGS), 3_000);
    assertThat(posts.stream().map(post -> post.text().length()))
        .allMatch(chars -> chars >= 300 && chars <= 2_003);
    int[] words = posts.stream().flatMapToInt(post -> Arrays.stream(post.words())).toArray();
    assertThat(words.length / posts.size()).isBetween(180, 210);
    assertThat(Arrays.stream(words).filter(StopWords::has).count() / (double) words.length)
        .isCloseTo(0.45, within(0.015));
    assertThat(posts.stream().mapToLong(p -> Arrays.stream(p.words()).distinct().count()).sum())
        .isBetween(words.length / 2L, words.length * 3L / 4);
    assertThat(posts.stream().filter(post -> post.text().chars().anyMatch(c -> c > 127)).count())
        .isBetween(250L, 350L);
  }

  @Test
  void aTextHoldsItsWordsHoweverItIsDressed() {
    for (GeneratedPost post : posts(with(LISTINGS + " --non-ascii-share=1"), 500)) {
      assertThat(wordsOfText(post)).isEqualTo(Spelling.of(post.words()));
    }
  }

  @Test
  void aDealersPostsEndAlike() {
    var endings =
        posts(with(LISTINGS + " --dealers=1 --min-post-chars=1500"), 1_000).stream()
            .map(GeneratedPost::text)
            .collect(groupingBy(text -> text.substring(text.length() - 100), counting()));
    assertThat(Collections.max(endings.values())).isBetween(330L, 440L);
  }

  @Test
  void aQuarterOfKeywordsArePhrasesOfWhichATenthAreNeverPosted() {
    Tidewell tidewell = with(LISTINGS + " --phrases=100");
    List<String> keywords = keywords(tidewell, 10_000);
    List<String> phrases = keywords.stream().filter(keyword -> keyword.contains(" ")).toList();
    assertThat(phrases.size() / (double) keywords.size()).isCloseTo(0.25, within(0.01));
    assertThat(phrases.stream().map(phrase -> phrase.split(" ").length).distinct())
        .containsExactlyInAnyOrder(2, 3, 4);

    var posted = new HashSet<String>();
    posts(tidewell, 3_000).forEach(post -> posted.addAll(mentioned(post)));
    List<String> unposted = phrases.stream().filter(phrase -> !posted.contains(phrase)).toList();
    assertThat(unposted.size() / (double) phrases.size()).isCloseTo(0.1, within(0.015));
    assertThat(unposted).allMatch(phrase -> posted.containsAll(List.of(phrase.split(" "))));
  }

  @Test
  void nearMissesHaveAPhrasesWordsAndDoNotMentionIt() {
    Tidewell tidewell =
        with("--phrase-share=1 --phrases=5 --posted-phrase-share=0 --near-miss-share=1");
    String phrase = tidewell.subscription(0).keywords().getFirst();
    List<Set<String>> withItsWords =
        posts(tidewell, 1_000).stream()
            .map(ListingsTest::mentioned)
            .filter(runs -> runs.containsAll(List.of(phrase.split(" "))))
            .toList();
    assertThat(withItsWords.stream().filter(runs -> !runs.contains(phrase)).count())
        .isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {LISTINGS, LISTINGS + " --words=50", "--phrase-share=0.5 --words=500"})
  void writingPhrasesAsWordsChangesNoMatch(String options) {
    Tidewell apart = with(options);
    Tidewell joined = with(options + " --phrases-as-words");
    List<String> phrases = keywords(apart, 1_000);
    List<String> compounds = keywords(joined, 1_000);
    assertThat(compounds).noneMatch(keyword -> keyword.contains(" "));
    int phraseMatches = 0;
    for (int n = 0; n < 500; n++) {
      List<Boolean> matches = phrases.stream().map(mentioned(apart.post(n))::contains).toList();
      assertThat(compounds.stream().map(mentioned(joined.post(n))::contains).toList())
          .isEqualTo(matches);
      assertThat(joined.post(n).latE7()).isEqualTo(apart.post(n).latE7());
      for (int i = 0; i < matches.size(); i++) {
        phraseMatches += matches.get(i) && phrases.get(i).contains(" ") ? 1 : 0;
      }
    }
    assertThat(phraseMatches).isGreaterThan(1_000);
  }

  @Test
  void aListingDependsOnTheOptionsAndItsNumberAlone() {
    List<GeneratedPost> inOrder = posts(with(LISTINGS), 100);
    assertThat(with(LISTINGS).post(99).text()).isEqualTo(inOrder.getLast().text());
    assertThat(with(LISTINGS + " --seed=2").post(99).text()).isNotEqualTo(inOrder.getLast().text());
  }

  @Test
  void aBadTraitIsNamedWithItsRule() {
    assertThatThrownBy(() -> with(LISTINGS + " --max-post-chars=100"))
        .hasMessage("--max-post-chars must be between 300 and 15000, got 100");
  }
}
