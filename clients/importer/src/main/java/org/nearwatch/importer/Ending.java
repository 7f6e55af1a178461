package org.nearwatch.importer;

import org.jspecify.annotations.Nullable;

/**
 * What a sound file shows of whether it is whole.
 *
 * @param rows how many it has, good or bad
 * @param moreRows the member by which it says that it is one page of several
 */
record Ending(Mark mark, long rows, @Nullable String moreRows) {
  /** What follows the last value, from the weakest sign to the strongest. Ledgers store names. */
  enum Mark {
    NOTHING,
    /** A line break, or an object's closing brace. Its row is whole, but more may be missing. */
    END_OF_ROW,
    /** A footer with the right count. */
    FOOTER,
    /** The footer of one of several tables, of which more may be missing. */
    LATER_FOOTER,
    /** The bracket that closes the list of rows. */
    END_OF_LIST
  }
}
