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
  private final int most;
  private final KeywordSpellings spellings = new KeywordSpellings();

  /** How many spellings there are up to the end of each entry. */
  private final int[] ends;

  private byte[] words = new byte[0];
  private int count;

  /** The first keyword that a post may have, but a subscription may not. */
  private @Nullable Problem broken;

  KeywordList(String field, int most) {
    this.field = field;
    this.most = most;
    ends = new int[most + 1];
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
    openEntry();
    spell(value, -1);
  }

  /** Begins an entry that is a list, of which a post must mention one. */
  void openEntry() {
    count++;
  }

  void addAlternative(ObjectReader value, int index) throws IOException {
    if (index < Records.MAX_KEYWORDS) {
      spell(value, index);
    }
  }

  void closeEntry(int alternatives) {
    if (broken == null && (alternatives == 0 || alternatives > Records.MAX_KEYWORDS)) {
      String rule = "a list of 1 to " + Records.MAX_KEYWORDS + " strings";
      broken = Problem.invalid(place(-1), rule, String.valueOf(alternatives));
    }
  }

  private void spell(ObjectReader value, int alternative) throws IOException {
    if (count > most || broken != null) {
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
      broken = Problem.invalid(place(alternative), rule, got);
    }
  }

  /** The name of the last entry, or of one of its alternatives. */
  private String place(int alternative) {
    return field + "[" + (count - 1) + "]" + (alternative < 0 ? "" : "[" + alternative + "]");
  }

  void check(int least) {
    if (count < least || count > most) {
      String rule = (least == 0 ? "at most " : least + " to ") + most;
      throw Problem.invalid(
          field,
          rule + (most > Records.MAX_KEYWORDS ? " entries" : " strings"),
          String.valueOf(count));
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

  /** How many spellings each entry has. */
  int[] sizes() {
    int[] sizes = new int[count];
    Arrays.setAll(sizes, i -> ends[i + 1] - ends[i]);
    return sizes;
  }
}
