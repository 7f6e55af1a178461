# What checkpoints cost, and what a restart replays

## The problem

At full size, checkpoints write about 15 GB every 90 s. After a power cut of all machines, streams took 104 to 133 s where the aim is 30, and 50 s of that was replay.
The hope was that pacing checkpoints by the replay that they save would help both. **It would not, and the aim is still missed.**

## How it was measured

One machine, with one core each for two matchers and one router, and four for the other nodes. Each matcher held all of 2.5 million subscriptions, which is about its share at full size: 69 groups and 480 MB of checkpoints.
Posts came at 20,000 a second. All nodes were killed, and each trial started from a copy of those folders, with warm page caches and the same rate of posts. Other work ran on the machine's other cores.

## A checkpoint's cost

A profile of 90 s, in which the matcher used 0.28 of a core:

| | share of the matcher | seconds in a period |
|---|--:|--:|
| the snapshot, on the loop | 3.1% | 0.8 |
| sorting and listing its positions | 2.3% | 0.6 |
| checksum and write | 1.3% | 0.3 |

That is 0.02 of a core and 5 MB/s. A match takes 14 bytes, of which 59 bits are its distance, so no layout would save more than about a fifth. The wave that an [earlier run](pool-on-thirty-matchers.md)
blamed had already been [removed](matcher-floor.md). What still came in bursts was compaction: on the eight machines, a matcher rewrote about 250 MB within 10 s of every 90, at about 0.1 of a core.
A round now rests between files, and takes three quarters of the period. `StorageTest` shows the spreading; its effect on balance has not been measured.

## Pacing by the replay saved

With replay work `w` and cost `c` for each copy, the best interval goes as the root of `c/w`. For the same bytes written, that leaves `(Σ√(wc))² / (Σw·Σc)` of the replay that even turns leave.
Measured over 30 s for the 69 copies, that was **0.97**: eight copies in ten had 0.74 to 2.15 times the mean work for each byte. It was not built. There was no surge, whose lanes would gain more.

## The order of loading

Seconds from the start of the processes, one figure for each trial:

| | every group has a live copy | healthy |
|---|---|---|
| As it is | 30.4, 29.1, 27.5, 40.9 | 31.5, 31.1, 29.1, 41.9 |
| No replay until all checkpoints are loaded | 33.2 | 34.2 |
| One copy of each group first, and the other once those are live | 28.1, 25.6 | 40.7, 35.3 |
| Both | 26.6, 23.6, 23.6 | 37.2, 34.2, 30.2 |

The trial of 40.9 s also timed each copy. Both changes together gain about 4 s of 29, and delay the second copies by about 3. They were left out: a matcher that restarts alone
should not take two passes, it has no cheap way yet to know that it is alone, and the second pass competes with the copies that have just become live. At full size, where replay is a larger part, the gain should be larger.

Of a restart's 29 s of processor time on a matcher, the compilers took 27%, replay 33%, summaries 7%, reading the checkpoints 6.5%, and the collector's refinement thread 5%.
So the next ideas are the JDK's ahead-of-time cache, then the two changes above, and then a shorter `checkpoint_millis`, which costs 0.02 of a core for each round.
