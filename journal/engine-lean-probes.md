# The engine: fewer lines and instructions for each probe

The first release ran 2.4 to 2.8 times as fast as the flat list at a million subscriptions, against a goal of 4. It now runs 3.3
to 3.8 times as fast, so **the goal is still missed**. A full matcher gained more, from a change that this benchmark cannot see.

## Method

Two engines were loaded in one JVM and given the same batches in turn, on a shared Zen 4 machine at load 20 to 90. One engine's
time varied from 3.0 to 5.0 µs a post with the neighbours, and the median ratio by about 3%. Taking turns every five ticks later
brought that to 1.5%. The machine has no hardware counters. async-profiler often blamed the wrong one of two inlined methods, so
the breakdowns come from `perf`'s clock samples, laid over the compiler's machine code.

In C, a scattered block of 256 MB cost 12 ns for its first line and 8 for each further one when the loads overlapped, and 171 ns
when each waited for the last. Without huge pages, which the launcher already asks for, the first line cost 14 and 201 ns.

## A million subscriptions

| step | speed, against the release |
|---|--:|
| Leaves with four-byte balls, and queues that take a scan's mask without a branch | 1.12 to 1.16 |
| The index in one `int[]`; scans of fixed length; a leaf's ball refitted at one change in four; sorted words that carry their bytes | 1.38 to 1.42 |
| Warming for subscribes and unsubscribes, whose share fell from 8% to about 6% | 1.42 to 1.44 |
| Tightening in the loop that offers | 1.45 |

I expected the first step to give most of it, since it cut a leaf from seven lines to three. The machine code showed why not: a
visit took about 170 instructions, of which 66 were the scan and most others found and checked a page. The second step's four
changes were measured only together. With AVX2 alone the gain is 1.43.

Candidates for each post, by bits for each axis, counted on a warm engine: 15.7 with 20, 16.2 with 10, 16.8 with 9, and 18.0
with 8. Eight fit in one int with the radius, and ten would need a second column.
A planted fault, a blur of 0.6 steps instead of 0.87, fails `BallsTest`.

Alternating runs on an idle machine, with seeds 2 to 5:

| | 953fba4 | f04544f |
|---|---|---|
| posts/s at a million | 177,000 to 198,000 | 239,000 to 264,000 |
| times the flat list | 2.57 to 2.78 | 3.34 to 3.82 |
| times Lucene | 14.7 to 19.0 | 20.1 to 20.9 |
| times the flat list at 100,000 | 1.21 to 1.33 | 1.39 to 1.49 |
| bytes each | 289 | 265 |
| the surge, s | 0.73 to 1.14 | 0.85 to 1.05 |

The surge's median rose from 0.79 to 0.92 s. A leaf that grows is now written anew from its records, so a bare subscribe is
dearer: loading a million took 3.2 s against 2.3 before the warming was added, and was not compared again.

## What did not help

| tried | result |
|---|---|
| Wide circles in leaves of their own | 23 to 25 visits a post, against 22 |
| Cutting a leaf at the coarsest cell border, however lopsided | 23.0 visits, against 23.3 |
| Leaves of 64 or 128 | 20 or 17 visits, with 1.7 or 2.9 times the entries to scan |
| Warming a record's head, and the rest only if the post is near enough, with a binary search for its place | 10% slower |
| Moving results while searching, in place of a search and a copy | 1.00 |
| Warming 193 or 321 bytes of a record, not 257 | 0.99, 0.97 |
| Pages of 4 MiB for records | 1.00 |
| Warming directories, whole or each column's start | 0.94, and 0.98 to 1.00 |
| Fused multiply-adds | 1.01 to 1.03; not worth a twin that is slow without them |
| Leaves of 28 on exactly two aligned lines | about 1.01, for 10 bytes more each |
| Queues of 64, 128 or 256; 128 probes | within the noise |

Warming in two steps failed because the first step's loop also ranked the post. A loop with many instructions between its loads
has few of them under way at once.

Boxes in directories would cut visits from 22 to 17, as counted. They were not built: a cube round one wide circle is looser than
a ball, and that is the usual case in a matcher's small groups.

## Why 4 is still missed

Of about 3.9 µs a post, 19% is waiting for 17 records, 13% for 24 leaves, and some 13% for tables, lists and directories. Judging
and tightening take 18%, and scanning 19%. Java has no prefetch instruction, and a load that misses holds up all that follow, so
waiting and working add up. The next idea is a real prefetch, through a native call for each queue, which would let them overlap.
It would bring the product its first native code of its own. Without it, boxes and a third level of directory are worth about 4%
each on paper.

## A matcher is another shape

The old `groups` trial spread 100 groups over the map and aged them by a million posts. A real matcher has a fifteenth of the map
in some 70 groups, and young results. The trial now has that shape. In it, the steps above gave only 1.10 to 1.15.

A post reaches a group because one of its words fell in a box, and the engine then looked up all 5.5 of them. A profile of 30 real
matchers agreed: look-ups that found nothing cost more than insertions. Boxes in the engine's own table would have cost 17 bytes a
subscription and still a miss for each word. But the router has just worked out the answer, so a pick now carries a byte with the
words that passed.

| `Engine.apply`, against the release, after the step to 60,000 posts/s | 0 to 2 s | 2 to 4 | 4 to 14 | 14 to 24 | 24 to 28 |
|---|--:|--:|--:|--:|--:|
| all words | 1.15 | 1.13 | 1.12 | 1.14 | 1.10 |
| the words that passed | 1.53 | 1.62 | 1.67 | 1.73 | 1.75 |

Both engines began from snapshots that the release's code wrote, and all 2.7 million results were equal at the end. What the
byte costs the router was not measured here.

One case needed care. The router takes a post only once for a newcomer that it follows, and may do so at a word that merely shares
the keyword's hash. So it names every word with that hash.

Narrowing was a chain of five misses for each term. It is now warmed 32 terms at a time, and a stale ball that fits the box once
tightened needs no trigonometry. Short lists are also due sooner, which cut fan-out from 10.5 to 9.3 in the placement simulator.
Together that is 1.8 to 1.9 times as many narrowings in the same time.

## A matcher's share of 40 million

`bin/nearwatch bench engine --trials groups --seed 2`, one run on a busy Zen 5 machine: 2.7 million subscriptions in 69 groups, at 314 bytes each. They are
loaded in 200 s of feed beside 6,000 posts a second, which takes 49 s of processor time and 10 s for narrowing. Then the feed
steps to 60,000 posts a second. An arrival is one post sent to one group.

| seconds after the step | arrivals/s | insertions/s | cores to apply | cores for every box that is due |
|---|--:|--:|--:|--:|
| 0 to 2 | 2,040,000 | 4,470,000 | 0.97 | 0.15 |
| 2 to 10 | 1,140,000 | 2,140,000 | 0.50 | 0.07 |
| 10 to 30 | 643,000 | 1,030,000 | 0.25 | 0.04 |

A real matcher rations narrowing to about 8% of its time, so its boxes lag and it gets more arrivals than this.
