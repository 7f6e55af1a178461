package org.nearwatch.placement.meter;

import java.util.List;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.placement.cost.Work;

/**
 * What a matcher tells the planners.
 *
 * @param planPosition the report says nothing of a copy that was added after this position
 * @param roomBytes the bytes of engines for which its heap and its disk have room
 * @param sharing records received, over records handed to groups: neighbours make it small
 * @param slowness its processor time of late, over the fitted price of what it did
 * @param core the part of a core that its loop gets while it has work. The rest goes to its
 *     collector, to other processes, to the kernel or to the machine's own host
 * @param matching what each busy group did since the last report, and its time in the engine
 * @param overhead what the matcher did since then, and the rest of its time
 */
public record LoadReport(
    long planPosition,
    long roomBytes,
    double sharing,
    double slowness,
    double core,
    List<CopyReport> copies,
    List<Measured> matching,
    Measured overhead) {

  /** Counted work, and the processor time that it took. */
  public record Measured(Work done, double cpuSeconds) {
    void write(WireWriter out) {
      done.write(out);
      out.f32((float) cpuSeconds);
    }

    static Measured read(WireReader in) {
      return new Measured(Work.read(in), Work.readAmount(in));
    }
  }

  public void write(WireWriter out) {
    out.varint(planPosition).varint(roomBytes).f32((float) sharing).f32((float) slowness);
    out.f32((float) core);
    overhead.write(out.list(copies, CopyReport::write).list(matching, Measured::write));
  }

  public static LoadReport read(WireReader in) {
    return new LoadReport(
        in.varlong(),
        in.varlong(),
        Work.readAmount(in),
        Work.readAmount(in),
        Work.readAmount(in),
        in.list(CopyReport::read),
        in.list(Measured::read),
        Measured.read(in));
  }
}
