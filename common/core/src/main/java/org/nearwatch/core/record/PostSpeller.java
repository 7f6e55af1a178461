package org.nearwatch.core.record;

import java.io.IOException;

/** Splits the text of a stored post again, by this release's rules. For one thread at a time. */
public interface PostSpeller {
  /** For a node that is given no rules. It finds that every post has the right words. */
  PostSpeller NONE = (post, _) -> post;

  /** The post with the words that it would get at a format level: the same array if it has them. */
  byte[] respell(byte[] post, int level) throws IOException;
}
