# The pool of routers on thirty matchers

[The design](routing-pool.md) passed the simulation long before it worked on real machines. This entry has the runs, four faults that they found, and what is still unmet.

## Method

Three log nodes of 4 cores, nine gateways of 3, 30 matchers of 1, up to nine routers of 2, and eight load machines of 4. All are AMD EPYC virtual machines, with TLS and seed 7. Their
network runs through tunnels on their own cores, and their speeds differ by up to 2x. The command is that of [performance.md](../docs/performance.md). Every figure is from a single run.
The release ran on another set of such machines, so the ratios to it are rough. Its raw files were lost, as were those of the builds before eee7977. The rest are in [reports/](reports).

Later runs added 250,000 or a million subscriptions to the loaded cluster. Work falls as subscriptions age, so **they flatter the pool**: fan-out went from 11.4 to 6.6 over the hour.

## The full load

| | release | 55faf47 | 24c4ad9 | [eee7977](reports/pool-30-matchers) |
|---|--:|--:|--:|--:|
| gate | passed | **failed** | not read | passed |
| loading 40 million, s | 384 | 443 | about 438, with a restart from 3 routers to 6 | 379 |
| routers; their cores | 12; 3.75 | 2.5 cores | 6; 1.5 to 1.65. With 2, 1.3 | 6; **1.32** |
| cores of matchers; gateways; log | 10.0; 6.3; 1.44 | | | 10.1; 6.6; 1.66 |
| freshness p50; p99; max, ms | 82; 321; 940 | | | 107; 350; 722 |
| fan-out | 9.44 | | about 12 | 11.4 |

