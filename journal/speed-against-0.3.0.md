# Speed against 0.3.0, on one machine

Delivery, matching, timers and the store were each made faster, and were mostly timed alone on a busy machine. This times the whole. **Waits are shorter, but without a store the nodes use about 9% more CPU**, where the aim was 40% less.

The machine was a virtual one of 32 AMD EPYC cores that ran only the nodes and the generator. The builds took turns, with no warm-up. Every run is below, in order, and every gate passed. Times are in ms.

## A surge, with no store

`bin/nearwatch bench --post-rate 60000 --surge 300000 --surge-at 45 --settle 20 --measure 50`

| build | p50 | p99 | max | acknowledgement p99 | CPU seconds | gateway | matcher | log | router |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.3.0 | 129 | 593 | 841 | 195 | 385.6 | 119.3 | 179.5 | 60.2 | 22.8 |
| eb2fc591 | 50 | 112 | 466 | 47 | 351.0 | 144.5 | 141.8 | 43.9 | 17.9 |
| 0.3.0 | 61 | 158 | 342 | 51 | 295.3 | 101.4 | 132.7 | 41.3 | 16.7 |
| eb2fc591 | 52 | 111 | 334 | 45 | 347.5 | 145.4 | 138.8 | 43.3 | 17.3 |
| 0.3.0 | 67 | 182 | 467 | 55 | 321.5 | 109.3 | 144.9 | 44.1 | 19.5 |
| eb2fc591 | 48 | 97 | 312 | 43 | 332.6 | 136.3 | 133.0 | 42.8 | 17.6 |

The first run had a busy host: the machine's cores waited 161 s for the host's, against 2 to 18 s in the others. Without that run, the rise in CPU is 11%.

The aims were a p99 of 85 ms on 0.6 of the CPU. **Both are missed**: the medians are 111 ms and 1.08. Gateways use a third more, probably for their [further loops and shorter linger](delivery-surge-wait.md); these runs have no profile.
No saving shows in matchers, routers or the log.

## A light load, with no store

`bin/nearwatch bench --subscriptions 100000 --post-rate 2000 --load-post-rate 2000 --churn 80 --reads 60 --surge 0 --settle 20 --measure 20`

| build | p50 | p99 | max | acknowledgement p99 | CPU seconds | gateway | matcher | log | router |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.3.0 | 26 | 38 | 48 | 28 | 44.1 | 12.0 | 15.2 | 13.5 | 2.0 |
| eb2fc591 | 19 | 31 | 48 | 27 | 45.6 | 14.7 | 14.8 | 12.9 | 2.0 |
| 0.3.0 | 25 | 40 | 50 | 27 | 40.8 | 11.0 | 14.4 | 12.1 | 2.1 |
| eb2fc591 | 19 | 32 | 42 | 28 | 50.2 | 16.2 | 16.6 | 13.9 | 2.2 |
| 0.3.0 | 26 | 39 | 47 | 27 | 41.8 | 11.2 | 15.0 | 12.2 | 2.0 |
| eb2fc591 | 18 | 30 | 40 | 27 | 44.1 | 14.1 | 14.7 | 12.1 | 2.0 |

The aims were a p50 of 8 ms and a p99 of 25, on no more CPU. **All three are missed.** The median acknowledgement alone takes 16 ms, so the rest must come from [shorter ticks](ticks-follow-load.md), which this build lacks.

## A quarter of `market`

