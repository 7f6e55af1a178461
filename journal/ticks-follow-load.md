# Cheaper ticks, and ticks that follow the load

A write waited 10 ms for its tick even on a light feed. Shorter ticks cost processor time in every role, most of it in the log.

## Fewer threads for an entry

At 2,000 posts a second and ticks of 5 ms, the three log nodes' threads were run about 48 times for each entry, and no method had a tenth of the time.
`Shortcuts`, `Deadlines` and `Commits.applyRecent` leave out hand-overs. These are single runs with TLS, on four cores of a loaded machine. The changes were not timed apart.

| Runs a second | Before | After |
|---|--:|--:|
| A follower's thread for answers | 222 | too idle to be listed |
| A follower's gRPC network thread | 530 | 390 |
| A follower's loop | 646 | 476 |
| The leader's gRPC executor and timers | 742 | too idle to be listed |
| The leader's gRPC network thread | 816 | 567 |
| **The three nodes' processor time, ms a second** | 916 | 822 |

We expected a quarter, and got a tenth. The other roles fell by 5% in the same pair of runs, so some of that is noise. Most of the work only moved to another thread.

## The length of a tick

`up --stores 0`, and `bench --subscriptions 100000 --post-rate 2000 --load-post-rate 2000 --churn 80 --reads 60 --surge 0 --settle 40 --measure 20`, without TLS.
Each cluster and its bench had ten cores of an AMD EPYC, beside two others. Each row has three alternating runs.

| Ticks | Freshness p50, ms | p99 | Ack p50 | CPU seconds | Of those, the log |
|---|---|---|---|---|---|
| 20 ms, before | 26, 25, 25 | 45, 40, 39 | 17, 16, 16 | 33.7, 31.2, 29.6 | 12.4, 11.6, 11.1 |
| 5 ms, before | 15, 14, 14 | 43, 25, 24 | 6, 6, 5 | 45.8, 41.3, 38.2 | 18.4, 17.6, 16.8 |
| 5 ms, fewer threads | 14, 12, 12 | 25, 23, 23 | 6, 5, 5 | 40.1, 38.3, 37.0 | 16.4, 15.6, 14.7 |
| By the first `TickLength`, fewer threads | 18, 18, 19 | 34, 29, 31 | 12, 12, 12 | 36.8, 32.2, 33.0 | 13.6, 11.9, 11.9 |

At 60,000 posts a second the log took 22.5, 16.8 and 15.3 s before, and 17.6, 15.3 and 15.1 after, which is within the noise.

`TickLength` did not come down to 5 ms. The likely cause is its floor of twice a commit's time.
Even at 5 ms, 7 ms of the median pass after the acknowledgement.

## The second try

That build was taken back, since `KeepingTest.aNodeThatRejoinsNeedsNoRoomForTwoFeeds` failed. Its writes had come to take under a second, so no checkpoint fell among them, no entry was released, and the node replayed instead of fetching. The test now pauses halfway.

Three things changed:

- The floor is one commit's time, not two.
- Two short ticks that went unused may be spent at once, since writes come in clumps. The mean length holds.
- Ticks have their full length while any node is down or not ready, or a matcher is 100 ms behind (`Strain`). About ten limits in routers and matchers count ticks: a window of 64 would cover only 320 ms, and a copy would leave service after 1 s and not 4. One rule at the source seemed safer than ten conversions to time.

Three alternating runs on a quiet machine of 32 cores, with `--settle 20`:

| | before | after |
|---|---|---|
| freshness p50, ms | 20, 18, 19 | 10, 9, 11 |
| p99 | 43, 31, 31 | 19, 17, 18 |
| acknowledgement p50 | 17, 16, 16 | 8, 8, 9 |
| first result p50 | 39, 40, 40 | 17, 20, 20 |
| CPU seconds | 49.9, 45.6, 47.4 | 57.7, 57.9, 66.9 |
| of those, log; gateways; matchers, in the median | 12.8; 15.2; 16.0 | 18.0; 18.8; 18.0 |

**Half the wait costs a fifth more processor time**, which a cluster spends only while it has it to spare. The aims of 8 ms and no more time are both missed.
In a profile at 5 ms, the optimising compiler still had a quarter of all time, gRPC about 38% of the log's own threads, and writes to watchers' sockets a third of the gateways'.

## Not built

| Option | Why not |
|---|---|
| Preallocate more of Ratis's segments | On a light feed only about one sync in five grows the file, and a torn tail would take new shapes |
| No prompt digests between followers | Two of six messages, but a node does not know who dialled it |
| Let the gateways' periodic barriers wait for the next empty entry | An idle log would commit 13 entries a second and not 20. It needs a flag in `feed-write` |
