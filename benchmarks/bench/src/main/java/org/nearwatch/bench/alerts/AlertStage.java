package org.nearwatch.bench.alerts;

import com.fasterxml.jackson.databind.ObjectMapper;
import org.nearwatch.bench.http.TargetGateways;
import org.nearwatch.bench.report.Violations;
import org.nearwatch.workload.AlertLoad;

/** What all the threads of a run share. Its clock begins at 0. */
record AlertStage(
    AlertLoad load,
    AlertRunOptions options,
    SearchCast cast,
    TargetGateways gateways,
    Violations violations,
    long originNanos,
    long epochMillis) {
  static final ObjectMapper JSON = new ObjectMapper();

  int millis() {
    return (int) ((System.nanoTime() - originNanos) / 1_000_000);
  }
}
