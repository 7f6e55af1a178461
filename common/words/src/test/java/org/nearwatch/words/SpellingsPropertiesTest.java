package org.nearwatch.words;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.Tuple;
import net.jqwik.api.constraints.IntRange;
import org.nearwatch.core.record.Respelling;
import org.nearwatch.words.released.ReleasedWords;

class SpellingsPropertiesTest {
  private static final String METRES = "(?:[mcd]?m|mtr?|мм|см|м)";
  private static final String LENGTH = "(?:" + METRES + "|km|in|ft|yd)";
  private static final String ENDS = "(?![^ \\d])";

  /** The whole of a number with a decimal comma, which is no memory size after a model. */
  private static final String DECIMAL =
      "(?![1-9][\\d.]*+,(?:16|32|64)gb)(?:(?:\\d++|\\d{1,3}(?:\\.\\d{3})++),\\d\\d?|0,\\d++)"
          + "(?![\\p{Nd}.,])";

  /** The letter of "h1,80m", in which "80 m" must not be found. */
  private static final Pattern SIDE =
      Pattern.compile("(?<![^ ])[a-z](?=%s ?%s%s)".formatted(DECIMAL, METRES, ENDS));

  /** Each ends where one more reading has a gap that the readings before it lack. */
  private static final List<List<String>> GAPS =
      List.of(
          // "55r16" is also "55 r16".
          List.of("\\p{Nd}(?=[a-wyz](?!\\d*+,)\\p{Nd})"),
          // So is "45zr17,91w", but not "3g1,5" or "3b12,5cm".
          List.of(
              "\\p{Nd}(?=[a-z]?[a-wyz](?=\\d++,)(?!(?=\\d,)%1$s|%1$s ?%2$s%3$s))"
                  .formatted(DECIMAL, METRES, ENDS)),
          // "90 x200" is also "90 x 200", and "h1,80m" is also "h 1,80m".
          List.of(
              "\\p{Nd}(?: ?%s|[whlbt])? x(?=\\d)".formatted(LENGTH),
              "(?<![^ ])[a-z](?=%s ?%s%s)".formatted(DECIMAL, LENGTH, ENDS)));

  /** So a subscription stored by the release finds all that it found, and a retry is known. */
  @Property(tries = 20_000)
  void aPostStillStartsWithTheWordsThatTheReleaseGaveIt(
      @ForAll("text") String text, @ForAll("text") String keyword) {
    var released = new ReleasedWords();
    released.addField(text);
    released.addField(keyword);
    assertThat(Stored.words(text, keyword)).hasToString(released.toString());
    if (released.length() > 0 || !Signs.SPELLED.containsSome(text + " " + keyword)) {
      assertThat(Stored.post(text, keyword) + "\n").startsWith(released + "\n");
    }
  }

  @Property(tries = 20_000)
  void aKeywordOldOrNewFindsAllThatTheReleaseFound(
      @ForAll("piecesOrSizes") List<String> pieces,
      @ForAll @IntRange(max = 30) int from,
      @ForAll @IntRange(min = 1, max = 30) int count) {
    String text = String.join("", pieces);
    String keyword = String.join("", pieces.stream().skip(from).limit(count).toList());
    if (Stored.mentions(ReleasedWords.of(text), ReleasedWords.of(keyword))) {
      assertThat(Stored.mentions(Stored.post(text), ReleasedWords.of(keyword))).isTrue();
      if (Stored.refusal(keyword) == null && !Signs.SPELLED.containsSome(keyword)) {
        assertThat(Stored.mentions(Stored.post(text), Stored.keywords(keyword))).isTrue();
      }
    }
  }

  /** The slots stand for the whole field in its plain spelling, and add nothing to it. */
  @Property(tries = 5_000)
  void slotsHoldEveryShortRunOfThePlainSpelling(@ForAll("piecesOrSizes") List<String> pieces) {
    // Without joints, there is no closed-up spelling.
    String typed = Words.of(String.join("", pieces)).replace(" ", " / ");
    String plain = PlainSpelling.of(Words.of(typed));
    if (Stored.refusal(typed) == null) {
      assertThat(Stored.keywords(typed).lines()).first().isEqualTo(plain);
    }
    String post = Stored.postAt(Respelling.HOLD_LEVEL - 1, typed);
    String held = Stored.post(typed);
    assertThat(held.replace("~", "")).isEqualTo(post);
    List<String> words = plain.isEmpty() ? List.of() : List.of(plain.split(" "));
    String asTyped = Words.of(typed);
    List<Integer> sides =
        SIDE.matcher(asTyped)
            .results()
            .map(side -> PlainSpelling.of(asTyped.substring(0, side.end())).split(" ").length - 1)
            .toList();
    for (int from = 0; from < words.size(); from++) {
      if (sides.contains(from - 1) && !words.get(from - 1).contains(",")) {
        continue;
      }
      int to = Math.min(words.size(), from + 6);
      String run = String.join(" ", words.subList(from, to));
      assertThat(Stored.mentions(post, run)).isTrue();
      boolean cutsOffAModelsLetter =
          to < words.size()
              && (run + " " + words.get(to)).matches(".*(\\d [a-z&&[^ghklmvwx]]|[345] gs?)");
      assertThat(Stored.mentions(held, run) || cutsOffAModelsLetter).as(run).isTrue();
    }
    List<String> readings = readings(asTyped);
    String slots = post.endsWith("/") ? post.lines().toList().getLast() : "";
    assertThat(Stream.of(slots.split("[ |]")).filter(way -> !way.matches("\\d++=|/?")))
        .map(way -> way.replace("!", "").replace('_', ' '))
        .allMatch(way -> readings.stream().anyMatch(one -> Stored.mentions(one, way)));
  }

  private static List<String> readings(String words) {
    List<String> readings = new ArrayList<>(List.of(PlainSpelling.of(words)));
    var gaps = new TreeSet<Integer>();
    for (List<String> patterns : GAPS) {
      for (String pattern : patterns) {
        Pattern.compile(pattern).matcher(words).results().forEach(gap -> gaps.add(gap.end()));
      }
      var parted = new StringBuilder(words);
      gaps.descendingSet().forEach(gap -> parted.insert(gap.intValue(), ' '));
      readings.add(PlainSpelling.of(parted.toString()));
    }
    return readings;
  }

  @Property(tries = 5_000)
  void eachKeywordHasFewSpellingsAndNoWordIsEmpty(
      @ForAll("text") String one, @ForAll("text") String other) {
    String[] keywords =
        Stream.of(one, other).filter(text -> Stored.refusal(text) == null).toArray(String[]::new);
    String stored = Stored.keywords(keywords);
    assertThat(stored.lines())
        .hasSizeBetween(keywords.length, KeywordSpellings.MOST * keywords.length);
    assertThat(stored).isEqualTo(Stream.of(keywords).map(Stored::keywords).collect(joining("\n")));
    assertThat(List.of(stored, Stored.post(one, other)))
        .allMatch(words -> words.matches("([^ \n]++([ \n][^ \n]++)*+)?"));
  }

  @Provide
  Arbitrary<String> text() {
    return piecesOrSizes().map(parts -> String.join("", parts));
  }

  @Provide
  Arbitrary<List<String>> piecesOrSizes() {
    String sizes = " x| x|x| | |r|zr|h|m|cm|in|gb|0|2|17|64|2,5|17,91|,|.|٢|”|″";
    return Arbitraries.oneOf(pieces(), Arbitraries.of(sizes.split("\\|")).list().ofMaxSize(20));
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
