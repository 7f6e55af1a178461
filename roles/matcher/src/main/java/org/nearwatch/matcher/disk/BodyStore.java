package org.nearwatch.matcher.disk;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Env;
import org.nearwatch.replica.DiskWork;
import org.nearwatch.replica.Space;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records that results name, by feed position, for all of a matcher's copies. Confined to the
 * loop.
 *
 * <p>New bodies gather in memory, and become a {@link BodySegment} when there are enough or when a
 * checkpoint needs them. Until then the feed is their durable form. A copy that is behind does not
 * store again what is here. A fetched one brings its own, and {@link Compactor} removes the
 * repeats.
 */
public final class BodyStore {
  private static final Logger LOG = LoggerFactory.getLogger(BodyStore.class);

  /** Written buffers stay, up to so many files' heap, since watchers mostly ask for new bodies. */
  private static final int RECENT_FILES = 4;

  /** A look-up goes through them one by one, so many small ones must not gather. */
  private static final int RECENT_BUFFERS = 32;

  /** Space mostly comes back by a round of compaction, which takes about this long. */
  private static final long RETRY_MILLIS = 500;

  /**
   * Space is freed by rewriting whole files, so on a small disk each is at most this part of it.
   */
  private static final int DISK_PART = 64;

  /** Compaction can rewrite a file of which two thirds are needed in this many files' space. */
  private static final int FILES_KEPT_BY_REPLACING = 2;

  /** That, and the space in which a matcher that sheds bodies can checkpoint a first group. */
  private static final int FILES_KEPT_FREE = 5;

  static final int FILES_TO_WORK_IN = FILES_KEPT_FREE + 1;

  /** A smaller file would take a block of the disk all the same. */
  private static final int LEAST_FILE_BYTES = 4 << 10;

  /** As with a matcher's room, a fetch leaves a byte free for every four that are in use. */
  private static final int KEPT_FREE_PART = 4;

  private record Waiter(long buffers, Runnable synced, Runnable dropped) {}

  private final Env env;
  private final FileNames names;
  private final ColdReads coldReads;
  private final MissingBodies missing;
  private final DiskWork writes;
  private BodyBuffer open = new BodyBuffer();

  /** Posts of all ages. Among the others they would make each file span every position. */
  private BodyBuffer stocked = new BodyBuffer();

  /** Sealed and not yet on disk, oldest first. The caller bounds it by {@link #unwrittenBytes}. */
  private final ArrayDeque<BodyBuffer> unwritten = new ArrayDeque<>();

  /** Those, after the last few written. Oldest first. */
  private final List<BodyBuffer> buffers = new ArrayList<>();

  /** Newest first. The list is replaced and never changed, so other threads may hold it. */
  private List<BodySegment> segments = List.of();

  private FileFinder finder = new FileFinder(segments);

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  private final Provenance provenance;

  /** Mended since the last file was written. A look at the files still misses them. */
  private final LongSet mendedUnwritten = new LongOpenHashSet();

  /** No file or sealed buffer has a later body, so copies that keep up need look in none. */
  private long sealedThrough;

  /** A round of compaction that is under way may drop any body outside these spans. */
  private Claims spared = Claims.ALL;

  /** A file is made in memory, as are those of a fetch or a compaction, so the heap bounds it. */
  private int largestFileBytes = BodySegment.TARGET_BYTES;

  private int fileBytes = BodySegment.TARGET_BYTES;

  /** The size of a file, once the disk has been measured. A backup keeps nothing free. */
  private long freeUnitBytes;

  private long foundThrough;
  private long storedBytes;
  private long refusals;
  private long diskBytes;
  private long count;

  private long buffersWritten;
  private long unwrittenBytes;
  private boolean failing;

  /** New bodies are not written, and leave memory in turn. The log has them. */
  private boolean shedding;

  /** Bodies up to here that no checkpoint names may not be stored. */
  private long shedThrough;

  BodyStore(Env env, FileNames names, List<BodySegment> found, Provenance provenance) {
    this.provenance = provenance;
    this.env = env;
    this.names = names;
    coldReads = new ColdReads(env.loop(), this);
    missing = new MissingBodies(env.loop());
    writes = new DiskWork(env.loop());
    addFound(found);
  }

  /** Takes in files from before the start. */
  void addFound(List<BodySegment> found) {
    replace(List.of(), found);
    found.forEach(file -> foundThrough = Math.max(foundThrough, file.lastPosition()));
    applyCuts();
  }

