package org.nearwatch.delivery;

import java.util.List;

/** How a read of one subscription ended. */
public sealed interface ReadOutcome {
  /**
   * The exact result as of {@code position}.
   *
   * @param subscribe the search at that position, as the feed has it in a subscribe or a revision
   * @param matches nearest first
   */
  @SuppressWarnings("ArrayRecordComponent") // Handed over once, and never compared.
  record Found(long position, byte[] subscribe, List<SharedPost> matches) implements ReadOutcome {}

  /** It was unsubscribed at or before {@code position}. */
  record Gone(long position) implements ReadOutcome {}

  /** At {@code position} an operator gave up its group, or forced the log on without it. */
  record Lost(long position) implements ReadOutcome {}

  /** No copy could answer in time, or too many reads are waiting; worth retrying. */
  record Unavailable(String reason) implements ReadOutcome {}
}
