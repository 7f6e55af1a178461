package org.nearwatch.bench.report;

import static org.nearwatch.workload.WorkloadOptions.require;

import picocli.CommandLine.Option;

/** How a run is paced, watched and judged. Counts are totals over all shares, which must agree. */
public final class RunOptions {
  @Option(
      names = "--settle",
      description = "Seconds of traffic between loading and measuring (${DEFAULT-VALUE}).")
  public int settle = 20;

  @Option(names = "--measure", description = "Seconds measured (${DEFAULT-VALUE}).")
  public int measure = 180;

  @Option(names = "--batch-ms", description = "Time between batches of posts (${DEFAULT-VALUE}).")
  public int batchMillis = 10;

  @Option(
      names = "--watched",
      description = "Loaded subscriptions that are watched (${DEFAULT-VALUE}).")
  public int watched = 25_000;

  @Option(names = "--connections", description = "Connections that they share (${DEFAULT-VALUE}).")
  public int connections = 500;

  @Option(
      names = "--watch-every",
      description = "Watch one newcomer in this many; 0 for none (${DEFAULT-VALUE}).")
  public int watchEvery = 10;

  @Option(
      names = "--surge-per-connection",
      description = "Most of the surge's subscriptions on one connection (${DEFAULT-VALUE}).")
  public int surgePerConnection = 100;

  @Option(
      names = "--progress-ms",
      description = "The progress_ms that streams ask for (${DEFAULT-VALUE}).")
  public int progressMillis = 50;

  @Option(names = "--plain-deltas", description = "Watch without the compact form.")
  public boolean plainDeltas;

  @Option(names = "--resume-in-full", description = "Resume streams without known_at.")
  public boolean resumeInFull;

  @Option(
      names = "--slow-every",
      description =
          "One connection in this many reads 8 KiB a second; 0 for none (${DEFAULT-VALUE}).")
  public int slowEvery = 100;

  @Option(
      names = "--followers",
      description = "Consumers of /v1/changes, each of one part; 0 for none (${DEFAULT-VALUE}).")
  public int followers = 0;

  @Option(
      names = "--away-seconds",
      description =
          "They leave for this long when measuring begins, and their catch-up is timed"
              + " (${DEFAULT-VALUE}).")
  public int awaySeconds = 0;

  @Option(
      names = "--flood",
      description =
          "Connections on which, while measuring, one more poster sends 900-byte posts of the most"
              + " subscribed words as fast as it can (${DEFAULT-VALUE}).")
  public int flood = 0;

  @Option(names = "--reads", description = "Default reads a second (${DEFAULT-VALUE}).")
  public int reads = 2_000;

  @Option(
      names = "--unwatched-read-share",
      description =
          "The share of those whose subscription nobody watches (0.5 with a store, or 0).")
  public double unwatchedReadShare = 0;

  @Option(
      names = "--late-watches",
      description =
          "Unwatched subscriptions that begin to be watched each second, for 2 s (200 with a store,"
              + " or 0).")
  public int lateWatches = 0;

  @Option(
      names = "--checked",
      description =
          "Watched subscriptions held to brute force, besides more in hotspots, the surge and"
              + " the unwatched"
              + " (${DEFAULT-VALUE}).")
  public int checked = 3_000;

  @Option(
      names = "--copies",
      description = "Live copies of each group, for the fan-out (${DEFAULT-VALUE}).")
  public int copies = 2;

  @Option(
      names = "--faults",
      description =
          "You will cause faults: leave a silent gateway quickly, and let refusals, closed"
              + " streams and long waits pass the gate.")
  public boolean faults = false;

  @Option(
      names = "--then-faults",
      paramLabel = "SECONDS",
      description =
          "Go on for this long after the measured time, while you cause faults. Answers are still"
              + " checked, and waits are in the timeline (${DEFAULT-VALUE}).")
  public int thenFaults = 0;

  @Option(
      names = "--max-wait",
      description =
          "The longest wait for a change or a first result that passes the gate, in seconds"
              + " (${DEFAULT-VALUE}).")
  public int maxWait = 2;

  /** Throws an {@link IllegalArgumentException} that names the first option out of its range. */
  public void validate() {
    require("--settle", settle, 0, 86_400);
    require("--measure", measure, 1, 86_400);
    require("--then-faults", thenFaults, 0, 86_400);
    require("--batch-ms", batchMillis, 1, 250);
    require("--watched", watched, 0, 1e8);
    require("--connections", connections, Math.max(1, Math.ceilDiv(watched, 50_000)), 1e6);
    require("--watch-every", watchEvery, 0, 1e9);
    require("--surge-per-connection", surgePerConnection, 1, 100_000);
    require("--progress-ms", progressMillis, 50, 5_000);
    require("--slow-every", slowEvery, 0, 1e9);
    require("--followers", followers, 0, 4096);
    require("--away-seconds", awaySeconds, 0, measure - 1);
    require("--flood", flood, 0, 1_000);
    require("--reads", reads, 0, 1e7);
    require("--unwatched-read-share", unwatchedReadShare, 0, 1);
    require("--late-watches", lateWatches, 0, 1e6);
    require("--checked", checked, 2_500, 1e7);
    require("--copies", copies, 1, 9);
  }

  /** Returns the seconds from the end of loading to the last write. */
  public int seconds() {
    return measuredUntil() + thenFaults;
  }

  /** Returns the seconds from the end of loading to the end of the measured time. */
  public int measuredUntil() {
    return settle + measure;
  }

  /** Tells whether faults may come at any time of the run. */
  public boolean expectsFaults() {
    return faults || thenFaults > 0;
  }
}