  /** Hides the bodies that the {@link Provenance} has cut off. */
  void applyCuts() {
    replace(segments.stream().filter(provenance::cutsAll).toList(), List.of());
    use(segments.stream().map(file -> file.through(provenance.through(file.name()))).toList());
  }

  /** No file from before the start has a later body. */
  long foundThrough() {
    return foundThrough;
  }

  /** Stores a copy of a record. It can be read at once. */
  public void put(long position, byte[] data, int from, int length) {
    if (!staysSealed(position)) {
      add(position, data, from, length);
    }
  }

  /** The same for a post that no checkpoint will name. {@link #whenSynced} does not cover it. */
  public void stock(long position, byte[] record) {
    if (shedding) {
      add(position, record, 0, record.length);
    } else if (!staysSealed(position)) {
      gather(stocked, position, record, 0, record.length);
      stocked = fillsAFile(stocked) ? seal(stocked) : stocked;
    }
  }

  private boolean staysSealed(long position) {
    return position <= sealedThrough && spared.spans(position) && isSealed(position);
  }

  /** Stores a record if it is {@link #missing}, whatever the files claim, and says if it was. */
  public boolean mend(long position, byte[] data, int from, int length) {
    boolean wanted = missing.remove(position) && (shedding || mendedUnwritten.add(position));
    if (wanted) {
      add(position, data, from, length);
    }
    return wanted;
  }

  /** Lets {@link #peek} give a record for a short while, without storing it. */
  public void cache(long position, byte[] data, int from, int length) {
    coldReads.remember(position, Arrays.copyOfRange(data, from, from + length));
  }

  public MissingBodies missing() {
    return missing;
  }

  DiskWork writes() {
    return writes;
  }

  long longestReadMillis() {
    return coldReads.longestMillis();
  }

  private void add(long position, byte[] data, int from, int length) {
    if (shedding) {
      open.put(position, data, from, length);
      shedThrough = Math.max(shedThrough, position);
      if (open.bytes() >= largestFileBytes) {
        retireOpen();
      }
      return;
    }
    gather(open, position, data, from, length);
    open = fillsAFile(open) ? seal(open) : open;
  }

  private void gather(BodyBuffer buffer, long position, byte[] data, int from, int length) {
    storedBytes -= buffer.bytes();
    buffer.put(position, data, from, length);
    storedBytes += buffer.bytes();
  }

  public boolean fillsAFile(BodyBuffer buffer) {
    return buffer.bytes() >= fileBytes;
  }

  /** Makes new files no larger than this, whatever the disk. */
  public void limitFilesTo(long bytes) {
    largestFileBytes = Math.clamp(bytes, LEAST_FILE_BYTES, BodySegment.TARGET_BYTES);
    fileBytes = Math.min(fileBytes, largestFileBytes);
    freeUnitBytes = Math.min(freeUnitBytes, largestFileBytes);
  }

  /** Sizes new files for a disk on which this matcher can have so many bytes. */
  public void fitFilesTo(long capacityBytes) {
    fileBytes = Math.clamp(capacityBytes / DISK_PART, LEAST_FILE_BYTES, largestFileBytes);
    freeUnitBytes = fileBytes;
  }

  /** The least free space in which a full file of new bodies is written. */
  public long leastWorkingBytes() {
    return (long) FILES_TO_WORK_IN * fileBytes;
  }

  /** The size at which a file is full. */
  public int fileBytes() {
    return fileBytes;
  }

  private boolean isSealed(long position) {
    return finder.has(position) || unwritten.stream().anyMatch(buffer -> buffer.has(position));
  }

  /** Whether a record is stored just now. It does not look at the disk. */
  public boolean has(long position) {
    return open.has(position) || stocked.has(position) || isSealed(position);
  }

  /** Tells, on any one thread, which records the present files have. */
  public LongPredicate inFiles() {
    return new FileFinder(segments)::has;
  }

  /** The record at a position if it is in memory, and otherwise null. */
  public byte @Nullable [] peek(long position) {
    byte[] record = open.read(position);
    record = record != null ? record : stocked.read(position);
    for (int i = buffers.size() - 1; record == null && i >= 0; i--) {
      record = buffers.get(i).read(position);
    }
    return record != null ? record : coldReads.cached(position);
  }

  /** The same, or else from a file if the system has that part of it in memory. */
  public byte @Nullable [] readAtOnce(long position) {
    byte[] record = peek(position);
    return record != null ? record : finder.readIfCached(position);
  }

