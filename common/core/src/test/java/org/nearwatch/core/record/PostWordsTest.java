package org.nearwatch.core.record;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PostWordsTest {
  private static final List<String> WORDS = List.of("a", "aa", "ab", "1", "é");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aKeywordIsMentionedJustWhenTheMatchersSaySo() {
    int mentioned = 0;
    for (int round = 0; round < 20_000; round++) {
      String words = post();
      byte[] post = Records.post(0, 0, words.getBytes(UTF_8), new byte[8]);
      byte[] keyword = phrase(random.nextInt(1, 4)).getBytes(UTF_8);
      Phrases phrases = new Phrases();
      if (Phrases.isPhrase(keyword, 0, keyword.length)) {
        phrases.add(keyword);
      }
      RecordBatch batch = new RecordBatch(phrases);
      boolean expected = batch.mentions(batch.add(1, post), keyword, 0, keyword.length);

      assertThat(new PostWords(post).mentions(new String(keyword, ISO_8859_1)))
          .as("%s in %s", new String(keyword, UTF_8), words)
          .isEqualTo(expected);
      mentioned += expected ? 1 : 0;
    }
    assertThat(mentioned).isBetween(2000, 18_000);
  }

  /** Some fields are empty, and some bars lie past the last word. */
  private String post() {
    String fields =
        Stream.generate(() -> phrase(random.nextInt(6)))
            .limit(random.nextInt(1, 4))
            .collect(joining("\n"));
    String bars =
        random.ints(random.nextInt(5), 0, 4).mapToObj(String::valueOf).collect(joining(","));
    return bars.isEmpty() ? fields : fields + "\n" + bars + "!";
  }

  private String phrase(int words) {
    return Stream.generate(() -> WORDS.get(random.nextInt(WORDS.size())))
        .limit(words)
        .collect(joining(" "));
  }
}
