package org.nearwatch.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.replica.Download;
import org.nearwatch.replica.Message;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Image;
import org.nearwatch.store.index.SegmentFile;
import org.nearwatch.store.index.Stretches;

/** One try to take a shard's checkpoint from another store node, and to make it this one's. */
final class ShardDownload extends Download {
  /** The checkpoint is durable, and the contents are its. */
  record Fetched(ShardCheckpoint checkpoint, Contents contents, boolean isScarred)
      implements Outcome {}

  private final Workshop shop;
  private final Disk disk;
  private final ShardCopy copy;
  private final long leastPosition;
  private final boolean takesScars;
  private final WireWriter head = new WireWriter();
  private final ArrayDeque<byte[]> chunks = new ArrayDeque<>();
  private int headBytes = -1;

  /** The records that no node can read, as the source says. */
  private Stretches lacking = new Stretches();

  /** Null until it has all come. It has this disk's names, which are held. */
  private @Nullable ShardCheckpoint checkpoint;

  private List<SegmentFile> files = List.of();
  private int filesWritten;
  private int blocksWritten;
  private boolean received;
  private boolean isScarred;

  /** While the disk works on the files they must stay held. */
  private boolean atDisk;

  /** The segment that is being written. Only one piece of work has it at a time. */
  private @Nullable DiskFile handle;

  ShardDownload(
      Workshop shop,
      ShardCopy copy,
      Address source,
      long leastPosition,
      boolean wouldTakeScars,
      Consumer<Outcome> done) {
    super(
        shop.env,
        source,
        "shard " + copy.shard,
        (wouldTakeScars ? Message.FETCH_SCARRED : Message.FETCH)
            .start()
            .varint(copy.shard)
            .varint(leastPosition),
        done);
    takesScars = wouldTakeScars;
    this.shop = shop;
    this.copy = copy;
    disk = shop.env.disk();
    this.leastPosition = leastPosition;
  }

  boolean hasCheckpoint() {
    return checkpoint != null;
  }

  @Override
  protected boolean hasRoomForChunk() {
    return chunks.size() < Message.WINDOW_CHUNKS;
  }

  @Override
  protected void receive(Message kind, WireReader in) {
    if (kind == Message.BEGIN && headBytes < 0) {
      headBytes = in.varint();
      lacking = in.hasMore() ? Stretches.read(in) : lacking;
    } else if (kind == Message.STATE && checkpoint == null) {
      require(in.remaining() <= headBytes - head.size(), "too much of a checkpoint");
      head.raw(in.array(), in.offset(), in.remaining());
      onChunk();
      if (head.size() == headBytes) {
        onCheckpoint(ShardCheckpoint.readAll(copy.shard, new WireReader(head.toBytes())));
      }
    } else if (kind == Message.STATE) {
      chunks.add(Arrays.copyOfRange(in.array(), in.offset(), in.offset() + in.remaining()));
      onChunk();
      advance();
    } else {
      require(kind == Message.END && checkpoint != null, kind + " is out of turn");
      received = true;
      hangUp();
      advance();
    }
  }

  private void onCheckpoint(ShardCheckpoint theirs) {
    require(theirs.position() >= leastPosition, "a checkpoint is too old");
    copy.custody.onOffered(theirs);
    if (!copy.custody.wouldTake(theirs)) {
      // Unless it has less, one of the two nodes has yet to hear of a leap, or of a choice.
      fail(copy.custody.exceeds(theirs) ? Failure.ABSENT : Failure.LATER);
      return;
    }
    Image image = theirs.image().renamed(copy.shelf::newName);
    checkpoint = theirs.with(image);
    files = image.files();
    copy.hasNoRoomToFetch =
        !shop.hasRoomFor(files.stream().mapToLong(SegmentFile::diskBytes).sum());
    if (copy.hasNoRoomToFetch) {
      onFailure(new IOException("it would not fit"));
    } else if (!lacking.isEmpty() && copy.exists()) {
      checkOwnLacksThemToo();
    }
  }

