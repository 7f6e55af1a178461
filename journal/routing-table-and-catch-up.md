# Routing: one table, and what limits a router

## One table for all routes

A table for each matcher would make a post cost 30 hash look-ups a word. So there is one, by term, and a post costs a look-up
and a scan for each word. Routes that are behind stay in it: a pass names the routes that move, and ignores hits on the rest.
Joining the live delivery then copies nothing, and a slow matcher, a move and a restart are one case. The price is that a pass
for one route scans as much as a pass for all. So the oldest route sweeps up the others; a test holds 100 routes at 100
positions to under two passes over the feed. Private tables for catching up came later, in
[routing-lagging-routes.md](routing-lagging-routes.md).

## Speed

All on a 32-core AMD EPYC VM with AVX-512, shared with other work at a load of 15 to 70. The last-level cache and the memory bus
are shared too, and repeats differ by 2x. Huge pages were on unless noted. No figure includes sockets.

| the whole router, replayed alone on one core | posts/s with their churn | bulk subscribes/s |
|---|--:|--:|
| 80 routes, 1.3 million boxes (3 rounds) | 199,000 to 256,000 | 193,000 to 252,000 |
| 600 routes, 14 million boxes (10 rounds) | 72,000 to 126,000 | 109,000 to 173,000 |

The second row is `--subscriptions 12000000 --matchers 30 --groups-per-matcher 20 --post-rate 60000`, from a saved tape. It is hard on
the router: these 600 groups are the whole cluster, so it takes all the churn and every delivery, 25 groups and 9.6 matchers a post.
Taking in the 600 summaries took 4.4 to 7.9 s, and no message held the loop for more than 23 ms.

So 60,000 posts a second fit, but 240,000 at 600 routes do not, and 150,000 subscribes a second only in the better rounds. For such
rates give a router fewer routes. In a profile of that replay the scan is about 48%, narrowings 15%, newcomers 12% and picks 9%.

## The scan waits for memory

A list of 600 boxes took 236 ns to scan in cache and 1,187 ns from main memory, without huge pages. The table alone, with 600
made-up routes of 37,000 terms, in µs a post (best and worst of six rounds):

| | ordinary pages | huge pages |
|---|--:|--:|
| compare and act on hits in one loop | 4.8 to 10.0 | 3.9 to 9.0 |
| compare with no branch, look up routes after, read list heads 16 posts ahead (kept) | 3.6 to 7.0 | 2.6 to 6.8 |

- **Wrong guess:** the profile showed `toLong` on top, and I took it for a missing intrinsic. The scan in cache showed that it was
  only where the loads' wait was counted.
- **No gain:** interleaving the four edges in blocks of 32, to make one stream of four. 73,000 to 128,000 posts a second against
  77,000 to 126,000, in alternate runs. Dropped.
- **A misleading figure:** timed in one thread with its 30 matchers and their collector pauses, the router showed 64,000 posts a
  second and a stall of 557 ms. Hence the replay.
- **Next idea:** read fewer bytes. Keep each list in spatial order with a box round each block of 32, and the few wide boxes apart.
