package org.nearwatch.core.record;

import java.util.zip.CRC32C;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A stretch of the feed that was committed at once. Its records take the positions after {@link
 * #startPosition} up to {@code endPosition}. A plan record is a tick of its own. A heartbeat has no
 * records, and repeats the number and end of the tick before it.
 *
 * @param number counts the ticks that have records, from 1
 * @param wallMillis the leader's time of day, for figures only
 * @param data from {@code from} for {@code length} bytes: each record, after its length as a varint
 * @param checksumBefore the feed's running checksum before this tick; 0 for a feed that has none
 * @param checksumAfter the same after it, so that a reader needs no records to see that ticks chain
 * @param run the id of the leader that gave its positions out, or 0 if none is named
 */
public record Tick(
    long number,
    long endPosition,
    long wallMillis,
    int count,
    byte[] data,
    int from,
    int length,
    int checksumBefore,
    int checksumAfter,
    long run) {

  /**
   * Every copy stops at the ticks whose numbers are multiples of this power of two, however far
   * behind it is, so that gateways find positions at which they know every result.
   */
  public static final int LONGEST_STRIDE = 32;

  /** Receives records in order. */
  public interface Visitor {
    void visit(long position, byte[] data, int at, int length);
  }

  /** A tick of a feed that has no checksum. */
  public Tick(
      long number,
      long endPosition,
      long wallMillis,
      int count,
      byte[] data,
      int from,
      int length) {
    this(number, endPosition, wallMillis, count, data, from, length, 0, 0, 0);
  }

  public static Tick heartbeat(long number, long position, long wallMillis) {
    return new Tick(number, position, wallMillis, 0, new byte[0], 0, 0);
  }

  /** This tick, in a feed whose checksum so far is {@code before}. A heartbeat leaves it so. */
  public Tick chainedTo(int before) {
    if (isHeartbeat()) {
      return withChecksums(before, before);
    }
    WireWriter head = new WireWriter().i32(before).i64(number).i64(endPosition).i64(wallMillis);
    CRC32C crc = new CRC32C();
    crc.update(head.array(), 0, head.size());
    crc.update(data, from, length);
    return withChecksums(before, (int) crc.getValue());
  }

  private Tick withChecksums(int before, int after) {
    return new Tick(number, endPosition, wallMillis, count, data, from, length, before, after, run);
  }

  public Tick ofRun(long id) {
    return new Tick(
        number,
        endPosition,
        wallMillis,
        count,
        data,
        from,
        length,
        checksumBefore,
        checksumAfter,
        id);
  }

  /** The position just before the first record. */
  public long startPosition() {
    return endPosition - count;
  }

  public boolean isHeartbeat() {
    return count == 0;
  }

  public boolean isPlan() {
    if (count != 1) {
      return false;
    }
    WireReader in = new WireReader(data, from, length);
    return in.varint() > 0 && in.u8() == RecordKind.PLAN.code();
  }

  public void forEach(Visitor visitor) {
    WireReader in = new WireReader(data, from, length);
    for (long position = startPosition() + 1; position <= endPosition; position++) {
      int size = in.varint();
      visitor.visit(position, data, in.skip(size), size);
    }
  }

  /**
   * This tick with only what changes who wants which posts: a plan record, or the widens and
   * respells, and the subscribes and revisions that have a k, without their bodies. Every other
   * record is empty. The checksums are still the whole tick's.
   */
  public Tick outline() {
    return cutTo(
        (bytes, at, size) ->
            switch (RecordKind.of(bytes, at)) {
              case SUBSCRIBE, REVISE ->
                  Records.bringsKeywords(bytes, at)
                      ? Records.bodyFrom(bytes, Revision.searchAt(bytes, at)) - at
                      : 0;
              case WIDEN, RESPELL -> size;
              case POST, REMOVE, UNSUBSCRIBE, FILL, SLEEP, KEEP, NOTE, PLAN, EDIT, CLAIM, REPOST ->
                  0;
            });
  }

  /**
   * The same with what a group needs to come to where it is {@linkplain Roll#sleepAll all asleep}:
   * those sleeps, and the records that make, change or end a subscription.
   */
  public Tick searches() {
    return cutTo(
        (bytes, at, size) ->
            RecordKind.of(bytes, at).audience() == RecordKind.Audience.SUBSCRIPTION
                    || Roll.isSleepAll(bytes, at, size)
                ? size
                : 0);
  }

  private interface Cut {
    int keptBytes(byte[] data, int at, int length);
  }

  private Tick cutTo(Cut cut) {
    if (isHeartbeat() || isPlan()) {
      return this;
    }
    WireWriter out = new WireWriter(2 * count);
    forEach((_, bytes, at, size) -> out.bytes(bytes, at, cut.keptBytes(bytes, at, size)));
    return withRecords(out);
  }

  /** This tick with as many other records, each after its length. It shares the writer's array. */
  public Tick withRecords(WireWriter out) {
    return new Tick(
        number,
        endPosition,
        wallMillis,
        count,
        out.array(),
        0,
        out.size(),
        checksumBefore,
        checksumAfter,
        run);
  }

  public void write(WireWriter out) {
    writeStored(out);
    out.i64(run);
  }

  /** The layout in a log node's files, which has no run: the log's state has them all. */
  public void writeStored(WireWriter out) {
    writeWithoutChecksums(out);
    out.i32(checksumBefore).i32(checksumAfter);
  }

  /** The same for ticks that were made before the feed had a checksum. */
  public void writeWithoutChecksums(WireWriter out) {
    out.varint(number).varint(endPosition).varint(wallMillis).varint(count);
    out.bytes(data, from, length);
  }

  /** The tick shares the reader's array. */
  public static Tick read(WireReader in) {
    return readWithoutChecksums(in).withChecksums(in.i32(), in.i32()).ofRun(in.i64());
  }

  /** Reads a tick of either stored layout, which must be all that the reader has left. */
  public static Tick readStored(WireReader in) {
    Tick tick = readWithoutChecksums(in);
    return in.hasMore() ? tick.withChecksums(in.i32(), in.i32()) : tick;
  }

  private static Tick readWithoutChecksums(WireReader in) {
    long number = in.varlong();
    long endPosition = in.varlong();
    long wallMillis = in.varlong();
    int count = in.varint();
    int length = in.varint();
    if (count > length || count > endPosition) {
      throw new MalformedException("a tick cannot hold " + count + " records");
    }
    return new Tick(number, endPosition, wallMillis, count, in.array(), in.skip(length), length);
  }
}
