# Figures of earlier builds

These stood in the manual until 0.4.0 had its own. Most have not been measured again, and the sizing still rests on them.

Each figure is from a single run of build 3188bd8, with TLS and the default settings, unless it says otherwise. The builds 3188bd8, 598e236 and e7c2e49 lie between the release
0.2.0 and commit 44c6847, which holds their changes. Times are in ms. No run had a wrong result or lost a write.

## Machines

| | nodes' machines | cores | load machines |
|---|---|--:|---|
| eight machines | 8 of 4 cores. Each has a gateway and two or three matchers, and a log node, a router or a planner, all started by `up --host` | 32 | 4 of 4 cores |
| thirty matchers | 30 matchers of 1 core, 9 gateways of 3, 3 routers of 2, and 3 log nodes of 4, two of them with a planner | 75 | 8 of 4 cores |
| 300 matchers | 300 matchers of 1 core, 9 gateways of 4, 16 routers of 2, and the same log nodes | 380 | 8 of 4 cores |

All are AMD EPYC virtual machines with 4 GiB a core. Their speeds differ by up to a factor of 2. Their network runs through tunnels, which take about one core of each of the eight machines.

## Forty million subscriptions

```sh
bin/nearwatch bench --url ... --share I/8 --start-at T --seed 53 --subscriptions 40000000 --post-rate 60000 \
  --watched 1000000 --connections 20000 --surge 300000 --surge-at 260 --progress-ms 500 --settle 175 --measure 180 \
  --load-rate 200000 --load-ramp 40 --load-post-rate 15000
```

That is the command for thirty matchers. The other clusters differ in the seed, the rates of loading and when the surge comes. **One million of the 40 million are watched**, as are the surge's 300,000 and every tenth newcomer.

| | eight machines, commit 354e7408 | thirty matchers | 300 matchers, commit 598e236 |
|---|--:|--:|--:|
| the gate | passed | passed | **failed**, for refusals |
| loading the 40 million | 427 s | 235 s | 242 s |
| posts a second meanwhile | 30,000 | 15,000 | 8,000 |
| freshness, p50 | 157 | 105 | 155 |
| **freshness, p99** | **444** | **214** | **336** |
| **freshness, max** | **892** | **433** | **700** |
| p99 outside the surge | 264 | 156 | 281 |
| subscribe to first result, p99 | 546 | 271 | 418 |
| acknowledgement, p99 | 107 | 72 | 102 |
| time not `healthy` | 1 s | none | none |
| **cores in use** | **13.0** | **15.7** | **44.4** |
| of matchers; gateways; routers; log | 7.3; 4.1; 0.9; 0.7 | 8.4; 5.3; 1.1; 0.8 | 28.4; 9.5; 5.5; 0.9 |
| fan-out | 8.8 | 10.9 | 23.4 |
| busiest machine over the mean by CPU, median and worst 10 s | 1.18; 1.25 | 1.26; 1.60 | 1.80; 2.74 |
| the same by counted work | 1.22; 1.29 | 1.29; 1.40 | 1.58; 2.32 |
| error of the load machines' clocks, at most | 49 | 26 | 43 |

On 300 matchers, some writes and reads were refused in the first 35 s after loading, long before the measured time. Those matchers were a tenth busy.

Three samples in four are the surge's, so it sets the p99.

A young subscription costs far more than an old one, and only posts age it. So load a small cluster beside at least half the usual rate of posts, and a large one beside few.
While its groups are young, every post goes to every matcher.

The runs below add subscriptions to a loaded cluster with `--round N`, and watch only those. Churn drops 2,500 of a round's subscriptions a second, so the number watched falls during a run.

## More posts

**Thirty matchers hold 240,000 posts a second**, with 250,000 watched at first and one router at half speed. Each run went from 60,000 to that rate at once, with `--burst-rate 240000 --burst-seconds 180 --burst-word-share 0`.
Both passed the gate, and nothing was refused.

| | 9 routers, commit e7c2e49 | 8 routers |
|---|--:|--:|
| freshness p50; p99; max | 181; 579; 1,492 | 173; 501; 1,935 |
| cores of matchers; gateways; routers; log | 14.1; 5.3; 3.3; 1.6 | 11.9; 4.8; 3.4; 1.6 |
| time not `healthy` | 7 s | 53 s, while a router was down |

Near the end of the second run another router was cut off. The longest wait from then on was under 0.8 s.

**300 matchers do not hold 360,000 posts a second.** Offered that for 3 minutes, with commit 598e236, they took 211,000 on average and refused the rest. Results were at most 3.3 s late, and the cluster was fresh again
within a second of the end. The routers' bytes are the likely limit: the 16 sent 1.4 GB a second through their tunnels, while matchers were a tenth busy and the log used 1.4 cores.

## All changes

With `--followers 48 --away-seconds 60`, 48 consumers followed [all changes](../docs/reference/changes.md) of the 40 million on thirty matchers, at 60,000 posts a second. Up to 250,000 were watched as well. The gate passed. This run is of commit 6a9ad2a.

| | |
|---|--:|
| changes a second, over the whole run | 620,000 |
| bytes a second | 367 MB |
| further cores, of matchers and of gateways | about 3.5 each |
| from a post to its change, p50 | 1.7 s |
| catching up after a minute away | 34 s, with matchers at 15 cores and gateways at 9 |
| open streams meanwhile, p99 and max | 295; 1,264 |

## Streams of one subscription each

15,000 such streams cost a gateway 0.54 to 0.61 of a core with `progress` every second, and 0.30 with `progress_ms=5000`. With 100 streams it used 0.16.
These ran on one machine of 8 cores without TLS, beside 2,000 posts a second, with commit 6a9ad2a.

## Listings

`bin/nearwatch bench --shape listings --seed 31 --post-rate 20000 --settle 15 --measure 180` runs on the same kind of machine, with 1 million subscriptions, 25,000 of them watched. In one run of commit 598e236 it held 20,000 listings a second, stayed healthy and passed the gate. Freshness p99 was 200 ms, and the longest wait 371 ms.

## One core

| stage | rate | measured by |
|---|---|---|
| gateway, parsing a batch and splitting its words | 290,000 lines/s; 180,000 to 240,000 with sockets | `bench gateway` |
| gateway, single posts | 32,000 to 36,000/s | a real process, under `wrk` |
| log leader | 240,000 posts/s on 0.8 cores | a pinned process |
| router, 40 million young subscriptions on 30 matchers, without sockets | 7.5 to 12.5 µs a post with 1 or 3 routers; 9 to 16 for 9 together; 11 to 17 for 27 | `bench routing --routers 1,3,9,27` |
| the same for 12 routers on 300 matchers | 28 µs a post; 18 once aged | with `--matchers 300 --groups 4096` |
| router, listings for 1 million subscriptions | 54 to 59 µs a post | with `--shape listings` |
| router, upkeep | 4 million narrowed boxes/s; 6 to 13 s to take in all 41 million, which take 684 MB | `bench routing` |
| matcher, sending results | 0.7 to 1.0 million/s without sockets | `bench delivery` |
| matcher, checkpoint of 60,000 subscriptions | holds the loop for about 12 ms | `bench engine --trials upkeep` |
| matcher, reading a post's body from the page cache | 3 to 11 µs | a store of 8 million bodies |

These stages were timed on earlier commits. [security.md](../docs/security.md) has the cost of TLS.