  /**
   * Reads records off the loop, and calls back later, with one for each position. Null stands for
   * one that is missing, damaged or unreadable at the time of that call.
   */
  public void fetch(long[] positions, Consumer<byte[] @Nullable []> done) {
    coldReads.fetch(positions, /* patient= */ true, done);
  }

  /** The same, but a record that the disk takes too long for is null too. */
  public void fetchPromptly(long[] positions, Consumer<byte[] @Nullable []> done) {
    coldReads.fetch(positions, /* patient= */ false, done);
  }

  /** How many bodies {@link #fetch} has looked for in files. */
  long diskReads() {
    return coldReads.reads();
  }

  /**
   * Moves the source that had the body to the front. The files of fetched groups all span the same
   * positions, but the next body asked for is mostly of the same group, and so in the same file.
   */
  static <S extends BodySource> byte @Nullable [] search(List<S> sources, long position) {
    for (int i = 0; i < sources.size(); i++) {
      BodySource source = sources.get(i);
      try {
        byte[] record = source.overlaps(position, position) ? source.read(position) : null;
        if (record != null) {
          sources.addFirst(sources.remove(i));
          return record;
        }
      } catch (IOException e) {
        LOG.debug("cannot read the body at position {}: {}", position, e.toString());
      }
    }
    return null;
  }

  /** Makes all that was put so far visible to {@link #readInBulk}, and starts to write it. */
  public void seal() {
    open = seal(open);
    stocked = seal(stocked);
  }

  /** Returns the buffer to go on with. */
  private BodyBuffer seal(BodyBuffer full) {
    if (full.isEmpty() || shedding) {
      return full;
    }
    sealedThrough = Math.max(sealedThrough, full.lastPosition());
    unwritten.add(full);
    buffers.add(full);
    unwrittenBytes += full.bytes();
    if (unwritten.size() == 1) {
      writeNext();
    }
    // The next is mostly of a like size, and growing would copy it several times.
    return new BodyBuffer(full.bytes() + full.bytes() / 8);
  }

  /**
   * Reads sealed bodies off the loop, in order from {@code positions[from]}, until they come to
   * {@code bytes} or the positions run out. It stops short of a body that it cannot read, and gives
   * none if the disk is slow. {@link #fetch} may still find those.
   */
  public void readInBulk(long[] positions, int from, int bytes, Consumer<List<byte[]>> done) {
    List<BodySource> sources = new ArrayList<>(unwritten);
    sources.addAll(segments);
    int to = Math.min(positions.length, from + bytes / 64 + 1);
    coldReads.readRun(sources, Arrays.copyOfRange(positions, from, to), bytes, done);
  }

  /** Calls back, perhaps at once, when all that was put so far is durable. Outwaits a full disk. */
  public void whenSynced(Runnable synced, Runnable dropped) {
    open = seal(open);
    if (unwritten.isEmpty()) {
      synced.run();
    } else {
      waiters.add(new Waiter(buffersWritten + unwritten.size(), synced, dropped));
    }
  }

  /** Stops writing new bodies, and gives up those that wait. */
  void startShedding() {
    shedding = true;
    shedThrough = Math.max(shedThrough, Math.max(sealedThrough, open.lastPosition()));
    unwritten.clear();
    mendedUnwritten.clear();
    unwrittenBytes = 0;
    stocked = new BodyBuffer();
    retireOpen();
    failing = false;
    List<Waiter> waiting = List.copyOf(waiters);
    waiters.clear();
    waiting.forEach(waiter -> waiter.dropped().run());
  }

  void stopShedding() {
    shedding = false;
    retireOpen();
  }

  public boolean isShedding() {
    return shedding;
  }

  /** Whether a copy whose checkpoint is at this position may name bodies that are not stored. */
  public boolean hasShedAfter(long position) {
    return shedding || position < shedThrough;
  }

  private void retireOpen() {
    buffers.add(open);
    open = new BodyBuffer();
    forgetOldBuffers();
  }

  private void forgetOldBuffers() {
    long recentBytes = heapBytes(buffers) - heapBytes(unwritten);
    while (recentBytes > (long) RECENT_FILES * largestFileBytes
        || buffers.size() > unwritten.size() + RECENT_BUFFERS) {
      recentBytes -= buffers.removeFirst().heapBytes();
    }
  }

  private static long heapBytes(Collection<BodyBuffer> some) {
    return some.stream().mapToLong(BodyBuffer::heapBytes).sum();
  }

