package org.nearwatch.delivery;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Collection;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.wire.WireWriter;

/** Builds the frames of one link to a gateway, as {@link Protocol} lays them out. */
final class FrameWriter {
  /** What may be queued on a link beyond the point where it stopped being writable. */
  private static final int OVERDRAFT_BYTES = 8 << 20;

  /**
   * Bodies have a limit of their own, well above the largest result. If they counted towards the
   * frame's, a crowd that gained a few large posts would get them again for each of its members.
   */
  private static final int BODY_BYTES = 1 << 20;

  private final Link link;
  private final Bodies bodies;
  private final ServerTally tally;
  private final WireWriter out = new WireWriter(1024);
  private final Long2IntOpenHashMap bodyNumbers = new Long2IntOpenHashMap();
  private long stepPosition = -1;
  private long stepPrevious;
  private int bodyBytes;
  private long overdraft;

  FrameWriter(Link link, Bodies bodies, ServerTally tally) {
    this.link = link;
    this.bodies = bodies;
    this.tally = tally;
  }

  boolean isEmpty() {
    return out.size() == 0;
  }

  /** The overdraft lets the end of a round go out whole, where one cut short would be useless. */
  boolean isCongested() {
    return overdraft > OVERDRAFT_BYTES && !link.isWritable();
  }

  /** Writes a result at its copy's position, or nothing and returns false if a body is damaged. */
  boolean result(Request request, long[] order, int count) {
    step(request.copy);
    int entryStart = out.size();
    int bodiesBefore = bodyNumbers.size();
    if (!writeResult(request, order, count)) {
      out.truncate(entryStart);
      bodyNumbers.values().removeIf((int number) -> number > bodiesBefore);
      return false;
    }
    tally.results++;
    sendIfFull();
    return true;
  }

  void hold(Request watch) {
    tally.holds++;
    step(watch.copy);
    mark(Protocol.HOLD, watch.id);
  }

  void gone(Request request) {
    step(request.copy);
    mark(Protocol.GONE, request.id);
  }

  void full(long id) {
    mark(Protocol.FULL, id);
  }

  void copies(Collection<ServedCopy> copies) {
    out.u8(Protocol.COPIES).list(copies, (copy, to) -> to.varint(copy.serial).varint(copy.group));
  }

  void positions(Collection<ServedCopy> copies) {
    long highest = 0;
    for (ServedCopy copy : copies) {
      highest = Math.max(highest, copy.position);
    }
    out.u8(Protocol.POSITIONS).varint(highest);
    for (ServedCopy copy : copies) {
      out.varint(highest - copy.position);
    }
  }

  void send() {
    overdraft = link.isWritable() ? 0 : overdraft + out.size();
    link.send(out);
    tally.frames++;
    tally.bytes += out.size();
    out.clear();
    bodyNumbers.clear();
    bodyBytes = 0;
    stepPosition = -1;
  }

  private boolean writeResult(Request request, long[] order, int count) {
    int group = request.copy.group;
    if (request.kind == Protocol.READ) {
      byte[] subscribe = bodies.read(group, request.subscription);
      if (subscribe == null) {
        return false;
      }
      out.u8(Protocol.FOUND).varint(request.id).bytes(subscribe);
    } else {
      out.u8(Protocol.RESULT).varint(request.id);
    }
    int mask = 0;
    for (int rank = 0; rank < count; rank++) {
      mask |= order[rank] > request.known ? 1 << rank : 0;
    }
    out.u8(count).varint(mask);
    for (int left = mask; left != 0; left &= left - 1) {
      if (!writeBody(group, order[Integer.numberOfTrailingZeros(left)])) {
        return false;
      }
    }
    return true;
  }

  private boolean writeBody(int group, long position) {
    int number = bodyNumbers.get(position);
    out.varint(number);
    if (number == 0) {
      byte[] record = bodies.read(group, position);
      if (record == null) {
        return false;
      }
      out.varint(position).bytes(record);
      bodyNumbers.put(position, bodyNumbers.size() + 1);
      bodyBytes += record.length;
      tally.bodies++;
    }
    return true;
  }

  private void step(ServedCopy copy) {
    if (copy.position != stepPosition || copy.previousPosition != stepPrevious) {
      stepPosition = copy.position;
      stepPrevious = copy.previousPosition;
      out.u8(Protocol.STEP).varint(copy.tick).varint(stepPosition);
      out.varint(stepPosition - stepPrevious);
    }
  }

  private void mark(int kind, long id) {
    out.u8(kind).varint(id);
    sendIfFull();
  }

  private void sendIfFull() {
    if (out.size() - bodyBytes >= Protocol.FRAME_BYTES || bodyBytes >= BODY_BYTES) {
      send();
    }
  }
}
