package org.nearwatch.placement.meter;

import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.placement.cost.Work;

/**
 * One copy that has state, as its matcher sees it.
 *
 * @param watches how many it serves. Gateways share a group's watches among its copies
 * @param observedSeconds how much of the feed the meter has seen it match
 * @param forecast the work a second expected over the horizon, as if it shared no receipts
 * @param noise the standard error of the forecast, as a share of it
 * @param crowding a surge is being dealt into it just now
 */
public record CopyReport(
    int group,
    boolean live,
    boolean durable,
    long position,
    int size,
    long bytes,
    int watches,
    double observedSeconds,
    Work forecast,
    double noise,
    boolean crowding) {

  void write(WireWriter out) {
    out.varint(group).bool(live).bool(durable).varint(position).varint(size).varint(bytes);
    forecast.write(out.varint(watches).f32((float) observedSeconds));
    out.f32((float) noise).bool(crowding);
  }

  static CopyReport read(WireReader in) {
    return new CopyReport(
        in.varint(),
        in.bool(),
        in.bool(),
        in.varlong(),
        in.varint(),
        in.varlong(),
        in.varint(),
        Work.readAmount(in),
        Work.read(in),
        Work.readAmount(in),
        in.bool());
  }
}
