# 0.6.0 on one machine

All runs were on a fresh virtual machine of 32 cores that ran nothing else, two builds in turn, driven by the newer one's bench. `docs/performance.md` has the
commands and the current figures. This entry has the runs that it leaves out, and what they showed. *Steal* is the processor seconds that the host withheld during a whole run.

## Alerts

The plan was to compare 8a3a5315 with 4d1fd0d1. All four runs of 8a3a5315 ended with a 400, since it has no `resubscribe` and the workload now edits in place.
So 4d1fd0d1 stands alone, with one run for each kind of traffic. It was the first full-size run of the rule that counts narrow searches against `alert_output_limit`: nothing was refused.
Steal was 246, 26, 47 and 33 s, in the order of the manual's table. A reader that was away for five minutes was not tried, only one minute.

## The market sits at a knee

Seed 67. Waits are the headline's, in ms.

| Commit | Gate | p99 | max | First results' p99 | CPU seconds: all (gateway, log, matcher, router, store) | Matchers busy | Steal |
|---|---|--:|--:|--:|--:|--:|--:|
| 4d1fd0d1 | passed, with the generator late | 604 | 1,386 | 779 | 549 (142, 48, 221, 19, 118) | 56% | 146 |
| 23ae85a7 | passed | 201 | 548 | 290 | 517 (144, 44, 205, 19, 104) | 51% | 9 |
| 4d1fd0d1 | failed `fresh` | 2,476 | 3,542 | 2,794 | 532 (139, 48, 214, 19, 111) | 54% | 2 |
| 23ae85a7 | failed `fresh` | 2,148 | 3,474 | 2,700 | 528 (138, 47, 213, 19, 109) | 53% | 3 |
| 23ae85a7 | passed | 669 | 1,607 | 1,076 | 544 (146, 47, 218, 19, 112) | 55% | 6 |

One build and one seed gave 0.2 to 2.1 s with CPU times within 5% of each other. Steal does not explain it: the failed runs had the least. So three runs cannot rank these two builds.

Seed 73 then set 207f7c56, which has two lanes for each matcher, beside 0.5.0; the manual has the table. One run of three passed, against two of three for 23ae85a7 with the other seed.
So the second lane shows no gain here, and the runs are too few to show a loss. The gateways took 139, 142 and 143 CPU seconds, the matchers 201, 215 and 222, and the store 95, 113 and 114.
In the one run of 0.5.0 that the host did not starve, they took 128, 290 and 140. Its first run also broke `expires` 9 times, while results were 10 s late; that was not looked into.
The aims of 150 ms and half the CPU are missed.

## No store

0.5.0 had two runs, for want of time. The waits are the same within their spread, and CPU time is an eighth less: matchers took 119, 111 and 108 s against 152 and 137,
while routers rose to 26, 25 and 23 from 19 and 18. Steal was at most 7 s. The aims of 85 ms and 0.8 of the CPU are missed.

## Faults

Seeds 61 to 63, with three clusters side by side: light, heavy, and light with single nodes. Steal was at most 13 s.

- One heavy run of 85666ba6 was lost because `bin/time-faults` read a status that was half written. It now skips such a line.
- `wipe:matcher-[12]` gave streams' waits of 11.1, 0.12 and 0.10 s, and in 0.5.0 of 92 and 0.16 s. The 92 ran on into the kill of all nodes, 25 s after the return. The short ones probably struck
  no group's two holders, which the script does not check. On 23ae85a7, `[23]` gave 3.6 and 2.9 s, and `[13]` gave 7.7 and 9.9.
- After `kill:all`, 85666ba6 was fresh in 32, 33 and 36 s, and 23ae85a7, which replays less, in 33 and 34. With `-Dnearwatch.machineCores=2` it was 33 and 33 (the runs with 2.9 and 9.9 above). The nodes used
  251 to 280 processor seconds in that minute, of which compilers had 110 to 126.

## The figures that these replace

### One machine

Each load ran three times on an idle 32-core AMD EPYC, with the generator beside the nodes. Every gate passed. The tables give medians and ranges; the [journal](speed-against-0.3.0.md) has every run.

