package org.nearwatch.core.plan;

import java.util.List;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** A plan record: steps that apply together, and only to the plan of version {@code base}. */
public record PlanChange(long base, List<Step> steps) {
  public byte[] toRecord() {
    return new WireWriter()
        .u8(RecordKind.PLAN.code())
        .varint(base)
        .list(steps, Step::write)
        .toBytes();
  }

  public static PlanChange fromRecord(byte[] data, int at, int length) {
    WireReader in = new WireReader(data, at, length);
    if (in.u8() != RecordKind.PLAN.code()) {
      throw new MalformedException("not a plan record");
    }
    return new PlanChange(in.varlong(), in.list(Step::read));
  }

  /** The change in a tick for which {@link Tick#isPlan} holds. */
  public static PlanChange of(Tick tick) {
    WireReader in = new WireReader(tick.data(), tick.from(), tick.length());
    int length = in.varint();
    return fromRecord(tick.data(), in.skip(length), length);
  }
}
