# What the fixes of 0.5.0 cost

**Expiries show about 20 ms later.** With a store, that raised freshness p99 from 57 to 81 ms, by the medians of three
runs. No cost showed in CPU time or acknowledgements, nor without a store.

## Method

- **Before:** `e066ae99`. **After:** `6f34d3cd` ("build: call this release 0.5.0"), 62 commits later. Nothing later was
  measured, such as the fix to mending in `39aec9fd`.
- **Hardware:** a virtual machine with 32 cores of an AMD EPYC and 128 GiB. It ran only the cluster and the load
  generator, but its host was shared.
- The commits took turns, the earlier first, three times with no warm-up. Each turn ran both benches, each on a fresh
  cluster, and took 125 to 131 s. The seed is new.

```sh
bin/nearwatch --version    # builds; once for each commit
bin/nearwatch bench --seed 90417 --settle 15 --measure 20
bin/nearwatch bench --seed 90417 --shape market --scale 0.004 --rate-scale 0.1 \
  --load-rate 50000 --stock-rate 40000 --settle 15 --measure 20 --surge-at 20
```

Both have uneven traffic: weighted cities and words, and a hotspot with 30% of the posts.

In all twelve runs the gate passed, no check was broken, nothing was refused, and the load generator gave no warning of
its limit. Waits below are in milliseconds. CPU seconds are those of all roles, over the 20 s measured.

## Without a store

1 million subscriptions, 20,000 posts a second, eight matchers and no surge.

| Commit | Run | Gate | Freshness p50 | p99 | max | Ack p99 | CPU seconds | Moves |
|---|---|---|---|---|---|---|---|---|
| Before | 1 | passed | 28 | 66 | 104 | 45 | 96.6 | 5 |
| Before | 2 | passed | 27 | 45 | 61 | 31 | 83.2 | 0 |
| Before | 3 | passed | 26 | 43 | 57 | 30 | 79.9 | 0 |
| After | 1 | passed | 26 | 45 | 61 | 31 | 82.6 | 0 |
| After | 2 | passed | 26 | 47 | 72 | 31 | 81.4 | 0 |
| After | 3 | passed | 28 | 48 | 75 | 32 | 90.7 | 0 |
| **Before** | median | | 27 | 45 | 61 | 31 | 83.2 | |
| **After** | median | | 26 | 47 | 72 | 31 | 82.6 | |

## With a store

`market` with 160,000 subscriptions, a stock of 400,000 posts, 6,000 posts a second and a surge of 30,000, on eight
matchers and three store nodes. There were 673 to 677 fills a second.

| Commit | Run | Gate | Freshness p50 | p99 | max | Ack p99 | CPU seconds | Moves |
|---|---|---|---|---|---|---|---|---|
| Before | 1 | passed | 24 | 56 | 106 | 30 | 98.0 | 0 |
| Before | 2 | passed | 25 | 57 | 94 | 30 | 100.6 | 0 |
| Before | 3 | passed | 25 | 58 | 103 | 32 | 106.1 | 0 |
| After | 1 | passed | 24 | 85 | 140 | 30 | 95.2 | 0 |
| After | 2 | passed | 25 | 81 | 119 | 31 | 102.7 | 0 |
| After | 3 | passed | 25 | 78 | 115 | 30 | 101.4 | 12 |
| **Before** | median | | 25 | 57 | 103 | 30 | 100.6 | |
| **After** | median | | 25 | 81 | 119 | 30 | 101.4 | |

Freshness by kind of change, as p50 / p99 / max:

| Commit | Run | Post | Edit | Withdrawal | Expiry |
|---|---|---|---|---|---|
| Before | 1 | 23 / 45 / 66 | 24 / 45 / 70 | 22 / 39 / 60 | 43 / 79 / 106 |
| Before | 2 | 24 / 46 / 93 | 25 / 57 / 87 | 23 / 39 / 71 | 41 / 81 / 94 |
| Before | 3 | 25 / 46 / 69 | 26 / 47 / 64 | 24 / 42 / 57 | 46 / 89 / 103 |
| After | 1 | 23 / 46 / 77 | 25 / 47 / 77 | 23 / 40 / 62 | 68 / 110 / 140 |
| After | 2 | 24 / 48 / 88 | 25 / 47 / 69 | 24 / 41 / 70 | 60 / 107 / 119 |
| After | 3 | 24 / 46 / 78 | 25 / 51 / 88 | 23 / 41 / 68 | 60 / 102 / 115 |

## What this shows

- Expiries were slower in every run after than in any before. By the medians, their p50 went from 43 to 60 ms and their
  p99 from 81 to 107 ms. They are 5% of the samples and the slowest kind, so they set the overall p99.
- For posts, edits and withdrawals, for acknowledgements and CPU time, and for freshness without a store, each median
  after lies within the range before.

## What it does not show

- **Why expiries are later.** Since `9a5b56a2`, expiry goes by the median of the hosts' clocks, which makes that commit a
  suspect. No commit between the two was measured.
- **Small costs.** Three runs of 20 s on young JVMs are few and short. One commit's CPU time ranged from 79.9 to 96.6 s,
  so a cost of several percent could hide. The host was busier during the third turn after: the virtual cores waited 85 s
  for it in all, against 4 to 11 s in the other turns.
- **Peak load, full size or faults.** The store had a tenth of `market`'s rates, and a 25th of its size for one machine.
  The runs are shorter than the 60 s for which the hotspot stays in a city. Recovery, mending and fenced writes were not tried.
- **The cluster's change alone.** Each commit ran its own bench. The later one sends `Nearwatch-Seen` with each batch, and
  its gate also fails a wait of over 2 s. No run of either came near that.