  /** False once the buffer has been dropped. */
  private boolean isNext(BodyBuffer buffer) {
    return buffer.equals(unwritten.peekFirst());
  }

  private void writeNext() {
    String name = nextName();
    BodyBuffer oldest = unwritten.getFirst();
    long keptFree = FILES_KEPT_FREE * freeUnitBytes;
    writes.chore(
        () -> BodySegment.writeLeaving(Space.Margin.ofNeeded(keptFree), env.disk(), name, oldest),
        segment -> onWritten(oldest, segment),
        e -> onRefused(oldest, e));
  }

  private void onRefused(BodyBuffer buffer, IOException cause) {
    if (!isNext(buffer)) {
      return;
    }
    if (!failing) {
      LOG.warn("cannot write bodies; holding them in memory and retrying: {}", cause.toString());
    }
    failing = true;
    refusals++;
    env.loop()
        .schedule(
            RETRY_MILLIS,
            () -> {
              if (isNext(buffer)) {
                writeNext();
              }
            });
  }

  private void onWritten(BodyBuffer buffer, BodySegment segment) {
    if (!isNext(buffer)) {
      discard(List.of(segment));
      return;
    }
    failing = false;
    replace(List.of(), List.of(segment));
    unwritten.removeFirst();
    mendedUnwritten.clear();
    unwrittenBytes -= buffer.bytes();
    buffersWritten++;
    forgetOldBuffers();
    if (!unwritten.isEmpty()) {
      writeNext();
    }
    while (!waiters.isEmpty() && waiters.getFirst().buffers() <= buffersWritten) {
      waiters.removeFirst().synced().run();
    }
  }

  /**
   * Writes bodies to a file that is not yet part of the store, unless they would take the space
   * that the copies already here need to go on. Those for a checkpoint {@code replacing} one may
   * take more.
   */
  public void write(
      BodyBuffer bodies,
      boolean replacing,
      Consumer<BodySegment> done,
      Consumer<IOException> failed) {
    String name = nextName();
    long keptFree =
        replacing
            ? FILES_KEPT_BY_REPLACING * freeUnitBytes
            : Math.max(FILES_KEPT_FREE * freeUnitBytes, diskBytes() / KEPT_FREE_PART);
    writes.chore(
        () -> BodySegment.writeLeaving(Space.Margin.ofOptional(keptFree), env.disk(), name, bodies),
        done,
        failed);
  }

  /** Deletes files that are not, or no longer, part of the store. */
  public void discard(List<BodySegment> files) {
    for (BodySegment file : files) {
      env.loop()
          .offload(
              () -> {
                file.delete(env.disk());
                return file;
              },
              _ -> {},
              e -> LOG.warn("cannot delete {}: {}", file.name(), e.toString()));
    }
  }

  String nextName() {
    return names.next();
  }

  /** Takes files into the store, and deletes others from it. */
  void replace(List<BodySegment> removed, List<BodySegment> added) {
    added.forEach(file -> sealedThrough = Math.max(sealedThrough, file.lastPosition()));
    List<BodySegment> changed = new ArrayList<>(segments);
    changed.removeAll(removed);
    changed.addAll(added);
    changed.sort(BodySegment.NEWEST_FIRST);
    use(List.copyOf(changed));
    discard(removed);
  }

  private void use(List<BodySegment> files) {
    segments = files;
    finder = new FileFinder(files);
    diskBytes = files.stream().mapToLong(BodySegment::fileBytes).sum();
    count = files.stream().mapToLong(BodySegment::count).sum();
  }

  /** Gives the claims of a round of compaction that begins, or all when it has ended. */
  void setSpared(Claims claims) {
    spared = claims;
  }

  List<BodySegment> segments() {
    return segments;
  }

  /** How much waits in memory for the disk. */
  public long unwrittenBytes() {
    return unwrittenBytes;
  }

  /** That, and what has not been sealed yet. */
  public long pendingBytes() {
    return shedding ? 0 : unwrittenBytes + open.bytes() + stocked.bytes();
  }

  long refusals() {
    return refusals;
  }

  /** Whether the last try to write new bodies failed. */
  public boolean isFailing() {
    return failing;
  }

  /** The bodies in files, repeats and garbage included. */
  public long count() {
    return count;
  }

  public long diskBytes() {
    return diskBytes;
  }

  /** All that {@link #put} has taken since the start. It never falls. */
  public long storedBytes() {
    return storedBytes;
  }
}
