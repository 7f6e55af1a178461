# Where a gateway's time and a write's wait go in the market

**Aim.** Half of the gateways' CPU in the one-machine `market`, and a shorter way from a write to its result. **The first is missed by far.**

**Method.** async-profiler in both gateways of `bench --shape market --stock-rate 85000 --settle 10 --measure 30 --surge-at 22 --seed 31`, on 8a3a5315, over 11 s before the surge. Other work took a third of the 32 cores, and makes each item dearer.

## The floor

That load has 97,000 writes, 20,000 results, 2,000 reads and 48,000 writes to streams a second. The last are fixed by `progress_ms`, which is 50.

| cores | measured | floor | how the floor is counted |
|---|--:|--:|---|
| Parsing and encoding writes | 0.66 | 0.2 | Three or four SHA-256 digests, which are stored, at 0.6 µs; 250 bytes at 1 µs; two records |
| Lookups, edits, shares and the log's answers, on the node's loop | 0.45 | 0.1 | Four copies of each record |
| Writing to streams | 0.41 | 0.24 | The system call, at 5 µs |
| Reading frames, streams' turns and rendering | 0.56 | 0.1 | 3 µs a result, and three cache misses a turn |
| Reads, answers and new connections | 0.35 | 0.1 | Four system calls for each |
| Waking, timers and the rest | 0.33 | 0.05 | |
| Compilers; the collector | 0.14; 0.06 | 0 | |
| All | 3.0 | **0.8** | |

The floors are estimates. No method had over 9% of the time, and the largest was the socket's write. A surge adds 3,000 streams, and so 60,000 writes a second at 15 µs each, all told.

## What was trimmed

A program parsed the market's lines in its own mix, had `Editor` make their edits against a store that answers at once, and rendered the posts. These are three runs side by side on busy cores, by the thread's own time. The changes were not timed apart.

| ns | before | after | what changed |
|---|---|---|---|
| Parsing a line | 7,918; 6,376; 7,191 | 6,649; 6,036; 6,519 | No pattern for an expiry, and no stream or `parseDouble` for attributes |
| Its edit | 2,898; 2,396; 2,689 | 1,568; 1,587; 1,745 | Posts whose place or data differ are not rendered to compare them. A post that replaces another has one bit set, and is not encoded again. A varint no longer makes a buffer grow |
| Rendering a post | 1,724; 1,341; 1,514 | 1,125; 1,087; 1,134 | Attributes are copied from the record, and not through strings |

That is about 0.2 of the 3 cores. [A larger young generation](collector.md#a-gateways-young-generation) saves up to 0.4 more in the surge.

**On 32 idle cores no gain shows in the total.** Gateways took 146 CPU seconds, as before. But they now carry the whole surge within the measured 30 s, at 450,000 to 650,000 results a second on 5.5 to 6.2 cores. Before it they take 3.7, against 4.2 in an earlier run with a profiler.
Reads of the unwatched still have a p99 of 1.3 to 1.7 s, and late watches of 2.1 to 2.7 s, the latter without [their recall](reading-sleepers.md). Both wait for the matchers' lag.

**Wrong guess.** I took the launcher's limits on inlining for the cause of so flat a profile. Without them a line took 6.5 to 7.1 µs against 7.4 to 7.8, in one pair of runs.

| not built | would save, in cores |
|---|--:|
| A tokenizer of our own, on bytes. Jackson makes a string of each name, and its messages are ours | 0.15 |
| Writing to a plain socket past Netty | 0.1, and 0.3 in the surge |
| A linger that grows with the matchers' lag. It stays at 30 ms while they are 400 ms behind | not computed |
| Not checking an edit that the gateway has just encoded | 0.03 |

So halving needs every row of the first table redone, and no one redesign gives it.

## A write's way to its answer

On one machine the median acknowledgement is 43 ms when nothing queues. These parts are computed from the profile, for ticks of 21 ms and about 500 KB. They were not timed.

| ms | |
|--:|---|
| 5 | Parsing a batch of 500 posts |
| 3 | Its lookups and edits |
| 10 | Waiting for the tick |
| 2 | Packing the entry |
| about 10 | Raft: sending, and two syncs side by side |
| 5 | The leader unpacks and applies it |
| 5 | A follower does, since it learnt of the commit only from the leader's digest |
| 3 | Sending the tick to readers, and answering |

The leader now tells the followers of the commit before it applies a large entry, so those two rows overlap. **That gain is computed, and not measured.**

## What stands in the way

- **A read or a new stream waits for a whole entry**, as its barrier: about 40 of those ms, and 60 on separate machines. That is most of a read's wait, and it is inside the freshness of the two fifths of a surge's changes that come before a first result.
  The leader could instead ask a majority whether it still leads, and answer with what it has committed. By calculation that saves half. It needs Ratis's read index, and a proof through leaps and forced recoveries.
- **Ticks of 10 ms** would halve every row from the third on, in routers and matchers too. They cost [CPU in every role](speed-tick-length.md), which is the other target.
- Applying an entry still misses the cache up to three times for each edit, in the search for a write that has overtaken it. Those keys could be fetched together, as retry keys are.
