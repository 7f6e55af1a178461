# Delivery on cuts and credit

## The problem

At full load on thirty matchers a gateway used 0.7 of a core for 12,700 events a second, and three quarters of its Java time was on the
node's one loop: 23% polling idle streams every 10 ms, 19% serving them (5% of it handing buffers to Netty's threads), 14% reading frames
and 7% reviewing. Losing a gateway in a surge delayed its users by 4.4 s, and by 14 s with cold page caches, because a resume sent every body again
and the matcher's loop read each from the disk. Matchers pushed without asking, so the gateway had grown a turnstile, degrees of pressure,
rounds for crowds, chains of twelve versions and leaps to defend itself.

## The roofline

For one of nine gateways at full load, outside a surge:

| counted work a second | least cost | cores |
|---|---|--:|
| 8,200 results and 4,500 progress events, on 2,240 streams | 12 µs for each `write` with TLS; sharing saves about a quarter of them | 0.11 |
| 3,000 frames (two loops, 30 matchers, 50 cuts) | 12 µs for each wake-up and `read` | 0.04 |
| decoding and rendering 8,200 results | 2 µs: about ten cold cache lines, and 400 bytes | 0.02 |
| 7,600 writes, in batches | 4 µs to parse and split | 0.03 |
| | | **0.20** |

So the floor is 1.8 cores for nine gateways, where the release used 6.3, and three quarters of it is system calls.

## What made it simple

I had rejected "work out the middle states from the positions of the added posts" [before](delivery-gaps-and-progress.md), and rightly: the *old* result
need not hold until the first added post. But the converse is true. The *new* result has held ever since its newest post, since it is the top k of a larger set
and lies within the smaller. That one fact gives:

- `known_at`: nothing has changed since `p` unless a post after `p` is in the result. The answer "same" is three bytes and touches no body.
- Failover without gaps. A quiet watch that is answered again is known back to its newest post.
- A gateway that keeps no order between events for a stream with deltas. The matcher sends the whole order, about 40 bytes, where it sent a bit mask.

## Decisions

| question | chosen | the others |
|---|---|---|
| How many unsent versions a watch keeps | One, and a second while its stream stands at a cut | With only one, a busy watch is always ahead of the slowest group, and no position is ever known for all. Twelve gave `progress` after the lag `t` of a late group; two give it after up to `2t` (1,400 ms against 1,900 allowed for `t` = 900 in `TrapsTest`). I took that for the memory and the code |
| How a busy gateway asks for fewer cuts | The matcher takes the age of its oldest unanswered mark, rounded down to a power of two, as its stride in ticks | Sending whenever credit returns makes every link stop at different ticks, so a wide stream never meets. A stride announced by the gateway is the old pressure, with its thresholds. Neither was built |
| When credit is given | After the streams that the frame woke have had a turn, once in 16 KiB | On reading the frame it would measure nothing, since reading only overwrites slots. For every frame it would double the packets |
| What credit counts | Bytes on the link, plus 128 for each result and each match | Link bytes alone were my first version. A crowd's results share their bodies and take 60 bytes, so 4 MiB let 70,000 through at once |
| Who owns the links | Each event loop has its own | Shared links need a hand-over between threads for each frame, which costs about what the extra `read` does, and bring back a thread that all events pass. Not built. The price is packets: 810 links in place of 270 on thirty matchers |
| Who starts first | A matcher serves the oldest, the newest and the narrowest in turn | I first served only both ends, and a small stream in the middle of a crowd waited for all of it |
| Where readers of a future position wait | At the gateway, until it hears that the feed has got there | I first sent them to the matchers, where 10,000 such streams took 500,000 of the places for watches |

## What came and went

| | the release | now |
|---|--:|--:|
| lines in module `delivery` | 4,843 | 4,230 |
| named tuning constants | 77 | 49 |
| the largest cycle of classes | 20 | the six that find a copy; streams use them one way |

Gone: `Turnstile`, `Lobby`, `Place`, `Places`, `Pressure`, `Pace`, `Pump`, `Batcher`, `Backlog`, `Shedder`, `Starter`, `Window`, `Frontier` and `LateFills`.
The rules for choosing a copy stayed, and have half of the remaining constants.

## What the tests found

- **`progress` before an `end`.** A watch resumed with `known_at` counted as exact through that position before any copy had answered. If the client
  named a subscription that had already ended, `progress` overtook the `end`. Twelve of `ChaosTest`'s 24 seeds failed once it resumed streams.
