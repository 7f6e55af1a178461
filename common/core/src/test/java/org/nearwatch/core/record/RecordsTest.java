package org.nearwatch.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.wire.MalformedException;

class RecordsTest {
  /** Releases stored posts with just 0xffff bytes of words. */
  @ParameterizedTest
  @ValueSource(ints = {0xfffe, 0xffff, 0x10000, Records.MAX_LONG_WORDS_BYTES})
  void aPostGivesBackItsWordsAndIsMalformedWithoutThem(int bytes) {
    byte[] words = ("bike\n" + "x".repeat(bytes - 5)).getBytes(UTF_8);
    byte[] post = Records.post(1, 2, words, new byte[] {7});

    Records.check(post, 0, post.length);
    assertThat(Records.isLong(post, 0)).isEqualTo(bytes > 0xffff);
    assertThat(Arrays.copyOfRange(post, Records.wordsFrom(post, 0), Records.wordsTo(post, 0)))
        .isEqualTo(words);
    assertThat(Records.shortened(post, 0, post.length))
        .isEqualTo(Records.post(1, 2, "bike".getBytes(UTF_8), new byte[] {7}));
    for (int cut : new int[] {11, 12, 16, post.length - 2}) {
      assertThatThrownBy(() -> Records.check(Arrays.copyOf(post, cut), 0, cut))
          .isInstanceOf(MalformedException.class);
    }
  }
}
