package org.nearwatch.workload;

import static org.nearwatch.workload.WorkloadOptions.require;

import picocli.CommandLine.Option;

/** The knobs of an {@link AlertLoad}, as a picocli mixin. The defaults are for 32 cores. */
public final class AlertOptions {
  @Option(names = "--seed", description = "Fixes the map and every item (${DEFAULT-VALUE}).")
  public long seed = 1;

  @Option(names = "--searches", description = "Searches that alert (${DEFAULT-VALUE}).")
  public int searches = 4_000_000;

  @Option(
      names = "--put-rate",
      description = "Puts a second, of which a third are edits (${DEFAULT-VALUE}).")
  public int putRate = 25_000;

  @Option(
      names = "--alerts-per-put",
      description = "The searches' radii are chosen to give about so many (${DEFAULT-VALUE}).")
  public double alertsPerPut = 20;

  @Option(names = "--changes", description = "Changes of searches a second (${DEFAULT-VALUE}).")
  public int changes = 2_000;

  @Option(
      names = "--in-place-share",
      description =
          "Share of those that edit a search; the rest subscribe and unsubscribe"
              + " (${DEFAULT-VALUE}).")
  public double inPlaceShare = 0.5;

  @Option(
      names = "--area-share",
      description = "Share of searches with an area of 4 to 100 points (${DEFAULT-VALUE}).")
  public double areaShare = 0.2;

  @Option(
      names = "--stock",
      description = "Live posts; as many leave as arrive (${DEFAULT-VALUE}).")
  public int stock = 2_000_000;

  @Option(
      names = "--herd",
      description = "Further searches, all of which one post alerts every 10 s (${DEFAULT-VALUE}).")
  public int herd;

  void validate() {
    require("--searches", searches, 1, 1e8);
    require("--put-rate", putRate, 1, 1e6);
    require("--alerts-per-put", alertsPerPut, 0.01, 1e5);
    require("--changes", changes, 0, 1e6);
    require("--in-place-share", inPlaceShare, 0, 1);
    require("--area-share", areaShare, 0, 1);
    require("--stock", stock, 1, 1e8);
    require("--herd", herd, 0, 1e7);
  }
}
