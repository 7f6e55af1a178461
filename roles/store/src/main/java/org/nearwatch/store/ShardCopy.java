package org.nearwatch.store;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Tick;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.SegmentFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of one shard, whether or not it has contents just now.
 *
 * <pre>
 *   none --loaded, fetched, or begun on a whole feed--> open --a tick continues it--> vouched
 *   vouched --it reaches the feed's end--> live --it falls far behind--> vouched
 *   any --the feed does not lead on from it--> none
 * </pre>
 *
 * <p>A damaged copy goes on, since no read of it can be wrong, until a fetched one takes its place.
 */
final class ShardCopy {
  private static final Logger LOG = LoggerFactory.getLogger(ShardCopy.class);

  /** Files that could not be read are tried again so often, in case no other copy is left. */
  private static final long RELOAD_MILLIS = 10_000;

  /** Reads the contents. */
  interface Reading {
    void read(Contents contents) throws IOException;
  }

  private record Open(Contents contents, Upkeep upkeep) {}

  final int shard;
  final Shelf shelf;

  private final Workshop shop;
  private final Followers followers;
  private @Nullable Open open;
  private long position;
  private int checksum;
  private long feedMillis;
  private boolean vouched;
  private boolean live;
  private boolean loading;

  /** Whether the disk has failed to give it before, so that a fetch need not wait for a load. */
  private boolean hasFailed;

  private long reloadAtMillis = Long.MIN_VALUE;

  /** Counts the changes of contents, so that a load which has been overtaken is dropped. */
  private int generation;

  /** A copy before this position is of no use, since the feed does not lead on from it. */
  private long leastPosition;

  /** Why it has no contents, for operators. */
  private String lack = "it is not on this disk";

  ShardCopy(int shard, Workshop shop, Shelf shelf, Followers followers) {
    this.shard = shard;
    this.shop = shop;
    this.shelf = shelf;
    this.followers = followers;
  }

  long position() {
    return position;
  }

  /** The time of day of the last tick or heartbeat, by the log's clock. */
  long feedMillis() {
    return feedMillis;
  }

  long leastPosition() {
    return leastPosition;
  }

  boolean isLive() {
    return live;
  }

  boolean mayComeAlive() {
    return loading || open != null;
  }

  /** Whether it should be fetched. */
  boolean needsReplacing() {
    return open == null
        ? !loading || hasFailed
        : (open.upkeep().isDamaged() || leastPosition > position);
  }

  /** Why it should. */
  String lack() {
    return open == null
        ? lack
        : open.upkeep().isDamaged() ? "it is damaged" : "the feed has a hole";
  }

  /** Its checkpoint, if that is known to be sound and of the log's history. */
  @Nullable Checkpoint soundCheckpoint() {
    return open != null && open.upkeep().hasCheckpoint() && vouched && !needsReplacing()
        ? shelf.durable()
        : null;
  }

  boolean waitsForDisk() {
    return open != null
        && open.contents().unwrittenBytes() >= StoreSizes.WAITING_TAILS * shop.sizes.tailBytes();
  }

  /**
   * Loads the checkpoint if that is due, starts upkeep, and judges whether the copy is live.
   *
   * @param end where the feed lately ended
   * @param oldEnd where it ended a few seconds ago
   */
  void review(long end, long oldEnd) {
    if (open != null && vouched) {
      live = position >= (live ? oldEnd : end);
      open.upkeep().run(position, checksum);
    }
    loadIfDue();
  }

  void loadIfDue() {
    if (open == null
        && !loading
        && shelf.hasCheckpoint()
        && shelf.isIdle()
        && shop.env.loop().nowMillis() >= reloadAtMillis) {
      load();
    }
  }

  private void load() {
    int began = generation;
    loading = true;
    Consumer<IOException> failed =
        cause -> {
          loading = false;
          if (began == generation) {
            LOG.error("cannot load shard {}: {}", shard, cause.getMessage());
            lack = "its files are damaged";
            shop.damages += hasFailed ? 0 : 1;
            hasFailed = true;
            reloadAtMillis = shop.env.loop().nowMillis() + RELOAD_MILLIS;
          }
        };
    shelf.load(
        checkpoint -> {
          List<SegmentFile> files = checkpoint.image().files();
          shelf.hold(files);
          shop.env
              .loop()
              .offloadChore(
                  () -> Contents.open(shard, checkpoint.image(), shop.env.disk(), shop.cache),
                  contents -> {
                    loading = false;
                    shelf.release(files);
                    if (began == generation) {
                      begin(checkpoint, contents);
                    } else {
                      contents.close();
                    }
                  },
                  failed.andThen(_ -> shelf.release(files)));
        },
        failed);
  }

  /** Takes these contents in place of any that it has, and follows the feed from them. */
  void begin(Checkpoint from, Contents contents) {
    close();
    open = new Open(contents, new Upkeep(shop, shelf, from, contents));
    position = from.position();
    leastPosition = 0;
    checksum = from.checksum();
    followers.add(this);
  }

  /** Gives up its contents. The files stay, and are not loaded again unless that is asked for. */
  void close() {
    generation++;
    followers.remove(this);
    if (open != null) {
      open.upkeep().close();
    }
    open = null;
    vouched = false;
    live = false;
    position = 0;
    reloadAtMillis = Long.MAX_VALUE;
  }

  /** Lets the next review load whatever checkpoint the disk then has. */
  void reloadSoon() {
    reloadAtMillis = Long.MIN_VALUE;
  }

  /** The feed does not lead on from its position. It may from its checkpoint, as before a leap. */
  void strand(String why, long oldestPosition) {
    LOG.warn("shard {} cannot go on from position {}: {}", shard, position, why);
    Checkpoint durable = shelf.durable();
    boolean mayGoBack = durable != null && durable.position() != position;
    close();
    lack = why;
    leastPosition = oldestPosition;
    if (mayGoBack) {
      reloadSoon();
    }
  }

  /** It waits for the hole to be mended, and meanwhile for a copy that is past it. */
  void onHole() {
    leastPosition = position + 1;
  }

  /** Whether the tick, which its follower has read, continues this copy's history. */
  boolean accepts(Tick tick) {
    if (tick.startPosition() < position || (position > 0 && tick.checksumBefore() != checksum)) {
      strand("its folder has seen another feed than the log's", 0);
      return false;
    }
    vouched = true;
    hasFailed = false;
    leastPosition = 0;
    return true;
  }

  /** Applies a record that belongs to this shard. One that it cannot apply is the copy's end. */
  void apply(Reading change) {
    if (open != null && !read(change)) {
      close();
      lack = "its files are damaged";
      reloadAtMillis = shop.env.loop().nowMillis() + RELOAD_MILLIS;
    }
  }

  void endTick(Tick tick) {
    if (open != null) {
      position = tick.endPosition();
      checksum = tick.checksumAfter();
      feedMillis = tick.wallMillis();
      open.upkeep().run(position, checksum);
    }
  }

  /** Gives false if it has no contents, or the reading met damage. */
  boolean read(Reading reading) {
    try {
      if (open != null) {
        reading.read(open.contents());
      }
      return open != null;
    } catch (IOException e) {
      onDamage(e);
      return false;
    }
  }

  void onDamage(IOException cause) {
    if (open != null) {
      open.upkeep().onDamage(cause);
    }
  }
}
