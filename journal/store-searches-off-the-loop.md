# Searches off the store's loop, in postings of its own

One loop searched, applied the feed and looked up ids, so edits queued behind searches ([baseline](market-baseline.md)). Searches now run on other threads, over a view that keeps the segments open.
They need no lock for the docs' states, since no doc comes back to life. A loop for each shard was not built: it would still queue a lookup behind a search.

## Lucene's postings, or our own

Ours are plain sorted numbers, with no cursor state. Lucene's are in the parent of the commit "store: search on other threads, in postings of its own".
The figures are means in µs from `ContentsBench`, single runs side by side on two cores of a busy machine, where repeats differed by up to half. The new side also has fences, Hilbert order and one walk for all segments.

| | 500,000 short posts: Lucene | own | 100,000 listings: Lucene | own |
|---|--:|--:|--:|--:|
| A post with a removal, on the loop | 6.3 | 3.8 | 33 | 27 |
| The same, in rewrites | 17.2 | 8.7 | 219 | 109 |
| Nearest | 245 | 204 | 899 | 419 |
| Nearest, in a small circle | 96 | 122 | 236 | 207 |
| A fifth pass the filter | 457 | 235 | 790 | 338 |
| One in 10,000 passes | 1,599 | 2,498 | 1,538 | 2,791 |
| Bytes for a live post | 257 | 276 | 2,619 | 3,046 |

Rewrites take half the time. Filters that read a whole list of postings are slower, and files are 7 to 16% larger.

**A wrong guess:** that a search would be several times faster. It reads only 19 records now, but halves lists of postings 148 times, in six segments. Hilbert order took that from 158.
The cost goes with shards times segments times keywords, so fewer segments are the next thing to try.

## Other changes, not timed apart

- Each shard is asked for a generous eighth of the matches, and all are asked again if one may have kept some back.
- A search that had queued for a second was refused, which wasted the work of all other shards. Askers bound their calls, so a queue that moves now refuses nothing.
- Cached blocks lie in large slabs, which the collector does not copy.

Neighbours with different pins still share no question. On paper, a tick of the surge has 180 questions, over 175 sets of keywords and several matchers, so few would meet.

## In a cluster

Single runs on five cores of a busy machine. Both filled those cores, and their generator ran late. The later build also has that hour's changes to other roles. Both passed the gate.

```sh
bin/nearwatch bench --shape market --matchers 3 --scale 0.003 --rate-scale 0.1 --stock-rate 12000 --settle 15 --measure 25 --surge-at 22
```

| p50 / p99, ms | before | after |
|---|--:|--:|
| post | 269 / 2,631 | 157 / 1,648 |
| edit | 663 / 3,460 | 193 / 1,798 |
| withdrawal | 684 / 5,424 | 161 / 949 |
| expiry | 344 / 4,962 | 159 / 994 |
| first result | 483 / 3,146 | 269 / 2,233 |
| with `existing` | 4,711 / 16,259 | 422 / 2,233 |
| stores' CPU seconds | 38 | 27 |

**Heaps did not improve.** 200,000 withdrawals took 4.8 s to acknowledge, and 6.9 s to show. That run has no profile.

**The size for one machine has no verdict.** On 32 idle cores, loading took about 245 s, against the baseline's 215, and the run was cut off there. Why it was slower is not known.
