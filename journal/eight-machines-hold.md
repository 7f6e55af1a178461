# Eight machines hold the load, and what 300 matchers showed

[The last runs at full size](thirty-matchers-and-eight-machines.md) left eight machines at 42,000 posts a second, and 300 matchers untried. This entry follows the runs that
changed that, in order, with the bad ones. No run that was checked had a wrong result or lost a write.

## Method

The machines are those of [performance.md](../docs/performance.md#machines). Every figure is from a single run, and [reports/](reports) has each that ended. Seed 41 was used while changing things, and seed 53 only afterwards.
Several changes landed between any two runs, so **these runs do not give any one change's gain**. The entries named below have those, from smaller trials.

| build | what it adds |
|---|---|
| 8cd0e2e | the starting point |
| e929811 | [each loop's part of a core](placement-core-share.md), an allowance for each surge, and a change of a summary's source without a new summary |
| e7c2e49 | one link for each gateway and matcher, streams that linger, [congested links kept](routing-overload.md), [fewer messages in the log](log-cost.md), [no refinement](collector.md), and half of [the matcher's savings](matcher-cold-blocks.md) |
| 3188bd8 | the rest of those savings, four scans gone from delivery, sources that do not take turns, and a band that begins at the median |

## Where the eight machines' cores went

One machine of the overloaded 8cd0e2e, counted from its sockets for 10 s:

| link | segments out; in, a second | MB out a second |
|---|--:|--:|
| 3,400 clients | 8,500; 9,500 | 3.8 |
| its gateway to the matchers | 1,250; 1,250 | 0.3 |
| its matchers to the gateways | 1,400; 1,400 | 2.9 |
| its router to the matchers | 1,300; 660 | 59 |

The tunnels took 1.2 cores and the host 0.4. I had put the tunnels' cost down to 85,000 segments of ours, but most of those were the tunnels' own. Clients are three quarters of our packets, and routers nine tenths of our bytes.
Overload also fed itself from outside, since the bench sent 7,500 refused batches again every second.

## Eight machines

| build | posts a second in loading; time | at 60,000 posts a second, with a million watched | cores: gateways; matchers; routers; log |
|---|--:|---|---|
| 8cd0e2e | 20,000; not noted | took about 37,000, and was stopped | 7.7; 10.5; 1.2; 0.9 |
| e929811 | 20,000; about 455 s | took about 38,000, and was stopped | 6.2; 8.9; 0.9; 0.7 |
| [e7c2e49](reports/eight-machines-7) | 30,000; 539 s | took all, but **failed the gate** for 257 refused reads; p99 5,590 ms, max 8,701, 68 moves in 2 minutes | 5.2; 9.2; 1.3; 0.8 |
| [3188bd8](reports/eight-machines-8) | 30,000; 464 s | **passed**; p99 1,161 ms, max 1,644 | 4.4; 7.1; 0.9; 0.8 |

The last two runs loaded beside more posts, so their subscriptions were older and cheaper, and that is part of the gain. One machine was also replaced before the last run.
I blamed the moves of e7c2e49 on noise in the new figure for a loop's part of a core. That was wrong: [one fast machine](placement-core-share.md) had left all others at the edge of the band.

The max of 2 s is met, and the p99 of 200 ms is not. Outside the surge the median is already 132 ms. In the surge the machines are full, so the next gain has to come from matchers and from writes to clients' sockets.

**There is no room for a fault in a surge.** [Losing the log leader's machine](reports/eight-machines-log-leader) gave 2.7 s, 4.0 s and 1.07 s, against aims of 2, 3 and 1. It was meant for the middle of the surge's arrival, and came 9 s after its end.
Dropping the page caches alone had given 2.7 s, 10 s earlier. [Freezing a router's machine](reports/eight-machines-frozen-router) mid-surge overloaded the rest, and waits reached 34 s. A planner's machine was not tried.

[With steeper words](reports/eight-machines-overload), and disks still held to 3,000 operations a second, the cluster was overloaded at 60,000 before its burst began, with waits of up to 23 s. Four times that rate then did no further harm, because the burst's
refused posts are not sent again. It was healthy within 10 s of the burst's end.

## Thirty matchers

| | 6a9ad2a, 6 routers | [e7c2e49](reports/trunks-30-matchers-1), 3 routers | [3188bd8](reports/trunks-30-matchers-2), 3 routers |
|---|--:|--:|--:|
| posts a second in loading; time | 20,000; 342 s | 20,000; 336 s | 15,000; 235 s |
| settled for; measured for, s | 150; 180 | 90; 120 | 175; 180 |
| p50; p99; max, ms | 111; 287; 2,914 | 104; 187; 445 | 105; 214; 433 |
| cores of matchers; gateways; routers; log | 9.1; 5.2; 1.4; 1.3 | 9.7; 4.9; 1.3; 0.8 | 8.4; 5.3; 1.1; 0.8 |
| busiest by CPU, median; worst | 1.55; 1.87 | 1.36; 1.53 | 1.26; 1.60 |

Loading is bound by insertions, so part of the 235 s comes from the lower rate of posts. All roles use 0.70 of the release's 22.3 cores, where the aim was half. Gateways did not get cheaper here, since a gateway with time to spare does not linger.

Three routers use 0.30 of the release's 3.75 cores, against an aim of 0.25. In a later round three used 1.05 cores. Six more were then started, of which one lost its machine, and the eight settled at 1.3 to 1.5.
So 2.7 times the routers cost about 1.35 times as much.

| posts a second, for 3 minutes | routers, one at half speed | result |
|--:|--:|---|
| 240,000, e7c2e49 | 9 | **Did not hold**, and was stopped. I had loaded a million newcomers beside 120,000 posts a second, and the cluster never caught up while the refused posts were sent again |
| [180,000](reports/trunks-180k), e7c2e49 | 9 | p99 342 ms, max 993, always healthy |
| [240,000](reports/trunks-240k-1), e7c2e49 | 9 | p99 579 ms, max 1,492, not healthy for 7 s |
| [240,000](reports/trunks-240k-2), 3188bd8 | 8 | p99 501 ms, max 1,935, in the first 20 s. A router was cut off 15 s before the end, and no later wait passed 0.8 s |

These rounds watched 250,000, and fewer as they ran, on a cluster that was older than the standard run's.

## A power cut of all, which is still slow

| routers | what happened |
|--:|---|
| [3](reports/power-3-routers) | The tables were full after 37 s. But only 153 of 2,476 copies had caught up when the posts stopped, at 128 s, and the rest took 26 s more |
| [8](reports/power-8-routers) | Streams were fresh after 122 s, under load, as before these changes |

The three routers were full. They replayed about 280 ticks a second, against the 50 that the feed adds, and still gained little. Every matcher replays from its own checkpoint, so each tick is routed anew for several of them.
Posts are not held back meanwhile, although no group has a live copy. The next ideas are to hold them back, and to start all matchers' replays from one position, so that each tick is routed once. Neither is built.

**The second run found a crash.** A gateway stopped with "the feed's writer had room, yet refused". It asked twice whether the writer was full, and the answer depends on the clock. The simulation cannot find that,
since its clock stands still within a task. The gateway now asks once.

## 300 matchers

**The first run collapsed**, with 8cd0e2e, 8 routers and 20,000 posts a second in loading. Young groups get every post, which is 900 MB a second, and a router's machine carried about 50. After two minutes a million were loaded, matchers were 30 s
behind, and the planner was still splitting. Routers had [taken congested links for dead ones](routing-overload.md).

[The second](reports/pool-300-matchers-1), with 14 routers and 6,000 posts a second, loaded in 212 s. At 60,000 it was unhealthy for 100 s, routed each post five to seven times, and **failed the gate**, with a p99 of 14 s. A gateway with no watcher
used a whole core, on 13,000 frames a second from 1,200 links. That led to one link for each gateway and matcher.

[The third](reports/pool-300-matchers-2), with 598e236 and 16 routers, loaded in 242 s beside 8,000 posts a second. It was healthy about 30 s after the step to 60,000, but **failed the gate** for what it refused until then. In the measured time p99 was 336 ms, the max 700,
and fan-out 23.4. The aims were 150, 1,000 and 15, with half these routers' cores, though the routers used only 5.5. The release had a p99 of 183 ms on 96 router cores.
The simulator gives a fan-out of 15.1, and the gap is not explained. These subscriptions had seen fewer posts than the simulator's, and real narrowings come later and have a price.

### 360,000 posts a second

[Offered for 3 minutes](reports/pool-300-matchers-360k), it did not hold. The cluster took 211,000 a second on average and refused the rest, with a max of 3.3 s, and was fresh within a second of the end. So overload now passes, where the first run collapsed.
The burst of twice that rate was not tried.

| part | at 211,000 a second | its limit |
|---|--:|---|
| log, three nodes | 1.4 cores | [about 660,000 a second](log-cost.md), by a link of 100 MB/s |
| matchers | 0.11 of a core each | about nine times this, if they were level |
| routers' processors | 0.6 of a core each | one loop each |
| routers' bytes, in one sample of 4 s | 1.43 GB a second; 48 to 131 MB each | no router's machine was seen to send more than 131 MB a second |

So the log does not stop it, and the routers' bytes most likely do. That is about 6.8 KB for each post, or 44 deliveries of 156 bytes, which is the fan-out of 22 in two copies with hardly any sent twice. The mean router was at 0.7 of the most that any sent.
By that arithmetic 360,000 needs 2.4 GB a second, or about 27 such routers, which was not tried. The next idea is to send only a post's words and location, and let a matcher fetch the body of the few that it keeps.
The planner also made 926 moves meanwhile, which probably did not help.
