package org.nearwatch.core.cluster;

/**
 * How the roles share out {@link Setting#ERASE_SECONDS}. Each needs well under the whole, which
 * leaves time for a restart or a try that fails. See journal/erasing-removed-posts.md.
 *
 * @param stepMillis the longest that a file of the feed is appended to, that the feed rests, and
 *     that a holder goes between checkpoints
 * @param rewriteMillis how often a file is rewritten for a single removed post
 * @param feedMillis the age before which no tick is trimmed for its age
 */
public record Erasure(long stepMillis, long rewriteMillis, long feedMillis) {
  public static Erasure of(Settings settings) {
    long millis = 1000 * settings.get(Setting.ERASE_SECONDS);
    return new Erasure(millis / 16, millis / 4, millis / 2);
  }

  /**
   * When an operator is asked to delete the files that were set aside. A removed post in them may
   * be half the time and a step old already.
   */
  public long setAsideMillis() {
    return rewriteMillis + stepMillis;
  }

  /** The time between checkpoints, which keep the feed after them and the posts that they name. */
  public static long checkpointMillis(Settings settings) {
    return Math.min(settings.get(Setting.CHECKPOINT_MILLIS), of(settings).stepMillis);
  }
}
