package org.nearwatch.core.record;

/**
 * A word that nobody can type, by which an old subscription keeps a post that it held when its
 * cluster was given a store. Among the spellings of {@code none} it lets a post that has it off all
 * that follow. Elsewhere it is a word like any other.
 */
public final class HoldingMark {
  public static final String PREFIX = "@h";

  private HoldingMark() {}

  /** Whether the spelling between two offsets is one. */
  public static boolean is(byte[] words, int from, int to) {
    return to - from > PREFIX.length()
        && words[from] == PREFIX.charAt(0)
        && words[from + 1] == PREFIX.charAt(1);
  }
}
