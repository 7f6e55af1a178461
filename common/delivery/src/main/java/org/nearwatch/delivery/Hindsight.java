package org.nearwatch.delivery;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.engine.DatedResult;
import org.nearwatch.engine.Retrospect;

/**
 * Tells what a result was while it waited for a fill, which no copy ever learns from the feed.
 * Without it no {@code progress} is true inside a wait, and waits may overlap for ever. Called on
 * the matcher's loop. See journal/a-store-with-a-past.md.
 */
public interface Hindsight {
  /** For a matcher that has no store. */
  static Hindsight none(Executor loop) {
    return (_, done) -> loop.execute(() -> done.accept(null));
  }

  /**
   * Calls back exactly once, never before this returns: with the whole result, or with null if that
   * is not to be had. The caller bounds how much it has asked.
   */
  void recall(Retrospect question, Consumer<@Nullable DatedResult> done);

  /** The same store for the reads of results that no copy keeps. They wait behind no recall. */
  default Hindsight forReads() {
    return this;
  }

  /** The same for the first results of sleepers, which can do without it, and delay no other. */
  default Hindsight forPreviews() {
    return this;
  }

  /** Whether one more question is likely to be answered in time for a {@code progress}. */
  default boolean isPrompt() {
    return true;
  }

  /** The same for a reader of all changes, who needs every result that waits, watched or not. */
  default boolean isPromptForAll() {
    return isPrompt();
  }
}
