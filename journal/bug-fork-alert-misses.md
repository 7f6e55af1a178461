# The alert for a forked feed misses a fork soon after a start

**Found** by a model that ran a real Prometheus, scraping every 15 s, against a cluster in which it made one log node forget its retry keys three times.

**How it showed.** `NearwatchFeedForked` fired for the first fork only. The second came seconds after a restart, so every scrape saw a count of 1. The third came after the node had been down for longer than
the rule's window, so the series began at 1. A start is just when a damaged state shows.

**Cause.** The rule took `increase()` of a counter that begins again with each process. It needs a sample of 0 between the start and the fork.

**Considered.** `feed_forks_total > 0` never clears until the node restarts. Adding "or it has no sample an hour ago" covers the third fork, but not the second.

**Fix.** A log node exports when it last forked, `feed_last_fork_seconds`, and the alert fires for an hour from then, also if the node restarts meanwhile. With the window cut to 40 s, all three forks fired, and cleared.

**Tests.** `deploy/alerts-test.yml` has both cases, and failed with the old rule. `ForkTest` checks the figure.

**Cost.** One more figure. The rule compares the node's clock with that of Prometheus, as the rule for certificates does.