  /** Whatever it has of its own may be all that can mend a scar. */
  private void checkOwnLacksThemToo() {
    atDisk = true;
    copy.checkLacksAll(
        lacking,
        lacksAll -> {
          if (leavesDisk() && lacksAll) {
            advance();
          } else {
            fail(Failure.ABSENT);
          }
        },
        this::onFailure);
  }

  /** The source may have met more damage since it last asked the others. */
  private void checkLacksNoMore(ShardCheckpoint fetched) {
    atDisk = true;
    shop.work.chore(
        () -> fetched.wreck(disk).lacksOnly(lacking),
        lacksNoMore -> {
          if (leavesDisk() && lacksNoMore) {
            install(fetched);
          } else if (!isOver()) {
            onUnusable(new IOException("it lacks records that another node may have"));
          }
        },
        this::onFailure);
  }

  private void advance() {
    if (atDisk) {
      return;
    }
    boolean whole = filesWritten == files.size();
    if (!chunks.isEmpty() && !whole) {
      write(files.get(filesWritten), blocksWritten, chunks.removeFirst());
    } else if (!chunks.isEmpty() || (received && !whole)) {
      onUnusable(new MalformedException("its segments are not those that it names"));
    } else if (received && isScarred) {
      checkLacksNoMore(Objects.requireNonNull(checkpoint));
    } else if (received) {
      install(Objects.requireNonNull(checkpoint));
    }
  }

  private void write(SegmentFile file, int first, byte[] chunk) {
    boolean last = first + SegmentFile.CHUNK_BLOCKS >= file.blocks();
    try {
      isScarred |= file.firstBadBlock(first, SegmentFile.CHUNK_BLOCKS, chunk) >= 0;
      require(takesScars || !isScarred, "a block does not match its checksum");
    } catch (MalformedException e) {
      onUnusable(e);
      return;
    }
    atDisk = true;
    shop.work.chore(
        () -> append(file.name(), chunk, last),
        _ -> {
          blocksWritten = last ? 0 : first + SegmentFile.CHUNK_BLOCKS;
          filesWritten += last ? 1 : 0;
          if (leavesDisk()) {
            payCredits();
            advance();
          }
        },
        this::onFailure);
  }

  /** It blocks. */
  private String append(String name, byte[] chunk, boolean last) throws IOException {
    DiskFile file = handle == null ? disk.open(name) : handle;
    handle = file;
    file.append(chunk, 0, chunk.length);
    if (last) {
      file.sync();
      handle = null;
      file.close();
    }
    return name;
  }

  private void install(ShardCheckpoint fetched) {
    atDisk = true;
    shop.work.chore(
        () -> Contents.open(copy.shard, fetched.image(), disk),
        contents -> {
          // The copy may have seen more since this began.
          if (leavesDisk() && copy.custody.wouldTake(fetched)) {
            save(fetched, contents);
          } else {
            contents.close();
            fail(Failure.LATER);
          }
        },
        this::onFailure);
  }

  /** The copy stops first, or its next checkpoint would take this one's place. */
  private void save(ShardCheckpoint fetched, Contents contents) {
    atDisk = true;
    shop.env.level().expect(contents.level());
    copy.close();
    copy.shelf.save(
        () -> fetched,
        _ -> {
          shop.noteWrite(true);
          if (leavesDisk()) {
            discard();
            succeed(new Fetched(fetched, contents, isScarred));
          } else {
            contents.close();
            copy.reloadSoon();
          }
        },
        cause -> {
          contents.close();
          copy.reloadSoon();
          onFailure(cause);
        });
  }

  private void onFailure(IOException cause) {
    shop.noteWrite(false);
    if (leavesDisk()) {
      onDiskFailure(cause);
    }
  }

  /** Notes that the disk's work has ended, and says whether the try goes on. */
  private boolean leavesDisk() {
    atDisk = false;
    if (isOver()) {
      discard();
    }
    return !isOver();
  }

  @Override
  protected void discard() {
    if (atDisk) {
      return;
    }
    copy.shelf.release(files);
    files = List.of();
    try {
      if (handle != null) {
        handle.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    handle = null;
  }
}
