package org.nearwatch.log;

import java.util.List;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.Fingerprint;
import org.nearwatch.feed.WriteFence;
import org.nearwatch.feed.WriteProtocol;

/**
 * The writes of one request, found to be well-formed. An entry that could not be applied would stop
 * every log node.
 */
final class CheckedWrites {
  /** Where the count and the writes lie in the request's array. */
  final int from;

  final int to;

  /** What precedes them in an entry. */
  final byte[] head;

  private final int count;
  private boolean adds;
  private boolean ends;
  private boolean needsLevel2;

  /**
   * Reads a request from past its id.
   *
   * @param keepsFences whether entries may have them yet
   * @throws MalformedException if it is not well-formed
   */
  CheckedWrites(WireReader in, boolean keepsFences) {
    if (in.remaining() > WriteProtocol.MAX_REQUEST_BYTES) {
      throw new MalformedException("a request of " + in.remaining() + " bytes is too long");
    }
    from = in.offset();
    count = in.varint();
    for (int i = 0; i < count; i++) {
      in.skip(Fingerprint.BYTES);
      int length = in.varint();
      check(in.array(), in.skip(length), length);
    }
    to = in.offset();
    head = readHead(in, keepsFences && count > 0);
  }

  boolean isEmpty() {
    return count == 0;
  }

  boolean needsLevel2() {
    return needsLevel2;
  }

  /** Whether it has any write but a plan record. */
  boolean goesBeyondPlan() {
    return adds || ends;
  }

  /** A plan always fits: dropping a dead matcher's copies is what lets the feed be trimmed. */
  boolean fit(DiskSpace space) {
    return !(adds && space.refusesPosts()) && !(ends && space.refusesUnsubscribes());
  }

  private void check(byte[] data, int at, int length) {
    if (length > 0 && Records.kind(data, at) == Records.PLAN) {
      PlanChange.fromRecord(data, at, length);
      return;
    }
    Edit.checkWrite(data, at, length);
    boolean brings = brings(data, at, length);
    adds |= brings;
    ends |= !brings;
    needsLevel2 |= data[at] == Records.CLAIM || data[at] == Records.RESPELL;
  }

  /** Whether a write brings a post or a subscription. Others end one, or keep results whole. */
  private static boolean brings(byte[] data, int at, int length) {
    return switch (Records.kind(data, at)) {
      case Records.POST, Records.REPOST, Records.SUBSCRIBE -> true;
      case Records.EDIT -> {
        byte[] post = Edit.read(data, at, length).post();
        yield post != null && post[0] != Records.UNSUBSCRIBE;
      }
      default -> false;
    };
  }

  /** Reads what follows the last write. */
  private byte[] readHead(WireReader in, boolean keepsFences) {
    WireWriter item = new WireWriter(1).u8(Entry.Item.WRITES.ordinal());
    List<WriteFence.Span> fences = List.of();
    for (int last = 0; in.hasMore(); ) {
      int part = in.u8();
      if (part == 1 && last == 0) {
        item.clear().u8(Entry.Item.WRITES_BUT_SUBSCRIBES.ordinal());
      } else if (part == 2 && last == 0) {
        item.clear().u8(Entry.Item.WRITES_OUTSIDE.ordinal());
        item.list(in.list(WireReader::varint), (group, out) -> out.varint(group));
      } else if (part == 3 && last < 3) {
        fences = in.list(WriteFence.Span::read);
      } else {
        throw new MalformedException("a request goes on past its last write");
      }
      last = part;
    }
    if (fences.stream().anyMatch(span -> span.from() >= span.to() || span.to() > count)) {
      throw new MalformedException("a fence lies outside its request's writes");
    }
    WireWriter out = new WireWriter(item.size() + 2);
    if (keepsFences) {
      out.u8(Entry.Item.FENCES.ordinal()).list(fences, WriteFence.Span::write);
    }
    return out.raw(item.array(), 0, item.size()).toBytes();
  }
}
