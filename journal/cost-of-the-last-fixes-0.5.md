# What the last fixes of 0.5.0 cost

**With a store, expiries were later, and freshness p99 rose from 55 to 77 ms**, by the medians of three runs. The store
nodes took about 19% more CPU time, and all roles together 4% more. One write got a 429. Without a store, no clear cost
showed. These figures include the earlier fixes.

## Method

- **Before:** `e066ae99`. **After:** `43a3c50c` ("matcher, store: let no slow clock pass an overdue post"), 214 commits
  later. The method and the earlier commit are those of [the last measurement](cost-of-fill-and-restart-fixes-0.5.md),
  which covered the first 179 of them.
- **Hardware:** a virtual machine with 32 cores of an AMD EPYC and 128 GiB, with Temurin 25. It ran only the cluster and
  the load generator, but its host was shared.
- The commits took turns, the earlier first, three times with no warm-up. Each turn ran both benches, each on a fresh
  cluster. The seed is new.

```sh
bin/nearwatch --version    # builds; once for each commit
timeout -k 10 200 bin/nearwatch bench --seed 70391 --settle 15 --measure 20
timeout -k 10 200 bin/nearwatch bench --seed 70391 --shape market --scale 0.004 --rate-scale 0.1 \
  --load-rate 50000 --stock-rate 40000 --settle 15 --measure 20 --surge-at 20
```

All twelve runs passed the gate and exited with 0 in 56 to 67 s, with no warning of the load generator's limit. Waits
below are in milliseconds. CPU seconds are over the 20 s measured.

## Without a store

1 million subscriptions, 20,000 posts a second and no surge.

| Commit | Run | Freshness p50 | p99 | max | Ack p99 | CPU seconds | Moves | Refusals |
|---|---|---|---|---|---|---|---|---|
| Before | 1 | 27 | 59 | 117 | 39 | 91.0 | 4 | none |
| Before | 2 | 27 | 46 | 59 | 32 | 88.6 | 0 | none |
| Before | 3 | 26 | 43 | 62 | 30 | 77.8 | 0 | none |
| After | 1 | 27 | 46 | 72 | 32 | 83.6 | 0 | none |
| After | 2 | 27 | 45 | 63 | 31 | 84.7 | 0 | none |
| After | 3 | 27 | 46 | 65 | 31 | 85.1 | 0 | none |
| **Before** | median | 27 | 46 | 62 | 32 | 88.6 | | |
| **After** | median | 27 | 46 | 65 | 31 | 84.7 | | |

## With a store

`market` with 160,000 subscriptions, a stock of 400,000 posts, 6,000 posts a second and a surge of 30,000. There were 657
to 663 fills a second, and no moves.

| Commit | Run | Freshness p50 | p99 | max | Ack p99 | CPU seconds | Of those, store | Refusals |
|---|---|---|---|---|---|---|---|---|
| Before | 1 | 30 | 81 | 185 | 52 | 121.4 | 19.5 | none |
| Before | 2 | 25 | 55 | 97 | 30 | 100.8 | 16.0 | none |
| Before | 3 | 24 | 53 | 101 | 30 | 96.0 | 15.5 | none |
| After | 1 | 26 | 77 | 124 | 32 | 104.6 | 19.1 | one write, 429 |
| After | 2 | 26 | 82 | 129 | 33 | 110.8 | 20.2 | none |
| After | 3 | 26 | 73 | 123 | 31 | 103.3 | 19.1 | none |
| **Before** | median | 25 | 55 | 101 | 30 | 100.8 | 16.0 | |
| **After** | median | 26 | 77 | 124 | 32 | 104.6 | 19.1 | |

Freshness by kind of change, as p50 / p99 / max:

| Commit | Run | Post | Edit | Withdrawal | Expiry |
|---|---|---|---|---|---|
| Before | 1 | 29 / 77 / 148 | 31 / 88 / 139 | 29 / 85 / 137 | 47 / 108 / 185 |
| Before | 2 | 24 / 45 / 87 | 26 / 49 / 72 | 24 / 44 / 61 | 44 / 87 / 97 |
| Before | 3 | 24 / 44 / 93 | 25 / 48 / 93 | 24 / 45 / 68 | 43 / 88 / 101 |
| After | 1 | 26 / 48 / 85 | 26 / 50 / 76 | 25 / 50 / 56 | 57 / 112 / 124 |
| After | 2 | 26 / 50 / 87 | 27 / 49 / 78 | 26 / 50 / 76 | 55 / 116 / 129 |
| After | 3 | 25 / 46 / 86 | 26 / 49 / 76 | 24 / 44 / 69 | 59 / 105 / 123 |

## What this shows

- By the medians, expiries' p50 went from 44 to 57 ms and their p99 from 88 to 112 ms. Their p50 was higher in every run
  after than in any before. The other kinds' p99 rose by 5 ms at most.
- Late expiries and a single 429 also came [at `eb381ae2`](cost-of-later-fixes-0.5.md), though not in the last measurement.
- The store nodes took 3.1 s more by the medians, against 2.7 and 3.3 s in those two measurements.
- With a store, the CPU time of all roles changed by -14%, +10% and +8% in the three pairs of turns. The medians after of
  CPU time and freshness p99 lie within the ranges before only because of the first turn, when the host was busiest.
- Without a store, every median after lies within the range before.

## What it does not show

- **What the last 35 commits cost by themselves, or why expiries are later.** No commit between the two was run, and the
  last measurement had another seed and another virtual machine.
- **Why a write was refused.** With these options the gate excuses a 429 only in loading. Its time and cause were not kept.
- **Small costs, or the exact size of these.** Three runs of 20 s on young JVMs are few and short. The virtual cores waited
  92, 18 and 2 s in all for the host in the turns before, and 10, 1 and 9 s in those after, which may hide some cost.
- **What the fixes gain, or cost when they act.** No node was restarted, no clock set wrong and no file damaged.
- **Peak load, full size, faults or rare hangs.** The store had a tenth of `market`'s rates, and a 25th of its size for
  one machine.
- **The cluster's change alone.** Each commit ran its own bench. The later one sends `Nearwatch-Seen` with each batch and
  sends subscribes on connections of their own, which may change the waits that it sees.
