package org.nearwatch.words;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.Pattern;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.Tuple;
import net.jqwik.api.constraints.IntRange;
import org.nearwatch.words.released.ReleasedWords;

class SpellingsPropertiesTest {
  /** Where "55r16" is also read as "55 r16". */
  private static final Pattern INNER_MODEL = Pattern.compile("(\\p{Nd})(?=[a-wyz]\\p{Nd})");

  /** Where "90 x200" and "45r17,91w" have readings with yet other gaps. */
  private static final Pattern SIZE = Pattern.compile(" x\\d|[a-z]\\d++,");

  /** The only gaps in which those readings may differ. */
  private static final Pattern GAP_AT_DIGIT = Pattern.compile("(\\p{Nd})[ ,]|[ ,](?=\\p{Nd})");

  /** So a subscription stored by the release finds all that it found, and a retry is known. */
  @Property(tries = 20_000)
  void aPostStillStartsWithTheWordsThatTheReleaseGaveIt(
      @ForAll("text") String text, @ForAll("text") String keyword) {
    var released = new ReleasedWords();
    released.addField(text);
    released.addField(keyword);
    assertThat(Stored.words(text, keyword)).hasToString(released.toString());
    assertThat(Stored.post(text, keyword) + "\n").startsWith(released + "\n");
  }

  @Property(tries = 20_000)
  void aKeywordOldOrNewFindsAllThatTheReleaseFound(
      @ForAll("pieces") List<String> pieces,
      @ForAll @IntRange(max = 30) int from,
      @ForAll @IntRange(min = 1, max = 30) int count) {
    String text = String.join("", pieces);
    String keyword = String.join("", pieces.stream().skip(from).limit(count).toList());
    if (Stored.mentions(ReleasedWords.of(text), ReleasedWords.of(keyword))) {
      assertThat(Stored.mentions(Stored.post(text), ReleasedWords.of(keyword))).isTrue();
      assertThat(Stored.mentions(Stored.post(text), Stored.keywords(keyword))).isTrue();
    }
  }

  /** The stretches stand for the whole field in its plain spelling, and add nothing to it. */
  @Property(tries = 5_000)
  void stretchesHoldEveryShortRunOfThePlainSpelling(@ForAll("pieces") List<String> pieces) {
    // Without joints, there is no closed-up spelling.
    String typed = Words.of(String.join("", pieces)).replace(" ", " / ");
    String plain = Stored.keywords(typed).lines().findFirst().orElse("");
    String post = Stored.post(typed);
    List<String> words = plain.isEmpty() ? List.of() : List.of(plain.split(" "));
    for (int from = 0; from < words.size(); from++) {
      int to = Math.min(words.size(), from + Stretches.LEAST_WORDS + 1);
      assertThat(Stored.mentions(post, String.join(" ", words.subList(from, to)))).isTrue();
    }
    String parted = PlainSpelling.of(INNER_MODEL.matcher(Words.of(typed)).replaceAll("$1 "));
    boolean hasSize = SIZE.matcher(Words.of(typed)).find();
    String closed = GAP_AT_DIGIT.matcher(plain).replaceAll("$1");
    assertThat(post.lines().skip(1).filter(field -> !field.endsWith("!")))
        .allMatch(
            stretch ->
                Stored.mentions(plain, stretch)
                    || Stored.mentions(parted, stretch)
                    || (hasSize
                        && closed.contains(GAP_AT_DIGIT.matcher(stretch).replaceAll("$1"))));
  }

  @Property(tries = 5_000)
  void eachKeywordHasFewSpellingsAndNoWordIsEmpty(
      @ForAll("text") String one, @ForAll("text") String other) {
    long keywords = Stored.words(one, other).toString().lines().count();
    String stored = Stored.keywords(one, other);
    assertThat(stored.lines().count()).isBetween(keywords, KeywordSpellings.MOST * keywords);
    assertThat(stored).isEqualTo((Stored.keywords(one) + "\n" + Stored.keywords(other)).strip());
    assertThat(List.of(stored, Stored.post(one, other)))
        .allMatch(words -> words.matches("([^ \n]++([ \n][^ \n]++)*+)?"));
  }

  @Provide
  Arbitrary<String> text() {
    return pieces().map(parts -> String.join("", parts));
  }

  @Provide
  Arbitrary<List<String>> pieces() {
    String typed =
        "iPhone|GB|s|a|x|e|c|bike|1|13|128|000|64|,|,|.|-|-|‐|‑|－|，|'|’|+|#|&|é|\u0301|٢|۰|२|๕|１"
            + "|آ|ة|ى|ک|كيف|自転車|มือสอง|велосипед|\n";
    return Arbitraries.frequencyOf(
            Tuple.of(12, Arbitraries.of(typed.split("\\|"))),
            Tuple.of(6, Arbitraries.of(" ", " ", " red ", " one two three four ")),
            Tuple.of(1, Arbitraries.integers().between(0, 0x1FFFF).map(Character::toString)))
        .list()
        .ofMaxSize(60);
  }
}
