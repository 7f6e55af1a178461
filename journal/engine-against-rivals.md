# The engine against a flat list and Lucene

`bin/nearwatch bench engine --seed N --json`, on one core of a shared AMD EPYC (Zen 4) virtual machine at load 30 to 80, with
JDK 25, G1 and huge pages. Tuning used seed 1. Seeds 2 and 3 ran at ee11956 and seed 4 at 8fcea9d. All contenders were exact.

| | goal | seed 2 | seed 3 | seed 4 | |
|---|--:|--:|--:|--:|---|
| `vs_flat_100k` | 1.25 | 1.16 | 1.17 | 1.36 | met once in three |
| `vs_flat_1m` | 4 | 2.55 | 2.23 | 2.91 | **missed** |
| `vs_lucene_1m` | 15 | 13.1 | 11.9 | 14.2 | **missed** |
| `bytes_per_subscription` | 300 | 289 | 289 | 289 | met |
| `surge_seconds` | 1.5 | 0.84 | 0.81 | 0.73 | met |
| the surge beside a million others | | 1.53 | 1.30 | 1.13 | |
| posts/s at 1 million: engine | | 162,000 | 131,000 | 183,000 | |
| flat list | | 63,000 | 59,000 | 63,000 | |
| flat list, a tick at a time by word | | 86,000 | 79,000 | 88,000 | |
| Lucene | | 12,300 | 10,900 | 12,900 | |

At 10 million the engine ran 23,000 posts/s with 89 insertions a post, in 284 bytes each. With words weighted 1/i
(`--word-offset 0`), `vs_flat_100k` was 1.62. The bytes are the engine's own count, which was within 0.01% of the heap freed
by dropping it. At 100,000 they are 327, as the dictionary weighs more.

## Method

A million posts warm the engine. The rivals then copy its results, which gives them a fresh, tight index. All get the same
ticks of 1,000 posts with churn, in turn, for five timed rounds of 60,000, and the median counts. Time is the thread's own, so
the collector's threads are left out, which favours Lucene. Decoding is not timed. About 2,000 results are checked.

The flat list has exact words packed in longs, removal in constant time, and fused multiply-adds. Sorting a tick's posts by
word makes it a third faster at a million; that is a step toward the engine, so it has its own line, and the engine leads it by
only 1.6 to 2.1 times.

Lucene skips the grids on which a word was never filed, and filters on floats. Relative to the chosen 9 cells a circle, merge
factor 2 and 1,000 documents a segment, it took 1.09 times as long with 4 cells, 1.27 with 25, 1.22 with factor 4, and 1.21
with 10,000 documents.

## Why the goals at a million are missed

The index removes the scan, but not the 15 candidates a post: fetching, judging and tightening them is a third of the
engine's time. Reaching them through 23 scattered leaves is another 40%, and a scattered line costs about three times one that
the flat list streams. Ten variants moved the total by at most 5% for the better ([engine-index.md](engine-index.md)).

[engine-lean-probes.md](engine-lean-probes.md) has what came of this. The next idea was leaves with 10-bit coordinates relative to their centre, 3 cache lines instead of 7. On paper it gains 15 to
20%, which would pass Lucene's goal and the small one, and still not reach 4 times the flat list. It was not built then. It would do
little for a matcher, whose lists are mostly short: there a post costs 1.5 µs for each group that it reaches.
