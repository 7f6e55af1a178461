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
for 7.9 and 6.9 ms before, and for 2.5 and 2.6 after. They slept 44 times, not 132. At full size a mass wake made 64,000 such faults a second.

## Why the full size was cold

**I guessed at read-around, and then at want of memory, and both were wrong.** One node's counters from that run show 4 KiB read for each fault, and no time lost to memory pressure at any point.
Its faults fell from 20,000 a second to 1,700 during the wake, and came to 5 GB, so each page was read about once. From 600 s after its start, with under half of its final files, even the slow scan read from the disk.
Those virtual machines drop cached pages that lie idle for minutes, and no question had been asked during the load. In a later run, a node with 4.5 GB of files had 1.6 GB cached and 12 GB free. To read 2 MiB at each fault would warm such a node sooner, but costs a store that is larger than its memory 500 times the reads.

Nor did both copies ask for a wake: a million wakes took 1,000,478 widens. They took two questions each, at 2.2 ms, and the second has since become nearly free.

## Huge pages

Segments were appended 254 KiB at a time. In aligned pieces of 2 MiB, Linux 7.3 caches them on ext4 in folios of that size, and maps each with one entry: 1.83 of the 1.87 GB that `QuestionBench` had touched.

| `QuestionBench`, 8 million posts, µs, one run each side by side | before | after |
|---|--:|--:|
| Anywhere | 423 | 396 |
| Anywhere, with the shards apart | 520 | 494 |
| One of a crowd | 95 | 88 |

So it gains about 6%, which is within this machine's noise. A new segment also takes a fault for each 2 MiB and not for each 64 KiB, which that benchmark does not count. A page that has been dropped comes back small.
The profile stays flat: waiting for memory is 11%, copying and checking blocks 12%, ranking leaves and boxes 14%, the heaps of leads 10%, and the tails 8%.
In the 16 s before the surge of a one-machine `market`, questions took 12.5 CPU seconds in two runs before, and 11.5 in one after, of which the wait for memory fell from 2.6 and 3.0 to 1.8.

## Tuning a question gains 5%

A question of that benchmark follows 56 lists, opens 113 nodes and 103 leaves, reads 528 blocks and judges 20 posts. Three changes were timed in one process, taking turns every 100 questions, since separate runs on the busy machine differed twofold.

| µs, in three rounds after the first | | | |
|---|--:|--:|--:|
| As it is | 395 | 404 | 413 |
| Leads round the pin itself bypass the heaps | 387 | 393 | 392 |
| That, two blocks in one read, and a filter before the table of neighbourhoods | 378 | 382 | 388 |
| Those, and postings ranked in integers | 385 | 394 | 400 |

I had expected a seventh. They were taken back, and are in the commit "store: tune the leads, block reads and ranking of a question". Only fewer lists would gain much.

## Syncs beside a log

On one machine, the log's slowest syncs came in the seconds of the store's merges. A model had four writers of 100 MB files, at 350 MB/s together, beside one that syncs 100 KB every 10 ms. These are that one's waits in ms, in three runs of 4 s on a busy disk.

| the writers sync after | p90 | p99 |
|---|--:|--:|
| There are none | 3; 16; 6 | 16; 27; 16 |
| 8 MiB, as it was | 26; 21; 22 | 36; 32; 31 |
| **2 MiB** | 8; 16; 6 | 16; 26; 11 |
| 8 MiB, and delete each file | 26; 30; 23 | 65; 97; 42 |
| 2 MiB, and delete each file | 13; 10; 3 | 41; 57; 35 |

Deletes remain, on a disk that is mounted with `discard`. To cut a file down in steps is unsafe, since a kept folder may have a link to it.

## A wake asked twice

A sleeper's first question says how far to wake it, and the second filled it. The fill now builds on the first answer, as [a standing survey](standing-surveys.md) does, so the second looks only at the ends of the tails.
A new watcher's first result by a recall spends the saved question again, except in a crowd, which is refused it.

## A heap of withdrawals

A gateway let large batches go at 80,000 edits a second, so two need 1.25 s for 200,000, and the aim is 1 s for the last result. That pace is from before withdrawals [had a price](bug-withdrawals-unpriced.md), and before unwatched results slept.
It is now 200,000. In one run of the one-machine `market` at ea878fb1, with `--surge 0 --dealer-posts 200000 --dealer-leaves-at 25` and seed 31, the last result showed after 2,294 ms, and bystanders' p99 was 1,290.
So **both aims were missed**, of 1 s and 300 ms, and the gate failed on that one wait. No write was refused and no result was wrong. Other work ran on the machine at a lower priority, and the run had no profile, so it does not say what the results waited for.
`Editor.LOOKUPS_A_MILLISECOND` sets the pace. `catalogue` has not been timed as a whole.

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
