package org.nearwatch.core.cluster;

import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Which records a node has spent its time on between two reports, as a sample.
 *
 * @param number rises by one with each report of a process
 * @param millis the time that it covers
 * @param busyMicros how much of that went into the feed
 * @param positions in order, with repeats; each stands for an equal part of the busy time
 */
public record Bill(long number, int millis, int busyMicros, long[] positions) {
  /** One that covers no time, and so charges nothing. Its sample is of work that is overdue. */
  static Bill ofArrears(long[] positions) {
    return new Bill(0, 0, 0, positions);
  }

  boolean isOfArrears() {
    return millis == 0;
  }

  void write(WireWriter out) {
    out.varint(number).varint(millis).varint(busyMicros).varint(positions.length);
    long last = 0;
    for (long position : positions) {
      out.varint(position - last);
      last = position;
    }
  }

  static Bill read(WireReader in) {
    Bill bill = new Bill(in.varlong(), in.varint(), in.varint(), new long[in.count(1)]);
    for (int i = 0; i < bill.positions.length; i++) {
      bill.positions[i] = (i == 0 ? 0 : bill.positions[i - 1]) + in.varlong();
    }
    return bill;
  }
}
