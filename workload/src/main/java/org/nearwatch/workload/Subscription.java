package org.nearwatch.workload;

import java.util.List;

/** A generated subscription. Each of its distinct word numbers is a keyword of one word. */
public record Subscription(long number, int latE7, int lonE7, int[] words, int k) {
  /** Returns the keywords, spelled. */
  public List<String> keywords() {
    return Spelling.of(words);
  }
}
