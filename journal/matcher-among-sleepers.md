# What a matcher costs when most results sleep

**Problem.** In `market`, 14 matchers took 5.7 cores before the surge, and 18 took 9.8 at full size, though only 240,000 and 2 million copies of results were awake. The aim was 2 cores, and 5 in the surge. **It is missed.**

## The floor

Each second the 14 together take 950,000 records, 1.5 million probes, 350,000 insertions, 22,000 results with 100,000 bodies, 2,000 reads and 170,000 checkpointed subscriptions.
At the [measured price of a cold block](matcher-cold-blocks.md), 45 ns, and 5 µs a message:

| before the surge, cores | floor | one machine | full size |
|---|--:|--:|--:|
| Engines: 3 blocks a probe, 3 a candidate, 2 an insertion | 0.42 | 1.0 | 1.3 |
| Taking in ticks: 0.25 µs a record | 0.24 | 0.5 | 0.9 |
| Bodies: 65,000 from files, at 1.3 µs | 0.08 | 0.9 | 1.5 |
| Results, and 14,000 frames | 0.09 | 0.4 | 0.6 |
| Refills, the stock and the store's answers | 0.06 | 0.5 | 2.3 |
| Checkpoints and compaction | 0.04 | 0.3 | 0.9 |
| Compilers | 0 | 1.4 | 0.2 |
| The rest: sockets, timers, the collector | 0.1 | 0.7 | 2.1 |
| **All** | **1.0** | **5.7** | **9.8** |

## Method

Whole runs gave the profiles, on a machine that others kept busy, so only processor time counts. Two throwaway programs timed the engine, with several builds in one JVM, taking turns step by step, and 8 MB read in between.
All builds ended with the same results. Differences under 2% mean nothing.

- *The tape* is all that one matcher was given in a real run. Its 12 steady seconds have 1.6 million probes and 339,000 insertions.
- *The lanes* are one matcher's part of a surge that is let in whole: 43,000 newcomers in 14 engines, with filters, removes and fills. That was a wrong guess: a real matcher has **one** lane, and rows that say so were timed with one.

## What was kept

| change | measured on | before | after |
|---|---|--:|--:|
| The loop reads bodies whose pages are cached | a whole run: bodies read by other threads; results held, a second | 61,000; 5,300 | 0; 1,170 |
| A remove's position goes with what it took, and no pass looks for it. Blind removes are looked for once a batch | the tape, ms | 816 | 742 |
| The marks that sift removes go by the places that are awake. They had waited for futile probes in proportion to all, and never came | the tape, ms | 742 | 698 |
| They also count futile candidates, of which a probe in a crowd finds dozens | one lane, ms | 3,271 | 2,754 |
| Loops for streams on the way of each tick, and fewer looks for a checkpoint that is due | three idle matchers at 200 wake-ups a second, beside three others, ms a second | 53 to 56 | 46 to 50 |
| A snapshot warms what lies past each list | ns a subscription | 336 | 289 |
| The survey for the stock reads only the heads of sleepers | ns a subscription | 124 | 56 |
| The room on the disk is counted ten times a second, not for each shard in each step | full size, cores | 0.4 | not run |
| No history is made while nobody reads changes | the same | 0.1 | not run |
| The filters of all files are read in one loop | the same | 0.7 | not run |

On an idle machine of 32 cores, three runs with all but the two rows on candidates and loops had 4.2 cores of matchers before the surge, 11 to 13 in it, and about 235 processor seconds.
They also had changes to the store and the door, which now lets in far more of the surge within the measured time.

**A read that cannot wait.** For 230 bytes at random in 800 MB, `pread` took 1.3 µs, `preadv2` with `RWF_NOWAIT` 1.1, and `mincore` with a copy from a mapping 1.25. The last is in the JDK, as `MemorySegment.isLoaded`, and needs no second descriptor.
A page could be evicted in the microsecond between the two calls, and the loop would then wait for one read. Other threads still use `pread`, since a fault in a mapping would hold up the collector while the disk hangs.
A test first took a page out of the cache by cutting the file short, and `mincore` still called it cached. It now uses a hole.

## What did not help

