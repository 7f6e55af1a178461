# Every alert, with a real Prometheus

`promtool test rules` feeds the alerts made-up series, and three alerts had passed it while they were wrong. So a model ran Debian's Prometheus against a cluster of eight processes, caused each fault,
and waited for the alert to fire and then to clear. The rules were the shipped ones with every `for` cut to 4 s and the windows to 16 to 30 s. It is not part of CI, where it would add five minutes.

| alert | cause | fired, and cleared after the cure |
|---|---|---|
| `Unreachable` | the gateway killed | yes |
| `LogNodeMissing`, `NodeDown` | one log node killed | yes |
| `NoLogLeader` | two, and then all three | yes |
| `GroupsWithoutCopy`, `ResultsLate` | both matchers killed; for the second also the router | yes |
| `FeedNotTrimmed` | both matchers killed under long posts, with the sizes cut to 4 MiB and 1 MiB | yes |
| `NotPlanning` | the planner paused, and killed | yes |
| `DiskFailing`, `Refusing`, `Unhealthy` | two log nodes below their reserve | yes |
| `RoomLow` | 40,000 subscriptions on matchers of 96 MB | yes |
| `DiskLow`, `HeapHigh`, `MatcherBusy` | none; a copy of each rule had a threshold that the nodes passed | fired, and named the nodes |

No alert with its real threshold fired on the calm cluster.

With all three log nodes down `LogNodeMissing` is silent, and `NodeDown` names every node, since the gateway then knows nothing. `NoLogLeader` pages, so that was left.

**The last three** came in a later trial, with keys and the manual's scrape settings.

| alert | cause | fired, and cleared after the cure |
|---|---|---|
| `NodeLagging` | a matcher stopped for 98% of the time, under 2,000 posts a second | yes. A first script let it run for 0.3 s in every 2.4, which was enough to catch up |
| `CertificateEnding` | an API certificate of ten days | yes |
| `FeedForked` | a log node made to forget its retry keys | for one fork of three: [a bug](bug-fork-alert-misses.md) |
