# The log's roofline

## The floor

A post of the generator is 128 bytes in a tick, 144 in an entry, and 22 in the retry keys. The unit costs are rough figures for these virtual machines.

| For each | The leader must | Floor | Measured |
|---|---|--:|--:|
| Record | Decrypt it once and encrypt it twice, write 294 bytes to files, and miss the cache twice for its key | 0.6 µs | 1.9 µs, of which packing is about 0.6 |
| Entry | Sync once, and send or receive about 20 messages at 30 µs | 0.8 ms | 3.5 ms |

So at 66,000 records and 50 entries a second the floor is 0.08 core, and most of it is for entries. The distance to it is Ratis's design: an entry passes through nine threads, and each hand-over wakes one.

| A second | At 360,000 posts | At 720,000 |
|---|--:|--:|
| Into the leader | 52 MB | 104 MB |
| Out of it, plain | 104 MB | 207 MB |
| Out of it, packed | 55 MB | 109 MB |
| From the two followers to the routers, who read each tick once | 46 MB | 92 MB |

**On a link of 100 MB/s one log stops at 347,000 posts a second plain, and at 660,000 packed.**

## Each change

From profiles of the leader at 66,000 records a second with ticks of 10 ms, in ms of processor time a second. One window each.

| Change | Before | After |
|---|--:|--:|
| A request's retry keys are fetched together, in loops with no branch on memory | 72 | 19 |
| Ratis no longer logs each commit as an entry. A heartbeat tells the followers: syncing | 52 | 22 |
| The same and BoringSSL: gRPC's threads, the senders and the leader's state | 234 | 181 |
| All threads | 653 | 487 |

Ticks of 20 ms then took the leader from 0.57 to 0.35 core in two noisy runs, and added 5 ms to the median acknowledgement.

Without the heartbeat, a follower would learn of a commit from the next entry, and an answer waits for a follower. That costs about as much time as doubling the tick, and saves no sync, so we did not build it.
[The digests now carry that news](log-cost.md), and the heartbeat is gone.

## All together

`LogBenchmark DIR 26 TICK 66000 360000 360000 720000 720000 1200000 360000 66000 66000 66000`, with TLS and two cores for each node, on loopback, on a quiet 32-core AMD EPYC. Three runs of each build in turn; median (range).

| | Before | After |
|---|--:|--:|
| At 66,000: leader, cores | 0.43 (0.42 to 0.46) | 0.27 (0.27 to 0.28) |
| At 66,000: follower, cores | 0.30 (0.27 to 0.30) | 0.17 (0.16 to 0.20) |
| At 66,000: acknowledgement p50 / p99, ms | 10.5 / 18 | 15.7 / 27 |
| At 720,000: acknowledgement p99, ms | 1,469 (375 to 2,872) | 115 (100 to 171) |
| The most that it took, a second | 740,000 (643,000 to 763,000) | 826,000 (788,000 to 946,000) |

The three nodes use 0.59 of what they did, which is short of a half. At the top rate the leader's two cores are full.

## Packing

On 26 MB of real entries, in blocks of 128 KiB, with the command-line tools:

| | Ratio | Packing, MB/s | Unpacking, MB/s |
|---|--:|--:|--:|
| LZ4 | 1.51 | 606 | 3,902 |
| Zstandard, fast | 1.64 | 358 | 1,517 |
| **Zstandard, level 1** | 1.90 | 253 | 918 |

Only entries of 400 kB are packed, so a feed under 20 MB/s pays nothing. It is done off the loop, below the state machine, and so changes no rule. The price is a native library.

## A collapse that we found on the way

With the leader's Raft traffic capped at 800 Mbit/s by `tc`, and plain entries, 360,000 offered posts a second gave **38,000** acknowledged ones, though the link was full. Eight writers queued 32 MiB each, which is more than their
4 s of patience, so nearly every request was stored just after it had been given up. A writer now refuses new writes once one has waited 1 s for its turn, and does not send one that has waited 2 s.
With that and packing, the capped link held 360,000, and took 405,000 to 544,000 of 720,000 on a busy machine.

## Several logs

One log is enough for 360,000 posts a second. For twice that it needs a faster link than 100 MB/s, or this design, which is not built.

- A post goes to the log that its retry key picks, so each log drops its own retries. Subscribes, unsubscribes and plan records stay on the first log, with the admission.
- Each leader stamps its entries with a clock that never falls, and at least one entry for each tick's length. The feed is the ticks of all logs in the order of their stamps, and positions count along that order.
- Every reader can merge for itself, from the outlines. A writer learns a position only from that merge, so an acknowledgement waits for all logs.

The cost is that **every log's pause is everyone's pause**, so N logs have N times the failovers, and that trimming, backups and forced recoveries must each name a point in every log.

`SeveralLogsBenchmark` is the merge on real logs. It has no acknowledgements by merged position.
It has been run only on a machine with four times more work than cores, so these figures show the shape and not the capacity. They are from the last three of five windows of 10 s, in one run each.

| Logs | Offered, a second | Merged | A tick's wait for the other log: p50, ms | p99, ms |
|--:|--:|--:|--:|--:|
| 1 | 330,000 | 123,000 to 151,000 | 0 | 0.1 |
| 2 | 660,000 | 250,000 to 275,000 | 0 to 19 | 256 to 407 |

The rate about doubled, and each log's stalls became the other's tail. Run it on quiet, separate machines before building on it.
