package org.nearwatch.workload;

import static org.nearwatch.workload.WorkloadOptions.require;

import picocli.CommandLine.Option;

/** How posts leave and how subscriptions filter them, as a picocli mixin. By default none do. */
public final class MarketOptions {
  @Option(
      names = "--stock",
      description =
          "Live posts, which are loaded first; as many leave as arrive. With 0, none is edited or"
              + " leaves (${DEFAULT-VALUE}).")
  public long stock = 0;

  @Option(
      names = "--stock-rate",
      description =
          "Posts of the stock offered a second. Its expiries are timed by this, so if the cluster"
              + " takes it more slowly, some expire before the run (${DEFAULT-VALUE}).")
  public int stockRate = 100_000;

  @Option(
      names = "--edit-share",
      description = "Share of --post-rate that reprices a live post (a sixth).")
  public double editShare = 1 / 6.0;

  @Option(
      names = "--equal-edit-share",
      description = "Share of edits that change nothing (${DEFAULT-VALUE}).")
  public double equalEditShare = 0;

  @Option(
      names = "--withdrawn-share",
      description = "Share of posts that are withdrawn; the rest expire (${DEFAULT-VALUE}).")
  public double withdrawnShare = 0.5;

  @Option(
      names = "--withdrawn-within",
      description = "They go within this share of the time to their expiry (${DEFAULT-VALUE}).")
  public double withdrawnWithin = 0.25;

  @Option(
      names = "--where-share",
      description = "Share of subscriptions with where (${DEFAULT-VALUE}).")
  public double whereShare = 0;

  @Option(
      names = "--rare-where-share",
      description =
          "Share of subscriptions whose where passes one post in 2,000 (${DEFAULT-VALUE}).")
  public double rareWhereShare = 0;

  @Option(
      names = "--within-share",
      description = "Share of subscriptions with within_m (${DEFAULT-VALUE}).")
  public double withinShare = 0;

  @Option(
      names = "--existing-share",
      description = "Share of subscriptions with existing (${DEFAULT-VALUE}).")
  public double existingShare = 0;

  @Option(
      names = "--dealer-posts",
      description = "Posts in the largest city that all leave at once (${DEFAULT-VALUE}).")
  public int dealerPosts = 0;

  @Option(
      names = "--dealer-leaves-at",
      description =
          "Seconds after loading at which they leave. They arrive in the first half of that time"
              + " (${DEFAULT-VALUE}).")
  public double dealerLeavesAt = 30;

  @Option(names = "--dealer-expires", description = "They expire, instead of being withdrawn.")
  public boolean dealerExpires = false;

  @Option(
      names = "--crowd-posts",
      description =
          "Posts that come among the surge's first crowd once it has arrived, and are withdrawn at"
              + " once, again and again (${DEFAULT-VALUE}).")
  public int crowdPosts = 0;

  @Option(
      names = "--crowd-loses-every",
      description = "Seconds between those withdrawals (${DEFAULT-VALUE}).")
  public double crowdLosesEvery = 5;

  void validate() {
    require("--stock", (double) stock, 0, 1e10);
    require("--stock-rate", stockRate, 1, 1e9);
    require("--edit-share", editShare, 0, 0.9);
    require("--equal-edit-share", equalEditShare, 0, 1);
    require("--withdrawn-share", withdrawnShare, 0, 1);
    require("--withdrawn-within", withdrawnWithin, 0.01, 1);
    require("--where-share", whereShare, 0, 1);
    require("--rare-where-share", rareWhereShare, 0, whereShare);
    require("--within-share", withinShare, 0, 1);
    require("--existing-share", existingShare, 0, 1);
    require("--dealer-posts", dealerPosts, 0, 1e7);
    require("--dealer-leaves-at", dealerLeavesAt, 0.1, 1e5);
    require("--crowd-posts", crowdPosts, 0, 1e7);
    require("--crowd-loses-every", crowdLosesEvery, 0.1, 1e5);
    if (stock == 0 && dealerPosts + crowdPosts > 0) {
      throw new IllegalArgumentException(
          "--dealer-posts and --crowd-posts need a --stock, as --shape market has");
    }
  }
}
