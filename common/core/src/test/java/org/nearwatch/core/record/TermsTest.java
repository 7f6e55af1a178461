package org.nearwatch.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TermsTest {
  @Test
  void aKeywordIsMentionedOnlyAsWholeWordsInOneField() {
    assertThat(mentions("red red red wine", "red red wine")).isTrue();
    assertThat(mentions("lamp\nold coffee table", "coffee table")).isTrue();
    assertThat(mentions("coffee\ntable", "coffee table")).isFalse();
    assertThat(mentions("motorbike bikes", "bike")).isFalse();
  }

  @Test
  void noTermBeginsAtABarredWordButAPhraseGoesThroughIt() {
    Phrases phrases = new Phrases();
    Stream.of("m x4 m", "x4 m").forEach(phrase -> phrases.add(phrase.getBytes(UTF_8)));
    assertThat(termsOf("a\nm x4 m b c\n2,2!", phrases)).containsExactly("a", "m", "c", "m x4 m");
    assertThat(termsOf("a\n99999999999999,0!", phrases)).containsExactly("a");
  }

  @Test
  void aPhraseIsATermOfItsOwnThatOnlyAPostMentioningItHas() {
    RecordBatch batch = new RecordBatch();
    batch.add(1, Records.subscribe(0, 0, 3, "the coffee table\na".getBytes(UTF_8), new byte[0]));
    batch.add(2, Records.post(0, 0, "the coffee\ntable".getBytes(UTF_8), new byte[0]));
    batch.add(3, Records.post(0, 0, "the coffee table".getBytes(UTF_8), new byte[0]));
    assertThat(IntStream.range(0, batch.firstTerm(3)).map(batch::term))
        .isEqualTo(
            Stream.of(
                    "the coffee table",
                    "a",
                    "the",
                    "coffee",
                    "table",
                    "the",
                    "coffee",
                    "table",
                    "the coffee table")
                .map(Terms::of)
                .toList());
  }

  @Test
  void aPhraseIsAnchoredAtItsFirstLongestWord() {
    byte[] phrase = "the coffee grinds".getBytes(UTF_8);
    assertThat(Terms.anchorOf(phrase, 0, phrase.length)).isEqualTo(Terms.of("coffee"));
  }

  @Test
  void aPhraseThatIsRemovedLeavesThoseThatBeginAlike() {
    Phrases phrases = new Phrases();
    for (String phrase : List.of("a b", "a b c", "a b c", "a c")) {
      phrases.add(phrase.getBytes(UTF_8));
    }
    phrases.remove(Terms.of("a b"));
    assertThat(termsOf("a b c", phrases)).containsExactly("a", "b", "c", "a b c");
    phrases.remove(Terms.of("a b c"));
    assertThat(termsOf("a b c a c", phrases)).containsExactly("a", "b", "c", "a c");
  }

  @Test
  void aPostHasEachWordOnceHoweverOftenAndWhereverItSaysIt() {
    RecordBatch batch = new RecordBatch();
    for (String words : List.of("coffee a ".repeat(2000) + "table\ncoffee", "a coffee", "a", "")) {
      batch.add(batch.size() + 1, Records.post(0, 0, words.getBytes(UTF_8), new byte[0]));
    }
    assertThat(IntStream.range(0, batch.firstTerm(batch.size())).map(batch::term))
        .isEqualTo(Stream.of("coffee", "a", "table", "a", "coffee", "a").map(Terms::of).toList());
  }

  /** Two words make every run repeat and overlap, and phrases come and go between the posts. */
  @Test
  void aPostHasEachPhraseThatItMentionsOnce() {
    var random = new SplittableRandom(1);
    Phrases phrases = new Phrases();
    RecordBatch batch = new RecordBatch(phrases);
    List<String> wanted = new ArrayList<>();
    for (int round = 0; round < 1500; round++) {
      String added = someWords(random, 2 + random.nextInt(random.nextBoolean() ? 8 : 63), 0);
      phrases.add(added.getBytes(UTF_8));
      wanted.add(added);
      if (random.nextInt(10) < (round < 1000 ? 2 : 10)) {
        String gone = wanted.get(random.nextInt(wanted.size()));
        phrases.remove(Terms.of(gone));
        wanted.removeIf(gone::equals);
      }
      String text = someWords(random, 1 + random.nextInt(200), 30);
      String padded = " " + text.replace("\n", " \n ") + " ";
      List<String> found = termsOf(text, batch);
      assertThat(found).doesNotHaveDuplicates().allMatch(term -> !term.contains("\n"));
      assertThat(found).allMatch(term -> padded.contains(" " + term + " "));
      assertThat(wanted.stream().filter(phrase -> padded.contains(" " + phrase + " ")))
          .isSubsetOf(found);
    }
  }

  @Test
  void aPostMayHaveFarMorePhrasesThanWords() {
    List<String> words = IntStream.range(0, 64).mapToObj(i -> "w" + i).toList();
    Phrases phrases = new Phrases();
    for (int from = 0; from < words.size(); from++) {
      for (int to = from + 2; to <= words.size(); to++) {
        phrases.add(String.join(" ", words.subList(from, to)).getBytes(UTF_8));
      }
    }
    String text = String.join(" ", words);
    assertThat(termsOf(text + "\n" + text, phrases)).doesNotHaveDuplicates().hasSize(64 * 65 / 2);
  }

  private static String someWords(SplittableRandom random, int count, int wordsAField) {
    var text = new StringBuilder();
    for (int i = 0; i < count; i++) {
      text.append(wordsAField > 0 && random.nextInt(wordsAField) == 0 ? '\n' : ' ');
      text.append(random.nextInt(8) == 0 ? "ab" : "a");
    }
    return text.substring(1);
  }

  private static boolean mentions(String text, String keyword) {
    Phrases phrases = new Phrases();
    phrases.add(keyword.getBytes(UTF_8));
    return termsOf(text, phrases).contains(keyword);
  }

  private static List<String> termsOf(String text, Phrases phrases) {
    return termsOf(text, new RecordBatch(phrases));
  }

  private static List<String> termsOf(String text, RecordBatch batch) {
    batch.clear();
    batch.add(1, Records.post(0, 0, text.getBytes(UTF_8), new byte[0]));
    return IntStream.range(0, batch.firstTerm(1))
        .mapToObj(
            t ->
                new String(
                    batch.array(0), batch.termFrom(t), batch.termTo(t) - batch.termFrom(t), UTF_8))
        .toList();
  }
}
