# What the fill and restart fixes of 0.5.0 cost

**The store nodes took about 17% more CPU time**, from 15.9 to 18.6 s by the medians of three runs. All roles together
took 5% more, which is within the range before. These figures include the earlier fixes, which already showed such a rise
in the store nodes. No clear cost showed in freshness p99, or without a store. Nothing was refused.

## Method

- **Before:** `e066ae99`. **After:** `8ca886ad` ("tests, docs: show what holding overdue matches costs, and narrow an
  excuse"), 179 commits later. The method and the earlier commit are those of
  [the last measurement](cost-of-later-fixes-0.5.md), which covered the first 136 of them, up to `eb381ae2`.
- **Hardware:** a virtual machine with 32 cores of an AMD EPYC and 128 GiB, with Temurin 25. It ran only the cluster and
  the load generator, but its host was shared.
- The commits took turns, the earlier first, three times with no warm-up. Each turn ran both benches, each on a fresh
  cluster, and took 125 to 133 s. The seed is new.

```sh
bin/nearwatch --version    # builds; once for each commit
timeout -k 10 200 bin/nearwatch bench --seed 73421 --settle 15 --measure 20
timeout -k 10 200 bin/nearwatch bench --seed 73421 --shape market --scale 0.004 --rate-scale 0.1 \
  --load-rate 50000 --stock-rate 40000 --settle 15 --measure 20 --surge-at 20
```

In all twelve runs the gate passed, no check was broken, and the load generator gave no warning of its limit. None hung:
each exited with 0 in 56 to 68 s. Waits below are in milliseconds. CPU seconds are those of all roles, over the 20 s measured.

## Without a store

1 million subscriptions, 20,000 posts a second, eight matchers and no surge.

| Commit | Run | Gate | Freshness p50 | p99 | max | Ack p99 | CPU seconds | Moves | Refusals |
|---|---|---|---|---|---|---|---|---|---|
| Before | 1 | passed | 30 | 64 | 103 | 48 | 99.1 | 0 | none |
| Before | 2 | passed | 26 | 45 | 64 | 31 | 82.2 | 0 | none |
| Before | 3 | passed | 26 | 45 | 55 | 29 | 79.7 | 0 | none |
| After | 1 | passed | 27 | 45 | 60 | 30 | 84.1 | 0 | none |
| After | 2 | passed | 26 | 45 | 57 | 30 | 81.0 | 0 | none |
| After | 3 | passed | 26 | 46 | 57 | 31 | 81.9 | 0 | none |
| **Before** | median | | 26 | 45 | 64 | 31 | 82.2 | | |
| **After** | median | | 26 | 45 | 57 | 30 | 81.9 | | |

## With a store

`market` with 160,000 subscriptions, a stock of 400,000 posts, 6,000 posts a second and a surge of 30,000, on eight
matchers and three store nodes. There were 657 to 660 fills a second.

| Commit | Run | Gate | Freshness p50 | p99 | max | Ack p99 | CPU seconds | Moves | Refusals |
|---|---|---|---|---|---|---|---|---|---|
| Before | 1 | passed | 26 | 60 | 100 | 33 | 112.2 | 0 | none |
| Before | 2 | passed | 25 | 57 | 99 | 30 | 99.2 | 0 | none |
| Before | 3 | passed | 25 | 59 | 110 | 32 | 101.9 | 0 | none |
| After | 1 | passed | 26 | 58 | 94 | 32 | 109.0 | 0 | none |
| After | 2 | passed | 26 | 67 | 107 | 31 | 106.4 | 0 | none |
| After | 3 | passed | 26 | 53 | 92 | 33 | 106.8 | 0 | none |
| **Before** | median | | 25 | 59 | 100 | 32 | 101.9 | | |
| **After** | median | | 26 | 58 | 94 | 32 | 106.8 | | |

Freshness by kind of change, as p50 / p99 / max:

| Commit | Run | Post | Edit | Withdrawal | Expiry |
|---|---|---|---|---|---|
| Before | 1 | 26 / 47 / 80 | 26 / 53 / 62 | 25 / 48 / 61 | 47 / 84 / 100 |
| Before | 2 | 24 / 45 / 71 | 25 / 48 / 61 | 24 / 44 / 55 | 44 / 84 / 99 |
| Before | 3 | 25 / 47 / 85 | 26 / 51 / 85 | 24 / 46 / 74 | 45 / 89 / 110 |
| After | 1 | 25 / 48 / 88 | 25 / 45 / 68 | 25 / 44 / 54 | 46 / 84 / 94 |
| After | 2 | 25 / 47 / 82 | 26 / 54 / 68 | 25 / 45 / 73 | 47 / 91 / 107 |
| After | 3 | 26 / 51 / 81 | 27 / 53 / 63 | 25 / 46 / 63 | 38 / 71 / 92 |

CPU seconds by role:

| Commit | Run | Gateway | Log | Matcher | Planner | Router | Store |
|---|---|---|---|---|---|---|---|
| Before | 1 | 30.5 | 17.4 | 41.3 | 1.2 | 3.8 | 18.0 |
| Before | 2 | 27.0 | 14.7 | 37.3 | 1.0 | 3.4 | 15.7 |
| Before | 3 | 28.7 | 15.4 | 37.4 | 1.1 | 3.5 | 15.9 |
| After | 1 | 28.6 | 15.8 | 40.7 | 1.1 | 3.5 | 19.2 |
| After | 2 | 28.6 | 15.4 | 39.1 | 1.2 | 3.5 | 18.6 |
| After | 3 | 28.9 | 15.1 | 39.8 | 1.1 | 3.4 | 18.6 |

## What this shows

- The store nodes took more CPU time in every run after than in any before: 2.7 s more by the medians, against 3.3 s in
  the last measurement.
- With a store, the CPU time of all roles changed by -3%, +7% and +5% in the three pairs of turns. The median after is
  within the range before only because of the first turn, when the host was busiest, so the rise may well be real.
- The late expiries of the last measurement did not come back: their p99 was 84 ms before and after, by the medians. Nor
  did its 429. But the second run after had the worst freshness p99 of all, 67 ms.
- With a store, freshness p50 rose by 1 ms by the medians. Without one, every median after lies within the range before.

## What it does not show

- **What the last 43 commits cost by themselves.** No commit between the two was run. The last measurement had another
  seed and another virtual machine, so its 12% against this 5% does not show a gain.
- **That the late expiries or the 429 are mended.** Neither came in every run then, so three runs could miss them.
- **Small costs, or the exact size of these.** Three runs of 20 s on young JVMs are few and short. The virtual cores
  waited 27 s in all for the host in the first turn before, and 14 s in the third after, against 2 to 4 s in the others.
  That first turn took the most CPU time in both benches, and widens the ranges before.
- **What the fixes gain, or cost when they act.** No node was restarted, and no run set out to swamp the store with fills.
- **Peak load, full size, faults or rare hangs.** The store had a tenth of `market`'s rates, and a 25th of its size for
  one machine. Floods, slow links, overcrowded machines, restores and mending were not tried.
- **The cluster's change alone.** Each commit ran its own bench. The later one sends `Nearwatch-Seen` with each batch and
  sends subscribes on connections of their own, which may change the waits that it sees.
