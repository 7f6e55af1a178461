package org.nearwatch.changes.gateway;

import org.nearwatch.changes.protocol.Page;

/**
 * Takes one stream's events, on the loop. For each page and each progress it calls {@link
 * ChangeStream#taken} in a later task, once the reader has it.
 */
public interface ChangeSink {
  /** Comes before any event. */
  void started(ChangeStream stream);

  void changes(Page page);

  void progress(long position);

  /** The stream cannot start, or cannot go on. Nothing more comes. */
  void refused(String reason);

  /** The same, where the cause is only that this gateway has its limit of streams. */
  default void busy(String reason) {
    refused(reason);
  }
}
