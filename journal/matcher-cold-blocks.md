# The matcher: what a cold block costs

## The problem

Thirty matchers used 9.1 cores where the aim is about 5, and they were full at 240,000 posts a second. There `Push.describe` and
`RecordBatch.vector` led the profile. On eight overloaded machines, gathering words and vectors, filling picks and metering them took 21% of
21 matchers' samples. All of that is work for each post and copy, before anything is known to match.

The changes below make a matcher's decoding, matching and narrowing **14% cheaper at 60,000 posts a second, and 24% in long steps**. Those are a little over half of a
matcher, so this entry alone is worth just under one core of the nine, and **the aim is still missed**.

## Method

The `groups` trial was recorded once: 2.7 million subscriptions in 69 groups, with each tick's records and picks. A throwaway program loaded several
builds into one JVM, gave them each step in turn, and read 32 MB in between to empty the cache. It timed building the batch, applying it, and narrowing half of the groups.
The Zen 5 machine was shared, at a load of 25 to 60 on 32 cores. One build's time moved by a quarter between runs, but two copies of a build in one run
agreed within 0.4%. The results of all builds had the same checksum.

| recording | a step |
|---|---|
| peak | one tick of 20 ms, from 70 s after loading: 1,180 records, 8,100 probes, 7,900 candidates and 6,300 insertions |
| long | 32 or 48 of those ticks, as a matcher takes when it is behind |
| load | 670 subscribes and 500 posts, with 52,000 insertions |
| million | the ticks of `bench engine` at a million subscriptions |

## Where the time was

I cut the stages off one at a time, from the last. A step's apply took about 2,500 µs.

| stage | µs |
|---|--:|
| subscribes, unsubscribes and walking the picks | 230 |
| the table of terms | 290 |
| warming the lists | 215 |
| points, sines and words | 300 |
| directories | 230 |
| leaves | 340 |
| warming the records | 500 |
| judging and inserting | 400 |

No stage stands out. Running all but the last a second time, on a warm cache, cost under a third of the first time. So the engine waits for memory, at **35 to 60 ns for each
block** that it touches, and a step touches 27,000. The [earlier floor](matcher-floor.md) took 12 ns from a loop in C, and was three to five times too low.

## Each change

Each figure is the time against the build before it. Decoding is included.

| change | peak | long | million |
|---|--:|--:|--:|
| A batch's vectors are worked out together, in order | 0.98 | 0.90 | 0.99 |
| Warming loads are added up as floats | 0.95 | | 0.93 |
| One more line of each record is warmed | 0.99 | | 0.98 |
| A batch's words are read once for all engines, into 32 bytes each | 0.98 | 0.88 | 1.02 |
| Picks keep posts apart from subscribes, in plain arrays | 0.97 | | |
| A large directory is warmed whole, and a leaf with its first addresses | 1.00 | | 0.97 |
| **All of them**, measured together | **0.86** | **0.76** | **0.88** |

Together they take loading to 0.88. The meter no longer walks every pick, which was 2.7% of the real matchers' samples; that was not timed again.
With one subscription in eight watched, warming the changed ones first cut naming and reading them from 605 to 274 µs a step.

**Why floats.** A warming loop adds its loads up, so that the compiler keeps them. In C, loads that nothing used were 2.5 times as fast as loads that were added, and
a real prefetch 3.3 times; the same loop in Java gained only a quarter. My reading is that each addition waits in the integer scheduler, which fills before the memory is busy, and that floats wait in another, longer queue. The machine has no
counters to confirm that, and no Intel or Arm processor was tried.

| how the loads are kept | peak | million |
|---|--:|--:|
| added as ints, as before | 1.00 | 1.00 |
| joined by exclusive or | 0.97 | 0.97 |
| opaque reads, used only in a branch that is never taken | 1.01 | 1.01 |
| the compiler's blackhole, which needs an experimental flag | 0.96 | 0.93 to 0.96 |
| **added as floats** | 0.95 | 0.93 |
| a native call that prefetches a queue, for the table and the index only | 0.93 | 1.05 |
| a native call for each record | 1.09 | |

So native code, which was the [last entry's next idea](engine-lean-probes.md#why-4-is-still-missed), is no better than floats in the forms that were tried. One call for a whole queue of records was not tried, since they lie on many arrays.

**The goal of 4 times the flat list is not shown to be met.** On the busy machine, `bench engine --trials million` gave 3.6, 3.9, 4.3 and 4.5 with seed 4, 4.2 with seed 2 and 3.2 with seed 3.
But the build before gave 3.3 and 4.3 there. By the paired timing, its 3.2 to 3.5 on an idle machine should become 3.7 to 4.0.

## What did not help, and wrong guesses

- **Small steps over many cold groups were not the cause.** I meant to run each stage for all engines at once. But steps of four ticks saved only 4% for each tick, and 8% after
  these changes, so it was not built. That also confirms [taking out the second copy's long steps](matcher-floor.md#the-second-copy-takes-long-steps).
- **Sines were not what `RecordBatch.vector` spent its time on.** It went back to each record in the order of the words, and missed the cache. All four cost about 60 ns a post.
  So routers do not send the vector, which would add 24 bytes to 150.

| tried | peak | million |
|---|--:|--:|
| Pages of 4 MiB, so that fewer arrays' headers are read | 0.99 | 0.99 |
| No sorting of the words | 1.00 | 1.06 |
| Short lists scanned apart, with one vector and fewer lines | 1.01 | |
| One line of the table warmed, not two | 0.99 | |
| All five lines of a record warmed | 1.04 | |
| First lines in one pass and the rest in another | 1.06 | 1.05 |
| Each record warmed eight candidates ahead, inside the loop that offers | 1.46 | 1.41 |
| Every directory warmed whole | 0.99 to 1.02 | 0.97 |
| Queues of 32 hits and 48 probes | 1.07 | 1.03 |
| Queues of 448 hits, or of 1,024 probes | 0.99 to 1.00 | |
| Warming the records of a leaf that a subscribe will rewrite | 0.99 in loading | |

The launcher's limits on inlining cost the engine nothing that could be measured.

## What is left

The engine's time now follows the number of blocks, so the next gains must touch fewer.

- **Two probes in three find no candidate.** Each still costs a slot, a list and a scan, about a third of the engine's time in all. Only narrower or fresher boxes can save that.
- A post's word is looked up in three engines on average. One table for a whole matcher would save two of those look-ups, about 7% on paper.
- A short list that lay in its slot of the table would save one block for three probes in four, about as much.
