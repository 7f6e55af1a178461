# Speed: a full matcher on one core

## The rig

Forty million subscriptions on 30 matchers put 2.7 million on each, with about 25,000 posts a second reaching it. Four matchers
with 5 million subscriptions in two copies stand in for that. Each was pinned to one core with `-XX:MaxRAM=4g`, as was the one
router. Three log nodes, two gateways, the planner and `bench` shared nine cores, and every link had TLS. There were 70,000
watched subscriptions on 1,400 connections, 350 subscribes and unsubscribes a second, and a hotspot that jumped every 30 s.

The machine was shared, at a load average of 50 to 80 on 32 cores, and each figure is one run. Later runs reused the first one's
data and watched 70,000 new subscriptions, so the old ones grew older and cheaper from run to run. The rig does not limit the page
cache, so it says nothing of bodies read from a real disk. Profiles are JFR's CPU-time samples. A throwaway patch printed each task
of the loop that took over 40 ms, with its CPU time beside it.

## Loading, and the minutes after

The load held 40,000 subscribes a second, or 20,000 for each matcher, until the matchers were nearly full. The watchers had
their results 34 s after the last acknowledgement.

Posts then rose from 6,000 to 30,000 a second at once, and freshness had a p99 of 4.9 s, with 91 reads refused. A result that has
seen `n` posts changes `k / n` times a post, so young subscriptions are dear: 600,000 to 1,000,000 insertions a second on each
matcher, against about 150,000 some minutes later. The planner moved copies between the full matchers, and each new copy's catch-up
was one more pass over the feed: one matcher received 84,000 posts a second, and the router filled its core. It took 30 s to clear.
Holding new copies back while live ones lag would shorten that, and is not built.

## Narrowing took 30% of the loop

`Summaries.Cover` works out a word's box from its whole list, and a busy word was due every 200 ms.

| variant | share of samples | |
|---|--:|---|
| every due box, every 200 ms | 31%, 28% | two matchers, just after loading |
| a route rests in proportion to its last drain, up to 3 s | 14% | steps of 40 ms and more remained, after a jump |
| that for boxes owed to newcomers, and an allowance of time for the rest | 11% | kept, as `NarrowingBudget` |

The first row had younger subscriptions than the others, so not all of the fall is the change. A box that is too wide is still
right, and the router follows newcomers by itself, so lateness costs only probes: posts reached 1.61 matchers a copy with the
second variant and 1.60 with the third.

## Chores took half of the core

Slow tasks took two to four times their CPU time. Checkpoints, compaction and transfers ran on other threads of the same core at
the same priority, so a loop that needed 60% got 50% for as long as they lasted. They now run at `nice` 7, through
`Loop.offloadChore`. Splits and the log's disk work do not, since clients wait for them.

Java's own thread priorities do nothing on Linux without `-XX:ThreadPriorityPolicy=1`, which sets every thread's niceness
outright, over the operator's. One call of `nice` from each such thread does not.

This landed together with the allowance, and was not timed alone. While a drain moved 66 copies in about 25 s, the receivers' cores
were 88 to 99% busy, of which the loops had 44 to 49%. Ordinary subscriptions then had a worst 5 s of 555 ms and a max of 694 ms,
with the router at 86% and three matchers growing to as many as 3.8 million subscriptions.

## The collector

Four matchers ran side by side, at 60,000 posts a second:

| collector | longest pauses, ms | loop, cores | loop µs a probe |
|---|---|--:|--:|
| G1, heap grown on demand | 103, 60, 19 | 0.46 | 3.5 |
| G1, heap fixed and touched at the start | 37, 26, 23 | 0.40 | 3.6 |
| Shenandoah, likewise | 16, 10, 10 | 0.57 | 2.9 |
| ZGC, likewise | 10, 9, 8 | 0.63 | 3.3 |

They held different groups, so the last two columns cannot rank them. I expected the collector to be the tail, and it is not: the
heap is a few thousand byte arrays, and with a settled heap G1 paused for 10 to 17 ms about every 10 s. Its pauses of 100 to 200 ms
came while the heap grew, and the collector's thread spent them in the kernel, on fresh pages. G1 stays, and no longer gives heap
back. Touching the heap at the start is left to the operator, since it would take 65% of a shared machine for each node. Serial,
Parallel and compact headers were not tried.

## Suspects that were innocent

- Two readings of the CPU clock for each copy and step: all of `Matching.apply` outside the engine was 1 to 3% of samples.
- A checkpoint's hold on the loop: 2 to 3% of samples, and seldom over 40 ms.
- I lost a run to `nice -n -15`, which gives no priority over another session's processes where the kernel groups by session.

The router's vector scans now get the matcher's warm-up too. That was done by analogy, and not measured.

## Where it stands

One more run began on empty disks, with all of the above and the changes to [streams](speed-streams.md). It had 35,000 posts a
second, 130,000 watches on 2,600 connections, a jump every 60 s and a surge of 40,000, and measured 180 s from 150 s after loading.
In a reading of 20 s, each matcher held 2.4 to 2.6 million subscriptions in 76 to 87 copies, received 25,000 to 29,000 posts a second,
and served 33,000 to 35,000 watches. Every checked result was exact, and nothing was refused.

| freshness, ms | p50 | p99 | max | worst 5 s p99 |
|---|--:|--:|--:|--:|
| all | 44 | 124 | 218 | 160 |
| outside the surge | 41 | 67 | 218 | 147 |
| in the surge | 47 | 126 | 185 | 162 |

Matchers used 38% of their cores, and at most 2.7 GiB of resident memory. All roles together took 3.9 cores. No copy moved in the
measured time. The collector still paused a matcher for 80 to 140 ms about once in two minutes.

Loading took 125 s, and the watchers had their results 9 s later. The step from 6,000 to 35,000 posts a second still left results up
to 4.1 s behind, and it was 49 s before they stayed fresh. This time only four copies had moved, so the young subscriptions' own work
is the cause, and the moves of the first run only added to it.
