# One poster must not delay the others

## The problem

Two connections of 900-byte posts of popular words made everybody 12 s late, and it was the others who got 429 and 503. The [throttle](gateway-back-pressure.md) had three valves, a reserve, a flood detector and a window for
[long posts](bug-costly-posts-delay-all.md). None knew who wrote, or what a write cost, so each had to guess whether a lag was load or a fault, and waited for seconds to be sure. [The rule that replaced them](../docs/internals/fair-shares.md) is in the manual.

## What a write costs

| option | verdict |
|---|---|
| Count the bytes of its words | Only the first guess. Against that estimate, a real flood cost 1.96 at first and 0.26 after 20 s, as the circles shrank. A cold cluster's writes cost 30. Crafted hyphens would make the honest caller look the heavier |
| Name the caller in each record | Not built. It changes the feed's format, for something that only gateways need |
| Links from each gateway to each router, matcher and store | Not built. Prices would be 0.1 s old, and not 1 s, for thousands more links |
| **A sample of positions in each heartbeat**, as a profiler takes | Chosen. It is some 300 bytes a node. Only the gateway need know who wrote where |

## Who waits

A rate for each caller was not built. With prices a second old, writes that cost 16 times their price would queue 13 s before the first bill, and a step that long sends no bill. A window of unmatched work clocks itself, but a fixed one stops
everybody in a stall. So the window grows with the lag, by half of the time that the gateway's callers could have. A request waits before it is refused, since that slows a closed loop at no cost, where a 429 wastes the parsing.

These are from `FairShareTest`'s simulated matcher, beside a caller who needs 30% of it. The times are that caller's worst wait, in ms.

| flood | the budget alone, at its start | with trust that grows, at its start | later | the flood's part of the matcher |
|---|--:|--:|--:|--:|
| 2 connections, posts that cost their estimate | 221 | 116 | 108 | 70% |
| 2 connections, 4 times that | 1,391 | 383 | 115 | 69% |
| 64 connections | 2,197 | 273 | 117 | 70% |
| two gateways | 2,144 | 644 | 154 | 70% |
| 16 KB posts of 64 ms | 7,893, and refused | 895 | 170 | 70% |

The second column also has the first two of these corrections.

## Wrong guesses

- **A price over all that was sent.** A backlog that nobody had begun diluted it, so more got in, and a lag of 1.8 s kept itself up. Only writes that the bills have reached count now.
- **Other gateways' part, from their samples.** Twelve gateways get three samples each from a bill, and results were 11 s late. A gateway now goes by its own matched writes at its own prices, so that an error in those cancels.
- **Demand at the price of its time.** When a price doubled after a stall, so did the debt but not the budget, and a catch-up refused 170,000 posts.
- **No newcomer dearer than the estimate.** On a cold cluster each new connection came in at a quarter of the true price or less, and the lag reached 7.9 s. A newcomer now starts at the gateway's mean price. A later, larger cold load still reached 3.7 s.
- **One aim for all.** 120 ms would hold up a lone writer at each split and pause, to protect nobody. See the bulk load below.
- **Refusing whoever has waited 4 s.** A cold cluster on three crowded cores refused 38 small requests. Hence the overdraft, which only the simulation has tried.

## On real processes

All are single runs, on a machine with a load of 50 to 200 on its 32 cores. Times are the others' waits, in ms.

| | before | now |
|---|---|---|
| `market` with 200,000 subscriptions and 1,800 posts a second, `--flood 2`, four cores. The stock was 500,000 before and 200,000 now, on a build without the third and fourth corrections | p99 5,892, max 7,264, 404 reads refused; the flood stored 7,040 a second | 346, 596, none; 7,320 |
| `market --scale 0.01 --rate-scale 0.25 --flood 2`, just after its surge, 20 shared cores | not run | 446, 760, none; 4,812 |
| 128 popular words against 300,000 subscriptions, by token | max 12,400, and refusals, on 0.3.0 | max 300, none |
| 16 KB that follow 8,000 phrases | max 1,600 to 2,000 | max 500 |

Other floods, each on four connections for 12 s, one after another on four cores, with 100,000 posts and 10,000 subscriptions. Nobody else was refused.

| flood | stored | a post and its result, p99 | a first result with `existing`, p99 |
|---|--:|--:|--:|
| none | | 119 | 226 |
| 16 KB of hyphens against 1,000 spacings | 296 | 217 | 415 |
| 15 KB of `data` | 16,100 | 549 | 1,178 |
| subscribes with `existing` | 144,000 | 837 | 1,543 |
| the same, for phrases that no post has | 94,000 | 623 | 1,886 |

A load of a million subscriptions without keys, on 16 connections and four busy cores, gave its watchers their results after 40 and 53 s before, and after 54 and 73 s now, in alternating runs whose builds also differed otherwise.
With a lone writer's aim of 0.8 s it took 45 s, in one run.

## Against the throttle's bounds

Five of the throttle's checks went without a successor as strict. `FairShareTest` has them again, at the old rates and bounds. Subscribes and posts come from two callers.

| case | bound | now |
|---|---|---|
| A flood of twice the capacity through twelve gateways | under 400,000 positions behind | 84,316 |
| Another caller's subscribes meanwhile | none refused | none, and answered in 26 ms |
| A surge while one copy lags | nothing refused | nothing, with that copy 140 s behind |
| A bulk load of 200,000 a second, and copies that match 280,000 and 140,000 | the slow one 3 s behind | **51 s** after 160 s: a known issue |
| A load that no bill shows | 15 s behind | **34.6 s**: a known issue |

Pacing by the slowest copy alone is no cure. In the simulation it kept the bulk load's slow copy within 0.32 s, but the surge's case then had 118,000 subscribes and 8.6 million posts refused.

## Left

[A later entry](shares-without-rivals.md) deals with both items on bulk loads, and with the two known issues above.

- **A bulk load beside another writer takes about a third longer.** Without keys, a loader's own connections count as such writers. A longer aim would cost the others' freshness.
- **Fills are not charged.** The last two floods left 150,000 results waiting, and `healthy` false. A read of a sampled subscription would not measure that queue, since being read puts it first. The roster could, but a second late,
  and then a flood looks like a surge, whose fills are shared and cheap. Stores would have to bill a question to its subscribe.
- **Bytes are only capped.** The log and the gateway's parser send no bills.
- **A caller who turns dear** has its old price for a second. Posts that became 25 times as costly made another caller wait 2.5 s, once, in the simulation.
- **A bulk load goes by each group's best copy**, where it went by the slowest. Otherwise a thawed matcher would hold up posts. One slow matcher can so fall behind until the planner relieves it.
- A stall of the store still refuses everybody's posts after 2 s. That rule was kept for faults.
