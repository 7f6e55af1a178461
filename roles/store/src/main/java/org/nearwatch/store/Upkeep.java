package org.nearwatch.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.StandIn;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.DamageException;
import org.nearwatch.store.index.Rewrite;
import org.nearwatch.store.index.Scar;
import org.nearwatch.store.index.SegmentFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checkpoints, merges and checks the files of one copy's contents, for as long as they serve. */
final class Upkeep {
  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);

  private static final long RETRY_MILLIS = 1000;

  /** A pass over all files begins so long after the last has ended. */
  private static final long SCRUB_PAUSE_MILLIS = 600_000;

  /** A chunk so often is 5 MB/s for each copy, or 18 GB an hour. */
  private static final long SCRUB_MILLIS = 50;

  /** The first pass reads so many at a time, since it also fills the system's cache. */
  private static final int WARMING_CHUNKS = 40;

  private final Workshop shop;
  private final Loop loop;
  private final Shelf shelf;
  private final Contents contents;
  private final int shard;
  private final long leastPosition;
  private long savedPosition;
  private LeapTrail savedTrail;
  private long saveAtMillis;
  private long retryAtMillis;
  private long ageAtMillis;
  private long agedAtMillis;
  private long ageings;
  private boolean saving;
  private boolean unsavedMerge;
  private boolean mergeMayBeDue = true;
  private boolean damaged;
  private List<Scar> scars = List.of();
  private long scarsAsOfMillis = Long.MIN_VALUE;
  private long unexplainedAtMillis = Long.MIN_VALUE;
  private boolean closed;

  private final ArrayDeque<SegmentFile> unscrubbed = new ArrayDeque<>();
  private long scrubAtMillis;
  private int scrubbedBlocks;
  private int scrubChunks = WARMING_CHUNKS;
  private boolean scrubbing;

  /** Whether the pass under way began after the last damage was met. */
  private boolean passClears;

  /** The contents are those of the checkpoint. It saves none before the least position. */
  Upkeep(Workshop shop, Shelf shelf, ShardCheckpoint from, Contents contents, long leastPosition) {
    this.leastPosition = leastPosition;
    this.shop = shop;
    this.shelf = shelf;
    this.contents = contents;
    loop = shop.env.loop();
    shard = from.shard();
    savedPosition = from.equals(shelf.durable()) ? from.position() : 0;
    savedTrail = from.trail();
    saveAtMillis = loop.nowMillis();
    retryAtMillis = saveAtMillis;
    scrubAtMillis = saveAtMillis;
    ageAtMillis = saveAtMillis + shop.keepRemovedMillis();
    shop.openContents.add(contents);
    shelf.hold(contents.files());
    contents.reportDamageTo(this::onDamage);
    contents.standInFor(this::isScarred);
    contents.writeAt(shop.env.level()::current);
  }

  private boolean isScarred(long position) {
    return !scars.isEmpty()
        && shop.env.level().current() >= StandIn.LEVEL
        && scars.stream().anyMatch(scar -> scar.positions().meets(position, position));
  }

  void close() {
    closed = true;
    shop.openContents.remove(contents);
    shelf.release(contents.files());
    contents.close();
  }

  /** Whether the checkpoint on the disk is of these contents, and not of some that they replace. */
  boolean hasCheckpoint(LeapTrail trail) {
    return savedPosition > 0 && savedTrail.equals(trail);
  }

  /** Whether a read has failed, and no later pass has found all the files sound. */
  boolean isDamaged() {
    return damaged;
  }

  /** All of its damage, if the last mend found nothing else; otherwise none. */
  List<Scar> scars() {
    return scars;
  }

  /** Whether no read has failed for another cause since the mend that found them began. */
  boolean scarsAreUpToDate() {
    return unexplainedAtMillis < scarsAsOfMillis;
  }

  void noteScars(List<Scar> found, long asOfMillis) {
    // A mend looks at the checkpoint, which may still name a segment that has been rewritten.
    if (contents.files().containsAll(found.stream().map(Scar::file).toList())) {
      scarsAsOfMillis = asOfMillis;
      scars = damaged ? found : List.of();
      mergeMayBeDue = true;
    }
  }

  /** Whether the first pass over its files is over. */
  boolean hasBeenRead() {
    return scrubChunks < WARMING_CHUNKS;
  }

  void onDamage(IOException cause) {
    if (!damaged) {
      LOG.error("shard {} will be fetched again, or mended: {}", shard, cause.getMessage());
      shop.damages++;
    }
    damaged = true;
    if (scars.stream().noneMatch(scar -> scar.explains(cause))) {
      unexplainedAtMillis = loop.nowMillis();
    }
    passClears = false;
    scrubAtMillis = Math.min(scrubAtMillis, loop.nowMillis() + RETRY_MILLIS);
  }

  boolean maySave(long position) {
    return position >= leastPosition;
  }

  void saveSoon() {
    saveAtMillis = loop.nowMillis();
  }

  /** Starts what is due. Call it between ticks, once the log has vouched for the position. */
  void run(long position, int checksum, LeapTrail trail, Ancestry ancestry) {
    long now = loop.nowMillis();
    if (now >= ageAtMillis) {
      ageAtMillis = now + shop.keepRemovedMillis();
      ageIfDue(now);
      mergeMayBeDue = true;
    }
    contents.firstSearches().step();
    boolean due =
        unsavedMerge
            || !trail.equals(savedTrail)
            || (savedPosition < leastPosition && position >= leastPosition)
            || (position > savedPosition && now >= saveAtMillis)
            || contents.unwrittenBytes() >= shop.tailBytes();
    if (due && !saving && now >= retryAtMillis) {
      save(position, checksum, trail, ancestry.copy());
    }
    if (mergeMayBeDue && !shop.merging && (!damaged || !scars.isEmpty()) && now >= retryAtMillis) {
      merge();
    }
    if (!scrubbing && now >= scrubAtMillis) {
      scrub();
    }
  }

  /** What was loaded as removed leaves soon, or a node that often restarts would never erase. */
  private void ageIfDue(long nowMillis) {
    if (ageings < 2
        || ageAtMillis >= agedAtMillis + shop.keepFewRemovedMillis()
        || !contents.keepsFewRemoved()) {
      contents.age();
      ageings++;
      agedAtMillis = nowMillis;
    }
  }

  private void save(long position, int checksum, LeapTrail trail, Ancestry ancestry) {
    Contents.Snapshot snapshot = contents.snapshot();
    List<SegmentFile> named = contents.files();
    String name = shelf.newName();
    long salt = loop.random().nextLong();
    saving = true;
    unsavedMerge = false;
    shelf.hold(named);
    Runnable end =
        () -> {
          saving = false;
          shelf.release(named);
          shelf.release(name);
        };
    Loop.Work<ShardCheckpoint> write =
        () -> {
          snapshot.rewrite().write(shop.env.disk(), name, salt, loop.wallMillis());
          return new ShardCheckpoint(shard, position, checksum, trail, ancestry, snapshot.image());
        };
    Consumer<ShardCheckpoint> written =
        _ -> {
          savedPosition = position < leastPosition ? 0 : position;
          savedTrail = trail;
          saveAtMillis = loop.nowMillis() + shop.checkpointMillis;
          shop.checkpoints++;
          shop.noteWrite(true);
          adopt(snapshot.rewrite());
          end.run();
        };
    Consumer<IOException> failed =
        cause -> {
          LOG.warn("cannot checkpoint shard {}: {}", shard, cause.toString());
          snapshot.rewrite().abandon();
          shop.noteWrite(false);
          unsavedMerge = true;
          retryAtMillis = loop.nowMillis() + RETRY_MILLIS;
          end.run();
        };
    if (position < leastPosition) {
      shop.work.chore(write, written, failed);
    } else {
      shelf.save(write, written, failed);
    }
  }

  private void merge() {
    long largestBytes = shop.sizes.largestSegmentBytes(contents.files());
    Rewrite merge = contents.dueMerge(largestBytes, shop::isOld, scars);
    if (merge == null) {
      mergeMayBeDue = false;
      return;
    } else if (!shop.hasRoomFor(merge.expectedBytes())) {
      mergeMayBeDue = false;
      loop.schedule(RETRY_MILLIS, () -> mergeMayBeDue = true);
      return;
    }
    String name = shelf.newName();
    long salt = loop.random().nextLong();
    shop.merging = true;
    shelf.hold(merge.sources());
    Runnable end =
        () -> {
          shop.merging = false;
          shelf.release(merge.sources());
          shelf.release(name);
        };
    loop.offloadChore(
        () -> {
          merge.write(shop.env.disk(), name, salt, loop.wallMillis());
          return merge;
        },
        _ -> {
          shop.merges++;
          unsavedMerge = true;
          adopt(merge);
          end.run();
        },
        cause -> {
          if (cause instanceof DamageException) {
            onDamage(cause);
          } else {
            LOG.warn("cannot merge segments of shard {}: {}", shard, cause.toString());
          }
          retryAtMillis = loop.nowMillis() + RETRY_MILLIS;
          end.run();
        });
  }

  private void adopt(Rewrite rewrite) {
    if (closed) {
      rewrite.abandon();
      return;
    }
    shelf.release(contents.files());
    contents.replace(rewrite);
    shelf.hold(contents.files());
    mergeMayBeDue = true;
    rewrite.scar().ifPresent(this::inherit);
  }

  /** The old scar stays until the next mend, since the checkpoint still names its segment. */
  private void inherit(Scar scar) {
    scars = Stream.concat(scars.stream(), Stream.of(scar)).toList();
    damaged = true;
    passClears = false;
  }

  /** Reads one chunk, so that damage is met while other copies are still sound. */
  private void scrub() {
    if (unscrubbed.isEmpty()) {
      unscrubbed.addAll(contents.files());
      passClears = true;
    }
    SegmentFile file = unscrubbed.peekFirst();
    if (file == null || !contents.files().contains(file)) {
      endFile();
      return;
    }
    int first = scrubbedBlocks;
    int last = Math.min(file.blocks(), first + scrubChunks * SegmentFile.CHUNK_BLOCKS);
    scrubbing = true;
    shelf.hold(List.of(file));
    Runnable end =
        () -> {
          scrubbing = false;
          scrubAtMillis = loop.nowMillis() + SCRUB_MILLIS;
          shelf.release(file.name());
        };
    loop.offloadChore(
        () -> {
          for (int block = first; block < last; block += SegmentFile.CHUNK_BLOCKS) {
            var _ = file.readChunk(shop.env.disk(), block);
          }
          return file;
        },
        _ -> {
          end.run();
          scrubbedBlocks = last;
          if (scrubbedBlocks >= file.blocks()) {
            endFile();
          }
        },
        cause -> {
          end.run();
          onDamage(cause);
          endFile();
        });
  }

  private void endFile() {
    unscrubbed.pollFirst();
    scrubbedBlocks = 0;
    if (unscrubbed.isEmpty()) {
      scrubChunks = 1;
      damaged &= !passClears;
      scars = damaged ? scars : List.of();
      scrubAtMillis = loop.nowMillis() + (damaged ? RETRY_MILLIS : SCRUB_PAUSE_MILLIS);
    }
  }
}
