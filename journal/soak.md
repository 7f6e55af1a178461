# A 45-minute soak

Memory and disk must follow the live subscriptions, and not the length of the feed. `bin/soak DIR` tests that: 200,000
subscriptions replaced at 600 a second (eight turnovers), and 3,000 posts a second with new ids and `--new-word-share 0.2`,
on 3 matchers with 1 GiB of heap a node. That was 11.7 million writes. Two caps were lowered so that they filled by minute
12: `retention_bytes` to 256 MiB from 1 GiB, and `retry_window_positions` to 2 million from 16 million. The machine had 32
cores and was shared, at a load average of 40 to 90. The build was commit 6bcb045.

![Heap, resident memory and disk by minute](soak.png)

Means of nine samples, in MB; [soak-samples.csv](soak-samples.csv) has them all. Live heap is after a full collection.

| minutes | 1-9 | 10-18 | 19-27 | 28-36 | 37-45 |
|---|---|---|---|---|---|
| gateway-1, live heap | 25 | 25 | 25 | 25 | 25 |
| log-1, live heap | 97 | 116 | 118 | 121 | 123 |
| matcher-1, live heap | 98 | 96 | 96 | 97 | 102 |
| matcher-2, live heap | 104 | 109 | 111 | 107 | 105 |
| router-1, live heap | 92 | 94 | 94 | 94 | 94 |
| planner-1, live heap | 11 | 11 | 10 | 10 | 10 |
| gateway-1, resident | 385 | 415 | 415 | 416 | 417 |
| log-1, resident | 514 | 566 | 581 | 599 | 627 |
| log-2, resident | 551 | 635 | 674 | 693 | 711 |
| matcher-1, resident | 553 | 572 | 596 | 598 | 628 |
| router-1, resident | 354 | 413 | 424 | 434 | 436 |
| log-1, disk | 266 | 410 | 409 | 415 | 414 |
| matcher-1, disk | 126 | 144 | 135 | 138 | 145 |
| matcher-2, disk | 132 | 147 | 150 | 148 | 151 |

At minutes 15 and 45 a router held 194,379 and 195,012 terms, a matcher 799,472 and 782,030 bodies, and the plan 22 groups.

Seconds from starting a killed node until the cluster was healthy:

| minute | 2 | 8 | 14 | 20 | 26 | 32 | 38 | 44 |
|---|---|---|---|---|---|---|---|---|
| matcher-3 | 9.5 | 10.9 | 6.6 | 5.3 | 8.8 | 5.2 | 5.1 | 6.3 |
| log-3 | 8.5 | | | 3.9 | 5.4 | 3.8 | 4.5 | 4.4 |

The script then could take the killed process's last status for the new one's. That spoiled three of log-3's times, and
has been fixed; from minute 20 a second timer ran beside it, agreed within 0.2 s otherwise, and gave the 3.8.

The gate passed with no refusal: freshness p99 139 ms and max 1,149 ms, through 16 kills and a full collection of every
node each minute.

## What looked like a leak

**A log node's heap rose steadily**, from 115 MB at minute 10 to 125 MB at minute 45, nearly all of it Ratis's cached
entries. Sampling a fresh cluster every 3 s under the same load showed a sawtooth: its byte arrays climb from 25 to 59 MB
(5,900 to 17,400 entries) and fall when a Raft segment closes, about once a minute. The soak's samples, 8,100 rising to
11,100 entries, stay within what that two-minute-old node reached, so they most likely crept along one tooth. That needs a
period just under 60 s, and the one tooth timed took 63 s; sampling at uneven times would settle it.

**A gateway's heap**, once seen rising, grew only while the watched newcomers built up in the first turnover.

## What is not settled

- **A log node's resident memory had not levelled**: log-1 went from 550 to 648 MB between minutes 10 and 45, and log-2
  from 615 to 718 MB. The guess is that G1 touches more of a heap that it may grow to 1 GiB; native memory was not tracked.
- A restarted log node held up to 85 MB more than the others for a minute, and after two restarts about 20 MB more for
  several minutes. Its excess was in byte arrays, so probably segments read back from disk.
- The default caps, and larger clusters, were not soaked.
