# Taking a store node toward its floor

**Problem.** In `market`, four store nodes took 3.9 cores before the surge, and their loops stood still for up to a second now and then. At [full size](where-the-time-goes.md) twelve took 11.9.
The aim was half of that, and a lone question in 50 µs.

**Method.** All figures are processor time on a 32-core Xeon whose load was 60 to 400, so differences under a fifth mean little. `ChurnBench` runs one shard from empty to its steady state. A benchmark of the whole cluster ends before any
post is gone, and so never sees the rewrites that drop those.

## The stalls

The table of recent removes was a linked hash map of 400,000 entries. It was rebuilt on the loop as it grew and at each ageing, by all copies of a shard within the same second. Thousands of asks were then refused,
and in one surge fills fell from 8,000 a second to 300 for three seconds, while the matchers were only 200 to 400 ms behind. It is now a row of pages, each with a small table of its own.

In `ChurnBench` the longest piece of work on the loop fell from 180 ms to between 7 and 30. In the next full run, fills and reads of sleepers waited for nothing but their matcher: a fill took about 2.2 times its lag.
**My first guess was wrong:** I had expected them to queue behind the crowd's questions, in the store's lanes or a matcher's rounds.

## Fewer rewrites

A model of `market`'s lifetimes gave how often a post is written after its first checkpoint, the segments of a shard, and the disk over what is not gone.

| | one machine: writes | segments | disk | ten times that: writes | segments | disk |
|---|--:|--:|--:|--:|--:|--:|
| As it was | 5.5 | 7.9 | 1.10 | 6.3 | 16.4 | 1.14 |
| A quarter gone of all segments, not of each | 3.5 | 8.0 | 1.26 | 4.7 | 16.4 | 1.30 |
| That, and tails of 53 or 96 MB for 24 | 2.9 | 7.1 | 1.22 | 3.7 | 15.4 | 1.30 |
| Those, and a third may be gone | 2.6 | 7.1 | 1.31 | 3.0 | 15.6 | 1.41 |
| Those tails, and no merge that only doubles | 2.0 | 11.7 | 1.28 | 2.6 | 24.9 | 1.31 |

The third row was chosen. Its worst case on the disk is the old one, but **the mean is a seventh more**. The last row is no gain, since one write costs as much as about two segments cost the questions.
Tails then came to share the heap of the copies that a node has, not of all shards. And a merge is bounded by an estimate of the heap that it needs, which is two fifths of a file of short posts.

| `ChurnBench` in its steady state, µs for a post | before | after |
|---|--:|--:|
| Adding it | 3.4 | 2.0 |
| Lookups | 2.2 | 1.6 |
| Sweeps | 1.3 | 1.1 |
| Removes | 2.6 | 1.5 |
| Checkpoints | 3.8 | 2.8 |
| Merges | 11.1 | 6.2 |
| **All** | **24.4** | **15.2** |
| A question to the shard, from cold caches | 258 | 222 |
| Segments | 7.5 | 3.8 |
| MB of disk | 1,302 | 1,352 |

Those are one run each, an hour apart, with all the changes on this page. So **the half was missed**. Between minutes four and six, the first changes alone (the pages of removes, the rule for what is gone, tails of 53 MB, a radix sort and a flat table
of the tail's terms) took merges from 9.2 to 5.7, and removes from 1.8 to 1.1. The compiler's usual inlining, which the launcher cuts, gained 2 to 8% in the chores and nothing elsewhere.

With 200,000 listings in `ContentsBench`, run side by side, a post took 24 µs on the loop, for 31. Its chores took 46 for 64 while filling, and 75 for 77 while posts left, in 3 segments for 9.

In one full `market` on the busy machine, with only the first changes and the read-ahead, the store took 114 CPU seconds. It had taken 137 in the run before, in which the other roles took 5% less.

On 32 idle cores, with all but the reads from a cold disk, the store took about 105 CPU seconds of a `market`, where 0.5.0's took about 140. That is 2.5 to 5.5 cores before the surge, as merges come and go, and 3 to 4 in it. Those three runs also had changes to gateways and matchers.
Reads of sleepers had a p99 of 1.3 to 1.7 s, and late watches 2.1 to 2.7, while the worst matcher lagged by 0.4 to 1.3 s. Nothing was run again at ten times the size.

## Overlapping the misses

Java has no prefetch. `ReadAhead` reads a byte of each cache line that is about to be needed, so that nothing waits for one alone. A bad sector then raises an error at some later safepoint, which a native call forces inside the `try`.
A search takes each stage in all segments before the next, and warms its leads in waves (`Leads`). The loop announces a tick's removes and ids first (`Foresight`).

I expected a third off a question, and got a seventh: 344 µs became 293 in `QuestionBench`. Removes, adds and lookups gained about a tenth at 1.7 million posts. In a full run on the busy machine, questions cost what they had before.
The copies from the mapped files had been a third of the profile, but these cores are slow at everything else too.

**From a cold disk** the same waves gain more. While a quarter of the fetches are slow, the pages are first asked for with `madvise`. With `QuestionBench`'s files dropped from the cache, the first 300 questions were each blocked
for 7.9 and 6.9 ms before, and for 2.5 and 2.6 after. They slept 44 times, not 132. At full size the files did not fit into memory, and a mass wake made 64,000 such faults a second.

## A wake asked twice

A sleeper's first question says how far to wake it, and the second filled it. The fill now builds on the first answer, as [a standing survey](standing-surveys.md) does, so the second looks only at the ends of the tails.
A new watcher's first result by a recall spends the saved question again, except in a crowd, which is refused it.

## A heap of withdrawals

A gateway let large batches go at 80,000 edits a second, so two need 1.25 s for 200,000, and the aim is 1 s for the last result. That pace is from before withdrawals [had a price](bug-withdrawals-unpriced.md), and before unwatched results slept.
It is now 200,000. **That has not been timed**, nor has `catalogue` as a whole. If others' results suffer, `Editor.LOOKUPS_A_MILLISECOND` is the place.

## What stands in the way

**A question follows a list for each word, segment and shard**, about 55 in `QuestionBench` and 85 in the cluster. Its profile is flat: no part has over an eighth.
One index of a shard's postings on the heap, by word and place, would end that. Its entries must name positions, which survive merges. Counted from the parts that were measured, a question would then take 140 to 190 µs:

| part | µs |
|---|--:|
| Three words in two levels of the index, for a node or for each of four shards | 18 to 72 |
| 30 candidates: the doc of a position, its column, row and record, and judging it | 87 |
| Four tails | 25 |
| Reading the question | 8 |

That saves about 0.4 of the cluster's 16 cores after its upkeep, for 66 to 115 bytes of heap a post where there are now 6, and it does nothing for listings. It was not built. **50 µs is less than the candidates alone cost**,
while each is read from a checksummed file. The stand-alone model that took 17 µs judged none.

**Each copy writes its own segments.** That is a quarter of the store's time. To write once and send the file, copies would have to end their tails and drop removed posts at the same positions, and recovery assumes neither.

**Each node takes the whole feed.** At full size that is 6% of the store's time, with TLS, checks and hashing, and 273 MB/s from the log. The rest of what the profile calls following the feed is the node's own shard, most of it the filters of ids in 30 segments.
A log node could blank the other shards' records, as it does for outlines. But a reader that takes on a second copy would then have to start again, and a wrong mask would lose posts in silence.