| the engine | the tape | the lanes |
|---|--:|--:|
| A newcomer keeps 3 spares for its first 10 s: 14 and 19% fewer insertions | 0.98 | 0.95 |
| A gate from a filter's first refusal: 24 and 20% fewer candidates | 1.09 | 0.98 |
| Pulling from lists of 6 leaves, or of 1, and not only of 24 | | 1.07, 1.12 |
| With one lane: never pulling; or always | | 0.98; 1.05 to 1.08 |
| 4 lanes for 14, or 1 | | 0.89, 0.99 |
| A post's attributes and date found once a batch | 0.99, and decoding 1.05 | 0.97 |
| Stamps moved by a loop | 1.00 | 1.00 |
| All ten lines of a record warmed | 1.01 | 0.97 |

Boxes at a price of 8 or 2, not 32, took 2 and 4% of the tape's probes away, for 1.9 and 2.6 times the boxes.

I expected the surge to follow its insertions, 106 for each copy of a newcomer. It follows nothing alone: past the 13% that warms records, no method has over 7%.

**The compilers.** Matchers of one run had different options, three or four each. The figures are processor seconds of one matcher in the 30 measured.

| option | optimising compiler | loop | the engine, when hot |
|---|--:|--:|--:|
| As shipped | 2.5 | 8.1 | 1 |
| No uncommon traps, so that a surge recompiles nothing | 1.2 | 8.9 | 1.2 |
| Thresholds about 12 times as high | 1.7 | 8.5 | |
| Half the inlining, and fewer passes over loops | 1.1 | 8.2 | 1.12 |

By themselves the passes over loops are a tenth of the compiling. `InlineSmallCode=500` alone saves a quarter of it, and costs 3%. What is compiled after three minutes is a long tail, six methods a second.
It ends: the full-size run was older, and had 0.2 cores. So nothing was traded for it.

**The collector** paused a matcher 63 times in 90 s, for 1.1 s in all. With a fifth of the heap as the least young generation and 15% of waste allowed, that was 32 times and 0.6 s, and with twice the heap 18 and 0.4.
The longest pause stayed at 50 to 90 ms. Both take room that a full matcher has not got.

**An idle matcher** with 20,000 subscriptions and 2,000 posts a second took 36 ms a second on its loop, at 80 wake-ups. Engines had 4, sockets and waiting about 9, and all timers 6. No other item had over 2.
As [before](routing-sets.md#an-idle-matcher), what is left is cold code for each tick.
One of 300 real matchers, in 178 samples, spent 6% in its engine, 16% on frames to gateways, 10% on boxes and 8% on looking for a checkpoint that was due. That look now comes twice a second unless something presses,
and each tick's way has loops in place of streams, which were about 7% of the small matcher.

## Why matchers lag in a surge

The worst is 400 to 750 ms behind from the surge's first 2 s, while no loop has over three quarters of a core. One run on a busy machine, whose full disk also made the planner move groups, read the kernel's counts for each thread:

| a mean matcher, shares of a second | loop runs | waits for a core | optimising compiler runs | waits |
|---|--:|--:|--:|--:|
| Just before the surge | 0.28 | 0.09 | 0.07 | 0.02 |
| Its first three seconds | 0.51 to 0.65 | 0.27 to 0.39 | 0.16 to 0.36 | 0.41 to 0.58 |

So the loops were full, and a third of that was the run queue. The 14 compilers took 3.6 cores just then, a quarter of it for `Pull.walk` and `Push.scanDirectory`, which the first crowd sends back to the interpreter.
Half of the matchers had no crew, and did the same: a lane is one engine, and cannot be shared out. The collector had 1 to 4%, and code that was not yet optimised 0.6 cores.

A crowd in the rehearsal at a start took that to over a second, and still left `Pull.walk` uncompiled, so it was not kept. With a store, pulling gains nothing in the lanes, and takes 40% of the engine's time in a real surge.
Leaving it out there is the next thing to try, beside a burst and a mass withdrawal, whose long ticks it is for. It was [done later](matcher-surge.md#pulling-waits-for-a-burst).

## What stands in the way

- **Unwatched newcomers** make about four fifths of the steady insertions, in their 5 s of grace. A grace of 1 s would keep 63% of that, by arithmetic, and a late watcher in a surge would then need a wake.
  Born asleep they would save about 1.2 cores with the routers', but every watched one would wait for two more trips through the log.
- **Each process pays for its compiler and for most of each tick.** Six matchers took 4.4 cores where 14 took 6.3, but their loops were full in the surge.
- **Sleepers are checkpointed though they have not changed:** 0.8 cores and 200 MB a second at full size. That needs checkpoints of two files.
