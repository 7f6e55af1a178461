package org.nearwatch.words;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RefusedKeywordsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '→',
      quoteCharacter = '`',
      textBlock =
          """
          iphone -case       → leave a word out
          -case              → leave a word out
          iphone –case       → leave a word out
          iphone　－ケース   → leave a word out
          iphone -"flip case" → leave a word out
          iphone -(case)     → leave a word out
          iphone -13         → leave a word out
          iphone !case       → leave a word out
          iphone NOT case    → leave a word out
          bike OR scooter    → each choice
          bike|scooter       → each choice
          bike AND helmet    → next to each other
          bike && helmet     → next to each other
          +bike +helmet      → next to each other
          "coffee table" oak → quotes
          oak “coffee table” → quotes
          bik*               → whole words
          *bike              → whole words
          bike~2             → whole words
          bike <100          → not compared
          bike >= $100       → not compared
          bike 100..200      → not compared
          a-b c-d e-f g-h i-j → 16 spellings
          a7k2m9x1 a-b c-d e-f g-h i-j → 16 spellings
          "bike" OR "scooter" → each choice
          BMW OR VW          → each choice
          iPad AND PS5       → next to each other
          1 a1 b1 c1 d1 e1   → 16 spellings
          1.5 2.5 3.5 4.5 5.5 → 16 spellings
          ﷺﷺﷺﷺﷺﷺﷺﷺﷺ → ligatures
          🚲 ?!              → at least one word
          """)
  void aKeywordThatWouldMeanSomethingElseIsRefused(String keyword, String reason) {
    assertThat(Stored.refusal(keyword)).contains(reason);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DO NOT DISTURB", "Portland OR 97201", "M*A*S*H", "bag -5", "I <3 NY"})
  void aRefusalSaysThatQuotesMakeAPhraseOfIt(String phrase) {
    assertThat(Stored.refusal(phrase)).contains("put the whole keyword in quotes");
    assertThat(Stored.mentions(Stored.post(phrase), Stored.keywords('"' + phrase + '"'))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "e-bike",
        "iPhone - case",
        "Damen- und Herrenrad",
        "not for sale",
        "Black and Decker",
        "BLACK AND DECKER",
        "-5",
        "sleeping bag -5°C",
        "Sale -50%",
        "lenses -2.5",
        "коляска «Малыш»",
        "Verkäufer*in",
        "Portland OR",
        "NOTEBOOK",
        "\"coffee table\"",
        "26\" x 2\" tyre",
        "10*12",
        "2m*4m",
        "5* hotel",
        "C++",
        "Disney+",
        "PS5 + games",
        "+49 170",
        "Yahoo!",
        "#bike",
        "$100",
        "a-b-c-d-e"
      })
  void punctuationThatIsNoOperatorIsTaken(String keyword) {
    assertThat(Stored.refusal(keyword)).isNull();
  }
}
