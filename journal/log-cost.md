# What the log costs, and what it holds

## The problem

Three log nodes used 1.0 to 1.3 cores at 60,000 posts a second, where [their floor](log-roofline.md) is about 0.2. A profile of whole processes at 66,000 a second, a minute after their start, gave this in ms a second:

| Threads | Leader | Follower |
|---|--:|--:|
| The node's loop, of which applying entries is about 22 | 111 | 83 |
| gRPC, with its Netty | 82 | 91 |
| Ratis's log: writing, filler, checksum and sync | 46 | 47 |
| Ratis's other threads, timers and our election watch | 80 | 33 |
| Compilers | 41 | 72 |
| Writing the feed's files | 14 | 16 |

No method has a tenth of it. The code runs fifty times a second, on a dozen threads, so it meets cold caches and is compiled for minutes. **The cost is in the messages and the hand-overs, not in the posts.**

## Each change

`LogBenchmark` ran both builds at once, with TLS, each node sharing one core with its twin, on a 32-core AMD EPYC with twice as much work as cores. The first four rows are threads' times in one
window of 40 s. The changes were not timed apart, so each row is the threads that one change touches.

| Change | Before | After |
|---|--:|--:|
| A follower commits what a digest says another node has applied, so the leader sends no heartbeat for it. gRPC's Netty no longer samples for leaks. gRPC and timers, ms a second: leader; follower | 71; 61 | 52; 45 |
| The processor's CRC-32C for Ratis's segments, and senders wake only with something to send. Ratis's own threads | 66; 46 | 51; 38 |
| A proposal no longer passes through a second thread | 16 | 12 |
| The election watch sleeps until silence could matter | 5; 4 | under 1 |
| The retry keys are searched once, with no branch on memory, and not twice. Applying a post with a full window, ns, in three runs side by side | 172, 233, 199 | 128, 155, 148 |
| **All three nodes, 75 to 115 s after the start** | 1,088 | 915 |
| **All three nodes, 160 to 200 s after** | 737 | 614 |
| Times a second that a thread was run | 6,550 | 4,700 |

That is 0.84 of what it was, and the aim was 0.6. The median acknowledgement stayed at 18 ms. A follower now applies an entry after the leader and not beside it, but the heartbeat took as long.

Two more changes were not timed, since the benchmark has no reads and few requests. A writer gets one answer for each entry and not for each request. Its barriers leave at most every 10 ms, where each of 2,000 default reads a second could have a message
and an answer. That adds up to 10 ms to such a read.

## Messages

| | Before | After |
|---|--:|--:|
| Between log nodes, for each tick: entries and their answers | 4 | 4 |
| Heartbeats that tell of the commit, and their answers | 4 | 0 |
| Digests | 6 | 6 |
| Answers to writers | one a request | one a writer |

Each router also gets an outline of each tick, and one fetches it.

With 300 matchers each log node has about 1,500 more messages a second, by count: 660 heartbeats, 440 empty frames that keep links alive, and 370 confirmations of the plan. Such a node used 0.27 core with no posts, and 0.4 to 0.5 at 60,000.
In its profile, reading heartbeats, writing rosters and serving the plan were 6 to 14% of the time, without the system's part. We left that, since it does not grow with the posts.

## A tick and a sliver

An entry held at most 1 MiB, and a tick at 360,000 posts a second is just over that. So each tick became a full entry and a small one, and every router and matcher paid for both. What needs several entries is now split evenly, and an
entry may have 1.5 MiB.

That limit at first held for any heap, which was a mistake. With 2.6 GB, G1 gives an array of 1 MiB regions of its own, and began a marking cycle twice a second:

| At 360,000 posts a second | Pauses of the three nodes in about 45 s, ms | The longest |
|---|--:|--:|
| 1 MiB, and a sliver | 263, 360, 167 | 45 |
| 1.5 MiB | 808, 1,124, 938 | 501 |
| 1 MiB, split evenly | 157, 353, 165 | 41 |

So the limit now rises with the heap, from 4 GiB to 6 GiB. We did not time the larger entries on a heap that large.

## What it holds

With **one** core for each node, shared with the writers, the log held 360,000 posts a second in most windows. Offered 720,000, it took 370,000 to 590,000, as the machine's other work allowed; the build before took 575,000 in its one run. With two quiet cores it
took [826,000](log-roofline.md). At 360,000 the leader used 0.83 to 0.9 core against a floor of 0.26: a quarter in packing, a quarter in its loop, and the rest in Ratis, the disk and the compilers.

So the leader's cores stop it below two, and above that a link of 100 MB/s does, at 660,000. Neither is near 360,000, and [several logs](log-roofline.md#several-logs) stay a design with a prototype.

## What was not kept

| Option | Why not |
|---|---|
| Leave Ratis and gRPC to the first compiler, which saves the second's work | After three minutes the nodes used 938 ms a second against 743, side by side. It was no better after 80 s |
| Run gRPC's calls on its network thread | An append may wait for the disk, and votes and heartbeats would wait behind it. Not built |
| Stop Ratis writing filler before each entry, 7 to 10 ms a second | Most of that is the page cache, which the entry itself would then pay for. Not built |
| Followers send no digests to each other | About 2%, by the profile. It needs each to know who leads, and a fallback. Not built |

**The next idea** is fewer entries or no Ratis. A tick of 40 ms should save about a third, for 10 ms more on the median wait. Anything near the floor needs consensus on the node's own loop and links, with one thread for syncs.
