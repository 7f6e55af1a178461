package org.nearwatch.matcher.disk;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.replica.Frames;
import org.nearwatch.replica.Space;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An immutable file of bodies in position order. Any thread may read it.
 *
 * <pre>
 *   index = frame(format, positions, each record's length)
 *   index   then for each:  record  crc32c:4   then:  index  its length:4
 * </pre>
 *
 * <p>No body can be found without the index, so it is there twice. Version 1 has only the first.
 *
 * <p>The index is held in the heap, at about 5 bytes a body, so a read is one call to the disk and
 * a restart reads no bodies.
 */
public final class BodySegment implements BodySource {
  private static final Logger LOG = LoggerFactory.getLogger(BodySegment.class);

  /** Worth a sync, and small enough to be read whole and rewritten in memory. */
  static final int TARGET_BYTES = 8 << 20;

  static final Format FORMAT = new Format("nearwatch-bodies", 2);

  /** Of a body's repeats the newest counts, since it may have been stored to mend an older one. */
  static final Comparator<BodySegment> NEWEST_FIRST =
      Comparator.comparing(BodySegment::name).reversed();

  private final String name;
  private final DiskFile file;
  private final BodyIndex index;
  private final PositionFilter filter;
  private final long firstPosition;
  private final long lastPosition;

  private final int recordBytes;
  private final int fileBytes;
  private volatile boolean lacksAnIndex;

  /** Set by whichever thread fails to read a body, until the file has been verified. */
  private volatile boolean failed;

  private BodySegment(String name, DiskFile file, WireReader head, boolean bySecondIndex)
      throws IOException {
    this.name = name;
    this.file = file;
    long offset = Frames.HEADER_BYTES + (long) head.remaining();
    long tailBytes = FORMAT.expectSince(1, head) == 1 ? 0 : offset + Integer.BYTES;
    long[] positions = PositionList.read(head).toArray();
    int[] offsets = new int[positions.length + 1];
    offsets[0] = (int) offset;
    long size = file.size();
    int whole = 0;
    for (int i = 0; i < positions.length; i++) {
      offset += head.varint() + (long) Integer.BYTES;
      offsets[i + 1] = (int) offset;
      whole += offset <= size ? 1 : 0;
    }
    if (whole == 0 || offset + tailBytes < size || offset > Integer.MAX_VALUE) {
      throw new MalformedException("the file's length does not match its index");
    }
    positions = Arrays.copyOf(positions, whole);
    index = new BodyIndex(positions, offsets);
    fileBytes = Math.toIntExact(size);
    recordBytes = offsets[whole] - offsets[0];
    lacksAnIndex = bySecondIndex || tailBytes == 0 || size < offset + tailBytes;
    filter = new PositionFilter(positions);
    firstPosition = positions[0];
    lastPosition = positions[positions.length - 1];
  }

  private BodySegment(BodySegment whole, long[] positions, int[] offsets) {
    name = whole.name;
    file = whole.file;
    index = new BodyIndex(positions, offsets);
    fileBytes = whole.fileBytes;
    recordBytes = offsets[positions.length] - offsets[0];
    lacksAnIndex = true;
    filter = new PositionFilter(positions);
    firstPosition = positions[0];
    lastPosition = positions[positions.length - 1];
  }

  /** The file as if it were cut short after a position, which must not be before its first. */
  BodySegment through(long position) {
    if (position >= lastPosition) {
      return this;
    }
    LongArrayList positions = new LongArrayList();
    IntArrayList offsets = new IntArrayList();
    BodyIndex.Cursor body = cursor();
    for (; body.position <= position; body.advance()) {
      positions.add(body.position);
      offsets.add(body.offset);
    }
    offsets.add(body.offset);
    return new BodySegment(this, positions.toLongArray(), offsets.toIntArray());
  }

  /**
   * Blocks. Throws {@link MalformedException} if no index is sound. A file that is cut short has
   * the bodies before the cut.
   */
  static BodySegment open(Disk disk, String name) throws IOException {
    DiskFile file = disk.open(name);
    try {
      BodySegment segment = open(name, file);
      segment.keepAtHand();
      return segment;
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** A file that the system will not map is sound all the same, and other threads read it. */
  private void keepAtHand() {
    try {
      file.keepAtHand();
    } catch (IOException e) {
      LOG.warn("{} cannot be mapped, so its bodies take longer to read: {}", name, e.toString());
    }
  }

  private static BodySegment open(String name, DiskFile file) throws IOException {
    WireReader index;
    try {
      index = Frames.read(file, 0);
    } catch (IOException | MalformedException e) {
      BodySegment segment =
          new BodySegment(name, file, Frames.readLast(file), /* bySecondIndex= */ true);
      LOG.warn("{} is read by its second index: {}", name, e.getMessage());
      return segment;
    }
    return new BodySegment(name, file, index, /* bySecondIndex= */ false);
  }

  /** Blocks until the bodies, of which there must be some, are durable. See {@link Space}. */
  static BodySegment writeLeaving(Space.Margin margin, Disk disk, String name, BodyBuffer bodies)
      throws IOException {
    BodyBuffer sorted = bodies.sorted();
    long[] positions = sorted.positions();
    WireWriter index = FORMAT.write(new WireWriter(4 * positions.length + 64));
    PositionList.ofRising(positions).write(index);
    for (int i = 0; i < positions.length; i++) {
      index.varint(sorted.length(i));
    }
    WireWriter head = new WireWriter(Frames.HEADER_BYTES + index.size());
    Frames.write(head, index.array(), 0, index.size());
    byte[] first = head.toBytes();
    byte[] second = head.i32(first.length).toBytes();
    Space.write(disk, name, first, sorted.data(), sorted.bytes(), second, margin);
    try {
      return open(disk, name);
    } catch (IOException | MalformedException e) {
      disk.delete(name);
      throw new IOException(name + " cannot be read back: " + e.getMessage(), e);
    }
  }

  /** Blocks. */
  void delete(Disk disk) throws IOException {
    file.close();
    disk.delete(name);
  }

  void close() throws IOException {
    file.close();
  }

  String name() {
    return name;
  }

  int count() {
    return index.count();
  }

  /** At the first body. */
  BodyIndex.Cursor cursor() {
    return index.cursor();
  }

  long firstPosition() {
    return firstPosition;
  }

  long lastPosition() {
    return lastPosition;
  }

  /** The room that all bodies take. */
  int recordBytes() {
    return recordBytes;
  }

  int fileBytes() {
    return fileBytes;
  }

  @Override
  public boolean overlaps(long first, long last) {
    return first <= lastPosition && last >= firstPosition;
  }

  PositionFilter filter() {
    return filter;
  }

  BodyIndex index() {
    return index;
  }

  private BodyIndex.@Nullable Cursor find(long position) {
    return filter.mayHave(position) ? index.find(position) : null;
  }

  @Override
  public byte @Nullable [] read(long position) throws IOException {
    BodyIndex.Cursor body = find(position);
    if (body == null) {
      return null;
    }
    byte[] entry = new byte[body.bytes];
    int length = entry.length - Integer.BYTES;
    try {
      file.read(body.offset, entry, 0, entry.length);
    } catch (IOException e) {
      failed = true;
      throw e;
    }
    if (isSound(entry, 0, length)) {
      return Arrays.copyOf(entry, length);
    }
    failed = true;
    return null;
  }

  /** The record if that needs no wait for the disk. Any fault is left for {@link #read} to find. */
  byte @Nullable [] readIfCached(BodyIndex.Cursor body) {
    byte[] entry = new byte[body.bytes];
    int length = entry.length - Integer.BYTES;
    try {
      return file.readIfCached(body.offset, entry, entry.length, () -> isSound(entry, 0, length))
          ? Arrays.copyOf(entry, length)
          : null;
    } catch (IOException e) {
      return null;
    }
  }

  /** Whether one more fault could hide all its bodies, so that it should be written again. */
  boolean lacksAnIndex() {
    return lacksAnIndex;
  }

  /** Blocks. Reads both indexes, which nothing else does until the next start. */
  void verifyIndexes() {
    try {
      lacksAnIndex |= Frames.read(file, 0).remaining() != Frames.readLast(file).remaining();
    } catch (IOException | MalformedException e) {
      lacksAnIndex = true;
    }
  }

  boolean hasFailed() {
    return failed;
  }

  /**
   * Blocks. Copies the chosen bodies if it can read them all, and otherwise none.
   *
   * @return those that are damaged, or all of them if the file could not be read
   */
  PositionList copy(BitSet chosen, Sink sink) {
    int start = cursor().offset;
    byte[] image = new byte[start + recordBytes];
    boolean read = true;
    try {
      file.read(start, image, start, recordBytes);
    } catch (IOException e) {
      LOG.warn("{} cannot be read: {}", name, e.toString());
      read = false;
    }
    PositionList.Builder faults = new PositionList.Builder(0);
    for (BodyIndex.Cursor body = cursor(); body.number < count(); body.advance()) {
      if (chosen.get(body.number)
          && !(read && isSound(image, body.offset, body.bytes - Integer.BYTES))) {
        faults.add(body.position);
      }
    }
    PositionList unread = faults.build();
    failed = unread.size() > 0;
    for (BodyIndex.Cursor body = cursor();
        unread.size() == 0 && body.number < count();
        body.advance()) {
      if (chosen.get(body.number)) {
        sink.put(body.position, image, body.offset, body.bytes - Integer.BYTES);
      }
    }
    return unread;
  }

  private static boolean isSound(byte[] data, int at, int length) {
    return Bytes.checksum(data, at, length) == Bytes.getInt(data, at + length);
  }

  /** Receives bodies. */
  interface Sink {
    void put(long position, byte[] data, int from, int length);
  }
}
