# What delivery costs, and what a first result waits for

## The problem

On one machine, gateways took 145 of the cluster's 340 CPU seconds, and the p99 was 111 ms. The aims were half of delivery's time, at both ends, and 85 ms.

## Where the time goes

One run of `bench --stores 0 --post-rate 60000 --surge 300000 --surge-at 45 --settle 20 --measure 50`, on 20 cores of a busy AMD EPYC, with the kernel's stacks. It has the first four changes below.
Three runs of the old code fell seconds behind on that machine, which hides the writes, so there is no fair profile of it.

| gateways, of 87 s | s | each |
|---|--:|---|
| writing to streams, of which the kernel has four fifths | 22 | 14 µs for each of 1.5 million |
| reading frames, choosing what to send, and rendering | 15 | 1.3 µs for each of 12 million results |
| parsing writes | 12 | 3.3 µs |
| reading other requests, answers, and requests to matchers | about 10 | mostly for 100,000 reads |
| going to sleep and waking | 5.5 | |
| the collector; the compiler | 3.5; 2.3 | |

In matchers, changes took 10 s, and first results and reads 7. The threads that read bodies had 9 s more.

**The floor is `progress`.** The run has 87,500 seconds of streams, each of which asks for 20 a second. Those 1.75 million writes cost 24 s, whatever is in them, and a surge's stream makes only 20 to 29 writes a second in all.
So no way of sharing a crowd's work can halve the gateways. What is done once for each post, its body and its rendering, is 1.5 s of the 87.

## The changes

`bin/nearwatch bench delivery --crowd 43000 --stream-size 100 --surge-only` plays a seventh of that surge in simulated time, with rendering and without sockets. It has 1.7 million results.
Each row has the ones above it, and three runs, two builds at a time, on four cores of the busy machine.

| seconds of the thread's time | matchers | gateway | bytes a result on the link |
|---|--:|--:|--:|
| before | 1.40; 1.41; 1.46 | 3.55; 3.36; 3.50 | 75 |
| 1. A change is sent and kept as its insertions | 1.23; 1.24; 1.27 | 2.98; 2.83; 2.90 | 40 |
| 2. A pass is not sorted, more misses overlap, and small numbers are written without a branch | 1.28; 1.28; 1.34 | 2.43; 2.48; 2.56 | 40 |
| 3 to 7, which this benchmark hardly shows | 1.19; 1.19; 1.37 | 2.36; 2.39; 2.58 | 40 |

| change | why | what it gave |
|---|---|---|
| 3. A default read or stream begins before its barrier's tick | Two fifths of a surge's changes happen before the first result, so that sets the p99. It waited for a tick to be routed and matched that it need not show. | Not timed alone |
| 4. Frames wake a loop only if it would act on them | Eight matchers woke fourteen loops at every tick. | Not timed alone. A busy loop's results wait up to 10 ms, which counts towards the linger |
| 5. A change is written as soon as it is drained | A crowd's group changes more records than the cache holds, and half of the writing was misses on records that had just been loaded. | Not timed alone. It is also less code |
| 6. Credit is asked for after 64 KiB of work and not 16, and reads that end together share a packet | Each is a packet and two wakings. | Not timed alone |
| 7. A loop remembers 1,024 small posts and not 8,192 | Each lived long enough to be promoted. | A steady gateway's heap after a collection was 105 MB, against 210 to 300. That run also had `-XX:MaxTenuringThreshold=1` |

A stream of up to 128 now asks for all its watches at once, and one of up to 170 is parsed on its own loop. Its barrier waits at most 2 ms for others, and not 10.

## Wrong guesses, and what was not built

- **Insertions gained a tenth at first**, in one run: 2.71 s to 2.43. The gateway still kept each watch's order up to date, which was two more cache misses. A compact stream now keeps none.
- **With a store, a change still carries its whole order.** A match can be dated later than it entered, so its date does not say whether the gateway has it.
- **Counting frames as writes in the linger** made a single stream on a full thread linger for 28 ms, which saved nothing. `LingerTest` caught it.
- **Writing in rounds**, once all matchers have ended a tick, would by calculation make 25 writes a second in place of 29, for the same waits. It was not built.
- **Writing past Netty** would save about 2 µs of the 14, and only without TLS.
- **A barrier that needs no tick** would take about 15 ms more off first results and reads at full load. The leader would ask a majority whether it still leads. It was not built.
- Four loops in place of seven should now be enough, and would save some waking. The one run of that was short of cores, so it stays seven.
- **`market` was not timed.** Changes 2 to 7 apply to it.
- `-XX:MaxTenuringThreshold=1` showed nothing in one run that was short of cores, and is not set.

## While no group has a copy

After a restart of all nodes at full size, eight gateways used 7 to 8 cores with nothing to send. To see why, the matchers of a small cluster were frozen and its one gateway was restarted, under `bench --faults` with an eighth of the streams, all of the churn and no TLS.
Each column is the 35 s from 6 s after its start, in one run on shared cores.

| seconds | before | refusing at the first line |
|---|--:|--:|
| the compiler | 11.2 | 7.0 |
| parsing writes | 4.0 | 1.7 |
| reviews and turns of streams that wait | under 0.7 | 2.9 |
| all | 27 | 28 |

Nothing spins. The time is a cold JVM's, and that of some 6,000 refused requests a second. The two runs are not alike, since the second gateway was serving sooner, so **they show no gain in all**.
A batch is refused at its first subscribe all the same, while the room is unknown: at full size, clients had sent 44 million writes again, and each was parsed. That has not been timed at full size.
Each review still gives a turn to every stream that waits for first answers, which is needless.

## `/v1/changes`

Nothing was changed. Two followers took 23,000 changes a second from a small cluster that was short of cores, at 7 µs a change. Searching had 1.8 µs, copying bodies 0.9, sealing ids 0.9, rendering 0.7 and sending pages 0.6.
No one item is worth much. Pages that lag each scan all later steps, which was 0.7 µs of the search.