```sh
## surge: 1 million subscriptions; 25,000 are watched, as are every tenth newcomer and the whole surge
bin/nearwatch bench --post-rate 60000 --surge 300000 --surge-at 45 --settle 20 --measure 50
## light
bin/nearwatch bench --subscriptions 100000 --post-rate 2000 --load-post-rate 2000 --churn 80 --reads 60 --surge 0 --settle 20 --measure 20
```

These have no store, and ran with `--seed 79`. Commit 1c57325f took turns with 0.3.0. The host was busy in the first pair and in 0.3.0's second run; the quiet last pair gave a p99 of 149 and 99 in the surge.

| | surge, 0.3.0 | surge, 1c57325f | light, 0.3.0 | light, 1c57325f |
|---|--:|--:|--:|--:|
| freshness, p50 | 74 (59 to 101) | 55 (48 to 66) | 26 (26 to 28) | 10 (10 to 12) |
| freshness, p99 | 198 (149 to 418) | **113** (99 to 179) | 41 (39 to 42) | **18** (17 to 20) |
| freshness, max | 492 (405 to 682) | 313 (216 to 408) | 50 (47 to 60) | 30 (27 to 31) |
| CPU seconds of all nodes | 329 (283 to 345) | 348 (283 to 359) | 49 (41 to 51) | 54 (51 to 66) |

With a store, these ran once each on the same kind of machine, with `--seed 11` and the code of commit c7758e0c:

```sh
bin/nearwatch bench --shape catalogue --routers 3 --settle 12 --measure 15
bin/nearwatch bench --shape market --stock-rate 95000 --settle 12 --measure 8 --surge 0 --dealer-posts 200000 --dealer-leaves-at 15
```

| | the gate | freshness |
|---|---|---|
| `catalogue`, with 2 million subscriptions and 2.5 million listings | passed | p99 166, max 263 |
| `market` with 200,000 withdrawals at once | **failed**, for refusals | they showed within 3,552, and others' p99 was 3,829. The run was already 1 s behind, for no known reason |

#### With a store

```sh
bin/nearwatch bench --shape market --stock-rate 85000 --settle 10 --measure 30 --surge-at 22 --seed 47
```

The two builds took turns on the same kind of machine, whose host stalled the first run of 0.5.0. **All runs failed the gate**, since the surge fills the machine and results come late.
Late watches are slower than in 0.5.0, where no result sleeps.

| three runs each | 0.5.0 | cf369723 |
|---|--:|--:|
| The headline's p99 | 30,654; 27,084; 27,793 | 6,965; 1,248; 2,734 |
| Freshness, p99 | 5,907; 5,955; 2,840 | 3,070; 844; 1,948 |
| A read of the unwatched, p99 | 2,915; 2,227; 795 | 2,359; 969; 2,124 |
| A late watch's first result, p99 | 1,117; 1,120; 740 | 2,697; 1,689; 2,407 |
| Refusals | 1,188; 788; 857 | 92; 0; 0 |
| CPU seconds in 30 s | 612; 631; 648 | 568; 548; 560 |

#### Alerts

These are single runs of [`bin/nearwatch bench alerts`](../docs/benchmarking.md#alerts) `--seed 7` on an idle machine of 32 cores, with 4 million searches and no edits of them in place. Each had 10 to 60 s to settle, and was measured
for 30 or 40 s. The first had a profiler on.

| Traffic | Alerts a second | Alerts' p50 / p99 / max | Results' p99 | Cores | |
|---|--:|--:|--:|--:|---|
| 25,000 puts a second | 521,000 | 49 / 370 / 784 | 145 | 8.0 | |
| 500, with 1,000 alerts each | 492,000 | 76 / 332 / 372 | 112 | 8.5 | |
| 25,000, and a reader in four parts that was away for a minute | 464,000 | 74 / 414 / 871 | 134 | 17.2 | It caught up at 2.6 times the live rate |
| 25,000, and a post that alerts a million | | 121 / 1,307 / 1,376 | 129 | 7.4 | All of the million came within 1,379 |

No checked alert was missed, false or repeated. But **all runs but the third failed the gate**, since that build of 0.6.0 refused some ordinary searches for `alert_output_limit`. Today's [judges them otherwise](../docs/reference/alerts.md#broad-searches). It also
finds and renders alerts faster, and works ahead of a reader, and has not been timed at this size.
