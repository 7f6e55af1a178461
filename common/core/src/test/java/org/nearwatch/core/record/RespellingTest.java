package org.nearwatch.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RespellingTest {
  /** A word as typed, and its entry if it has one. The last three come after a joint. */
  private static final List<String> WORDS =
      List.of("a", "b", "ab", "1a = 1 a", "b1,1 = b1_!1|!b_1,1", "a -", "b -", "a1 = a1|-a_1");

  private final SplittableRandom random = new SplittableRandom(1);
  private final Phrases phrases = new Phrases();
  private final RecordBatch batch = new RecordBatch(phrases);

  @Test
  void aPostHasJustTheKeywordsOfItsSpellingsWhileTheyComeAndGo() {
    Set<String> wanted = new TreeSet<>();
    for (int round = 0; round < 1500; round++) {
      List<String> spellings = new ArrayList<>(List.of(" a"));
      String post = somePost(spellings);
      List<String> words = List.of(pick(spellings).replace("!", "").strip().split(" "));
      int first = random.nextInt(words.size());
      String more = String.join(" ", words.subList(first, random.nextInt(first, words.size()) + 1));
      wanted.add(more);
      phrases.add(more.getBytes(UTF_8));
      if (wanted.size() > 100) {
        String gone = pick(List.copyOf(wanted));
        wanted.remove(gone);
        phrases.remove(Terms.of(gone));
      }

      List<String> expected =
          wanted.stream().filter(one -> spellings.stream().anyMatch(s -> holds(s, one))).toList();
      List<String> terms = termsOf(post);
      assertThat(terms).doesNotHaveDuplicates();
      assertThat(wanted.stream().filter(terms::contains)).as(post).isEqualTo(expected);
      assertThat(wanted.stream().filter(new PostWords(record(post))::mentions)).isEqualTo(expected);
    }
  }

  /** Gives the post's words, and extends each spelling in every way. */
  private String somePost(List<String> spellings) {
    var typed = new StringBuilder("a");
    var entries = new StringBuilder();
    for (int left = 7, step = 1; left > 0; left--, step++) {
      boolean isAfterDigit = typed.charAt(typed.length() - 1) == '1';
      String[] word = pick(isAfterDigit ? WORDS.subList(0, 5) : WORDS).split(" ", 2);
      typed.append(' ').append(word[0]);
      String slots = word[0];
      if (word.length > 1) {
        entries.append(step).append(word[1]).append(' ');
        step = 0;
        slots = word[1].equals("-") ? word[0] + "|-" + word[0] : word[1].substring(2);
      }
      List<String> starts = List.copyOf(spellings);
      spellings.clear();
      for (String way : slots.replace('_', ' ').split("\\|", -1)) {
        starts.forEach(start -> spellings.add((start + " " + way).replace(" -", "")));
      }
    }
    return typed + "\n" + entries + "/";
  }

  private static boolean holds(String spelling, String keyword) {
    return IntStream.range(0, spelling.length())
        .filter(at -> spelling.charAt(at) == ' ' && spelling.charAt(at + 1) == keyword.charAt(0))
        .anyMatch(
            at -> (spelling.substring(at + 1).replace("!", "") + " ").startsWith(keyword + " "));
  }

  @Test
  void noPhraseGoesFromOneFieldToTheNext() {
    Stream.of("1 a b", "ab", "a bc", "bc").forEach(one -> phrases.add(one.getBytes(UTF_8)));
    assertThat(termsOf("1a\nb c\n0= 1 a 2- /")).containsExactly("1a", "b", "c", "1", "a", "bc");
  }

  /** It would never end if the spellings were tried one by one. */
  @Test
  void theLongestKeywordsAreFoundInAChainOfThousandsOfHyphens() {
    List<String> wanted = new ArrayList<>(List.of("a".repeat(Respelling.REACH)));
    while (wanted.size() < 1000) {
      wanted.add(some(List.of("a", "a "), 80) + "a");
    }
    wanted.forEach(one -> phrases.add(one.getBytes(UTF_8)));
    phrases.add(("a ".repeat(63) + "b").getBytes(UTF_8));
    assertThat(termsOf("a ".repeat(8000) + "a\n" + "1- ".repeat(8000) + "/"))
        .containsAll(wanted)
        .hasSize(wanted.size() + 1);
  }

  @Test
  void manySpacingsOfTheSameLettersAreFoundJustWhereAScanForEachFindsThem() {
    Set<String> wanted = new TreeSet<>();
    while (wanted.size() < 300) {
      wanted.add(some(List.of("a", "aaa", "aaaaaaa", "a "), random.nextInt(30)) + "a");
    }
    wanted.forEach(one -> phrases.add(one.getBytes(UTF_8)));
    int found = 0;
    for (int round = 0; round < 100; round++) {
      var entries = new StringBuilder();
      for (int word = 1, step = 1; word < 300; word++, step++) {
        if (random.nextInt(2 + round / 4) > 0) {
          entries.append(step).append(round % 2 == 0 || word % 9 > 0 ? "- " : "= a_aa|-aa_!a ");
          step = 0;
        }
      }
      String post = "a ".repeat(299) + "a\n" + entries + "/";
      List<String> expected =
          wanted.stream().filter(new PostWords(record(post))::mentions).toList();
      assertThat(wanted.stream().filter(termsOf(post)::contains).filter(one -> one.contains(" ")))
          .isEqualTo(expected.stream().filter(one -> one.contains(" ")).toList());
      assertThat(termsOf(post)).containsAll(round % 2 == 0 ? expected : List.of("a"));
      found += expected.size();
    }
    assertThat(found).isBetween(3_000, 27_000);
  }

  @Test
  void aFieldThatMakesNoSenseLeavesTheWordsAsTyped() {
    List<String> pieces = List.of("a b 1 0 9999999999 - = : | _ ! , /".split(" "));
    Stream.of("a b", "ab", "b a 1").forEach(one -> phrases.add(one.getBytes(UTF_8)));
    for (int round = 0; round < 50_000; round++) {
      String field =
          Stream.generate(() -> some(pieces, random.nextInt(4))).limit(6).collect(joining(" "));
      String typed = some(List.of("a", "b", " ", "\n", ","), random.nextInt(6));
      for (String post : List.of(field + "/", typed + " a b " + typed + "\n" + field + "/")) {
        List<Integer> filed = new ArrayList<>();
        IndexTerms.ofPost(record(post), filed::add);
        List<String> terms = termsOf(post);
        assertThat(new PostWords(record(post)).mentions("a c")).isFalse();
        if (post.contains("\n")) {
          assertThat(terms).contains("a b");
          assertThat(filed).contains(Terms.of("a"));
        }
      }
    }
  }

  private String some(List<String> pieces, int count) {
    return Stream.generate(() -> pick(pieces)).limit(count).collect(joining());
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static byte[] record(String words) {
    return Records.post(0, 0, words.getBytes(UTF_8), new byte[0]);
  }

  private List<String> termsOf(String words) {
    batch.clear();
    batch.add(1, record(words));
    return IntStream.range(0, batch.firstTerm(1))
        .mapToObj(
            t ->
                new String(
                    batch.termArray(0, t),
                    batch.termFrom(t),
                    batch.termTo(t) - batch.termFrom(t),
                    UTF_8))
        .toList();
  }
}
