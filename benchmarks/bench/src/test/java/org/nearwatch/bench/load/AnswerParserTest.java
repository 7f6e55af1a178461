package org.nearwatch.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.bench.http.TargetGateways;
import org.nearwatch.bench.report.RunOptions;
import org.nearwatch.workload.Tidewell;
import org.nearwatch.workload.WorkloadOptions;

class AnswerParserTest {
  private static final int RUN_MILLIS = 60_000;
  private static final long POST = 7;

  @ParameterizedTest
  @CsvSource({"true, 0, 0", "true, 1, 1", "false, 0, 0", "false, 1, 1"})
  void anExpiryIsJudgedAlikeThoughAnotherShareBeganFirst(
      boolean shownFirst, int errorMillis, int broken) throws IOException {
    var workload = new WorkloadOptions();
    workload.market.stock = 100_000;
    var clock = new RunClock(0, 0, 0);
    var gateways =
        new TargetGateways(List.of(URI.create("http://127.0.0.1:7700")), "", null, false);
    var context =
        new Context("run", Share.WHOLE, new Tidewell(workload), new RunOptions(), gateways, clock);
    var seen = new Observations(clock);
    long sent = context.expiresAt(POST, RUN_MILLIS);
    assertThat(context.expiresAt(POST, seen.runMillis())).isNotEqualTo(sent);

    if (!shownFirst) {
      seen.beginRunAt(RUN_MILLIS);
    }
    new AnswerParser(context, seen).checkExpiry(POST, sent + errorMillis);
    seen.beginRunAt(RUN_MILLIS);

    assertThat(seen.violations.byPromise()).hasSize(broken);
  }
}
