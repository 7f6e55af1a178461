package org.nearwatch.client;

/**
 * A write is on disk at this position.
 *
 * @param duplicate an earlier try had stored it, or it is a put that equals the live post
 * @param replaced the position of the post that a put replaced, or 0
 * @param removed whether a withdrawal found a live post
 */
public record Receipt(String id, long position, boolean duplicate, long replaced, boolean removed) {
  public Receipt(String id, long position, boolean duplicate) {
    this(id, position, duplicate, 0, false);
  }
}
