package org.nearwatch.log;

import java.util.function.BooleanSupplier;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Lets another log node copy this one's state. It closes the link on any request that it cannot
 * serve, and the other side asks one thing at a time.
 *
 * <pre>
 *   DESCRIBE  least index, the same for a node in dispute plus 1,
 *             whether a leader should answer                gets a checkpoint of this moment
 *   READ      name, offset, length                          gets those bytes of a segment
 *   FRAMES    name, offset, limit                           gets the sound frames there, if any
 * </pre>
 *
 * <p>A node whose own feed is damaged has no state to give, but still answers {@code FRAMES}.
 *
 * <p>A node that copied one side of a dispute would seem to settle it. So a node in dispute gives
 * only its last checkpoint, and only if that is from before the two parted. The third then applies
 * the entries itself.
 */
final class FetchServer {
  static final Format SERVICE = new Format("feed-copy", 2);

  /** As much as a link queues before its sender must pause. */
  static final int PIECE_BYTES = 1 << 20;

  enum Request {
    DESCRIBE,
    READ,
    FRAMES
  }

  private final Env env;
  private final Keeper keeper;
  private final Escrow escrow;
  private final BooleanSupplier leading;

  FetchServer(Env env, Keeper keeper, Escrow escrow, BooleanSupplier leading) {
    this.env = env;
    this.keeper = keeper;
    this.escrow = escrow;
    this.leading = leading;
    env.network().serve(SERVICE, _ -> this::answer);
  }

  private void answer(Link link, WireReader in) {
    Ledger open = keeper.ledger();
    Request request = in.oneOf(Request.values());
    if (open == null && request == Request.FRAMES && keeper.mayServeFiles()) {
      frames(link, in.string(), in.varlong(), in.varlong());
      return;
    }
    if (open == null || (escrow.isDisputed() && !escrow.vouchesFor(open.lastSynced().point()))) {
      link.close();
      return;
    }
    switch (request) {
      case DESCRIBE -> describe(link, open, in.varlong(), in.varlong() - 1, in.bool());
      case READ -> read(link, open, in.string(), in.varlong(), in.varint());
      case FRAMES -> {
        String name = in.string();
        Segment segment = open.segment(name);
        long offered = segment == null ? 0 : offered(open, segment);
        frames(link, name, in.varlong(), Math.min(offered, in.varlong()));
      }
    }
  }

  private void frames(Link link, String name, long offset, long limit) {
    if (!Checkpoint.isSegment(name) || offset < 0 || limit < 0) {
      link.close();
      return;
    }
    env.loop()
        .offload(
            () -> Segment.soundFrames(env.disk(), name, offset, limit),
            frames -> link.send(new WireWriter().bytes(frames)),
            _ -> link.close());
  }

  private void describe(
      Link link, Ledger open, long leastIndex, long leastInDispute, boolean evenIfLeading) {
    boolean disputed = escrow.isDisputed();
    LogPoint point = disputed ? open.lastSynced().point() : open.state().applied();
    if (point.index() < (disputed ? leastInDispute : leastIndex)
        || (leading.getAsBoolean() && !evenIfLeading)) {
      link.close();
      return;
    }
    Checkpoint checkpoint = disputed ? open.lastSynced().checkpoint() : open.describe();
    link.send(new WireWriter().bytes(checkpoint.encode()));
  }

  /** How much of a segment may be read. */
  private long offered(Ledger open, Segment segment) {
    return !escrow.isDisputed()
        ? segment.length()
        : open.lastSynced().checkpoint().files().stream()
            .filter(file -> file.name().equals(segment.name()))
            .mapToLong(Checkpoint.Listed::length)
            .sum();
  }

  private void read(Link link, Ledger open, String name, long offset, int length) {
    Segment segment = open.segment(name);
    if (segment == null
        || length == 0
        || length > PIECE_BYTES
        || offset < 0
        || offset > offered(open, segment) - length) {
      link.close();
      return;
    }
    env.loop()
        .offload(
            () -> segment.read(offset, length),
            piece -> link.send(piece, 0, length),
            _ -> link.close());
  }
}
