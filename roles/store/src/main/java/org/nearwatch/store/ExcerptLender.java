package org.nearwatch.store;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.store.index.DamagedSegments;
import org.nearwatch.store.index.Excerpt;
import org.nearwatch.store.index.Image;
import org.nearwatch.store.index.SegmentFile;
import org.nearwatch.store.index.Stretches;

/**
 * Gives another store node what a checkpoint here has at some positions, however damaged it is
 * elsewhere. A link carries one request.
 *
 * <pre>
 *   request  shard  the position of the asker's checkpoint  the positions that it wants
 *   answer   whether there is a checkpoint, and then a {@link Loan}
 * </pre>
 */
record ExcerptLender(Env env, Map<Integer, ShardCopy> copies) implements LinkHandler {
  static final Format SERVICE = new Format("nearwatch-shard-excerpts", 1);

  /** An excerpt, and the checkpoint that it is of, without its image. */
  record Loan(ShardCheckpoint from, Excerpt excerpt) {}

  static WireWriter request(ShardCheckpoint own, Stretches wanted) {
    WireWriter out = new WireWriter().varint(own.shard()).varint(own.position());
    wanted.write(out);
    return out;
  }

  static @Nullable Loan readAnswer(int shard, WireReader in) {
    return in.bool() ? new Loan(ShardCheckpoint.read(shard, in), Excerpt.read(in)) : null;
  }

  @Override
  public void onMessage(Link link, WireReader in) {
    ShardCopy copy = copies.get(in.varint());
    long theirPosition = in.varlong();
    Stretches wanted = Stretches.read(in);
    Runnable refuse = () -> link.send(new WireWriter().bool(false));
    ShardCheckpoint own = copy == null ? null : copy.checkpoint();
    if (copy == null || own == null || copy.hold() != null) {
      refuse.run();
      return;
    }
    if (own.position() < theirPosition) {
      copy.saveIfAt(theirPosition);
    }
    List<SegmentFile> files = own.image().files();
    copy.shelf.hold(files);
    // A copy that is too old to be mended has no other way to give what only a correction reads.
    DamagedSegments wreck = own.wreck(env.disk());
    DamagedSegments best = copy.leastPosition() > own.position() ? wreck.corrected() : wreck;
    env.loop()
        .offloadChore(
            () -> best.excerpt(wanted),
            excerpt -> {
              copy.shelf.release(files);
              WireWriter out = own.with(Image.EMPTY).write(new WireWriter().bool(true));
              excerpt.write(out);
              link.send(out);
            },
            _ -> {
              copy.shelf.release(files);
              refuse.run();
            });
  }
}
