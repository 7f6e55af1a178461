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

No alert with its real threshold fired on the calm cluster, and no bug was found.

With all three log nodes down `LogNodeMissing` is silent, and `NodeDown` names every node, since the gateway then knows nothing. `NoLogLeader` pages, so that was left.

**Not shown.** `NodeLagging`: a matcher that was stopped for 95% of the time reported a lag of 21 s, but the script looked for this alert only together with `MatcherBusy`, which did not come, since the matcher
reported a load of 0.05. Why it reported so little was not followed up. `FeedForked` needs a planted fork; its figure is exported as 0. `CertificateEnding` has only its rule test.
