package org.nearwatch.workload;

import java.util.Arrays;
import java.util.List;

/**
 * A generated subscription.
 *
 * @param phrases the word numbers of each keyword, one to four of them; no two keywords are alike
 */
public record GeneratedSubscription(
    long number, int latE7, int lonE7, int[][] phrases, int k, Filter filter) {
  /** Returns the keywords, spelled. */
  public List<String> keywords() {
    return Arrays.stream(phrases).map(phrase -> String.join(" ", Spelling.of(phrase))).toList();
  }

  /** Returns the one word of each keyword, for code that knows no phrases, or throws. */
  public int[] words() {
    var words = new int[phrases.length];
    for (int i = 0; i < words.length; i++) {
      if (phrases[i].length > 1) {
        throw new IllegalStateException("this benchmark takes no phrases: say --phrase-share 0");
      }
      words[i] = phrases[i][0];
    }
    return words;
  }
}
