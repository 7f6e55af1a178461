# Making the store cheap enough for a market

A quarter of `market` spent 70% of the stores' time in searches, at about 1 ms for each fill. A surge needs 9,000 fills a second. Unless it says otherwise, each figure here is one run on a 32-core machine whose load was 90 to 200,
so processor times are high, and waits mean little.

## Where a search's time went

Into missing the processor's cache, about 50 times for each shard, segment and keyword: halving the fences, the terms and the postings, and a box for each half. Three changes were made together:

- A walk goes down a segment's boxes once for all its terms, to a box that should have two postings, and jumps to those by interpolation.
- Segments are mapped. The cache on the heap took a third of it, and repeated the page cache. Blocks shrank from 4 KiB to 256 bytes, so that each can be copied and checked at every use.
- A merge joins the old tables and postings, and no longer splits words again.

| `ContentsBench`, µs of processor time | 1 million short posts: before | after | 100,000 listings: before | after |
|---|--:|--:|--:|--:|
| Nearest | 172 | 103 | 485 | 439 |
| Nearest, in a small circle | 124 | 52 | 249 | 256 |
| A fifth pass the filter | 265 | 177 | 291 | 358 |
| One in 10,000 passes | 4,134 | 4,520 | 1,585 | 3,751 |
| A post's rewrites, while filling | 5.8 | 6.0 | 56 | 42 |

So selective filters became slower. Longer scans for long searches were then added, and not timed.

**Wrong guesses.** I counted on five times for searches and four for merges. A merge of short posts then spent as long on renumbering docs, a cache miss each, as it had on words. Those lookups now go in batches.

**What mapping costs.** A bad sector raises a signal, which the JVM turns into an error only at a later safepoint. The failed checksum says when to force one (`MappedReadTest`). A thread that waits for a page holds up the collector, so a disk that hangs now freezes the node,
and the other copies answer. This machine read 8 MB round each missing page until the map was marked as random. Resident memory now counts the mapped pages.

## The rest

| change | why | effect |
|---|---|---|
| One lookup for each shard of a batch, with a limit in bytes | Each id was a message, in five growing waves | Asks fell from 9,500 to 2,500 a second, with fewer fills too |
| A tail's arrays serve the next tail | The collector copied each record several times | Pauses of three stores while loading: 0.1 to 0.2 s a second, and then 0.01 at twice the rate |
| Four shards, not eight | A fill asks them all | Not timed apart. The price is that twelve store nodes are the most that have work |
| Removed bodies are kept for one minute, not ten | On paper, 15 GB of a copy at full rates | A matcher that lags further holds the result until it has passed the removal |
| Sweeps follow each tick | They polled every 25 ms | Not timed apart |

A live post takes 356 bytes of disk, and a subscribe 166.

## A lagging matcher made itself lag

At the full rates eight matchers fell behind, and never came back. A fill follows its widen only when the copy has come to that widen, but the window was freed when the log had stored it. So widens ran at up to twice the rate of fills, and a short subscription that has
been widened matches every post with its word. Candidates rose from 5 to 36 million a second. The window now lasts until the copy has applied the record.

## Surveys

Sharing a question among those with the same keywords and filters would leave a third of a crowd alone, for their prices. Sharing inside the store would still send each question to each shard. So the matcher asks once for each keyword, with the posts' attributes, and picks.
A crowd of 20,000 that lost 1,000 posts every 5 s got 7,700 fills a second from 900 questions. A surge that is served on time shares nothing, since a tick brings each matcher too few; sharing begins by itself when a backlog does.

A round was at first bounded only by its members and its questions, and a survey counted as one question whatever it brought. 8,192 searches of five keywords, sorted by neighbourhood, made a round of 320 surveys of 512 posts.
With 350 bytes of attributes that is about 85 MB, and it ended a matcher of 128 MiB. The same searches in random order did no harm. A round now ends once its surveys may bring 2 MiB, and a survey has attributes only if a member has a `where`.

## Heaps

200,000 withdrawals, with `--scale 0.005 --rate-scale 0.05` and four matchers:

| | the last result | bystanders' p99 | load of the machine |
|---|--:|--:|--:|
| With the cheaper store | 3.6 s | 2.3 s | 100 |
| One large batch at a time in each gateway | 11.4 s, and 40 got 503 | 0.6 s | 150 |

Waiting for the log made the pace depend on the log's speed. Large batches are now paced by the clock, which has not been timed.

## At the size for one machine

Commit 354e7408 on 32 idle cores of an AMD EPYC, three runs of each layout in turn: `bench --shape market --seed 7 --settle 15 --measure 40 --surge-at 35`. The first run with eight matchers had a busy host.

| | 8 matchers, 3 stores | 14 matchers, 4 stores |
|---|--:|--:|
| Loading, for a planned 158 s | 159 to 178 s | 158 to 159 s |
| p99 of each measured second before the surge | 136 to 240 ms; up to 6.2 s in the first | 122 to 180 ms |
| p99 of the run | 18 to 22 s | 6.9 to 8.5 s |
| CPU seconds of matchers, stores and gateways, in the second run | 361, 153, 138 | 452, 188, 157 |

So the steady load is carried, and **the surge is not**. Every run failed the gate, for refusals alone. The surge has no profile at this size.

## A soak

`--scale 0.002 --rate-scale 0.02` ran for 21 minutes, which is six mean lifetimes, on two matchers and two stores, with a retention of 64 MiB and a retry window of 500,000. These are the ten samples from the fifth minute on, of one node of each role.

| MB | log | gateway | router | matcher | store |
|---|--:|--:|--:|--:|--:|
| Live heap | 51 to 64 | 33 to 35 | 222 to 225 | 112 to 115 | 32 to 85 |
| Disk | 141 to 150 | | | 158 to 173 | 102 to 129 |

The heaps of the gateway and the matcher each crept up by 2 or 3 MB, while the generator's open streams more than doubled. That this is the cause was not checked.

## Not built

- **Lookups and sweeps off the loop.** They take a third of it, and it was under half busy at the full rates. It matters once a shard outgrows the page cache, which was not tried.
- **Segments divided by place**, so that a search meets two and not twenty at the full size. Lookups by position and paused searches rest on segments being in the feed's order.
