# Keeping bodies, and taking checkpoints, without holding the loop

## The problem

Results name posts that the log dropped long ago. A full matcher (100 copies, 2.7 million subscriptions, one core, 4 GiB)
was put at 8 million such bodies of 130 bytes, with 25,000 posts a second arriving. Freshness p99 must stay under 200 ms.

All times below are from `StorageBench` (its comment has the command), with the JVM limited to two processors, on a
32-core machine that others were using (load 8 to 110). The files were in the page cache. Repeats differ by up to 2x, so
only large ratios mean anything.

## Sorted, immutable files

Bodies do not arrive in position order: copies replay from different places, and a fetched group brings old ones. Two
options were rejected on arithmetic and not built. A hash map from position to offset would take about 430 MB for 16
million entries, pause to rehash, and need a scan of every file at a restart. Bodies inside each checkpoint would write
the whole gigabyte every period, and copy it at every split.

So bodies gather in memory and are written as sorted files of up to 8 MB, each with its index at the front. Nothing is
written until a checkpoint needs it or the buffer is full, since the feed is the durable form until then. Nothing is
looked up before it is stored; compaction removes repeats. That also removed the one race that had looked hard: a new
copy never relies on a body that a running compaction has condemned.

With 8 million bodies: 137 bytes of disk and 18 to 19 of heap each (13 for the index; the rest is the checkpoints' lists
and the recent buffers). Reading the folder at a restart takes 0.7 to 1.1 s, or 2.1 to 2.9 s if every group was fetched.

## Compaction never looks into an engine

Reference counts would put a write on every insertion, and marking from 100 engines would hold the loop 100 times for
15 ms. But a post that leaves a result never returns. So what the checkpoints list, plus everything after the oldest
checkpoint, covers every copy, and those lists are immutable. The census runs on another thread in 0.6 s (1.7 s if all was
fetched), once in 90 s. The same pass finds checkpoints whose bodies are missing, so there is no separate repair code.

## Reads after a failover

The files of fetched groups all span the same positions, so a read may have to ask 100 of them. Microseconds a read, when
all 100 groups were fetched; with files written while following the feed it is 3 to 4.

| | at random | ten at a time from one group, as a result is read |
|---|--:|--:|
| range check and binary search | 16 | not run |
| a Bloom filter of one byte a body | 11 to 16 | 13 |
| no filter; the file that had the last body is asked first | 30 | 8 |
| both (kept) | 11 | 5 |

I expected the filter alone to settle it, and it did not: 100 cache misses are still 10 µs. I then expected
move-to-front to make the filter needless, and it doubled the worst case (that run also moved entries with a slow
`Collections.rotate`). For sending a group's 80,000 bodies, move-to-front took 0.8 to 1.1 s down to 0.17 s.

## What a checkpoint costs

For 60,000 subscriptions (11 MB, 679,000 references):

| step | where | median ms, over several runs |
|---|---|--:|
| write the engine | loop | 19 to 32, once 59 |
| list its bodies | loop | 13 to 19 |
| sort the list with `Arrays.sort` | other thread | 75 to 86 |
| sort it by radix (kept) | other thread | 19 to 29 |
| read an engine | other thread | 94 to 153 |
| split an engine | other thread | 115 to 287 |

The sort, not the engine, was the largest cost, and on one core another thread is not free. By themselves, on 680,000
random values below 2^32, `Arrays.sort` took 58 ms, fastutil's `radixSort` 33, and a plain 11-bit radix sort 13.

Splits were first meant to run on the loop, so that the children would not miss a step. At over 100 ms that would have
delayed every group on the matcher; now only the group that splits waits.

## What is left

- The largest group still holds the loop for about 40 ms at each checkpoint or fetch. Reading the list of bodies from the
  snapshot's bytes, off the loop, would save a third or more.
- That group named 495,000 distinct bodies, 8 for each subscription. If a matcher's groups shared none, a full one would
  have 22 million and not 8. A fetch brings all of a group's bodies, even those that the target has.
- Reads on the loop are calls to the disk. With a cold page cache they were not measured.
