package org.nearwatch.gateway.http;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.json.Limits;

/**
 * Puts together the bodies of watches that come in pieces, each short enough for a proxy. Behind a
 * balancer, several gateways gather the same body, and the first that has all of it serves the
 * watch. Safe on any thread.
 *
 * <p>So a body that rests may have been finished elsewhere, and is pushed out if another needs its
 * room. But its next piece may just be slow, and a proxy shows nothing of a piece until it has all.
 * A sender that comes back is therefore told to begin again, and its body is then <em>spared</em>.
 */
final class WatchPieces {
  static final int PIECE_BYTES = 1 << 20;

  /** Tells a refusal of the watch, whose pieces are then gone, from a refusal of one piece. */
  static final String WHOLE_HEADER = "Nearwatch-Whole";

  /** The widest watch takes five, and the smallest gateway has room for ten. */
  private static final int MOST_PIECES = 8;

  /** As long as the request with the next piece may last on a slow link. */
  private static final int KEPT_SECONDS = 120;

  /**
   * A body that has rested so long gives way to a new one. Another gateway may have finished it.
   */
  private static final int IDLE_SECONDS = 5;

  /** Which body a request's bytes belong to, and where. */
  record Piece(String upload, int index, int count) {
    /** Null if the request has the whole body. */
    static @Nullable Piece of(Query query) {
      String upload = query.text("upload");
      int count = (int) query.number("pieces", 1, MOST_PIECES, 0);
      int index = (int) query.number("piece", 0, (count == 0 ? MOST_PIECES : count) - 1, -1);
      if (upload == null && count == 0 && index < 0) {
        return null;
      } else if (upload == null || count == 0 || index < 0) {
        throw Problem.invalid("upload, piece and pieces", "given together", "only some");
      } else if (upload.isEmpty() || upload.length() > Limits.NAME_BYTES) {
        throw Problem.invalid(
            "upload", "1 to " + Limits.NAME_BYTES + " characters", Problem.quote(upload));
      }
      return new Piece(upload, index, count);
    }
  }

  /** What a piece has led to. */
  sealed interface State {}

  record Whole(WireWriter body) implements State {}

  record Lacking(List<Integer> indexes) implements State {}

  /** The earlier pieces are gone. Unless told, the sender would wait to reach their gateway. */
  record PushedOut() implements State {}

  private record Key(String upload, int count) {
    long bytes() {
      return (long) count * PIECE_BYTES;
    }
  }

  private enum Standing {
    GATHERING,
    SPARED,
    PUSHED_OUT,
    TOLD
  }

  private static final class Upload {
    /** Empty while it has no room. */
    final List<byte @Nullable []> pieces = new ArrayList<>();

    Standing standing = Standing.GATHERING;
    @Nullable ScheduledFuture<?> expiry;
  }

  /** Lets a client behind a balancer see that its pieces have gone round all gateways. */
  final String name = UUID.randomUUID().toString();

  private final Budget requestBytes;

  /** One that is pushed out has had its room for some seconds, which bounds their number. */
  private final Map<Key, Upload> uploads = new HashMap<>();

  private long reserved;

  /** Unfinished bodies count against the budget, and leave half of it to other requests. */
  WatchPieces(Budget requestBytes) {
    this.requestBytes = requestBytes;
  }

  /** Throws a problem if there is no room for the body. */
  synchronized State add(Piece piece, byte[] bytes, ScheduledExecutorService timer) {
    var key = new Key(piece.upload(), piece.count());
    Upload upload = uploads.containsKey(key) ? uploads.get(key) : begin(key, new Upload());
    if (upload.expiry != null) {
      upload.expiry.cancel(false);
    }
    upload.expiry = timer.schedule(() -> drop(key), KEPT_SECONDS, TimeUnit.SECONDS);
    if (upload.standing == Standing.PUSHED_OUT) {
      upload.standing = Standing.TOLD;
      return new PushedOut();
    } else if (upload.standing == Standing.TOLD) {
      begin(key, upload).standing = maySpare(key) ? Standing.SPARED : Standing.GATHERING;
    }
    List<byte @Nullable []> pieces = upload.pieces;
    pieces.set(piece.index(), bytes);
    List<Integer> lacking =
        IntStream.range(0, key.count()).filter(i -> pieces.get(i) == null).boxed().toList();
    if (!lacking.isEmpty()) {
      return new Lacking(lacking);
    }
    List<byte[]> all = pieces.stream().map(Objects::requireNonNull).toList();
    var body = new WireWriter(all.stream().mapToInt(each -> each.length).sum());
    all.forEach(each -> body.raw(each, 0, each.length));
    drop(key);
    return new Whole(body);
  }

  /** It takes the room for all pieces, or a crowd of halves could leave room for no whole. */
  private Upload begin(Key key, Upload upload) {
    uploads.forEach(
        (otherKey, other) -> {
          if (reserved + key.bytes() > room() && givesWay(other)) {
            release(otherKey, other);
            other.standing = Standing.PUSHED_OUT;
          }
        });
    if (reserved + key.bytes() > room() || !requestBytes.tryTake(key.bytes())) {
      throw Problem.busy("this gateway holds its limit of watches that are coming in pieces");
    }
    reserved += key.bytes();
    upload.pieces.addAll(Collections.nCopies(key.count(), null));
    uploads.put(key, upload);
    return upload;
  }

  private long room() {
    return requestBytes.capacity() / 2;
  }

  /** One always may be. They too may be finished elsewhere, so they leave half of the room. */
  private boolean maySpare(Key key) {
    long spared =
        uploads.entrySet().stream()
            .filter(each -> each.getValue().standing == Standing.SPARED)
            .mapToLong(each -> each.getKey().bytes())
            .sum();
    return spared == 0 || spared + key.bytes() <= room() / 2;
  }

  private static boolean givesWay(Upload upload) {
    return upload.standing == Standing.GATHERING
        && upload.expiry != null
        && upload.expiry.getDelay(TimeUnit.SECONDS) < KEPT_SECONDS - IDLE_SECONDS;
  }

  private synchronized void drop(Key key) {
    Upload upload = uploads.remove(key);
    if (upload != null) {
      if (upload.expiry != null) {
        upload.expiry.cancel(false);
      }
      release(key, upload);
    }
  }

  private void release(Key key, Upload upload) {
    if (!upload.pieces.isEmpty()) {
      upload.pieces.clear();
      reserved -= key.bytes();
      requestBytes.give(key.bytes());
    }
  }
}
