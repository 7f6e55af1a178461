package org.nearwatch.log;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.Env;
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
final class FeedFetch {
  /**
   * After fetching this much the source has moved on, and less may be wanted, so it is asked again.
   */
  private static final long LONG_ROUND_BYTES = 64 << 20;

  /** Hears, off the loop, what is still to be fetched: at first, and after each file. */
  interface Room {
    void make(LogCheckpoint described, long lackingBytes) throws IOException;

    /** Hears, on the loop, that this node's own disk has ended the attempt. */
    default void failed(IOException cause) {}
  }

  /**
   * Which state will do.
   *
   * @param leastInDispute stands for {@code leastIndex} at a source that is in dispute
   * @param asWitness the asker will vouch for feeds by that state, as a backup does not
   */
  record Wish(long leastIndex, long leastInDispute, boolean evenFromLeader, boolean asWitness) {
    WireWriter request() {
      WireWriter out = new WireWriter().u8(Request.DESCRIBE.ordinal()).varint(leastIndex);
      return out.varint(leastInDispute + 1).bool(evenFromLeader).bool(asWitness);
    }
  }

  /** A checkpoint whose files are here, unchecked, and what its source lacks of them. */
  record Fetched(LogCheckpoint checkpoint, List<Hole> holes) {}

  private record Lack(String name, long from, long to) {}

  private final Env env;
  private final FetchLink source;
  private final Wish wish;
  private final UnaryOperator<LogCheckpoint> wanted;
  private final Room room;
  private final Consumer<@Nullable Fetched> done;
  private final ArrayDeque<Lack> lacks = new ArrayDeque<>();
  private @Nullable Fetched fetched;
  private long roundBytes;
  private long lackingBytes;

  /**
   * @param wanted may leave files out of each checkpoint that the source describes
   * @param done gets null on failure
   */
  FeedFetch(
      Env env,
      FetchLink source,
      Wish wish,
      UnaryOperator<LogCheckpoint> wanted,
      Room room,
      Consumer<@Nullable Fetched> done) {
    this.env = env;
    this.source = source;
    this.wish = wish;
    this.wanted = wanted;
    this.room = room;
    this.done = done;
    describe();
  }

  private void describe() {
    roundBytes = 0;
    lacks.clear();
    source.ask(
        wish.request(),
        in -> {
          LogCheckpoint described = wanted.apply(LogCheckpoint.decode(in.bytes()));
          List<Hole> holes = new ArrayList<>();
          while (in.hasMore()) {
            holes.add(Hole.read(in));
          }
          fetched = new Fetched(described, holes);
          offload(
              () -> findLacks(described),
              found -> {
                lacks.addAll(found);
                lackingBytes = bytesOf(found);
              });
        },
        () -> end(null));
  }

  private List<Lack> findLacks(LogCheckpoint described) throws IOException {
    List<Lack> found = new ArrayList<>();
    for (LogCheckpoint.Listed listed : described.files()) {
      try (DiskFile file = env.disk().open(listed.name())) {
        for (long from = file.size(); from < listed.length(); from += FetchServer.PIECE_BYTES) {
          long to = Math.min(from + FetchServer.PIECE_BYTES, listed.length());
          found.add(new Lack(listed.name(), from, to));
        }
      }
    }
    room.make(described, bytesOf(found));
    return found;
  }

  private static long bytesOf(Collection<Lack> lacks) {
    return lacks.stream().mapToLong(lack -> lack.to() - lack.from()).sum();
  }

  private void store(Lack lack, WireReader piece) {
    if (piece.remaining() != lack.to() - lack.from()) {
      throw new MalformedException("a piece of " + lack.name() + " has the wrong length");
    }
    LogCheckpoint described = Objects.requireNonNull(fetched).checkpoint();
    boolean endsFile = lacks.isEmpty() || !lacks.getFirst().name().equals(lack.name());
    lackingBytes -= piece.remaining();
    long lacking = lackingBytes;
    offload(
        () -> {
          try (DiskFile file = env.disk().open(lack.name())) {
            file.append(piece.array(), piece.offset(), piece.remaining());
            // Whoever opens the file next takes what it holds for synced.
            file.sync();
          }
          if (endsFile) {
            room.make(described, lacking);
          }
          return piece.remaining();
        },
        stored -> roundBytes += stored);
  }

  private <T> void offload(Loop.Work<T> work, Consumer<T> then) {
    env.loop()
        .offload(
            work,
            result -> {
              then.accept(result);
              goOn();
            },
            cause -> {
              room.failed(cause);
              end(null);
            });
  }

  private void goOn() {
    if (roundBytes > LONG_ROUND_BYTES) {
      describe();
    } else if (!lacks.isEmpty()) {
      Lack next = lacks.removeFirst();
      WireWriter read = new WireWriter().u8(Request.READ.ordinal()).string(next.name());
      read.varint(next.from()).varint(next.to() - next.from());
      source.ask(read, piece -> store(next, piece), () -> end(null));
    } else {
      end(fetched);
    }
  }

  private void end(@Nullable Fetched result) {
    source.close();
    done.accept(result);
  }
}
