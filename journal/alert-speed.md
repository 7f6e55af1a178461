# Tuning alerts

A profile of a whole cluster on four cores (500,000 searches, 4,000 puts and 78,000 alerts a second, 2.1 cores in all) had two
large items that belong to alerts: finding them, with 0.29 cores, and rendering them, with 0.10. The rest was the cost of puts.

These are from `bench alert-index`, one shard of the full workload, in the thread's own time. The machine had a load average of 50,
and rounds differed by a fifth, so the second and third rows are hardly told apart by themselves. The profile's shares agree with them.

| Change | Finding, µs a post | Rendering, ns an alert |
|---|--:|--:|
| Before | 20.6 to 22.9 | 1,260 to 1,400 |
| Judge the candidates, and sort only those that match. Sorting fell from 10% to 3% | 15.4 to 21.7 | |
| A box round each quarter's searches. Scanning fell from 24% to 16% | 17.1 to 17.5 | |
| Seal a frame's ids side by side | | 480 to 750 |

- **Ids.** A key wrap is 18 encryptions, each of which waits for the last, and was 70% of rendering. The JDK cannot wrap many at
  once, so `Wrap.sealAll` takes RFC 3394's steps itself over the JDK's AES, and a test holds it to the JDK's own wrap. A cache of ids was
  not tried: among 4 million searches, each alerts once in 8 s.
- **What is left** of finding is spread out: a quarter is waiting for memory, and a quarter the exact tests.
  One index for all of a node's shards would share the upper levels, but
  a node mostly serves one shard.

## At full size

[The manual](../docs/performance.md#alerts) has the first runs, which were made before these changes. They met the aims for cores (8 of 10) and for the
post that alerts a million (1.4 s of 2). They missed a p99 of 150 ms with 370, one of 300 ms with 332, and catching up at four times with 2.6. In the first,
finding took 1.82 cores, and rendering took 0.51 of the one thread that also writes the stream and parses a share of the puts.

A pass went on only once a reader had come to its end, so its three threads rested while the gateway drained what they had found, and the other way round.
Worked out, that is 13 ms and 23 ms in turn for 2,100 posts, or 2.3 times the live rate, which is near what was seen. A pass now works up to 1.5 MiB ahead,
and one that is behind hands over several frames at a time. That was not timed at full size. If the p99 stays high, the next thing to try is a thread of
its own for a busy stream, or more parts.

On four full cores of a busy machine (200,000 searches, 1,000 puts and 150,000 alerts a second, a late reader in two parts), the builds before and after all of
these changes ran twice each, in turn. The bench was at its limit in all four, and once stood still for 0.9 s.

| | Caught up at | Live alerts' p99, ms | Results' p99 | Gateway's cores |
|---|--:|--:|--:|--:|
| Before | 2.1 and 2.1 times | 745 and 554 | 311 and 172 | 0.73 and 0.76 |
| After | 2.3 and 2.6 | 1,698, with that stop, and 621 | 1,019 and 239 | 0.60 and 0.66 |

So it catches up faster, and where no core is spare, others may wait a little longer meanwhile.

With half of the changes in place, the manual's run for four cores passed its gate once, on a busy machine (seed 7, 20 s). Alerts' p50 and p99 were 24 and 322 ms,
and acknowledgements' 20 and 230, so there most of the wait came before the alert index.

## `forward`

"Five seconds for 100,000 events" was mostly the JVM: over half was the compiler, and each further event took 20 µs. These are
processor seconds for a backlog of posts with 280 characters and one alert each, to a Node server on loopback, in two or three runs.

| | 100,000 | 600,000 |
|---|--:|--:|
| Before | 5.9 to 6.3 | 15.3 to 16.1 |
| Less inlining, as the nodes have | 5.0 to 5.1 | 13.7 |
| The client splits lines itself, a piece at a time | 4.6 | 10.5 to 11.4 |
| Not kept: a young generation of 96 MB, beside less inlining | 5.0 | 13.2 |
| Not kept: the quick compiler alone | 5.5 to 6.0 | |

So a further event now takes 13 µs, and a forwarder carries about 75,000 a second on a core.

## A cluster in which nothing alerts

It has no index, pass or sample, and the log keeps nothing more. No frame of alerts is among the busiest of a store node or a gateway in
a profile of `market`. What remains is that the remove of a replaced post has its attributes, since a search may come at any moment.
