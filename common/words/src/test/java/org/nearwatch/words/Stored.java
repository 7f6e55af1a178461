package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.IndexTerms;
import org.nearwatch.core.record.PostWords;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SameLetters;

/** The words that a gateway stores, and the comparison that a matcher makes of them. */
final class Stored {
  private Stored() {}

  static String post(String... fields) {
    return postAt(Spellings.ELISION_LEVEL, fields);
  }

  static String postAt(int level, String... fields) {
    Words words = words(fields);
    byte[] respelled = new Spellings().ofPost(words, level);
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

  /** As a router finds it. It fails unless the store would find the same spellings. */
  static boolean mentions(String post, String keywords) {
    var batch = new RecordBatch();
    byte[] subscribe = Records.subscribe(0, 0, 1, keywords.getBytes(UTF_8), new byte[0]);
    batch.add(1, subscribe);
    byte[] record = Records.post(0, 0, post.getBytes(UTF_8), new byte[0]);
    batch.add(2, record);
    var filed = new IntOpenHashSet();
    IndexTerms.ofPost(record, filed::add);
    var inStore = new PostWords(record);
    boolean any = false;
    for (String spelling : keywords.lines().toList()) {
      byte[] bytes = spelling.getBytes(UTF_8);
      boolean isRouted = batch.mentions(1, bytes, 0, bytes.length);
      assertThat(inStore.mentions(new String(bytes, ISO_8859_1)))
          .as("the store finds %s in %s", spelling, post)
          .isEqualTo(isRouted);
      for (String word : isRouted ? List.of(spelling.split(" ")) : List.<String>of()) {
        byte[] one = word.getBytes(UTF_8);
        assertThat(IntStream.of(IndexTerms.ofWord(one, 0, one.length)).anyMatch(filed::contains))
            .as("the store files %s under %s", post, word)
            .isTrue();
      }
      any |= isRouted;
    }
    assertThat(
            SameLetters.among(SameLetters.spellingsIn(subscribe)).stream()
                .anyMatch(inStore::mentionsAny))
        .as("the store finds any of %s in %s", keywords, post)
        .isEqualTo(any);
    return any;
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
