package org.nearwatch.workload;

import java.util.Arrays;

/**
 * Rewrites a post so that each phrase in it is one word, and it still matches the same
 * subscriptions. A word of a phrase therefore stays too, unless it is a stop word or is known to
 * stand earlier in the post.
 */
final class Compounds {
  /** Several for each word of an ordinary post. A word whose slot is taken is only kept again. */
  private static final int SLOTS = 512;

  private Compounds() {}

  static GeneratedPost in(GeneratedPost post, Phrasebook phrasebook) {
    int[] words = post.words();
    var written = new int[words.length + words.length / 8];
    var marks = new byte[written.length];
    var earlier = new int[SLOTS];
    Arrays.fill(earlier, Vocabulary.NO_WORD);
    int size = 0;
    int phraseEnd = 0;
    for (int i = 0; i < words.length; i++) {
      int[] starting = phrasebook.startingAt(words, i);
      if (size + starting.length >= written.length) {
        written = Arrays.copyOf(written, 2 * (size + starting.length + 1));
        marks = Arrays.copyOf(marks, written.length);
      }
      for (int number : starting) {
        written[size++] = Spelling.compound(number);
        phraseEnd = Math.max(phraseEnd, i + phrasebook.length(number));
      }
      int slot = words[i] & (SLOTS - 1);
      if (i >= phraseEnd || !(StopWords.has(words[i]) || earlier[slot] == words[i])) {
        earlier[slot] = words[i];
        written[size] = words[i];
        marks[size++] = post.marks()[i];
      }
    }
    return new GeneratedPost(
        post.number(),
        post.latE7(),
        post.lonE7(),
        Arrays.copyOf(written, size),
        Arrays.copyOf(marks, size));
  }
}