0.3.0 has no store, so this is against the [baseline](market-baseline.md), f5aa04f8. fbd2e64f has the [store's new searches](store-searches-off-the-loop.md), but not eb2fc591's later changes to delivery, routing and the engine.

`bin/nearwatch bench --shape market --scale 0.025 --rate-scale 0.25 --load-rate 100000 --stock-rate 45000 --settle 20 --measure 40 --surge-at 40`

| p50 / p99 / max | f5aa04f8 | fbd2e64f | f5aa04f8 | fbd2e64f | f5aa04f8 | fbd2e64f |
|---|--:|--:|--:|--:|--:|--:|
| all changes | 60 / 227 / 18,313 | 51 / 99 / 153 | 54 / 183 / 14,857 | 49 / 99 / 167 | 57 / 197 / 16,402 | 48 / 95 / 148 |
| post | 55 / 138 / 17,778 | 50 / 89 / 122 | 48 / 90 / 14,857 | 48 / 88 / 118 | 51 / 97 / 16,402 | 47 / 83 / 105 |
| edit | 138 / 245 / 9,261 | 54 / 97 / 122 | 125 / 178 / 6,555 | 53 / 99 / 121 | 129 / 188 / 7,910 | 50 / 86 / 112 |
| withdrawal | 146 / 2,415 / 18,313 | 47 / 93 / 114 | 125 / 218 / 12,670 | 46 / 86 / 129 | 136 / 1,900 / 13,747 | 45 / 82 / 109 |
| expiry | 125 / 4,359 / 15,172 | 73 / 130 / 153 | 120 / 845 / 11,982 | 72 / 132 / 167 | 125 / 4,855 / 15,863 | 70 / 123 / 148 |
| acknowledgement | 25 / 181 / 267 | 21 / 40 / 78 | 23 / 144 / 177 | 21 / 39 / 65 | 25 / 152 / 194 | 20 / 38 / 60 |
| first result | 65 / 157 / 255 | 63 / 104 / 141 | 57 / 99 / 127 | 60 / 112 / 160 | 61 / 106 / 134 | 57 / 96 / 121 |
| with `existing` | 4,257 / 19,012 / 20,308 | 84 / 126 / 141 | 2,961 / 14,597 / 17,080 | 80 / 134 / 159 | 4,214 / 17,703 / 19,989 | 78 / 118 / 143 |
| fills a second | 751 | 878 | 931 | 878 | 809 | 878 |
| seconds not healthy | 19 | 0 | 18 | 0 | 19 | 0 |
| answers of 429 | 159 | 0 | 0 | 0 | 0 | 0 |
| CPU seconds | 319 | 289 | 285 | 277 | 314 | 266 |
| matcher, store, gateway, log, router | 115, 97, 63, 33, 10 | 108, 80, 59, 31, 9 | 93, 93, 61, 28, 8 | 104, 76, 56, 30, 9 | 105, 99, 67, 32, 10 | 99, 74, 55, 28, 9 |

Fills now keep up with the surge, so 878 a second is what was asked for, and no limit.

**`market` at its size for one machine, four times this, has never been carried.** The baseline fell behind at it, and the one later try was cut off at the end of loading. No size in between has run, and `catalogue` was not run again here.

## Again, with short ticks and fair shares

Commit fbb14852 took turns with 0.3.0, with seed 7. Every gate passed, and nothing was refused. The first pair had a busy host.

| run | surge: p50, p99, max | its acknowledgements' p99 | its CPU seconds | light: p50, p99, max | its CPU seconds |
|---|--:|--:|--:|--:|--:|
| 0.3.0 | 104, 592, 1,064 | 188 | 373 | 25, 39, 49 | 41 |
| new | 49, 460, 1,180 | 355 | 327 | 16, 44, 104 | 75 |
| 0.3.0 | 75, 254, 376 | 90 | 325 | 27, 43, 64 | 49 |
| new | 54, 132, 415 | 67 | 366 | 16, 35, 65 | 70 |
| 0.3.0 | 78, 276, 456 | 68 | 341 | 27, 48, 60 | 52 |
| new | 55, 1,477, 2,235 | 1,175 | 403 | 16, 27, 37 | 68 |

**The tail got worse**, from 97 to 112 ms above, though 0.3.0 was slower on this host too. In the two bad runs it follows the acknowledgements, which never paused for more than 0.2 s. So some writes waited while others passed, which points at
[fair shares](fair-shares.md): without keys each connection is a rival, and the gateway holds writes back from a lag of 120 ms. That was not confirmed. A run with one token would tell.

The savings that `bench delivery` showed do not show here: gateways took 126 to 149 s, against 110 to 120.

## At the end of 0.4.0

Commit 1c57325f took turns with 0.3.0 on seed 79. The runs' processors waited 436, 442, 239, 63, 1 and 1 s for the host, so the second pair favours 0.4.0.

| pair | surge p99 and CPU seconds, 0.3.0 | 1c57325f | light p50, p99 and CPU seconds, 0.3.0 | 1c57325f |
|---|--:|--:|--:|--:|
| 1 | 418; 345 | 179; 359 | 28; 42; 51 | 12; 20; 66 |
| 2 | 198; 329 | 113; 348 | 26; 41; 49 | 10; 17; 51 |
| 3 | 149; 283 | 99; 283 | 26; 39; 41 | 10; 18; 54 |
