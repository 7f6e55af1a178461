package org.nearwatch.log;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.io.SyncFailedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireReader;

/**
 * One file of checksummed frames, each of which covers a run of positions {@code (start, end]}.
 *
 * <pre>
 *   0          4        8      16    24
 *   checksum   length   start  end   payload      the checksum covers all that follows it
 * </pre>
 *
 * <p>The file has no header: the checkpoint that lists it gives its format's version. Its bytes
 * follow from the feed alone, so two nodes' files of one name differ only in length. Their settings
 * say where a file ends and the next begins.
 *
 * <p>Even an unsynced append can wait for a slow disk's journal, so the loop only queues frames.
 * Whoever needs them in the file writes them out first. The calls that throw {@link IOException}
 * block, and any thread may make them; the others belong to the loop.
 */
final class FrameSegment {
  static final int HEADER_BYTES = 24;

  /** A read takes at most this much too many, and a gigabyte needs 256 KiB of marks. */
  private static final int MARK_EVERY_BYTES = 64 << 10;

  /** As much as one call of the system reads. */
  private static final int SCAN_BYTES = 1 << 20;

  /** Hears frames in order. The payload's array is the hearer's to keep. */
  interface Frames {
    void frame(long start, long end, WireReader payload);
  }

  /** A file's bytes are not what was written. */
  static final class DamagedException extends IOException {
    DamagedException(String name, long offset) {
      super(describe(name, offset));
    }

    DamagedException(String name, SyncFailedException cause) {
      super(name + " is damaged, since " + cause.getMessage(), cause);
    }

    static String describe(String name, long offset) {
      return name + " is damaged at byte " + offset;
    }
  }

