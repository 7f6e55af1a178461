# One machine, against the release and the baseline

The figures for one machine were older than the code, so commit `3188bd8` was timed again. Each comparison
had an idle 32-core machine (AMD EPYC) to itself, and ran the two commits in turn with no warm-up. No run was
repeated or dropped. Waits are in ms. "Host" is the seconds that the machine's processors waited for their host.

## Against the release

`bin/nearwatch bench --post-rate 60000 --surge 300000 --surge-at 45 --settle 20 --measure 50`. The release is
commit `57fdb1c`. The gate passed in all six, with no refusal. The release's first run was not healthy for 1 s.

| commit | p50 | p99 | max | p99 outside the surge | CPU seconds | gateways | matchers | log nodes | routers | results, millions | streams, GB | host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| release | 90 | 1,053 | 1,957 | 346 | 394 | 118 | 152 | 80 | 40 | 9.2 | 6.9 | 42 |
| `3188bd8` | 65 | 497 | 619 | 342 | 307 | 103 | 140 | 43 | 17 | 12.8 | 1.8 | 19 |
| release | 53 | 785 | 1,101 | 146 | 310 | 99 | 117 | 59 | 33 | 9.6 | 7.2 | 1 |
| `3188bd8` | 60 | 291 | 640 | 147 | 282 | 94 | 129 | 39 | 16 | 13.3 | 1.9 | 1 |
| release | 53 | 656 | 1,042 | 138 | 324 | 101 | 122 | 62 | 36 | 9.7 | 7.3 | 1 |
| `3188bd8` | 57 | 140 | 414 | 129 | 274 | 93 | 124 | 38 | 16 | 13.6 | 1.9 | 1 |

The median of CPU time fell by 13%, mostly in log nodes and routers, while about 40% more results were sent.
Matchers use no less. The gain in p99 is all in the surge. In the two quiet pairs the median wait is 4 to 7 ms longer
than the release's. The p99 of 291 ms came on a quiet host, and its cause was not looked into.

## Against the baseline

The same command, beside the [baseline](baseline.md), commit `f067c0e51ce3`. The baseline's second run **failed the gate**:
1,230 reads got a 503, and the load generator skipped 15,995 more. The other five passed with no refusal. The baseline
was not healthy for 3, 2 and 1 s.

| commit | p50 | p99 | max | p99 outside the surge | CPU seconds | gateways | matchers | log nodes | routers | results, millions | streams, GB | host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| baseline | 117 | 919 | 1,262 | 396 | 427 | 107 | 193 | 78 | 44 | 8.7 | 6.8 | 41 |
| `3188bd8` | 57 | 142 | 449 | 128 | 275 | 93 | 124 | 39 | 16 | 13.5 | 1.9 | 1 |
| baseline, failed | 101 | 836 | 1,220 | 432 | 383 | 99 | 173 | 69 | 39 | 8.7 | 6.8 | 1 |
| `3188bd8` | 63 | 217 | 569 | 194 | 309 | 103 | 139 | 46 | 18 | 13.3 | 1.9 | 4 |
| baseline | 100 | 820 | 1,130 | 424 | 388 | 96 | 182 | 67 | 39 | 8.6 | 6.8 | 1 |
| `3188bd8` | 59 | 147 | 341 | 133 | 282 | 96 | 126 | 41 | 17 | 13.6 | 1.9 | 1 |

Over all three runs of each, the median of CPU time fell by 27%, and that of p99 from 836 to 147 ms.

## The engine on one core

`bin/nearwatch bench engine --trials million --seed 4 --json`, beside commit `8cd0e2e`. In every finished run, all
contenders' checked results were exact, and a subscription took 276 bytes.

| commit | posts/s | the flat list's posts/s | times the flat list | times the flat list by word | times Lucene |
|---|--:|--:|--:|--:|--:|
| `8cd0e2e` | cut off at 120 s | | | | |
| `3188bd8` | 250,337 | 64,472 | 3.88 | 2.77 | 27.4 |
| `8cd0e2e` | 252,778 | 75,790 | 3.34 | 2.65 | 24.3 |
| `3188bd8` | 255,441 | 69,086 | 3.70 | 2.89 | 25.6 |
| `8cd0e2e` | 247,542 | 69,905 | 3.54 | 2.76 | 23.5 |
| `3188bd8` | 237,181 | 65,900 | 3.60 | 2.70 | 24.7 |

The limit of 120 s was too tight: the other runs took 105 to 114 s. The goal of 4 times the flat list is still missed.
The ratio rose only because the flat list ran slower; the engine's own rate did not change beyond the noise.
An earlier measurement on another machine gave 274,000 to 282,000 posts a second, and 3.2 to 3.5 times the flat list.

## Listings

`bin/nearwatch bench --shape listings --seed 31 --post-rate 20000 --settle 15 --measure 180` ran only once, on the later
commit `598e236`. It held 20,002 listings a second, stayed healthy and passed the gate, although the host was noisy.

| p50 | p99 | max | CPU seconds | gateways | matchers | log nodes | routers | host |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 78 | 200 | 371 | 1,298 | 290 | 570 | 241 | 189 | 158 |

Loading took 19 s. In all, 549 writes got a 429 and were retried. They held 549,000 lines, and 1,000 lines is the size of
a batch in loading, so they evidently fell there; their times were not kept. No run was made with `--phrases-as-words`.
