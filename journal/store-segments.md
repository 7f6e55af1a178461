# The store's files: Lucene's postings inside checksummed segments

## The problem

A shard must give the nearest live matches, a post by id and a body by position, as of the tick that it has just applied. It takes 7,500 posts a second at full size, each with a removal. It is the only place
that has every live post, so a damaged byte must not become an answer. And its recovery should run in the simulation.

## Options

1. **A plain `IndexWriter`**: ids as terms, `LatLonPoint`, stored bodies, `updateDocument`, a new reader for each tick, and a sort by distance.
2. **A long-lived writer with a tail of our own**, sorted by a curve, and read through postings and doc values. That saves the refresh, but keeps the rest of the first's faults: mapped files that are checked only when merged,
   and commits, deletions and merge threads outside `Env`. It was not built here.
3. **Segments of our own, with Lucene for the postings alone.** Each is one file, written by a pure function on a chore thread, with a checksum for each 4 KiB. Lucene reads it through a `Directory` over a cache of checked blocks.

## Numbers

One shard, one thread, 2 million live `tidewell` posts, on one core of a 32-core machine whose load was 60 to 150. Each was run once, so trust the ratios only. `ContentsBench` gives the segments' columns; the first was a throw-away program
with the default settings, a buffer of 64 MB and merges in line, which replaced 150,000 posts in ticks of 150. Times are in µs. A question asks for k and its spares, anywhere.

| | plain `IndexWriter` | segments, all cached | segments, 64 MiB of cache |
|---|--:|--:|--:|
| A post while filling | 11.8 | 1.9 + 12.9 in chores | 2.3 + 14.0 |
| A post with a removal, visible in its tick | 9.9 + 195.7 to refresh | 6.4 + 15.5 in chores | 14.9 + 16.8 |
| Nearest: mean, p99 | 3,365, 9,237 | 386, 1,005 | 1,054, 2,391 |
| Nearest, given an eighth of the circle | | 169, 449 | 225, 540 |
| Body by position | | 2.7 | 11.5 |
| Look up an id | | 4.1 | 15.1 |
| Disk for a live post, filled and churned | | 182 B, 269 B | |

A refresh took 29 ms, and a tick has 20. So the plain writer cannot keep up with one shard.

Of 300 single flipped bits in a plain index of 5,000 posts, 207 changed nothing, 51 threw, and **42 silently changed** a result or a body. With segments none can, since every block is checked as it is read; `ContentsTest` flips a bit in every kilobyte.

The third option was chosen. Its price is the last column: the cache is in the heap, and a miss costs a read and a checksum, where a mapped file would cost a page fault at most.

## Listings are the weak point

With 250,000 listings of 119 distinct words, a post costs 28 µs on the loop and 170 in chores, since a merge splits and inverts each post again. Merging the postings themselves should save most of that, and was not tried.

Questions first took 6,178 µs (p99 103,421). The postings have no word positions, so a phrase proposes every post with its rarest word, and each was split into terms. A search for the phrase's bytes first made that 2,553 (p99 18,723), and 1,912 became 453 within
an eighth of the circle. Intersecting the postings of a phrase's words is the next step.

## What went wrong

- **A cursor outlived a failed read.** One `TermsEnum` is reused for each segment. The simulation failed a read inside it, and the next search broke one of Lucene's assertions, which production does not run. A search that ends in an exception now drops the cursors.
- **A full node was given a copy** in the half second before it first measured its disk. A node that has not said counts as full.
- **A shard that was made again from the feed reported the checkpoint that it was replacing**, so the log could have trimmed the feed from under it. It also began on a feed that had its first tick, but a hole later. Both were found by reading.
- **The first test of a relieved node** restarted it on a checkpoint that the log was free to trim past, and passed by luck until other messages changed the timing.

## Smaller choices

- **Z-order, not Hilbert.** It is one library call, and only speed depends on it. The difference was not measured.
- **Postings only propose, and `PostWords` judges.** At first the matchers' `RecordBatch` did, so that the two could not differ. But it finds every term of a post; see [long posts](store-long-posts.md). A test holds the two equal.
- **A damaged copy goes on serving** until its replacement is here. No read of it can be wrong, and two copies that are damaged in different places still answer nearly everything.
- **The third clock is not "a host other than the leader's".** A store learns who leads from a roster that may be a second old, which is time enough for a new leader with a bad clock to expire everything. Asking any host other than the writer's needs no such knowledge.
- **Shards have their own placement**, of 190 lines. `Repair` and `Moves` work on loads, lanes and lineage, none of which shards have. They share `Liveness`, `Membership` and `Screening`.
