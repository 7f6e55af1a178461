# What a surge waits for in delivery

## The problem

On one machine the surge sets the p99. Stamps at each hop gave "linger, and standing at cuts" 28 ms of a surge's mean wait and 85 ms near its p99.
Delivery was a quarter of a surge's processor time, in gateways and in matchers.

## The wait

The gateway's own figure showed the cause. `up` gave each of 17 nodes twice its even share of 32 cores, so a gateway had two loops. A surge filled those, and
`linger_millis` stood at 100 to 150, while the nodes used a quarter of the machine.

Each column is one run on a quiet 32-core AMD EPYC virtual machine without TLS:

```sh
bin/nearwatch bench --stores 0 --post-rate 60000 --surge 300000 --surge-at 25 --settle 18 --measure 24
```

| | before | before | 2 loops | 4 loops | 4 loops, 20 ms in place of 30 | **7 loops** |
|---|--:|--:|--:|--:|--:|--:|
| freshness p50; p99, ms | 124; 589 | 78; 188 | 73; 196 | 62; 133 | 60; 155 | 51; 107 |
| first result, p99 | 706 | 219 | 200 | 156 | 182 | 129 |
| acknowledgement, p99 | 200 | 62 | 56 | 54 | 63 | 44 |
| linger, steady; longest | 18; 149 | 16; 151 | 18; 124 | 9; 30 | 10; 32 | 5; 28 |
| results sent, millions | 9.7 | 10.8 | 11.2 | 12.9 | 13.0 | 13.7 |
| CPU seconds: gateways | 76.5 | 65.7 | 70.2 | 81.5 | 81.6 | 75.9 |
| matchers | 106.7 | 92.5 | 88.7 | 92.8 | 92.8 | 76.2 |
| log, which did not change | 33.7 | 24.5 | 25.2 | 24.3 | 25.3 | 20.1 |

The last four have every change of this entry, with the loops set by hand. The log's row shows that the host was slow in the first run and fast in the last, so
seven loops gain less over four than it seems.

**The shorter wait is bought with processor time.** A gateway that keeps up makes about twice the writes in a surge, and skips fewer results. Against the log's time,
gateways take a quarter more with four loops and two fifths more with seven. The linger still takes that back on a machine that is full.

| change | why |
|---|---|
| Gateways that share a machine count on half of its cores together | A surge falls on their loops. Up to 7 cores nothing changes. |
| Past 30 ms, the linger is scaled by the square of the loop's busy share | With many streams, a loop that was mostly idle lingered for several ticks. With two loops this gained nothing at p99, since they were full. |
| News does not linger if the stream had none for two lingers | More is then unlikely to come in time, so the wait would save no write. Not timed by itself. |
| A first result that another group overtook does not linger | It waited a whole linger after its stream's first write. Not timed by itself. |

## The work

`bin/nearwatch bench delivery --crowd 75000 --stream-size 100`, three runs in turn on five cores of a busy AMD EPYC. It leaves out sockets and rendering.

| seconds | results | matcher | gateway |
|---|--:|--:|--:|
| before | 3,011,809 | 3.67; 3.57; 2.98 | 3.35; 3.40; 2.97 |
| after | 3,094,249 | 1.65; 1.80; 1.52 | 2.51; 2.87; 2.42 |

The samples were mostly on first reads of an object. A matcher drained the changes of all groups, and then read each record again to write it. It now writes a group's results
as soon as it has drained them. Both sides look up 32 watches at a time (`WarmedMap`), and a stream loads a pass's versions before it sorts them.
These were timed only together. That is 0.6 µs a result in matchers, which is less than the whole cluster's runs differ by.

## Wrong guesses, and what was not built

- I expected the work for each watcher to be the gateway's largest cost. In a profile of a small surge, writing to sockets had 313 samples, five sixths of them in the kernel.
  Reading frames had 113, choosing what to send 59, and rendering 46. A post is already rendered once for each loop. The compiler had 537 of the 1,803.
- So **sending a crowd's posts once, for the gateway to apply**, was not built. It would save the matcher's 0.5 µs a result and part of the gateway's 0.8, but add an insertion there,
  and it saves no write. Results with removals would still need today's path.
- Sending only a result's insertions on the link, in place of its order, was not built either. Varints were about 7% of the two sides' samples.
- A linger of 20 ms in place of 30 showed no gain beyond the noise.
- Asking for 128 watches at first would save a stream of 100 one round trip. It doubles what a reader that takes nothing costs the matchers, so it stays 64.

## Left

- `WatchStream.lastGroup` visits each of a stream's groups for each `progress`. It was the largest item in the benchmark's standing cost, with thousands of groups.
- Each loop has its own channel, so a matcher sends a crowd's bodies once for each loop. More loops mean more bytes on the trunk; that was not measured.
- `market` was not timed. Its results take the same path.
