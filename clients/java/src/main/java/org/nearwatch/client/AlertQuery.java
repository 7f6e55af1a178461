package org.nearwatch.client;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Which alerts to follow, such as {@code AlertQuery.after(stored).inRun(run).inPart(2, 8)}.
 *
 * @param after empty for the present
 * @param run what came with {@code after}
 */
public record AlertQuery(OptionalLong after, @Nullable String run, int part, int parts) {
  /** All searches' alerts from now on. */
  public static AlertQuery fromNow() {
    return new AlertQuery(OptionalLong.empty(), null, 0, 1);
  }

  /** Those for the posts after a position. */
  public static AlertQuery after(long position) {
    return new AlertQuery(OptionalLong.of(position), null, 0, 1);
  }

  /** With the run that was stored beside the position, by which a lost history is noticed. */
  public AlertQuery inRun(@Nullable String value) {
    return new AlertQuery(after, value, part, parts);
  }

  /** Only one of so many parts, counted from 0. A search never changes its part. */
  public AlertQuery inPart(int index, int count) {
    return new AlertQuery(after, run, index, count);
  }
}
