package org.nearwatch.matcher.store;

import java.io.IOException;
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
 * the point, and those before 4 the leap.
 */
final class CheckpointFile {
  static final Format FORMAT = new Format("nearwatch-checkpoint", 4);

  private CheckpointFile() {}

  static Checkpoint write(
      Disk disk, String name, Snapshot snapshot, long planPosition, long leaptTo)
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
    return new Checkpoint(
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

  static Checkpoint readHead(Disk disk, String name) throws IOException {
    try (DiskFile file = disk.open(name)) {
      WireReader head = Frames.read(file, 0);
      int version = FORMAT.expectSince(1, head);
      int group = head.varint();
      long position = head.varlong();
      long planPosition = head.varlong();
      PositionList bodies = PositionList.read(head);
      long exactAt = version == 1 ? 0 : head.varlong();
      FeedMark.Point point = version < 3 ? null : FeedMark.Point.readIfKnown(head);
      long leaptTo = version < 4 ? Long.MAX_VALUE : head.varlong();
      return new Checkpoint(
          name, group, position, exactAt, point, planPosition, leaptTo, bodies, file.size());
    }
  }

  static WireReader readState(Disk disk, String name) throws IOException {
    try (DiskFile file = disk.open(name)) {
      return Frames.read(file, Frames.HEADER_BYTES + (long) Frames.read(file, 0).remaining());
    }
  }
}
