package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;

/** The words that a gateway stores, and the comparison that a matcher makes of them. */
final class Stored {
  private Stored() {}

  static String post(String... fields) {
    Words words = words(fields);
    byte[] respelled = new Spellings().ofPost(words, Integer.MAX_VALUE);
    return respelled == null ? words.toString() : new String(respelled, UTF_8);
  }

  static String keywords(String... keywords) {
    var spellings = new KeywordSpellings();
    for (String keyword : keywords) {
      assertThat(spellings.add(keyword)).as("the rule that %s breaks", keyword).isNull();
    }
    return new String(spellings.toBytes(), UTF_8);
  }

  /** The rule for which a keyword is refused, or null. */
  static @Nullable String refusal(String keyword) {
    return new KeywordSpellings().add(keyword);
  }

  static boolean mentions(String post, String keywords) {
    var batch = new RecordBatch();
    batch.add(1, Records.subscribe(0, 0, 1, keywords.getBytes(UTF_8), new byte[0]));
    byte[] record = Records.post(0, 0, post.getBytes(UTF_8), new byte[0]);
    batch.add(2, record);
    return IntStream.range(batch.firstTerm(1), batch.firstTerm(2))
        .mapToObj(
            t -> new String(record, batch.termFrom(t), batch.termTo(t) - batch.termFrom(t), UTF_8))
        .anyMatch(keywords.lines().toList()::contains);
  }

  /** The fields are joined as a gateway joins a text and its keywords. */
  static Words words(String... fields) {
    var words = new Words();
    for (String field : fields) {
      var one = new Words();
      one.addField(field);
      words.addAll(one);
    }
    return words;
  }
}
