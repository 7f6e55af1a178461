package org.nearwatch.workload;

import java.nio.charset.StandardCharsets;

/**
 * A generated post.
 *
 * @param words the numbers of its words in order, which {@link Spelling} spells
 * @param marks the punctuation of each word, or nothing for a plain post
 */
public record GeneratedPost(long number, int latE7, int lonE7, int[] words, byte[] marks) {
  static final byte[] NO_MARKS = {};

  /** Tells whether the post is a few distinct words, whose order means nothing. */
  public boolean isPlain() {
    return marks.length == 0;
  }

  /** Returns the text as it is sent. */
  public String text() {
    var bytes = new byte[words.length * Typesetter.MAX_BYTES];
    return new String(bytes, 0, Typesetter.write(this, false, bytes, 0), StandardCharsets.UTF_8);
  }
}
