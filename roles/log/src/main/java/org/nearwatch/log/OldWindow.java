package org.nearwatch.log;

import java.util.List;

/**
 * What a checkpoint of the first version shows of the retry window that it was made with. The
 * entries after it name none, and must be replayed with that one, since they have been answered.
 */
final class OldWindow {
  /** That release closed a file of keys at 2 bytes for each record of the window, or at a page. */
  private static final int PAGE_BYTES = 4096;

  static final int ROW_BYTES = 22;

  private long lastFrameStart;

  /** Hears where each frame of keys begins, in order. */
  void sawFrame(long start) {
    lastFrameStart = start;
  }

  /**
   * Throws, which stops the node, if the files were made with a wider window. A narrower one leaves
   * the same files as this one does until it has filled, and {@link OldVerdicts} tells them apart.
   */
  void require(int window, Checkpoint checkpoint, long ordinal) {
    List<Long> starts =
        checkpoint.files().stream()
            .filter(file -> file.name().startsWith(Checkpoint.KEYS))
            .map(Checkpoint.Listed::start)
            .toList();
    if (starts.isEmpty()) {
      return;
    }
    // Each checkpoint dropped the files that were wholly outside the window, and no others.
    long least = starts.size() > 1 ? ordinal - starts.get(1) + 1 : 1;
    long most = starts.getFirst() > 0 ? ordinal - starts.getFirst() : RetryKeys.LARGEST_WINDOW;
    long leftOpenAt = ROW_BYTES * (lastFrameStart - starts.getLast());
    if (leftOpenAt >= PAGE_BYTES) {
      least = Math.min(most, Math.max(least, leftOpenAt / 2));
    }
    if (window < least) {
      throw new IllegalStateException(
          ("retry_window_positions is %d, but release 0.1.0 wrote this folder with %d or more,"
                  + " and its last writes must be replayed with that. Set it as it was, and change"
                  + " it once the cluster is healthy")
              .formatted(window, least));
    }
  }
}
