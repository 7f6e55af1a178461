package org.nearwatch.alerts.protocol;

import java.util.ArrayList;
import java.util.List;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * All of a shard's alerts from the frame before up to a place. It may have none. Immutable.
 *
 * <pre>
 *   through, then each event:  position  post  previous  its attributes  count:4  each {@link Alert}
 * </pre>
 */
public final class AlertFrame {
  /**
   * Some of one post's alerts.
   *
   * @param previous the position of the post that it replaced, or 0
   * @param previousAttributes that one's, as {@link PostFacts#readAttributes} reads them
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Event(
      long position, byte[] post, long previous, byte[] previousAttributes, List<Alert> alerts) {}

  private final AlertPlace through;
  private final byte[] events;

  private AlertFrame(AlertPlace through, byte[] events) {
    this.through = through;
    this.events = events;
  }

  public static AlertFrame empty(AlertPlace through) {
    return new AlertFrame(through, new byte[0]);
  }

  public AlertPlace through() {
    return through;
  }

  public int bytes() {
    return events.length;
  }

  /** Where about so many of its bytes after a place end. They have at least one alert. */
  public AlertPlace endWithin(AlertPlace after, long mostBytes) {
    long bytes = 0;
    for (WireReader in = new WireReader(events); events.length > mostBytes && in.hasMore(); ) {
      int head = in.offset();
      long position = skipHead(in);
      int headBytes = in.offset() - head;
      for (int left = in.i32(); left > 0; left--) {
        int from = in.offset();
        long search = Alert.skip(in);
        if (after.precedes(position, search)) {
          bytes += headBytes + in.offset() - from;
          headBytes = 0;
          if (bytes >= mostBytes && in.hasMore()) {
            return new AlertPlace(position, search);
          }
        }
      }
    }
    return through;
  }

  /** Passes over an event up to its count, and gives its position. */
  private static long skipHead(WireReader in) {
    long position = in.varlong();
    var _ = in.section();
    var _ = in.varlong();
    var _ = in.section();
    return position;
  }

  /** Writes a message with the alerts that a reader of a part lacks, if it stands at a place. */
  public WireWriter write(WireWriter out, AlertPlace after, Part part) {
    return write(out, after, through, part);
  }

  /** The same, as far as another place within it. */
  public WireWriter write(WireWriter out, AlertPlace after, AlertPlace end, Part part) {
    end.write(out.u8(AlertProtocol.Kind.FRAME.ordinal()));
    for (WireReader in = new WireReader(events); in.hasMore(); ) {
      int head = in.offset();
      long position = skipHead(in);
      int begin = out.size();
      int countAt = out.raw(events, head, in.offset() - head).reserve(Integer.BYTES);
      int count = 0;
      for (int left = in.i32(); left > 0; left--) {
        int from = in.offset();
        long search = Alert.skip(in);
        if (after.precedes(position, search)
            && !end.precedes(position, search)
            && part.has(search)) {
          out.raw(events, from, in.offset() - from);
          count++;
        }
      }
      Bytes.setInt(out.array(), countAt, count);
      out.truncate(count == 0 ? begin : out.size());
    }
    return out;
  }

  /** Reads what follows the kind of message into a list, and gives the place that it leads to. */
  public static AlertPlace read(WireReader in, List<Event> into) {
    AlertPlace through = AlertPlace.read(in);
    readEvents(in, into);
    return through;
  }

  /** The same for what follows the place. */
  public static void readEvents(WireReader in, List<Event> into) {
    while (in.hasMore()) {
      var event = new Event(in.varlong(), in.bytes(), in.varlong(), in.bytes(), new ArrayList<>());
      Records.check(RecordKind.POST, event.post, 0, event.post.length);
      PostFacts.checkAttributes(new WireReader(event.previousAttributes));
      for (int left = in.i32(); left > 0; left--) {
        event.alerts.add(Alert.read(in));
      }
      if (event.alerts.isEmpty()) {
        throw new MalformedException("an event has no alerts");
      }
      into.add(event);
    }
  }

  /** Makes one frame after another. */
  public static final class Builder {
    private final WireWriter out = new WireWriter();
    private long position;
    private int countAt;

    public int bytes() {
      return out.size();
    }

    /** Whether further alerts would be for the post at this position. */
    public boolean isAt(long post) {
      return position == post;
    }

    public void begin(long at, byte[] post, long previous, WireReader attributes) {
      position = at;
      out.varint(at).bytes(Records.asShown(post)).varint(previous);
      countAt = out.bytes(attributes.array(), attributes.offset(), attributes.remaining()).size();
      out.i32(0);
    }

    /** The array ends with an {@link Alert#addressee}. */
    public void add(byte[] addressee, int from, Alert.Reason reason, double rank) {
      out.bytes(addressee, from, addressee.length - from).u8(reason.ordinal()).f64(rank);
      Bytes.setInt(out.array(), countAt, Bytes.getInt(out.array(), countAt) + 1);
    }

    public AlertFrame finish(AlertPlace through) {
      var frame = new AlertFrame(through, out.toBytes());
      out.clear();
      position = 0;
      return frame;
    }
  }
}
