# Measuring a market whose posts leave

Nothing measured a cluster with a store. `bench --shape market` and `--shape catalogue` now do. **The baseline is f5aa04f8**, the first commit on which
they run with their gate. Every figure below is a single run of that commit's nodes. None found a wrong result.

## The generator keeps nothing

A queue of 100 million live posts would take gigabytes, and shares could not agree on it without talking. So a post's fate follows from its number modulo 240 (`Lives`). The generator used
3% of 32 cores at a quarter of `market`'s rates. `generate` gives the bytes that 4000543d gives, for `tidewell` and `listings`.

`expires_at` is a time of day, and the stock is sent before anyone knows when loading will end. Estimating the end batch by batch would make a post depend on who sent it, and then no other share
could repeat it in an edit that changes nothing. So expiries go by a planned rate, and the run says how much stock was left.

Subscriptions and stock are loaded in the order of their ages. A subscription lives 1,600 s and a post at most 356, so 78% of `market`'s subscriptions come before its first post. Spread evenly,
few would have held the oldest posts, which are the ones that expire in the run.

## Where an expiry stands in the feed

The first two options were reasoned out, not built.

| option | cost |
|---|---|
| Follow `/v1/feed` during the run | 120,000 lines of JSON a second through a gateway that is being timed |
| Read all of it afterwards | the log must keep the whole run, which rules out a soak |
| **Infer it** (`Departures`) | an expiry may be put earlier than it was, where no checked result could tell |

My first idea was the first position at which a result lacked the post. That invents waits: a spare that expired long ago seems to enter the result when a nearer post leaves, and to leave it only then.
The position after the last result that held it has no such fault. `MarketGateTest` plants ten bugs in a stub that hides its expiries from the feed, and each fails the gate.

## On 32 idle cores

An AMD EPYC, with eight matchers, three stores and the generator.

**Neither shape is carried at its size for one machine.** Both runs were cut off, so they have no verdict.

- `market` loaded in about 215 s, for a planned 116. Within a minute of traffic, and before the surge, acknowledgements took 8 s. Streams fell 12 million positions behind, and were still over 10 million behind a minute after the writes had stopped. The mean was 16 busy cores.
- `catalogue` had loaded 62% after 320 s, at 1,000 to 8,000 posts a second, with 14 busy cores.

Smaller runs pass the gate:

```sh
bin/nearwatch bench --shape market --scale 0.025 --rate-scale 0.25 --load-rate 100000 --stock-rate 45000 --settle 20 --measure 40 --surge-at 40
bin/nearwatch bench --shape catalogue --scale 0.005 --rate-scale 0.25 --stock-rate 7000 --settle 15 --measure 30
```

| p50 / p99 / max, ms | `market`, 40 s | `catalogue`, 30 s |
|---|--:|--:|
| post | 55 / 123 / 19,368 | 44 / 107 / 282 |
| edit | 142 / 243 / 10,186 | 48 / 121 / 300 |
| withdrawal | 150 / 2,981 / 16,317 | 46 / 110 / 237 |
| expiry | 128 / 5,989 / 18,703 | 120 / 221 / 284 |
| first result | 65 / 154 / 268 | 64 / 144 / 226 |
| with `existing` | 5,156 / 21,217 / 22,756 | |
| fills a second | 731 | 9 |
| fan-out | 3.34 | 3.98 |
| CPU seconds | 320 | 263 |
| matcher, store, gateway, log, router | 110, 100, 66, 33, 10 | 143, 53, 30, 23, 13 |

## Profiles

These are from five cores of a busy machine, with three matchers, and 30 s of Flight Recorder. A figure is a share of the role's Java samples, callees included.

```sh
bin/nearwatch bench --shape market --scale 0.005 --rate-scale 0.15 --surge 0 --stock-rate 10000 --matchers 3 --settle 30 --measure 30
bin/nearwatch bench --shape catalogue --scale 0.002 --rate-scale 0.1 --stock-rate 2500 --matchers 3 --settle 20 --measure 30
```

| role | `market` | `catalogue` |
|---|---|---|
| store | `Contents.nearest` 46%, `Rewrite.write` 22%, applying the feed 19%, `lookUp` 11%. Across those, `BlockInput.load` 16% and `Tail.visit` 9% | `Rewrite.write` 47%, `Tail.add` 27% |
| matcher | `Push.run` 43%, of which `Judge.remove` 9% and `Filters.pass` 6% | `Push.run` 80%, of which `Filters.pass` 22% and `Judge.remove` 12% |
| gateway | `WriteParser.parse` 32%, of which `readExpiry` 10% | `WriteParser.parse` 19% |
| log | `storeEdit` 11%; `RetryKeys.newestIn` 8% | not read |
| router | `TickRouter.route` 38%, of few samples | not read |

## Heaps

On those five cores, in two shares, with `--seed 3 --scale 0.002 --rate-scale 0.05`. The dealer's posts doubled that stock.

| | the last result | bystanders' p99 in that second |
|---|--:|--:|
| 200,000 withdrawn at once; acknowledged in 5.0 s | 6.3 s | 2.8 s |
| A crowd of 5,000 loses 1,000 posts, three times | 1.1 to 1.6 s | 0.2 to 0.35 s |

In a `catalogue` of 40,000 subscriptions with two followers, 5,000 listings that expired together took 6.8 s. One read got 503, which failed the gate.

## The bottlenecks, in order

1. **A store node's one loop** searches, looks up and applies the feed. It was 28% busy at 15% of `market`'s rates, so the full rates would need nearly two. That this caused the collapse is an inference: that run has no profile. Edits and
   withdrawals, which need a lookup, took 90 ms more than posts at the median.
2. **Fills in a surge.** Its 22,500 subscriptions with `existing` waited up to 23 s, and the worst waits of all are the surge's.
3. **Matchers with listings** took 1.9 ms of CPU for each write, at a tenth of the subscriptions.
4. **Heaps** miss 2 s threefold.
5. **The sweeper's poll** of 100 ms sets the median expiry.
6. **Stores' collector pauses** were 5% of their time on five cores, against under 2% for matchers.
