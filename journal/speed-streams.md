# Speed: what a stream waits for

## Every matcher's pause

Positions never fall on a connection, so a stream sent a result only when all the copies that it used had reached its position.
Fifty subscriptions on 30 matchers use about 25 of them. A stream's wait was therefore the worst of 25 matchers' waits, and a
p99 of 200 ms needed each matcher's p99.96. A rig of four matchers hides this; I found it by reading `WatchStream.limit`.

| option | verdict |
|---|---|
| Remove every pause | Not possible: the collector, a checkpoint and a neighbour's process all make them. |
| Take each watch from both copies | Not built. It doubles the cost of delivery. |
| Leave a slow copy sooner than 500 ms | Not built. A switch asks again for every watch, so a short pause would cause a long one. |
| Overtake a copy that is 50 ms behind (chosen) | Its changes are shown later, under the stream's position, once it has reported that they still hold there. |

Overtaking has to stop, or a copy that stays behind would never be shown. It stops while one of that stream's overtaken changes is
waiting, when progress is 400 ms overdue, and when the copy has been late for half a second.

In the delivery tests' simulated world, one stream watched 30 groups on 30 matchers for 400 s, and each matcher paused for 250 ms at
random. Waits run from a post to its result, in simulated ms, over 4,513 changes:

| a matcher pauses every | | p50 | p90 | p99 | max | longest gap in progress, asked for every 500 |
|---|---|--:|--:|--:|--:|--:|
| 30 s | waiting | 34 | 65 | 259 | 279 | 505 |
| | overtaking | 34 | 39 | **52** | 285 | 767 |
| 10 s | waiting | 36 | 207 | 267 | 284 | 505 |
| | overtaking | 34 | 40 | **162** | 286 | 850 |

My first version let a stream pass its own starting position before the feed had reached it. `ChaosTest` failed on most seeds.

## A crowd's rounds, on a gateway that was mostly idle

On the [rig of full matchers](speed-one-core-matcher.md), a surge of 40,000 had a p99 of 754 ms, and single seconds showed 700 ms a
minute later. The gateways' loops were 24% busy. They called themselves busy at 25,000 changes a second in any 100 ms, holds
included, and one post near a crowd passes that. A crowd then got one result in 640 ms.

[Short rounds](delivery-crowds.md) had been rejected since they save no work. They do cap a burst, though, and keep the wait short. So
now a gateway is busy at 35,000 results a second for each of up to three cores, smoothed over 400 ms, and until then its crowds get
rounds an eighth as long.

| ms, in the surge | p50 | p99 | max | worst 5 s p99 |
|---|--:|--:|--:|--:|
| long rounds only | 130 | 754 | 924 | 788 |
| short rounds until busy | 66 | **181** | 260 | 198 |

The first run also had a drain, but only after the surge had arrived. The price is paid by the others: during the surge's ten
seconds, each second's p99 for ordinary subscriptions was 75 to 116 ms before and 98 to 188 ms after. A crowd beyond the gateways'
means still gets long rounds and the old figures. This one had 4,000 newcomers a second for six gateway cores, so 30,000 a second
would need about 45 such cores to be sure of short rounds; the least that would do was not looked for.
