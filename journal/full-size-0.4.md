# 0.4.0 at full size

## The questions

One machine of 32 cores carries `tidewell` with 1 million subscriptions, at the full rate of posts. It cannot answer these:

1. **What sets the wait and the cores at 40 million, with a million watched over TLS?** 0.3.0 had a p99 of 639 ms on 12.3 cores, against 170 ms on one machine. Groups, links and watches are all some tens of times more.
   The smallest cluster that answers it is the manual's eight machines, with four for the load.
2. **What does a lost machine cost in the middle of a surge, and a power cut of all?** A killed process closes its sockets and keeps its page cache, and its work moves to the same cores. The same eight answer it.

Both were run once, with 354e7408 and seed 61, which nothing was tuned to. The reports are `reports/eight-0.4-*`, and every gate passed. **0.3.0 was not run on these machines**, so ratios to it are rough.

`market` and `catalogue` were not taken to separate machines, since one machine does not yet carry `market`'s surge, and a larger cluster would only have shown the same.

## The full load

It loaded in 427 s. The p50 was 157 ms, the p99 444 and the max 892, on 13.0 cores: matchers 7.3, gateways 4.1, routers 0.9 and the log 0.7. The aims were a p99 of 200 and 8 cores.

Outside the surge most seconds have a p99 of 130 to 200 ms. The machines are then already two thirds to four fifths busy, with the tunnels taking about 0.8 of a core of each, so the surge queues for processors.
I suspected lost packets. There were few retransmissions, and on the routers' links nearly all were needless ones, of data that had arrived.

Profiles of 25 s, before the measured time, in shares of the role:

| role | where the time goes |
|---|---|
| matcher | the engine 33%; checkpoints and compaction about 20%; reading old bodies 8%; TLS 6%; narrowing 4%; delivery 4% |
| gateway | streams' turns 41%, of which the socket's write is 18 and TLS 9; requests 10%; the collector 8%; passes over the directory 7% |
| router | boxes 34%; writing messages 19%; sending 14% |

**At this size the engine is a third of a matcher**, so making it faster again would gain little. Halving the cores needs fewer deliveries: 21 matchers each get 84% of all posts, which is 171 MB a second, so each machine takes in most posts two or three times.
One matcher of several threads for each machine would take them once. That was not tried. Gateways write at least 40,000 `progress` events a second, one system call each.

## Faults

Each run added 1.2 million subscriptions and a surge, so later ones are heavier: 41 million in the first, and 46 in the last. The figures are the longest waits, in ms.

| fault | open streams | reconnected | writes |
|---|--:|--:|--:|
| A router's machine freezes for 15 s, in the middle of the surge | 2,165 | 2,942 | 792, and 1,567 as it wakes |
| The log's leader loses power 10 s after the surge, for 20 s | 2,334, and 3,386 after its return | 3,617 | about 1,100, and 2,764 after its return |
| The same in the middle of the surge | 8,257, and 9,043 after its return | 6,582 | 4,405, and 7,522 after its return |
| The same 39 s before the surge, so that it is back for 18 s | 8,509 | | 6,810 |

The second and the last were meant for the middle of the surge, and I mistimed them. The last says most: **a machine that has just returned is worse than one that is gone.** Streams were under 2 s late for most of its absence, and 5 s from its return on, before any surge.
A frozen machine wakes with compiled code and costs little. So cold code, and replays through routers that have no time, are the suspects. Neither was profiled.

Writes now wait whenever matchers lag, since that is how [fair shares](fair-shares.md) pace them. So a lag of results shows in acknowledgements too.

## A power cut of all

| seconds after the processes started | |
|--:|---|
| 13 | the first acknowledgement |
| by 45 | all checkpoints are loaded |
| by 59 | the routers have their tables |
| about 90 | the first results |
| to the end of the posts, at 117 | results 4 to 6 s behind, while second copies replay and clients send what was refused |

The aim was 30 s. Earlier builds took 122 to 159 s on 75 cores. Matchers' loops were a fifth busy throughout, and routers' three quarters.
**Gateways used 7 to 8 cores with nothing to send.** Clients sent 44 million writes again, and left 96,000 streams as silent, each for a new handshake. That is the likely cause, and it was not profiled.
