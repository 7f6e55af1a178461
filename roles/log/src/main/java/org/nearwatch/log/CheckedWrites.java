package org.nearwatch.log;

import java.util.List;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.Fingerprint;
import org.nearwatch.feed.Priority;
import org.nearwatch.feed.Write;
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
  private int neededLevel;
  private Priority priority = Priority.NEW;

  /**
   * Reads a request from past its id.
   *
   * @param level the format level at which entries are written
   * @param namesLevel whether its link is of a release that always names the writes' level
   * @throws MalformedException if it is not well-formed
   */
  CheckedWrites(WireReader in, int level, boolean namesLevel) {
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
    head = readHead(in, count > 0 ? level : FormatLevel.FIRST, namesLevel);
  }

  boolean isEmpty() {
    return count == 0;
  }

  Priority priority() {
    return isEmpty() ? Priority.OWED : priority;
  }

  /** No entry below this format level may hold them. */
  int neededLevel() {
    return neededLevel;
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
    if (length > 0 && RecordKind.PLAN.isAt(data, at)) {
      PlanChange.fromRecord(data, at, length);
      return;
    }
    boolean brings = checkBrings(data, at, length);
    adds |= brings;
    ends |= !brings;
    if (RecordKind.CLAIM.isAt(data, at) || RecordKind.RESPELL.isAt(data, at)) {
      neededLevel = WriteProtocol.FENCE_LEVEL;
    }
  }

  /** Whether a write brings a post or a subscription. Others end one, or keep results whole. */
  private static boolean checkBrings(byte[] data, int at, int length) {
    if (length > 0 && Edit.is(data, at)) {
      byte[] post = Edit.read(data, at, length).post();
      return post != null && !RecordKind.UNSUBSCRIBE.isAt(post, 0);
    }
    Edit.checkWrite(data, at, length);
    return RecordKind.POST.isAt(data, at) || RecordKind.SUBSCRIBE.isAt(data, at);
  }

  /** Reads what follows the last write. */
  private byte[] readHead(WireReader in, int level, boolean namesLevel) {
    WireWriter item = new WireWriter(1).u8(Entry.Item.WRITES.ordinal());
    List<WriteFence.Span> fences = List.of();
    int preparedFor = namesLevel || !adds ? Write.ANY_LEVEL : WriteProtocol.NAMING_LEVEL - 1;
    for (int last = 0; in.hasMore(); ) {
      int part = in.u8();
      if (part == 1 && last == 0) {
        item.clear().u8(Entry.Item.WRITES_BUT_SUBSCRIBES.ordinal());
      } else if (part == 2 && last == 0) {
        item.clear().u8(Entry.Item.WRITES_OUTSIDE.ordinal());
        item.list(in.list(WireReader::varint), (group, out) -> out.varint(group));
      } else if (part == 3 && last < 3) {
        fences = in.list(WriteFence.Span::read);
      } else if (part == 4 && last < 4) {
        preparedFor = in.varint();
        neededLevel = Math.max(neededLevel, preparedFor);
      } else if (part == 5 && last < 5) {
        priority = Priority.OWED;
      } else {
        throw new MalformedException("a request goes on past its last write");
      }
      last = part;
    }
    if (fences.stream().anyMatch(span -> span.from() >= span.to() || span.to() > count)) {
      throw new MalformedException("a fence lies outside its request's writes");
    }
    WireWriter out = new WireWriter(item.size() + 2);
    if (level >= WriteProtocol.NAMING_LEVEL) {
      out.u8(Entry.Item.LEVEL.ordinal()).varint(preparedFor);
    }
    if (level >= WriteProtocol.FENCE_LEVEL) {
      out.u8(Entry.Item.FENCES.ordinal()).list(fences, WriteFence.Span::write);
    }
    return out.raw(item.array(), 0, item.size()).toBytes();
  }
}
