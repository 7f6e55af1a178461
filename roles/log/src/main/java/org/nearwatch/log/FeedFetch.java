package org.nearwatch.log;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.log.FetchServer.Request;

/**
 * One attempt to fetch from another log node the bytes that this one lacks. It only lengthens
 * files, so the checkpoint on disk stays good, and a later attempt goes on from where this one
 * ended.
 */
final class FeedFetch implements LinkHandler {
  /** After fetching this much the source has moved on, and it pays to ask it again. */
  private static final long LONG_ROUND_BYTES = 64 << 20;

  private record Lack(String name, long from, long to) {}

  private final Env env;
  private final long leastIndex;
  private final long leastInDispute;
  private final boolean evenFromLeader;
  private final UnaryOperator<Checkpoint> wanted;
  private final Consumer<@Nullable Checkpoint> done;
  private final ArrayDeque<Lack> lacks = new ArrayDeque<>();
  private final Link link;
  private @Nullable Checkpoint checkpoint;
  private long roundBytes;
  private boolean onDisk;
  private boolean broken;

  /**
   * @param leastInDispute stands for {@code leastIndex} at a source that is in dispute
   * @param wanted may leave files out of each checkpoint that the source describes
   * @param done gets the checkpoint whose files are now here, unchecked, or null on failure
   */
  FeedFetch(
      Env env,
      Address source,
      long leastIndex,
      long leastInDispute,
      boolean evenFromLeader,
      UnaryOperator<Checkpoint> wanted,
      Consumer<@Nullable Checkpoint> done) {
    this.env = env;
    this.leastIndex = leastIndex;
    this.leastInDispute = leastInDispute;
    this.evenFromLeader = evenFromLeader;
    this.wanted = wanted;
    this.done = done;
    link = env.network().connect(source, FetchServer.SERVICE, this);
  }

  @Override
  public void onOpen(Link opened) {
    describe();
  }

  @Override
  public void onMessage(Link from, WireReader in) {
    if (onDisk) {
      throw new MalformedException("an answer came that was not asked for");
    }
    if (checkpoint == null) {
      Checkpoint described = wanted.apply(Checkpoint.decode(in.bytes()));
      checkpoint = described;
      offload(() -> findLacks(described), lacks::addAll);
    } else {
      store(lacks.removeFirst(), in);
    }
  }

  @Override
  public void onClosed(Link closed) {
    broken = true;
    if (!onDisk) {
      done.accept(null);
    }
  }

  private void describe() {
    checkpoint = null;
    roundBytes = 0;
    WireWriter request = new WireWriter().u8(Request.DESCRIBE.ordinal()).varint(leastIndex);
    link.send(request.varint(leastInDispute + 1).bool(evenFromLeader));
  }

  private List<Lack> findLacks(Checkpoint described) throws IOException {
    List<Lack> found = new ArrayList<>();
    for (Checkpoint.Listed listed : described.files()) {
      try (DiskFile file = env.disk().open(listed.name())) {
        for (long from = file.size(); from < listed.length(); from += FetchServer.PIECE_BYTES) {
          long to = Math.min(from + FetchServer.PIECE_BYTES, listed.length());
          found.add(new Lack(listed.name(), from, to));
        }
      }
    }
    return found;
  }

  private void store(Lack lack, WireReader piece) {
    if (piece.remaining() != lack.to() - lack.from()) {
      throw new MalformedException("a piece of " + lack.name() + " has the wrong length");
    }
    offload(
        () -> {
          try (DiskFile file = env.disk().open(lack.name())) {
            file.append(piece.array(), piece.offset(), piece.remaining());
            // Whoever opens the file next takes what it holds for synced.
            file.sync();
          }
          return piece.remaining();
        },
        stored -> roundBytes += stored);
  }

  private <T> void offload(Loop.Work<T> work, Consumer<T> then) {
    onDisk = true;
    env.loop()
        .offload(
            work,
            result -> {
              then.accept(result);
              goOn();
            },
            _ -> {
              broken = true;
              goOn();
            });
  }

  private void goOn() {
    onDisk = false;
    if (!broken && !lacks.isEmpty()) {
      Lack next = lacks.getFirst();
      WireWriter read = new WireWriter().u8(Request.READ.ordinal()).string(next.name());
      link.send(read.varint(next.from()).varint(next.to() - next.from()));
    } else if (!broken && roundBytes > LONG_ROUND_BYTES) {
      describe();
    } else {
      link.close();
      done.accept(broken ? null : checkpoint);
    }
  }
}
