# Where one machine's processor time goes

The aims were 0.6 of 0.3.0's time through a surge, and no more than its time under a light load, with [these commands](speed-against-0.3.0.md). **Both are missed**, at about 1.0 and 1.3.

## The profiles

Each is one run on 16 cores of a shared AMD EPYC, with three loops to a gateway. The samples cover three quarters of the surge's time, and two thirds of the light run's.

| % of the nodes' samples | surge | light |
|---|--:|--:|
| the engines, and narrowing their boxes | 17 | 3 |
| writing to watchers' sockets | 13 | 10 |
| the compilers | 9 | 27 |
| the collectors | 2 | under 1 |
| the rest of the matchers | 21 | 19 |
| the rest of the gateways | 22 | 16 |
| the rest of the log | 10 | 19 |
| the rest of the routers and planners | 6 | 6 |
| the load generator, which is not counted | 25 | 17 |

No other item has more than about 4%. Streams made 1.8 million writes for 1.9 million `progress` events, so they are at [their floor](delivery-cost.md). There is no 40% to be had from local changes.
Under the light load the repeating timers have 6%, of which the largest has 1.5, so letting idle nodes sleep was not built. The excess there is what [short ticks](ticks-follow-load.md) cost.

## A gateway's loops

Runs on a quiet machine of 32 cores, in no strict turn. The log did not change among the last three rows, so it shows the host's speed.

| surge | p99, ms | CPU seconds | of gateways | of the log |
|---|---|---|---|---|
| 0.3.0 | 161, 197 | 291, 300 | 101, 105 | 39, 43 |
| seven loops | 136, 92 | 345, 302 | 127, 114 | 46, 42 |
| **four** | 93, 138 | 295, 292 | 104, 104 | 39, 40 |
| three | 97 | 278 | 98 | 39 |

Against the log, four loops save gateways 5%, and leave more room for TLS than three. A cluster with a store keeps seven, since it was not tried.
Two later runs with four loops, the change below and other changes to matchers gave 192 and 109 ms, at 345 and 310 s. In the first, the busiest matcher had 1.4 times the mean, and matchers took 167 s against 133.

## Polling

A loop that gets many frames looks for them every 10 ms. Short ticks make many frames of a light load too, where no linger hides that wait. It now polls only while its linger is 10 ms or more.

| light | p50, ms | p99 | CPU seconds |
|---|---|---|---|
| 0.3.0 | 24 | 39 | 42 |
| polling, seven loops | 14, 14 | 28, 24 | 54, 56 |
| **waking**, four loops | 10, 10, 9 | 18, 19, 17 | 55, 53, 54 |

The last row also has two small changes that were not timed alone: only news that waited in the inbox has its linger shortened, and streams that only await first answers get no turns. The acknowledgement alone takes 7 to 8 ms, so a median of 8 needs a quicker commit.

## What did not help

- `-XX:MaxTenuringThreshold=1 -XX:+UseCompactObjectHeaders` gave 106 ms and 326 s, in one run on a busy host.
- The log's pauses are 6 ms, but 40 to 55 while its heap reaches new memory. `-XX:GCTimeRatio=2` more than halved that heap, and the long pauses stayed.

## Left

Five seconds after a surge, its four groups of 73,000 are split at once. That second had the worst waits in all eight runs that we looked at, with a p99 of 190 to 380 ms. Each loop moves all its watches in one turn, and half of that goes into
walking the plan again for each watch, at each offer of a copy.
