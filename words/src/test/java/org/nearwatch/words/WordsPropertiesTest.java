package org.nearwatch.words;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class WordsPropertiesTest {
  @Property(tries = 20_000)
  void theShortCutForAsciiAgreesWithIcu(@ForAll("ascii") String text) {
    var slow = new Words();
    slow.addFieldThroughIcu(text);
    assertThat(Words.of(text)).isEqualTo(slow.toString());
  }

  @Property(tries = 5_000)
  void anAccentElsewhereChangesNoOtherWord(@ForAll("ascii") String text) {
    assertThat(Words.of(text + " é")).isEqualTo((Words.of(text) + " e").strip());
  }

  @Property(tries = 5_000)
  void anyTextGivesWordsJoinedBySingleSpaces(@ForAll("anything") String text) {
    assertThat(Words.of(text)).matches("([^\\x00- ]+( [^\\x00- ]+)*)?").doesNotContain("?");
  }

  @Provide
  Arbitrary<String> ascii() {
    return Arbitraries.oneOf(
        Arbitraries.strings().ascii().ofMaxLength(60),
        Arbitraries.strings().withChars("aB12 .,:;'_+#&-").ofMaxLength(20));
  }

  /** Lone surrogates included. */
  @Provide
  Arbitrary<String> anything() {
    return Arbitraries.integers()
        .between(0, 0x1FFFF)
        .map(Character::toString)
        .list()
        .ofMaxSize(30)
        .map(characters -> String.join("", characters));
  }
}
