package org.nearwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.engine.Engine;

class AmendmentTest {
  private final Amendment amendment = new Amendment();

  @Test
  void aHolderGetsTheKeywordByWhichThePostCameToIt() {
    amendment.require(subscribe("coffee table\nebike"));

    assertThat(finders("red e bike", "redebike", "coffee table", "ebike", "red", "e bike"))
        .containsExactly("ebike", "red", "e bike");
  }

  @Test
  void aForbiddenKeywordFindsItNeitherAsTypedNorInAHoldersPhrase() {
    amendment.require(subscribe("a 4"));
    amendment.forbid(subscribe("4\nred"));

    assertThat(finders("red a4 paper 4 reds", "a 4", "4", "red", "a 4", "reds", "a4 paper 4"))
        .containsExactly("a 4", "reds", "a4 paper 4");
  }

  /** Those of the keywords by which an engine finds the amended post. */
  private List<String> finders(String typed, String kept, String... keywords) {
    byte[] words = amendment.words(typed.getBytes(UTF_8), List.of(post(kept.getBytes(UTF_8))));
    return Stream.of(keywords)
        .filter(
            keyword -> {
              var batch = new RecordBatch();
              batch.add(1, subscribe(keyword));
              batch.add(2, post(words));
              var engine = new Engine();
              engine.apply(batch);
              return engine.result(1, new long[Records.MAX_K]) == 1;
            })
        .toList();
  }

  private static byte[] subscribe(String keywords) {
    return Records.subscribe(0, 0, 1, keywords.getBytes(UTF_8), new byte[0]);
  }

  private static byte[] post(byte[] words) {
    return Records.post(0, 0, words, new byte[0]);
  }
}
