package org.nearwatch.log;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.log.FrameSearch.Wanted;

/**
 * Lets another log node copy this one's state. It closes the link on any request that it cannot
 * serve, and the other side asks one thing at a time.
 *
 * <pre>
 *   DESCRIBE  least index, the same for a node in dispute plus 1,
 *             whether a leader should answer,               gets a checkpoint of this moment,
 *             whether the asker will be a witness           and its holes
 *   READ      name, offset, length                          gets those bytes of a segment
 *   FRAMES    name, offset, limit, where they start         gets those sound frames, if any
 *   SPARES    the same                                      gets a position, and those of a spare
 *   NEXT      an ordinal                                    gets where its next sound keys start
 * </pre>
 *
 * <p>A node whose own feed is damaged has no state to give, but still answers {@code FRAMES}.
 *
 * <p>A copy agrees with its source, and so adds to its votes. So a state is given only once a
 * majority has vouched for it, unless no majority is at work. A node in dispute gives only its last
 * checkpoint, and only if that is from before the feeds parted. The asker then applies the entries
 * itself.
 */
final class FetchServer {
  static final Format SERVICE = new Format("feed-copy", 3);

  /** As much as a link queues before its sender must pause. */
  static final int PIECE_BYTES = 1 << 20;

  /** Time for two audits of an idle log, and for a node that has just died to fall silent. */
  private static final long WITNESS_MILLIS = 1500;

  private static final long POLL_MILLIS = 10;

  /** Longer than an asker takes to try the other sources and come back. */
  private static final long COMPLAIN_MILLIS = 10_000;

  enum Request {
    DESCRIBE,
    READ,
    FRAMES,
    SPARES,
    NEXT
  }

  private final Env env;
  private final Keeper keeper;
  private final Escrow escrow;
  private final BooleanSupplier leading;
  private long complainUntilMillis = Long.MIN_VALUE;

  FetchServer(Env env, Keeper keeper, Escrow escrow, BooleanSupplier leading) {
    this.env = env;
    this.keeper = keeper;
    this.escrow = escrow;
    this.leading = leading;
    env.network().serve(SERVICE, _ -> this::answer);
  }

  void report(NodeStatus.Builder status) {
    if (escrow.isInDoubt() && env.loop().nowMillis() < complainUntilMillis) {
      status.trouble(
          Trouble.Harm.AT_RISK,
          "its state differs from another log node's, so neither may be copied: stop the one that"
              + " you trust less, until the other's feed has been fetched");
    }
  }

  private void answer(Link link, WireReader in) {
    Ledger open = keeper.ledger();
    Request request = in.oneOf(Request.values());
    if (request == Request.SPARES) {
      Wanted wanted = Wanted.read(in);
      reply(link, () -> FormerSegments.find(env.disk(), wanted).write(new WireWriter()));
    } else if (request == Request.NEXT) {
      long least = in.varlong();
      reply(link, () -> new WireWriter().varint(FrameSearch.nextKeys(env.disk(), least)));
    } else if (request == Request.FRAMES) {
      frames(link, open, Wanted.read(in));
    } else if (open == null || hasNothingAgreed(open)) {
      link.close();
    } else if (request == Request.DESCRIBE) {
      describe(
          link, open, new FeedFetch.Wish(in.varlong(), in.varlong() - 1, in.bool(), in.bool()));
    } else {
      read(link, open, in.string(), in.varlong(), in.varint());
    }
  }

  private boolean hasNothingAgreed(Ledger open) {
    return escrow.isDisputed() && !escrow.vouchesFor(open.lastSynced().point(), /* wholly= */ true);
  }

  private void frames(Link link, @Nullable Ledger open, Wanted wanted) {
    if (open == null ? !keeper.mayServeFiles() : hasNothingAgreed(open)) {
      link.send(new WireWriter().bytes(new byte[0]));
      return;
    }
    long last =
        open == null || !escrow.isDisputed()
            ? Long.MAX_VALUE
            : wanted.isTicks() ? open.lastSynced().position() : open.lastSynced().ordinal();
    reply(
        link,
        () -> {
          byte[] frames = FrameSearch.find(env.disk(), "", wanted);
          return new WireWriter().bytes(FrameSegment.framesThrough(frames, end -> end <= last));
        });
  }

  private void reply(Link link, Loop.Work<WireWriter> work) {
    env.loop().offload(work, link::send, _ -> link.close());
  }

  private void describe(Link link, Ledger open, FeedFetch.Wish wish) {
    boolean disputed = escrow.isDisputed();
    LogPoint point = disputed ? open.lastSynced().point() : open.state().applied();
    if (point.index() < (disputed ? wish.leastInDispute() : wish.leastIndex())
        || (leading.getAsBoolean() && !wish.evenFromLeader())) {
      link.close();
      return;
    }
    LogCheckpoint checkpoint = disputed ? open.lastSynced().checkpoint() : open.describe();
    WireWriter answer = new WireWriter().bytes(checkpoint.encode());
    open.ticks().holes().forEach(hole -> hole.write(answer));
    sendOnceVouched(
        link,
        open,
        () -> escrow.vouchesFor(point, wish.asWitness()),
        answer,
        env.loop().nowMillis() + WITNESS_MILLIS);
  }

  private void sendOnceVouched(
      Link link, Ledger open, BooleanSupplier vouched, WireWriter answer, long deadlineMillis) {
    long now = env.loop().nowMillis();
    if (!open.equals(keeper.ledger())) {
      link.close();
    } else if (vouched.getAsBoolean() || (!escrow.expectsWitness() && !escrow.isDisputed())) {
      link.send(answer);
    } else if (now < deadlineMillis) {
      env.loop()
          .schedule(
              POLL_MILLIS, () -> sendOnceVouched(link, open, vouched, answer, deadlineMillis));
    } else {
      complainUntilMillis = now + COMPLAIN_MILLIS;
      link.close();
    }
  }

  /** How much of a segment may be read. */
  private long offered(Ledger open, FrameSegment segment) {
    return !escrow.isDisputed()
        ? segment.length()
        : open.lastSynced().checkpoint().files().stream()
            .filter(file -> file.name().equals(segment.name()))
            .mapToLong(LogCheckpoint.Listed::length)
            .sum();
  }

  private void read(Link link, Ledger open, String name, long offset, int length) {
    FrameSegment segment = open.segment(name);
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
            segment.readForCopy(offset, length),
            piece -> link.send(piece, 0, length),
            _ -> link.close());
  }
}
