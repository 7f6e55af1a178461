package org.nearwatch.bench.alerts;

import static org.nearwatch.workload.WorkloadOptions.require;

import picocli.CommandLine.Option;

/** How an {@link AlertRun} goes, as a picocli mixin. */
public final class AlertRunOptions {
  @Option(
      names = "--settle",
      description = "Seconds of traffic before measuring (${DEFAULT-VALUE}).")
  public int settle = 20;

  @Option(names = "--measure", description = "Seconds that are measured (${DEFAULT-VALUE}).")
  public int measure = 60;

  @Option(names = "--parts", description = "Connections of the live reader (${DEFAULT-VALUE}).")
  int parts = 1;

  @Option(
      names = "--late-parts",
      description =
          "Connections of a second reader, which comes when measuring begins, and has missed all"
              + " of --settle; 0 for none (${DEFAULT-VALUE}).")
  int lateParts;

  @Option(
      names = "--stock-rate",
      description = "Posts of the stock that are loaded a second (${DEFAULT-VALUE}).")
  int stockRate = 50_000;

  @Option(
      names = "--max-wait",
      description = "The longest wait that the gate allows, in ms (${DEFAULT-VALUE}).")
  int maxWaitMillis = 2000;

  public void validate() {
    require("--settle", settle, 0, 1e4);
    require("--measure", measure, 1, 1e4);
    require("--parts", parts, 1, 32);
    require("--late-parts", lateParts, 0, 32);
    require("--stock-rate", stockRate, 1, 1e7);
    require("--max-wait", maxWaitMillis, 1, 1e7);
  }

  int seconds() {
    return settle + measure;
  }
}
