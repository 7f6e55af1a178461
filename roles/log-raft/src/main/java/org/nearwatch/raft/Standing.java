package org.nearwatch.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.log.LogPoint;
import org.nearwatch.log.Restoration;

/**
 * What a log node has promised, by its disk or its running server.
 *
 * @param peer null if the disk is empty
 * @param end its last entry
 * @param members the peers of its newest configuration, both halves of one that is changing
 * @param descent of the log that it has, or is being filled with
 * @param wasAlone whether that configuration is changing, from one of this peer alone. Only a
 *     node's own gate needs this, so it is not sent
 */
record Standing(
    @Nullable Peer peer,
    long term,
    LogPoint end,
    List<Peer> members,
    Descent descent,
    boolean wasAlone) {
  static final Standing EMPTY = new Standing(null, 0, LogPoint.NONE, List.of(), Descent.FIRST);

  Standing(@Nullable Peer peer, long term, LogPoint end, List<Peer> members, Descent descent) {
    this(peer, term, end, members, descent, /* wasAlone= */ false);
  }

  /** Ratis elects a sole member without a vote, and still does while a second one is joining. */
  boolean needsNoVote() {
    return wasAlone || (isMember() && members.size() == 1);
  }

  boolean isMember() {
    return peer != null && members.contains(peer);
  }

  /** The end of its log if that was ever counted: a peer that is still being filled holds none. */
  LogPoint countedEnd() {
    return isMember() ? end : LogPoint.NONE;
  }

  /** Whether it has never heard of an election. */
  boolean isBlank() {
    return term == 0 && end.equals(LogPoint.NONE);
  }

  /** Whether it has a backup's state, and has not heard of an election since. */
  boolean isJustRestored() {
    return term == Restoration.POINT.term() && end.equals(Restoration.POINT);
  }

  void write(WireWriter out) {
    out.bool(peer != null);
    if (peer != null) {
      peer.write(out);
    }
    end.write(out.varint(term));
    descent.write(out.list(members, Peer::write));
  }

  static Standing read(WireReader in) {
    Peer peer = in.bool() ? Peer.read(in) : null;
    return new Standing(
        peer, in.varlong(), LogPoint.read(in), in.list(Peer::read), Descent.read(in));
  }
}
