# A 45-minute soak

Memory and disk must follow the live subscriptions, and not the length of the feed. `bin/soak DIR` tests that: 200,000
subscriptions replaced at 600 a second (eight turnovers), and 3,000 posts a second with new ids and `--new-word-share 0.2`,
on 3 matchers with 1 GiB of heap a node. That was 11.7 million writes. Two caps were lowered so that they filled by minute
12: `retention_bytes` to 256 MiB from 1 GiB, and `retry_window_positions` to 2 million from 16 million. The build was commit
27dc34c. It had four cores of a shared machine, and for its first 27 minutes fault tests and benchmarks ran on the same four.

![Heap, resident memory and disk by minute](soak.png)

Means of nine samples, in MB; [soak-samples.csv](soak-samples.csv) has them all. Live heap is after a full collection.

| minutes | 1-9 | 10-18 | 19-27 | 28-36 | 37-45 |
|---|---|---|---|---|---|
| gateway-1, live heap | 25 | 26 | 26 | 26 | 26 |
| log-1, live heap | 107 | 123 | 127 | 130 | 125 |
| log-2, live heap | 108 | 125 | 125 | 127 | 123 |
| matcher-1, live heap | 96 | 111 | 107 | 100 | 100 |
| matcher-2, live heap | 103 | 103 | 103 | 106 | 105 |
| router-1, live heap | 90 | 95 | 95 | 95 | 95 |
| planner-1, live heap | 11 | 11 | 11 | 11 | 11 |
| gateway-1, resident | 500 | 550 | 550 | 550 | 550 |
| log-1, resident | 464 | 534 | 541 | 549 | 558 |
| log-2, resident | 529 | 585 | 621 | 628 | 639 |
| matcher-1, resident | 706 | 865 | 973 | 1016 | 1040 |
| router-1, resident | 363 | 396 | 409 | 418 | 430 |
| log-1, resident outside the heap | 209 | 220 | 226 | 227 | 227 |
| log-2, resident outside the heap | 224 | 233 | 235 | 235 | 235 |
| matcher-1, resident outside the heap | 168 | 171 | 173 | 175 | 175 |
| log-1, disk | 250 | 409 | 410 | 412 | 408 |
| matcher-1, disk | 132 | 178 | 177 | 164 | 170 |
| matcher-2, disk | 140 | 164 | 169 | 172 | 176 |

At minutes 15 and 45 a router held 195,626 and 195,500 terms, a matcher 1,387,794 and 1,102,227 bodies, and the plan 20 groups.

Seconds from starting a killed node until the cluster was healthy. Only the last three had the cores to themselves.

| minute | 2 | 8 | 14 | 20 | 26 | 32 | 38 | 44 |
|---|---|---|---|---|---|---|---|---|
| matcher-3 | 16.6 | 10.9 | 7.2 | 10.8 | 8.5 | 4.3 | 3.7 | 4.3 |
| log-3 | 18.1 | 19.2 | 7.2 | 13.1 | 12.1 | 5.0 | 4.9 | 5.3 |

The gate passed with no refusal: freshness p99 136 ms and max 1,229 ms, through 16 kills and a full collection of every
node each minute. The log's leader stepped down twice for want of answers, both times while the fault tests ran beside it.

It was repeated at commit e2a0d54, on twelve shared cores. In the same five periods, log-1's live heap was 109, 128, 127, 123 and 126 MB and its disk 249, 418, 410, 413 and 411;
matcher-1's were 101, 109, 108, 108, 108 and 133, 169, 162, 163, 168. From minute 8 on, a restart took 3.8 to 5.9 s. Resident memory rose as before, to 1,136 MB on matcher-1.

## What looked like a leak

An earlier soak, of commit 6bcb045, sampled exactly once a minute. There a log node's live heap rose steadily by 10 MB, and its
resident memory by 100 MB. A run of 13 minutes, sampled every 14 s with native memory tracked, explained both.

**The live heap is a sawtooth.** Ratis caches the entries of its open segment, so byte arrays climb from 25 to 58 MB and fall when
the segment closes. All twelve teeth had the same height, and took about 60 s each. Samples a minute apart therefore crept up one
tooth. The script now samples at uneven times, and the chart shows the teeth.

**The resident memory is heap that G1 touches for the first time.** From the first minute to the thirteenth, the heap's resident part
went from 182 to 432 MB, and all the rest from 215 to 223 MB. The launcher tells G1 to give nothing back, since faulting it in
again lengthens pauses. So a node's resident memory tends towards its heap limit plus about 230 MB, whatever is live. In this soak
the part outside the heap was flat from minute 22, and matcher-1, with 100 MB live, came nearest to that bound.

**A gateway's heap**, once seen rising, grew only while the watched newcomers built up in the first turnover.

## What is not settled

- Resident memory was still rising slowly at the end, on log nodes, matchers and routers. Only the heap limit bounds it.
- A restarted log node holds up to 90 MB more than the others for a minute. The excess was in byte arrays when last looked at, so
  probably segments read back from disk.
- The default caps, and larger clusters, were not soaked.
