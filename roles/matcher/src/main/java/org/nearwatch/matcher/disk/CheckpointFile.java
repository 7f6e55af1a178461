package org.nearwatch.matcher.disk;

import java.io.IOException;
import java.util.Arrays;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.replica.Frames;
import org.nearwatch.replica.Space;

/**
 * The layout of a checkpoint. All methods block, and the readers throw {@link MalformedException}
 * if they meet damage.
 *
 * <pre>
 *   frame(format, group, position, plan position, positions of bodies, exact at, point, leap)
 *   frame(the engine's state)
 * </pre>
 *
 * <p>Version 1 lacks "exact at", since it was written only of exact copies. Versions 1 and 2 lack
 * the point, and those before 4 the leap. But a state that release 0.1.0 wrote implies its point,
 * since the feed's checksum is 0 for just as far as that release made the feed.
 */
final class CheckpointFile {
  static final Format FORMAT = new Format("nearwatch-checkpoint", 4);

  /** How a state of 0.1.0 begins. The heads of 0.2.0 are the same as its. */
  private static final byte[] FIRST_STATE =
      new Format("engine snapshot", 1).write(new WireWriter()).toBytes();

  private CheckpointFile() {}

  static GroupCheckpoint write(
      Disk disk, String name, CopySnapshot snapshot, long planPosition, long leaptTo)
      throws IOException {
    PositionList bodies = PositionList.of(snapshot.bodies());
    WireWriter head = FORMAT.write(new WireWriter());
    bodies.write(head.varint(snapshot.group()).varint(snapshot.position()).varint(planPosition));
    FeedMark.Point.writeIfKnown(snapshot.point(), head.varint(snapshot.exactAt()));
    head.varint(leaptTo);
    WireWriter image = new WireWriter(2 * Frames.HEADER_BYTES + head.size());
    Frames.write(image, head.array(), 0, head.size());
    Frames.writeHeader(image, snapshot.state(), 0, snapshot.length());
    Space.write(
        disk, name, image.toBytes(), snapshot.state(), snapshot.length(), Space.Margin.NONE);
    long bytes = (long) image.size() + snapshot.length();
    return new GroupCheckpoint(
        name,
        snapshot.group(),
        snapshot.position(),
        snapshot.exactAt(),
        snapshot.point(),
        planPosition,
        leaptTo,
        bodies,
        bytes);
  }

  static GroupCheckpoint readHead(Disk disk, String name) throws IOException {
    try (DiskFile file = disk.open(name)) {
      WireReader head = Frames.read(file, 0);
      long stateAt = Frames.HEADER_BYTES + (long) head.remaining();
      int version = FORMAT.expectSince(1, head);
      int group = head.varint();
      long position = head.varlong();
      long planPosition = head.varlong();
      PositionList bodies = PositionList.read(head);
      long exactAt = version == 1 ? 0 : head.varlong();
      FeedMark.Point point = version < 3 ? null : FeedMark.Point.readIfKnown(head);
      if (version == 1 && isOfFirstRelease(file, stateAt)) {
        point = new FeedMark.Point(position, 0);
      }
      long leaptTo = version < 4 ? Long.MAX_VALUE : head.varlong();
      return new GroupCheckpoint(
          name, group, position, exactAt, point, planPosition, leaptTo, bodies, file.size());
    }
  }

  private static boolean isOfFirstRelease(DiskFile file, long stateAt) throws IOException {
    long from = stateAt + Frames.HEADER_BYTES;
    byte[] start = new byte[FIRST_STATE.length];
    if (file.size() >= from + start.length) {
      file.read(from, start, 0, start.length);
    }
    return Arrays.equals(start, FIRST_STATE);
  }

  static WireReader readState(Disk disk, String name) throws IOException {
    try (DiskFile file = disk.open(name)) {
      return Frames.read(file, Frames.HEADER_BYTES + (long) Frames.read(file, 0).remaining());
    }
  }
}
