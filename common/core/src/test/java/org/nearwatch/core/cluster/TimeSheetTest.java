package org.nearwatch.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

class TimeSheetTest {
  private static final long MILLIS = 1_000_000;

  private long nanos;
  private long cpuNanos;
  private final TimeSheet sheet = new TimeSheet(clocks());

  @Test
  void aRecordIsSampledInProportionToItsTime() {
    SplittableRandom random = new SplittableRandom(1);
    DoubleSummaryStatistics shareOfDear = new DoubleSummaryStatistics();
    for (int batch = 1; batch <= 400; batch++) {
      sheet.beginBatch();
      for (int i = 0; i < 1000; i++) {
        work(i == 500 ? random.nextLong(10 * MILLIS, 20 * MILLIS) : 5000);
        sheet.lap(1000L * batch + i, i == 500 ? 16_000 : 200);
      }
      sheet.endBatch();
      if (batch % 20 == 0) {
        Bill bill = report().getLast();
        assertThat(bill.positions()).hasSizeBetween(32, 64).isSorted();
        assertThat(bill.busyMicros()).isBetween(1000 * (bill.millis() - 1), 1000 * bill.millis());
        Arrays.stream(bill.positions()).forEach(at -> shareOfDear.accept(at % 1000 == 500 ? 1 : 0));
      }
    }
    assertThat(shareOfDear.getAverage()).isBetween(0.7, 0.8);
  }

  @Test
  void aSharedCoreAndASlowDiskAreBilledButOnlySomeOfTheLoopsOtherWork() {
    sheet.beginBatch();
    work(10 * MILLIS);
    nanos += 20 * MILLIS;
    sheet.weigh(7, 1);
    sheet.endBatch();
    work(400 * MILLIS);
    sheet.waited(50);
    assertThat(report().getLast().busyMicros()).isEqualTo(1000 * (2 * 30 + 50));
  }

  @Test
  void aReportRepeatsTheBillBeforeIt() {
    var _ = report();
    var _ = report();
    assertThat(report()).extracting(Bill::number).containsExactly(1L, 2L);
  }

  private void work(long time) {
    nanos += time;
    cpuNanos += time;
  }

  private List<Bill> report() {
    var status =
        new NodeStatus.Builder(new NodeSpec("r", Role.ROUTER, "r", new Address("r", 1), 0));
    sheet.report(status);
    WireWriter out = new WireWriter();
    status.build().write(out);
    return NodeStatus.read(new WireReader(out.array(), 0, out.size())).bills();
  }

  private Loop clocks() {
    return (Loop)
        Proxy.newProxyInstance(
            Loop.class.getClassLoader(),
            new Class<?>[] {Loop.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "cpuNanos" -> cpuNanos;
                  case "nowMillis" -> nanos / MILLIS;
                  default -> nanos;
                });
  }
}
