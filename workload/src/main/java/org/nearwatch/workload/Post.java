package org.nearwatch.workload;

/** A generated post. Its words are distinct numbers, which {@link Spelling} spells. */
public record Post(long number, int latE7, int lonE7, int[] words) {
  /** Returns the words, spelled and joined by spaces. */
  public String text() {
    return String.join(" ", Spelling.of(words));
  }
}
