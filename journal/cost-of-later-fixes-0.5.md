# What the later fixes of 0.5.0 cost

**With a store, CPU time rose by about 12%**, from 96.3 to 107.5 s by the medians of three runs. Expiries were later in
two runs of three, which raised freshness p99 from 60 to 87 ms. One write got a 429 in loading. Without a store, no
clear cost showed.

## Method

- **Before:** `e066ae99`. **After:** `eb381ae2` ("matcher: read the clock for the report of arrears"), 136 commits later.
  Its parent, `06ccbb17`, was tried first and does not compile. The method and the earlier commit are those of
  [the first measurement](cost-of-fixes-0.5.md), so these figures include the cost of its fixes.
- **Hardware:** a virtual machine with 32 cores of an AMD EPYC and 128 GiB. It ran only the cluster and the load
  generator, but its host was shared.
- The commits took turns, the earlier first, three times with no warm-up. Each turn ran both benches, each on a fresh
  cluster, and took 125 to 130 s. The seed is new.

```sh
bin/nearwatch --version    # builds; once for each commit
timeout -k 10 200 bin/nearwatch bench --seed 61873 --settle 15 --measure 20
timeout -k 10 200 bin/nearwatch bench --seed 61873 --shape market --scale 0.004 --rate-scale 0.1 \
  --load-rate 50000 --stock-rate 40000 --settle 15 --measure 20 --surge-at 20
```

In all twelve runs the gate passed, no check was broken, and the load generator gave no warning of its limit. None hung:
each ended in 57 to 69 s. Waits below are in milliseconds. CPU seconds are those of all roles, over the 20 s measured.

## Without a store

1 million subscriptions, 20,000 posts a second, eight matchers and no surge.

| Commit | Run | Gate | Freshness p50 | p99 | max | Ack p99 | CPU seconds | Moves | Refusals |
|---|---|---|---|---|---|---|---|---|---|
| Before | 1 | passed | 26 | 52 | 115 | 38 | 85.6 | 0 | none |
| Before | 2 | passed | 26 | 45 | 75 | 31 | 80.5 | 0 | none |
| Before | 3 | passed | 26 | 45 | 69 | 29 | 81.0 | 0 | none |
| After | 1 | passed | 27 | 47 | 75 | 32 | 89.0 | 4 | none |
| After | 2 | passed | 27 | 45 | 57 | 31 | 80.0 | 0 | none |
| After | 3 | passed | 28 | 47 | 85 | 31 | 84.6 | 0 | none |
| **Before** | median | | 26 | 45 | 75 | 31 | 81.0 | | |
| **After** | median | | 27 | 47 | 75 | 31 | 84.6 | | |

## With a store

`market` with 160,000 subscriptions, a stock of 400,000 posts, 6,000 posts a second and a surge of 30,000, on eight
matchers and three store nodes. There were 669 to 674 fills a second.

| Commit | Run | Gate | Freshness p50 | p99 | max | Ack p99 | CPU seconds | Moves | Refusals |
|---|---|---|---|---|---|---|---|---|---|
| Before | 1 | passed | 25 | 61 | 106 | 31 | 101.9 | 0 | none |
| Before | 2 | passed | 24 | 58 | 93 | 30 | 96.3 | 0 | none |
| Before | 3 | passed | 24 | 60 | 95 | 30 | 95.2 | 0 | none |
| After | 1 | passed | 26 | 54 | 86 | 32 | 107.5 | 0 | one write, 429 |
| After | 2 | passed | 27 | 87 | 134 | 33 | 113.3 | 0 | none |
| After | 3 | passed | 26 | 87 | 123 | 31 | 103.1 | 0 | none |
| **Before** | median | | 24 | 60 | 95 | 30 | 96.3 | | |
| **After** | median | | 26 | 87 | 123 | 32 | 107.5 | | |

Freshness by kind of change, as p50 / p99 / max:

| Commit | Run | Post | Edit | Withdrawal | Expiry |
|---|---|---|---|---|---|
| Before | 1 | 24 / 48 / 75 | 25 / 47 / 61 | 24 / 41 / 58 | 46 / 88 / 106 |
| Before | 2 | 23 / 46 / 61 | 26 / 46 / 58 | 23 / 42 / 58 | 44 / 79 / 93 |
| Before | 3 | 23 / 45 / 93 | 26 / 53 / 64 | 23 / 41 / 66 | 44 / 86 / 95 |
| After | 1 | 25 / 48 / 79 | 26 / 48 / 69 | 24 / 41 / 60 | 39 / 72 / 86 |
| After | 2 | 26 / 50 / 79 | 28 / 48 / 66 | 25 / 45 / 60 | 63 / 118 / 134 |
| After | 3 | 25 / 47 / 72 | 27 / 49 / 65 | 24 / 40 / 54 | 58 / 109 / 123 |

CPU seconds by role:

| Commit | Run | Gateway | Log | Matcher | Planner | Router | Store |
|---|---|---|---|---|---|---|---|
| Before | 1 | 27.7 | 15.7 | 38.2 | 1.1 | 3.6 | 15.6 |
| Before | 2 | 26.4 | 14.8 | 35.8 | 1.1 | 3.3 | 14.8 |
| Before | 3 | 25.7 | 14.3 | 36.3 | 1.0 | 3.3 | 14.5 |
| After | 1 | 29.1 | 16.3 | 39.3 | 1.3 | 3.4 | 18.1 |
| After | 2 | 30.1 | 16.5 | 43.2 | 1.2 | 3.7 | 18.6 |
| After | 3 | 27.4 | 15.1 | 38.5 | 1.1 | 3.5 | 17.4 |

## What this shows

- With a store, every run after took more CPU time than any before. The first measurement showed no such cost. The rise
  is clearest in the store nodes, from 14.8 to 18.1 s by the medians. Gateways and matchers also took about 3 s more each.
- By the medians, expiries' p50 went from 44 to 58 ms and their p99 from 86 to 109 ms. But the first run after had the
  quickest expiries of all six, so the delay is not constant.
- By the medians, freshness p50 rose by 2 ms with a store and by 1 ms without. In each bench it was higher in every run
  after than in any before. With a store, ack p99 rose by 2 ms.
- Without a store, the other medians after lie within the range before.

## What it does not show

- **Which fix costs what.** No commit between the two was run. The first measurement had another seed and another
  virtual machine, so it only suggests that the CPU cost came after `6f34d3cd`. Why expiries vary by run is not known.
- **Why a write was refused.** The gate passed, and with these options it excuses a 429 only in loading. Its exact time
  and cause were not kept.
- **Small costs, or the exact size of these.** Three runs of 20 s on young JVMs are few and short. One commit's CPU time
  ranged from 80.0 to 89.0 s without a store, so a cost of several percent could hide there. With one, the rise was 5%,
  18% and 8% in the three pairs of turns. The host was busier during the first turn after: the virtual cores waited 19 s
  for it in all, against 2 to 4 s in the other turns.
- **Peak load, full size, faults or rare hangs.** The store had a tenth of `market`'s rates, and a 25th of its size for
  one machine. Floods, slow links, readers of all changes, recovery and mending were not tried.
- **The cluster's change alone.** Each commit ran its own bench. The later one sends `Nearwatch-Seen` with each batch and,
  since `96a07bb2`, sends subscribes on connections of their own, which may change the waits that it sees.
