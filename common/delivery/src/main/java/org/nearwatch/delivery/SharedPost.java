package org.nearwatch.delivery;

import org.jspecify.annotations.Nullable;

/**
 * A post as a matcher sent it. Results that gain the same post at about the same time share one
 * instance, so whatever is derived from it can be computed once. Confined to the client's loop.
 */
public final class SharedPost {
  private final long position;
  private final byte[] record;
  private @Nullable Object rendering;

  /** Wraps a post's record, laid out as in the feed, without copying it. */
  public SharedPost(long position, byte[] record) {
    this.position = position;
    this.record = record;
  }

  public long position() {
    return position;
  }

  /** The whole record, as in the feed. It must not be changed. */
  public byte[] record() {
    return record;
  }

  /** What {@link #remember} was last given, if anything. */
  public @Nullable Object rendering() {
    return rendering;
  }

  /** Keeps the sink's rendering of this post for as long as the post itself is kept. */
  public void remember(Object rendering) {
    this.rendering = rendering;
  }
}