Before those, e79b171 [collapsed in three ways](routing-pool.md#the-first-runs-collapsed). In 55faf47 each tick was routed 2.5 times, because matchers left a late router one by one. Since
24c4ad9 a late router declines the tick for all. That build held 120,000 posts a second on 11 routers with 3 cores, and its upkeep in a load was 0.45 of a core for each router, at 400,000 boxes a second.

| routers' cores, a few minutes later | 1 router | 2 | 3 | 6 | 9 |
|---|--:|--:|--:|--:|--:|
| [60,000 posts a second](reports/pool-router-steps) | 0.85 | 1.07 | **0.92** | 1.25 | never settled |
| [120,000](reports/pool-120k) | | 1.57 | 1.27 | 1.75 | 2.15 |

The first two routers had slower machines than the third, which is why three cost less than two. So three routers use a quarter of the release's 3.75 cores, but only on the older table; six in the
standard window use 0.35 of it. Tripling costs 1.1 to 1.3x from one or two routers, and **1.7x** from three to nine, where the aim was 1.4. Each further router costs about 0.1 to 0.15 of a core.

A router's Java time at 60,000 goes to the scan (29%), writing deliveries (22%), narrowings (20%), sorting and parsing (7%), the links (5%) and the outline (5%). System calls add a fifth.
A post goes to 23 of the 30 matchers with its body, at 150 bytes each.

## The highest rate

![The highest rate held](rate-by-routers.svg)

| | routers | posts a second | result |
|---|--:|--:|---|
| release | 6 | 90,000 | max 293 ms; 24 s unhealthy from moves |
| | 12 | 120,000; 150,000 | max 361; 343 ms. 180,000 did not hold |
| pool | 1 | 60,000 | barely, for 50 s: 0.4 to 1.5 s behind |
| | 2 | 120,000 | held for 30 s |
| | 4, then 3 | [180,000](reports/pool-180k) | max 452 ms, healthy |
| | 9, one at half speed | [240,000](reports/pool-240k-1) | **collapsed** after 80 s, until the load ended |
| | 9, one cut off and restarted | [240,000](reports/pool-240k-2) | max 689 ms at the cut. With 6 routers it **collapsed** within a minute |
| after fixes 3 and 4 | 8, one at half speed | [240,000](reports/pool-240k-3) | **failed the gate**: 429s, max 10 s. It recovered under load, twice |
| | the same again | [240,000](reports/pool-240k-4) | gate passed, p99 476 ms, max 686, but 23 s unhealthy |

The half-speed router shared one core with a busy loop. Every gate that failed since eee7977 did so for refusals alone; no result was wrong. The last two runs are one build, so the
better one proves nothing by itself: 240,000 is at the matchers' limit, with routers a third busy.

## What the runs found

**1. Bookkeeping was 22% of a router.** It walked all 1,100 groups twenty times a second, and again for each tick and ask, all in cold memory. It now looks only at those that
lack something, and that share is about 3%. Six routers went from 1.5 to 1.65 cores to 1.25 to 1.45, on different machines.

**2. A router that joined put everyone 20 s behind.** I had taken "a new router declines" to be free. But it asks for all summaries at once, takes 25 s over them, and the asks queued behind them,
so even its refusals were late. Now it sends no beats while it fills. Adding three routers to six then left matchers 0.2 s behind, at twice the rate. I did not build the other way, a few summaries
at a time, since by arithmetic it would slow the start of a whole cluster. In the same change a trailing source stays until its replacement's turn; before, its groups had no narrowing meanwhile.

**3. Late was judged by one instant.** After a 429, retries make ticks of 1 MB, which take about as long as a matcher's patience. Among nine routers one always has nothing waiting, so every
router looked late, and each tick was routed up to four times. It is now judged against the other's recent longest wait. In the overloads after that, the factor was at most 1.7.

**4. Two matchers 3 s behind cost whole replays.** Any two share two or three groups. Those had no copy near, so kept ticks lacked them, and all 76 groups of each matcher were
routed again: up to 1,000 replays a second. Kept ticks now serve copies 15 s behind, and the overloads since had about 30. Replaying only the lacking groups would have no such edge, but needs
two routings merged into one message. Fixes 3 and 4 ran together, so their own gains are known only from these counts.

`route_lag_millis` also misled me: it showed a moved copy's replay as the matcher's lag. It now follows the foremost copies.

## What is left

- **A matcher that lags gets more posts.** It narrows its newcomers late, so they stay open to the world until another copy takes over, after 3.2 s and one group at a time. In the two last runs one matcher's
  counted work reached 2.7 and 3.4 times the mean, though a hotspot may be part of that. My next idea is to change source without a new summary, which would make it cheap to do so at once. [That has since been built](routing-overload.md#either-copy-may-narrow).
- **Most lags began in a wave of checkpoints.** In these builds all matchers wrote theirs in the same 15 s of every 90, going from 9 cores to 14.
- **Loading is bound by matchers**, at 750,000 insertions a second each. Its first two minutes went at half speed, through some 800 moves.
- A box cost a matcher 7 µs here, where [its price](routing-pool.md#pricing-a-narrowing) assumed 1 to 2.

## Listings

On one 32-core machine with a million subscriptions, seed 11, and 20,000 listings a second:

| build | measured | result |
|---|---|---|
| f95626d | 3 runs of 30 s | gate passed, healthy; p99 109 to 113 ms, max 140 to 189. Matchers used 92.3, 87.3 and 95.9 CPU seconds, against 106.5, 91.4 and 87.6 with phrases as words |
| 75e8eba | 1 run of 180 s | **failed the gate**, with 441 refusals; p99 963 ms, max 1,792, 5 s unhealthy. The nodes used 7.8 cores |

In the long run the machine waited 496 s for its host's processors, against 2,989 s used, and the load generator was at its limit. That may be the cause, but it has not been shown.

## Eight machines

Eight machines of 4 cores and 16 GiB held all roles: 8 gateways, 21 matchers, 3 routers and the log. They loaded 40 million in 534 s.

| 60,000 posts a second | result | cores: gateways; matchers; routers; log |
|---|---|---|
| [1 million watched](reports/eight-machines-1), just after loading | took 51,000 a second, and fell minutes behind | 7.7; 8.0; 1.5; 1.1 |
| the same later, with `tick_millis=25` and newer watches | still behind, so I stopped it | 9 to 11; 7.5 to 9; 1.1; 1.0 |
| [500,000 watched](reports/eight-machines-2), half the surge, `tick_millis=25`, fixes 3 and 4 | gate passed; p50 221 ms, p99 868, max 1,630 | 5.2; 7.2; 0.8; 1.1 |

The tunnels took 7 more cores, so the machines were full. Gateways are the part that grows, and in overload a quarter of their Java time went on parsing batches, most of which they then refused.
`up` divides the heap evenly, which left room for only 41.6 million subscriptions, so the last two runs gave each matcher 3 GB. A restart of all nodes was healthy after 58 s from rest, and 81 and 154 s from load.
