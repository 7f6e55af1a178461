# The baseline

The tag `baseline` is commit `f067c0e51ce3`, the first that did the whole job on a real cluster. The
one earlier commit that was tried, `3734d55`, missed the 2 s promise just after a start (`cold-
vector-code.md`).

Later versions run the same command, and compare freshness p99 and the CPU seconds of all nodes:

```sh
bin/nearwatch bench --json
```

It starts 8 matchers, 2 routers and 2 gateways on one machine, loads 1 million subscriptions, and
measures 180 s of 20,000 posts a second with churn and a jumping hotspot.

## When it was tagged

Both runs were on a 32-core AMD EPYC machine that other work kept at a load average of 50 to 95. The
gate passed in both. The first missed 2 s, and was repeated when the machine seemed quieter.

| run | p50, ms | p99 | max | moves | CPU seconds |
|---|--:|--:|--:|--:|--:|
| 1 | 118 | 1,108 | 2,111 | 20 | 748 |
| 2 | 127 | 666 | 1,116 | 23 | 721 |

A few commits earlier (`3734d55`), the same load ran on six separate 4-core machines with TLS, five
for the nodes and one for the load, measuring 90 s. The gate passed, with p50 58 ms, p99 1,454 ms and
max 2,848 ms. The worst waits came in the first half minute after loading, with cold vector code and
groups still spreading.

## At three times the rate, through a surge

`bin/nearwatch bench --json --post-rate 60000 --surge 300000 --surge-at 45 --settle 20 --measure 50`,
alternating with commit `3f8795c` on an otherwise idle 32-core machine. The gate passed in all six,
with no refusal. Times are in ms.

| commit | outside the surge: p99 | its worst 5 s | in the surge: p99 | max | ack p99 | CPU seconds |
|---|--:|--:|--:|--:|--:|--:|
| baseline | 560 | 762 | 1,628 | 2,314 | 136 | 410 |
| `3f8795c` | 184 | 382 | 881 | 1,266 | 72 | 396 |
| baseline | 618 | 1,037 | 1,658 | 2,288 | 89 | 398 |
| `3f8795c` | 188 | 302 | 929 | 1,464 | 64 | 388 |
| baseline | 336 | 477 | 895 | 1,134 | 72 | 366 |
| `3f8795c` | 153 | 270 | 890 | 1,078 | 67 | 379 |

Bystanders' p99 fell in every pair. CPU time did not change beyond the noise. The host took more time
from the baseline's two worse runs (12 s of waiting, against 1 to 5 s), so part of the gap is luck.
With the later commit the load generator skipped 148 to 11,519 of its 100,000 reads, because too many
were unanswered at once; the cause was not looked into.

## The baseline's command, against commit `8b6cba8`

Alternating, on an otherwise idle 32-core AMD EPYC machine. The gate passed in all six, with no refusal.

| commit | p50, ms | p99 | max | worst 5 s p99 | CPU seconds |
|---|--:|--:|--:|--:|--:|
| baseline | 38 | 75 | 692 | 177 | 785 |
| `8b6cba8` | 37 | 56 | 278 | 206 | 726 |
| baseline | 37 | 61 | 453 | 378 | 705 |
| `8b6cba8` | 36 | 56 | 248 | 175 | 719 |
| baseline | 37 | 57 | 273 | 248 | 711 |
| `8b6cba8` | 41 | 70 | 656 | 590 | 956 |

Neither figure differs beyond the noise. At this load the wait is mostly the fixed periods of batches,
ticks and frames, and the later work went into full matchers, crowds and faults.

## Against commit `752c765`

Alternating again, with no run repeated or dropped. The gate passed in all twelve, with no refusal.
"Host" is the seconds that the machine's processors waited for their host. First the heavy command above:

| commit | p50 | outside the surge: p99 | its worst 5 s | in the surge: p99 | max | ack p99 | CPU seconds | host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| baseline | 127 | 734 | 1,118 | 1,639 | 2,045 | 103 | 423 | 62 |
| `752c765` | 53 | 138 | 290 | 807 | 975 | 73 | 352 | 2 |
| baseline | 84 | 269 | 449 | 895 | 1,144 | 75 | 385 | 2 |
| `752c765` | 52 | 151 | 293 | 893 | 1,058 | 74 | 350 | 1 |
| baseline | 125 | 668 | 983 | 1,364 | 1,897 | 78 | 373 | 1 |
| `752c765` | 54 | 172 | 352 | 790 | 1,087 | 93 | 366 | 8 |

Then `bin/nearwatch bench --json --measure 90`:

| commit | p50 | p99 | max | CPU seconds | of which matchers | host |
|---|--:|--:|--:|--:|--:|--:|
| baseline | 39 | 86 | 144 | 424 | 199 | 18 |
| `752c765` | 27 | 50 | 83 | 364 | 132 | 17 |
| baseline | 37 | 57 | 89 | 388 | 178 | 12 |
| `752c765` | 27 | 50 | 75 | 344 | 122 | 41 |
| baseline | 38 | 59 | 142 | 406 | 180 | 41 |
| `752c765` | 27 | 51 | 92 | 366 | 134 | 7 |

Beyond the baseline's own range, the median fell in both, as did bystanders' p99 and the matchers' CPU
time. The overall p99 was lower in every pair, but within that range. Two things got worse: gateways
use 5 to 8% more CPU, and under the heavy load the worst 5 s of acknowledgements is 200 to 218 ms,
against 120 to 172.
