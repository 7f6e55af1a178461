package org.nearwatch.matcher.disk;

import org.jspecify.annotations.Nullable;

/**
 * A durable state of one group.
 *
 * @param position the state is the result of the feed up to here
 * @param exactAt but may lack posts until it has followed the feed this far
 * @param point tells which history it is of; see {@link CopySnapshot}
 * @param planPosition that of the newest plan that the matcher knew when it wrote this
 * @param leaptTo where the last leap before its position landed, or 0; the greatest long if unknown
 * @param bodies the positions of the subscribes and posts that the state names
 */
public record GroupCheckpoint(
    String file,
    int group,
    long position,
    long exactAt,
    FeedMark.@Nullable Point point,
    long planPosition,
    long leaptTo,
    PositionList bodies,
    long fileBytes) {
  /**
   * Stands in for a file whose head is damaged or cannot be read, and which so may be of any group
   * and position.
   *
   * @param number below 1, which no group's is
   */
  static GroupCheckpoint unknown(String file, int number) {
    return new GroupCheckpoint(file, number, 0, 0, null, 0, 0, PositionList.of(), 0);
  }

  public boolean isUnknown() {
    return group < 1;
  }

  /** As if it named only those of its bodies that are among these. */
  public GroupCheckpoint narrowedTo(PositionList needed) {
    return new GroupCheckpoint(
        file,
        group,
        position,
        exactAt,
        point,
        planPosition,
        leaptTo,
        bodies.within(needed),
        fileBytes);
  }
}
