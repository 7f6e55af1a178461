package org.nearwatch.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A write is on disk at this position.
 *
 * @param duplicate an earlier try had stored it, or it is a put that equals the live post
 * @param replaced the position of the post that a put replaced, or 0
 * @param removed whether a withdrawal found a live post
 * @param lifetimeExpiresAt when the cluster's {@code post_lifetime_seconds} removes a put's post,
 *     unless an equal put renews it; otherwise null
 */
public record Receipt(
    String id,
    long position,
    boolean duplicate,
    long replaced,
    boolean removed,
    @Nullable Instant lifetimeExpiresAt) {
  public Receipt(String id, long position, boolean duplicate, long replaced, boolean removed) {
    this(id, position, duplicate, replaced, removed, null);
  }

  public Receipt(String id, long position, boolean duplicate) {
    this(id, position, duplicate, 0, false);
  }
}
