package org.nearwatch.workload;

import java.util.Arrays;

/** A text that is being written. It takes words until one would pass its limit of characters. */
final class TextDraft {
  private int[] words;
  private byte[] marks;
  private int size;
  private int chars;
  private int limit;
  private boolean full;

  TextDraft(int expectedWords, int limit) {
    words = new int[expectedWords];
    marks = new byte[expectedWords];
    this.limit = limit;
  }

  /** Adds a word, after a stop word if it must be kept apart from the one before. */
  void add(int word, byte mark) {
    if (size > 0 && Phrasebook.keepApart(words[size - 1], word)) {
      add(~(size % StopWords.COUNT), Typesetter.SPACE);
    }
    full |= chars + Spelling.length(word) > limit;
    if (full) {
      return;
    }
    if (size == words.length) {
      words = Arrays.copyOf(words, 2 * size);
      marks = Arrays.copyOf(marks, 2 * size);
    }
    words[size] = word;
    marks[size++] = mark;
    chars += Typesetter.chars(word, mark);
  }

  /** Goes on with another text, as far as a new limit allows. */
  void append(TextDraft other, int newLimit) {
    limit = newLimit;
    full = false;
    for (int i = 0; i < other.size; i++) {
      add(other.words[i], other.marks[i]);
    }
  }

  boolean isFull() {
    return full;
  }

  int size() {
    return size;
  }

  int chars() {
    return chars;
  }

  int word(int index) {
    return words[index];
  }

  int[] words() {
    return Arrays.copyOf(words, size);
  }

  byte[] marks() {
    return Arrays.copyOf(marks, size);
  }
}