- **A slow reader's later watches never started.** More were asked for only when the stream had nothing left to send, and a reader slower than its first 64
  never gets there. Finishing a pass is now enough.
- **A test that had passed by luck.** Leaving a paused copy took 230 ms where the test allows 200. The other copy's link was idle, and so spoke only every 150 ms; the
  old code had the same worst case, and met a kinder phase. Idle links now speak every 100 ms.
- **A forked history closed the link.** In a test whose log forgets acknowledged writes, a result did not follow from the last one. The old bit mask would have been applied
  to the wrong order without notice. I first treated it as a malformed frame, which would have cut off every stream on that link. It now ends that one stream.

## Against the old delivery

Commit a6de2ec has the old delivery and 8606e2d the new, with nothing else between them. Each ran three times, in turn, on one idle 32-core machine:
`bench --seed 5 --post-rate 30000 --subscriptions 500000 --watched 200000 --connections 4000 --progress-ms 500 --surge 200000 --surge-at 22 --settle 15 --measure 22`.

| | old | new |
|---|---|---|
| surge: p50, ms | 163, 191, 176 | 60, 62, 59 |
| surge: p99 | 804, 898, 805 | 419, 321, 444 |
| surge: max | 1,312, 1,095, 1,082 | 511, 444, 651 |
| outside the surge: p99 | 105, 109, 98 | 134, 145, 134 |
| result events, millions | 9.6, 9.3, 9.7 | 14.6, 14.3, 14.3 |
| gateways' CPU seconds | 73.5, 74.3, 80.7 | 80.7, 83.3, 82.4 |
| matchers' CPU seconds | 51.4, 51.7, 55.9 | 63.9, 67.9, 64.9 |

I had expected the wait for a cut to cost latency and the saving to be CPU. It was the other way round. The crowd is twice as fresh, because it gets every cut that the gateway can take
where it got rounds, and that is half as many events again. An event costs the gateway a quarter less, but the total is 11% more, and the matchers' 25% more. Those outside the crowd
pay about 30 ms, since they no longer go first. I kept it for the tail, which is the first number, and for `known_at`.

## What the real machines found

**The first version used more CPU than the release**: 7.7 cores of gateways on thirty matchers against 6.3 to 6.5, and as much at a third of the posts. My roofline had left out
the groups. With 1,200 of them in two copies, every frame touched each of its matcher's 80 copies and their sources, and every review all of them, once for each thread:
35% of the Java time, nearly all cache misses, and invisible on a local cluster of 70 groups. Copies that keep step now share one position for their matcher, and only
groups that are behind, silent or lately changed are reviewed. With over 16 matchers, frames also come at every second cut, since a packet costs those machines twice.

**A crowd kept its own newcomers out.** One overloaded gateway took 12 s to show a surge's first results. Changes go out whatever the credit, but were counted against it, so under
a crowd there was never any left. First results now have their own share, and a test holds that.

**Groups that moved in fits put `progress` off for seconds.** In the first two seconds of a cold cluster, on a machine with five times more work than cores, an outside checker saw no `progress` for 3.2 s.
A trace showed each stream standing at a cut, taking a group for stopped after 60 ms, running ahead, and starting again. When it did wait, a lagging copy often passed over the cut. Now a stream whose
`progress` is overdue waits longer and picks a rounder cut. `TrapsTest.groupsThatMoveInFitsDoNotPutProgressOffForEver` fails without that.

## What got worse

A review by someone who had not written the change compared the old tests with the new. Two losses that it found are mended above. These remain:

| case, in the tests' world | the release | now |
|---|---|---|
| `progress` on a busy stream, one of whose groups is 900 ms late on both copies | within 1,400 ms | within 1,900 ms. So such a lag turns `healthy` at about 0.9 s, and no longer at 1.8 s |
| first results on their way in a takeover | under 3,072 | under 16,384, which is the credit |
| the same, when readers are slow | under 4,096 | up to 48,000, bounded by the limit of memory and not by credit |
| share of a crowd that still waits when a narrow stream in its midst is served | over 87% | 60% |

The first follows from letting a late group hold back no other's results: the stream runs ahead, and the group must then cover its lag twice. The release
made every result on the stream wait for a group that had been late for half a second. A bystander on a gateway that is slow to give credit also gets fewer cuts, like the crowd beside it.
