package org.nearwatch.router;

import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;

/**
 * Bounds the deliveries that wait in a router's links, outside its heap. A link takes a whole
 * message while it is writable, and a large tick goes to every matcher at once. A matcher that
 * reads nothing holds its part until its link has been silent for long enough to close.
 */
final class Backlog {
  private final long mostBytes;

  /** The size of the delivery that congested each link. */
  private final Object2IntLinkedOpenHashMap<Session> congested =
      new Object2IntLinkedOpenHashMap<>();

  private long bytes;

  Backlog(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  boolean hasRoomFor(Session session) {
    return bytes < mostBytes && session.isWritable();
  }

  void sent(Session session, int size) {
    if (!session.isWritable()) {
      bytes += size - congested.put(session, size);
    }
  }

  /** The session's link is writable again, or closed. */
  void cleared(Session session) {
    bytes -= congested.removeInt(session);
  }
}