  /** The disk did not take what was queued. It stays queued, and nothing is damaged. */
  static final class RefusedException extends IOException {
    RefusedException(IOException cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** A run of whole frames, which any thread may read. */
  record Range(FrameSegment segment, long from, long to) {
    void read(Frames frames) throws IOException {
      byte[] data = segment.read(from, (int) (to - from));
      int sound = parse(data, frames);
      if (sound < data.length) {
        throw new DamagedException(segment.name, from + sound);
      }
    }
  }

  private final String name;
  private final Disk disk;
  private final Queue<byte[]> unwritten = new ConcurrentLinkedQueue<>();
  private final AtomicLong unwrittenBytes = new AtomicLong();
  private final LongArrayList markedStarts = new LongArrayList();
  private final LongArrayList markedOffsets = new LongArrayList();
  private final List<Hole> holes = new ArrayList<>();
  private long length;
  private long end;
  private @Nullable DiskFile file;
  private int uses;
  private boolean hasUnsynced;
  private boolean closed;
  private boolean checked = true;

  FrameSegment(Disk disk, String name) {
    this.disk = disk;
    this.name = name;
  }

  String name() {
    return name;
  }

  long length() {
    return length;
  }

  long start() {
    return markedStarts.getLong(0);
  }

  long end() {
    return end;
  }

  long unwrittenBytes() {
    return unwrittenBytes.get();
  }

  /** Queues a frame. */
  void append(long start, long through, byte[] payload, int payloadLength) {
    byte[] frame = frame(start, through, new WireReader(payload, 0, payloadLength));
    unwrittenBytes.addAndGet(frame.length);
    unwritten.add(frame);
    note(start, through, frame.length);
  }

  static byte[] frame(long start, long through, WireReader payload) {
    byte[] frame = new byte[HEADER_BYTES + payload.remaining()];
    Bytes.setInt(frame, 4, payload.remaining());
    Bytes.setLong(frame, 8, start);
    Bytes.setLong(frame, 16, through);
    System.arraycopy(payload.array(), payload.offset(), frame, HEADER_BYTES, payload.remaining());
    Bytes.setInt(frame, 0, Bytes.checksum(frame, 4, frame.length - 4));
    return frame;
  }

  /** Puts what is queued into the file. After a refusal it can be called again. */
  synchronized void writeOut() throws RefusedException {
    try {
      for (byte[] frame = unwritten.peek(); frame != null && !closed; frame = unwritten.peek()) {
        hasUnsynced = true;
        file().append(frame, 0, frame.length);
        unwrittenBytes.addAndGet(-unwritten.remove().length);
      }
    } catch (IOException e) {
      throw new RefusedException(e);
    }
  }

  byte[] read(long offset, int count) throws IOException {
    try (Use use = new Use()) {
      if (use.open.size() < offset + count) {
        writeOut();
      }
      byte[] data = new byte[count];
      use.open.read(offset, data, 0, count);
      return data;
    }
  }

  /** The blocking work that reads some bytes to be copied. A hole's need not be readable. */
  Loop.Work<byte[]> readForCopy(long offset, int count) {
    if (holes.stream().noneMatch(hole -> hole.from() < offset + count && hole.to() > offset)) {
      return () -> read(offset, count);
    }
    return () -> {
      writeOut();
      try (Use use = new Use()) {
        return use.open.readOrZeros(offset, count);
      }
    };
  }

  void sync() throws IOException {
    writeOut();
    try (Use use = new Use()) {
      long covered = use.open.size();
      use.open.sync();
      synchronized (this) {
        hasUnsynced &= use.open.size() > covered;
      }
    }
  }

  /** Drops from the file whatever follows the frames that were loaded. */
  void cutFile() throws IOException {
    try (Use use = new Use()) {
      use.open.truncate(length);
    }
  }

  /** Once this returns, nothing more reaches the file. */
  synchronized void close() throws IOException {
    closed = true;
    if (file != null) {
      file.close();
    }
  }

  private long fileSize() throws IOException {
    try (Use use = new Use()) {
      return use.open.size();
    }
  }

  private synchronized DiskFile file() throws IOException {
    if (closed) {
      throw new IOException(name + " is closed");
    }
    if (file == null) {
      file = disk.open(name);
    }
    return file;
  }

  /**
   * The file is open only while it is used, or has bytes to sync. A day of feed may have more files
   * than a process can hold open.
   */
  private final class Use implements Closeable {
    final DiskFile open;

    Use() throws IOException {
      synchronized (FrameSegment.this) {
        open = file();
        uses++;
      }
    }

    @Override
    public void close() throws IOException {
      synchronized (FrameSegment.this) {
        if (--uses == 0 && !hasUnsynced) {
          file = null;
          open.close();
        }
      }
    }
  }

  /**
   * Takes a full segment on trust, if its file has that length. It must be checked before a read.
   */
  boolean assume(long start, long through, long bytes) throws IOException {
    if (fileSize() != bytes) {
      return false;
    }
    markedStarts.add(start);
    length = bytes;
    end = through;
    checked = false;
    return true;
  }

  /** Passes on the first frame, if it is sound. */
  void readFirst(Frames frames) throws IOException {
    try (Use use = new Use()) {
      parse(readFrame(use.open, 0, length), frames);
    }
  }

  boolean isChecked() {
    return checked;
  }

  /** The blocking work that checks an assumed segment. Call {@link #checked} with its result. */
  Loop.Work<FrameSegment> check() {
    long wanted = length;
    return () -> {
      FrameSegment twin = new FrameSegment(disk, name);
      try (Use use = new Use()) {
        twin.load(use.open, wanted, (_, _, _) -> {});
      }
      if (twin.length < wanted) {
        throw new DamagedException(name, twin.length);
      }
      return twin;
    };
  }

  void checked(FrameSegment twin) {
    markedStarts.clear();
    markedStarts.addAll(twin.markedStarts);
    markedOffsets.addAll(twin.markedOffsets);
    checked = true;
  }

  /**
   * Checks and indexes the first {@code wanted} bytes. It stops, short of them, at any frame that
   * is damaged or cannot be read.
   */
  void load(long wanted, Frames frames) throws IOException {
    try (Use use = new Use()) {
      load(use.open, wanted, frames);
    }
  }

  private void load(DiskFile open, long wanted, Frames frames) {
    Frames noted =
        (start, through, payload) -> {
          note(start, through, HEADER_BYTES + payload.remaining());
          frames.frame(start, through, payload);
        };
    for (boolean more = true; more; ) {
      more = readRun(open, length, wanted, noted).remaining() > 0;
    }
  }

  /**
   * The damage at which {@link #load} has stopped, up to the next sound frame. Null if the file is
   * too short, since frames could then not be appended in their places.
   *
   * @param through where the listed bytes end
   */
  @Nullable Hole findHole(LogCheckpoint.Listed listed, long through) throws IOException {
    long after = length == 0 ? listed.start() : end;
    if (fileSize() < listed.length() || after >= through) {
      return null;
    }
    long next = FrameSearch.offsetOf(disk, name, length + 1, at -> at > after && at < through);
    return next < 0 || next >= listed.length()
        ? new Hole(name, length, listed.length(), after, through)
        : new Hole(name, length, next, after, startAt(read(next, HEADER_BYTES), 0));
  }

  /** Lets {@link #load} go on after it. */
  void stepOver(Hole hole) {
    note(hole.start(), hole.end(), Math.toIntExact(hole.to() - hole.from()));
    holes.add(hole);
  }

  List<Hole> holes() {
    return holes;
  }

  /** The hole that has the frame which follows this position, if one does. */
  @Nullable Hole holeAfter(long after) {
    return holes.stream().filter(hole -> hole.follows(after)).findAny().orElse(null);
  }

  /**
   * About a megabyte of the frames that begin at an offset of a file, and end by {@code limit}.
   * They stop short at any damage, and are none if the file is missing. No ledger need be open.
   */
  static byte[] soundFrames(Disk disk, String name, long from, long limit) throws IOException {
    if (!disk.list().contains(name)) {
      return new byte[0];
    }
    try (DiskFile file = disk.open(name)) {
      WireReader run = readRun(file, from, limit, (_, _, _) -> {});
      return Arrays.copyOf(run.array(), run.remaining());
    }
  }

  /** The offset at which the sound frames end that follow {@code from}, up to {@code limit}. */
  static long soundThrough(Disk disk, String name, long from, long limit) throws IOException {
    long at = from;
    for (int sound = 1; sound > 0 && at < limit; at += sound) {
      sound = soundFrames(disk, name, at, limit).length;
    }
    return at;
  }

  static boolean isSoundAt(DiskFile file, long offset) {
    return parse(readFrame(file, offset, file.size() - offset), (_, _, _) -> {}) > 0;
  }

  /** The start that is named by a header at this offset. */
  static long startAt(byte[] data, int at) {
    return Bytes.getLong(data, at + 8);
  }

  static long endAt(byte[] data, int at) {
    return Bytes.getLong(data, at + 16);
  }

  /** Where the last of some sound frames ends. */
  static long endOf(byte[] frames) {
    long[] last = {0};
    parse(frames, (_, end, _) -> last[0] = end);
    return last[0];
  }

  /** The first of these frames, as far as they are sound and their ends are wanted. */
  static byte[] framesThrough(byte[] frames, LongPredicate wantedEnd) {
    int[] length = {0};
    parse(
        frames,
        (_, end, payload) -> {
          if (payload.offset() == length[0] + HEADER_BYTES && wantedEnd.test(end)) {
            length[0] = payload.offset() + payload.remaining();
          }
        });
    return Arrays.copyOf(frames, length[0]);
  }

  /** Passes on the sound frames of one read, and returns their bytes. */
  private static WireReader readRun(DiskFile file, long from, long limit, Frames frames) {
    long left = Math.min(limit, file.size()) - from;
    byte[] data = readOrNothing(file, from, Math.min(SCAN_BYTES, left));
    int sound = parse(data, frames);
    if (sound == 0) {
      // The first frame may be longer than that read, or lie before the sector that failed it.
      data = readFrame(file, from, left);
      sound = parse(data, frames);
    }
    return new WireReader(data, 0, sound);
  }

  private static byte[] readFrame(DiskFile file, long from, long mostBytes) {
    byte[] header = readOrNothing(file, from, mostBytes >= HEADER_BYTES ? HEADER_BYTES : 0);
    long claimed =
        header.length == 0 ? 0 : HEADER_BYTES + Integer.toUnsignedLong(Bytes.getInt(header, 4));
    return readOrNothing(file, from, claimed <= mostBytes ? claimed : 0);
  }

  private static byte[] readOrNothing(DiskFile file, long from, long count) {
    byte[] data = new byte[(int) Math.max(0, count)];
    try {
      file.read(from, data, 0, data.length);
      return data;
    } catch (IOException e) {
      return new byte[0];
    }
  }

  /**
   * Frames from one that starts at or before {@code after}, for about {@code maxBytes} past it.
   * They end before any hole, and none may follow {@code after} itself.
   */
  Range rangeAfter(long after, int maxBytes) {
    int count = markedStarts.size();
    int found = Arrays.binarySearch(markedStarts.elements(), 0, count, after);
    int mark = found >= 0 ? found : Math.max(0, -found - 2);
    long from = markedOffsets.getLong(mark);
    do {
      mark++;
    } while (mark < count && markedOffsets.getLong(mark) - from < maxBytes);
    long to = mark < count ? markedOffsets.getLong(mark) : length;
    return new Range(
        this,
        from,
        holes.stream().mapToLong(Hole::from).filter(at -> at > from).reduce(to, Math::min));
  }

  private void note(long start, long through, int frameBytes) {
    if (length == 0
        || length - markedOffsets.topLong() >= MARK_EVERY_BYTES
        || (!holes.isEmpty() && holes.getLast().to() == length)) {
      markedStarts.add(start);
      markedOffsets.add(length);
    }
    length += frameBytes;
    end = through;
  }

  /** Passes on frames while they are whole and sound, and returns how many bytes they took. */
  private static int parse(byte[] data, Frames frames) {
    int at = 0;
    while (data.length - at >= HEADER_BYTES) {
      int size = Bytes.getInt(data, at + 4);
      if (size < 0
          || size > data.length - at - HEADER_BYTES
          || Bytes.checksum(data, at + 4, HEADER_BYTES - 4 + size) != Bytes.getInt(data, at)) {
        break;
      }
      frames.frame(
          startAt(data, at), endAt(data, at), new WireReader(data, at + HEADER_BYTES, size));
      at += HEADER_BYTES + size;
    }
    return at;
  }
}
