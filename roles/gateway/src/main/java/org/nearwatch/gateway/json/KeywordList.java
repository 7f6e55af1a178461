package org.nearwatch.gateway.json;

import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Records;
import org.nearwatch.gateway.Problem;
import org.nearwatch.words.KeywordSpellings;

/** One list of a subscribe's keywords, such as {@code all}, in all their spellings. */
final class KeywordList {
  private final String field;
  private final KeywordSpellings spellings = new KeywordSpellings();

  /** How many spellings there are up to the end of each keyword. */
  private final int[] ends = new int[Records.MAX_KEYWORDS + 1];

  private byte[] words = new byte[0];
  private int count;

  /** The first keyword that a post may have, but a subscription may not. */
  private @Nullable Problem broken;

  KeywordList(String field) {
    this.field = field;
  }

  void clear() {
    if (count > 0) {
      spellings.clear();
      words = new byte[0];
      count = 0;
      broken = null;
    }
  }

  /** Takes the string at which the reader stands. Only {@link #check} says if it is bad. */
  void add(ObjectReader value) throws IOException {
    if (++count > Records.MAX_KEYWORDS || broken != null) {
      return;
    }
    String keyword = value.parser.getText();
    int length = ByteBufUtil.utf8Bytes(keyword);
    boolean isLong = length > Limits.NAME_BYTES;
    String rule = isLong ? "at most " + Limits.NAME_BYTES + " bytes" : spellings.add(keyword);
    if (rule == null) {
      words = spellings.toBytes();
      ends[count] = Records.countFields(words, 0, words.length);
    } else {
      String got = (isLong ? length + " bytes: " : "") + value.shown();
      broken = Problem.invalid(field + "[" + (count - 1) + "]", rule, got);
    }
  }

  void check(int least) {
    if (count < least || count > Records.MAX_KEYWORDS) {
      String rule = (least == 0 ? "at most " : least + " to ") + Records.MAX_KEYWORDS + " strings";
      throw Problem.invalid(field, rule, String.valueOf(count));
    }
    if (broken != null) {
      throw broken;
    }
  }

  /** The spellings, as fields. */
  byte[] words() {
    return words;
  }

  int spellingCount() {
    return ends[count];
  }

  /** How many spellings each keyword has. */
  int[] sizes() {
    int[] sizes = new int[count];
    Arrays.setAll(sizes, i -> ends[i + 1] - ends[i]);
    return sizes;
  }
}
