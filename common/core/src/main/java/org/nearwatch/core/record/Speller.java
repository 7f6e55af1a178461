package org.nearwatch.core.record;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Splits the keywords of a stored subscribe again, by this release's rules. */
public interface Speller {
  /** For a node that is given no rules. It finds that no subscription lacks a spelling. */
  Speller NONE = _ -> List.of();

  /** Today's spellings, as fields, for each run of its {@link SpelledWords}. */
  List<byte[]> runsOf(byte[] subscribe) throws IOException;

  /**
   * The whole subscribe by today's rules, if that differs. Only a {@link Revision} can bring it.
   */
  default Optional<byte[]> respell(byte[] subscribe) throws IOException {
    return SpelledWords.grown(subscribe, runsOf(subscribe));
  }
}
