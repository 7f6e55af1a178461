# A market's surge, and a dealer's heap

**Problem.** At its size for one machine, `market` carried the steady load, but the surge gave a p99 of 7 to 8.5 s, and reads got 503.

A *half market* below is `bench --shape market --seed 7 --scale 0.025 --rate-scale 0.5 --matchers 7 --stores 3` on 16 cores, with a profiler in every node. The machine's other cores were busy, and each figure is one run.

## A regression that was a full disk

Five runs in a row had been cut off with no output, and the [matchers' new threads](matcher-crew.md) were suspected. Six more runs, which printed as they went, ended in the same way, and showed why.
A run that failed the gate kept its nodes' files. Once the disk was full, loading retried its 429s without end. A failed run now keeps only its logs.
The first of the five had used far more processor time than the others, and was not repeated.

## Twelve reads for each turn of the loop

I expected the engines or the store to be seconds behind. But no copy lagged by more than 400 ms while results were 5 s late, and the worst were withdrawals far from the surge.
One count gave it away: a busy matcher's reads of bodies *fell*, from 5,500 a second to under 1,000.

Only the loop begins a read, and at most twelve were under way. In a surge a turn of the loop takes 100 ms, which allows 120 fetches a second. A matcher needed over 600, since a result that loses a post needs old bodies.

| change | why | what was seen |
|---|---|---|
| A trip to the disk takes a quarter of the waiting fetches, for up to 10 ms. A result's posts from fills are one fetch | The above. More threads would only move the limit | The slowest read: 5.0 s, then 1.0 |
| A matcher's timer takes no step if one is due anyway | Two steps in a row doubled the turn | Not timed apart |
| A member of a crowd looks only for removed posts that are younger than it | It read its whole list for each tick's removes | Pulling took 20% of the matchers' time in the surge, then 11% |
| Posts from fills have files of their own | They are of all ages, so every file spanned every position, and a look-up tried them all | With the first, reading bodies took 13% of the steady time, then 5% |

| half market | p50 | p99 | max | gate |
|---|--:|--:|--:|---|
| Before, with one thread for a matcher's engines | 104 | 1,479 | 5,283 | failed, for refusals |
| After, with two, and on a busier machine | 152 | 1,033 | 1,717 | passed |

**A lost comparison.** The first version answered a fetch twice if all its posts had come by fills, and matchers then stopped. No unit test saw that. I had begun a comparison of 23 minutes without one short run first.

## What is left

The surge fills all cores. Of a half market's 14, matchers take 6.5, stores 3.2 and gateways 2.7. The compiler is 15% of the matchers' part.
Each copy of a newcomer makes about 100 insertions. At 100 ns each, the floor for a half surge would be 0.3 cores, and the engines took about four times that.

| not built | estimated gain |
|---|---|
| After a removal, read only the bodies from its rank on | A third of the reads, and so 2% of a matcher |
| Accept a fill with fewer spares, and never ask the shards twice | A quarter of the searches' time, and one round trip |
| Charge fills to their caller | A debt ends when its subscribe is matched, which is before the fill. So a bill alone would hold nobody back |

## Heaps

A half market with `--surge 0 --dealer-posts 100000`, and the pace halved to suit it:

| ms | the heap's p99 | its max | bystanders' p99 |
|---|--:|--:|--:|
| No pacing | 1,990 | 2,088 | 1,122 |
| Large batches paced by the clock | 2,141 | 2,173 | 534 |
| **And the watched go apart from the unwatched, which get half of the searchers** | 1,587 | 1,924 | 278 |

Unpaced, the withdrawals were stored in 0.55 s, yet the last result took 2 s. Thousands of unwatched short results had taken every searcher, and a watched subscription that was low on spares waited behind them until it too was short.
The machine was quieter for the last row: the log took a quarter less processor time. So some of that gain is not the change's. Its price is that a store node with many cores fills the unwatched at half the rate, as after a rebuild.

## A catalogue's bytes

Both have 320,000 subscriptions on four matchers, and 5,000 listings a second.

| | 0.3.0, `listings` | now, `catalogue` |
|---|--:|--:|
| Routed bytes for each delivery of a listing | 1,570 | 3,000 |
| Matchers' disk for a copy | 1.9 KB, after a minute | 0.42 KB |

The target was a third of the bytes. But each listing now has a remove, which repeats its words; see [bodies in the store](bodies-in-the-store.md).

## At the size for one machine

One run each on 32 idle cores, with `--seed 11`. "Before" is ae4a2a70. "After" has all of the above, and other changes too, among them those to fair shares. Times are ms.

| | before | after |
|---|--:|--:|
| `--shape market --stock-rate 85000 --settle 10 --measure 30 --surge-at 22`: p99, max | 6,427; 16,037; gate failed | 4,373; 6,671; passed |
| `--shape catalogue --routers 3 --settle 12 --measure 15`: p99, max | 230; 527; passed | 166; 263; passed |
| `--shape market --stock-rate 95000 --settle 12 --measure 8 --surge 0 --dealer-posts 200000 --dealer-leaves-at 15`: the heap's max, bystanders' p99 | 3,564; 1,527; passed | 3,552; 3,829; **gate failed**, for 429s |

Before the surge, each measured second's p99 was 121 to 181. In it, most of the wait is now for acknowledgements, whose p99 was 3,953.

**The last run is unexplained.** It fell over 1 s behind nine seconds before the heap, while its nodes used less processor time than in the run before. The first row's run of the same build was on time in those seconds. So the small heap's gain is not confirmed at this size.
