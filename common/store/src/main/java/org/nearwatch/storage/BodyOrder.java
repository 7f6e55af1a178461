package org.nearwatch.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.storage.StoreProtocol.Call;

/**
 * Asks for the records at some positions of one shard, {@link Records#asShown as they are shown}.
 * One may have half a megabyte, so only the first few may be answered.
 *
 * <pre>
 *   for each of the first positions:  whether it is kept  [the record, empty if it is too long]
 * </pre>
 */
public record BodyOrder(List<Long> positions, int longestBytes)
    implements StoreQuery<BodyOrder.Delivery> {
  /** An answer ends once so much has been read for it, which takes the loop under a millisecond. */
  private static final int READ_BYTES = 128 << 10;

  /** Whether it is kept, and its length. */
  private static final int ITEM_BYTES = 4;

  /** Gives the record at a position, or null. */
  public interface Source<E extends Exception> {
    byte @Nullable [] body(long position) throws E;
  }

  /** What is kept at the positions that were answered, and the positions that were not. */
  public record Delivery(List<Stored> found, List<Long> rest) {}

  public BodyOrder {
    if (positions.isEmpty() || positions.size() > StoreProtocol.MAX_ITEMS) {
      throw new MalformedException("an ask cannot have " + positions.size() + " items");
    }
  }

  public static BodyOrder read(WireReader in) {
    return new BodyOrder(in.list(WireReader::varlong), in.varint());
  }

  /** Answers the first position in any case, and others while {@code out} stays within its room. */
  public <E extends Exception> void answer(Source<E> source, int roomBytes, WireWriter out)
      throws E {
    long readBytes = 0;
    for (int i = 0; i < positions.size() && readBytes < Math.min(READ_BYTES, roomBytes); i++) {
      byte[] whole = source.body(positions.get(i));
      byte[] record = whole == null ? new byte[0] : asOrdered(whole);
      if (i > 0 && out.size() + ITEM_BYTES + record.length > roomBytes) {
        return;
      }
      out.bool(whole != null);
      if (whole != null) {
        out.bytes(record);
        readBytes += whole.length;
      }
    }
  }

  private byte[] asOrdered(byte[] whole) {
    byte[] shown = Records.asShown(whole);
    return shown.length > longestBytes ? new byte[0] : shown;
  }

  @Override
  public WireWriter toAsk() {
    WireWriter out = new WireWriter();
    out.u8(Call.SOME_BODIES.ordinal()).list(positions, (position, _) -> out.varint(position));
    return out.varint(longestBytes);
  }

  @Override
  public int answerBytes() {
    return (int) Math.min(2L * READ_BYTES, (long) positions.size() * longestBytes);
  }

  @Override
  public Delivery readAnswer(WireReader in) {
    List<Stored> found = new ArrayList<>();
    int answered = 0;
    for (; answered == 0 || (answered < positions.size() && in.hasMore()); answered++) {
      if (in.bool()) {
        found.add(new Stored(positions.get(answered), readRecord(in)));
      }
    }
    return new Delivery(found, positions.subList(answered, positions.size()));
  }

  private static byte[] readRecord(WireReader in) {
    byte[] record = in.bytes();
    if (record.length > 0) {
      Records.check(record, 0, record.length);
    }
    return record;
  }
}
