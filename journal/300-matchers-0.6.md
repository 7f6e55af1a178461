# 0.6.0 on 300 matchers

## The question

**Do 300 matchers now carry all of `tidewell` with no refusal, a fan-out of 12 and equal work?** [The last three runs](300-matchers-0.4.md) failed their gate. Since then, boxes go out by a measured lead, routers form [sets](routing-sets.md) and follow newcomers,
and the planner evens counted work. Those were tried only in the simulator, which has flattered every earlier run. One machine cannot hold 40 million subscriptions on 300 matchers, nor give routers the bytes to send that began the failure.

The smallest cluster that answers it has 300 matchers of one core, 9 gateways of 3, 3 log nodes of 4 and 6 load machines of 4. It has 28 routers of 2, since the simulator says that 20 cannot send what the first seconds after loading need.

## The first run

It had commit e2bac587, and the command and seed of the last failed run (`reports/300-matchers-0.6-first`). Every result was right, and nothing was refused after loading. The machines and the number of routers differ too, so no gain is one change's own.

| | Aim | 0.4.0 | e2bac587 |
|---|--:|--:|--:|
| The gate | passes | failed, for refusals | **failed**, for one gateway's stall |
| Freshness p50; p99; max, ms | p99 200 | 156; 359; 1,147 | 106; **336**; 6,140 |
| First results' p99, ms | 500 | 406 | 413 |
| The worst freshness in the first 20 s after loading, ms | | over 10,000 | 2,902 |
| Fan-out | 12 | 26.4 | 10.9 |
| Balance by counted work, median window | 1.2 | 1.40 | **1.26** |
| Moves for a jump | 200 | 336 | **220** |
| Cores in use | 30 | 43.7 | **39.6** |

Fan-out was 47 at 20 s after loading, 24 at 60 s, 12.6 at 175 s and 8.7 at the end. At 260 s it was 10.7, where [the model](routing-newcomers.md) gave 10.0. So this time the simulation did not flatter much.

**The stall.** From second 341 the host took 1.3 to 2.5 of one gateway's 3 cores, for 13 s. The other gateways, the routers and the matchers were all under 50 ms behind whenever they were polled. Without `--faults` the load generator stays with a slow gateway, and
a post that waits there is late for everyone who watches it. Before that second the longest wait was 606 ms, and the median second's p99 was 186.

### Where the time goes

A change needs about 25 ms on these machines: half a tick of 20 ms, a round of Raft with its sync, the router's fetch, and four more hops, at 3 ms a round trip. That is computed. Counted work is 10.2 cores, at fixed prices, of which 3 are for being a matcher.

| ms, from the scheduled send | Limit | Typical | Slowest 1% |
|---|--:|--:|--:|
| Acknowledged | 16 | 44 | 337 |
| A watcher knows | 25 | 106 | 336 |
| A newcomer's first result | 25 | 131 | 413 |
| A read | 6 | 49 | 337 |

These are the shares of each role's cores over 80 steady seconds, from the kernel's counts. *Tunnel* is the virtual network, and *stolen* is what the hosts withheld. Waiting for disks was under 1% everywhere.

| | Cores | Computing | In the kernel | Tunnel | Stolen | Idle | Sent, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Gateways | 27 | 17% | 7% | 15% | 7% | 37% | 68 |
| Log | 12 | 7% | 3% | 6% | 10% | 64% | 136 |
| Routers | 56 | 9% | 2% | 5% | 5% | 73% | 219 |
| Matchers | 300 | 8% | 2% | 4% | 5% | 76% | 159 |

The rest of each row is interrupts and other programs. So the machines mostly wait. The median router is 16 ms behind the log, and a gateway lets results linger for 19 to 30 ms. The slowest 1% are the stalled gateway's, and before that those
of the seconds after a jump or the surge, with a p99 of up to 521.

**Cores.** A matcher takes 0.07 of a core between jumps, and 0.09 to 0.13 for 20 s after one. In one matcher's profile of 178 samples, the engine had 8%, boxes 15%, frames to gateways 16% and the choice of a checkpoint 8%. It sent 560 frames a second for 216 results.
A router's 0.22 is half routing and a third taking in boxes. Both copies of most groups are sources, in two sets, so 625,000 boxes a second are sent where one pool needs about 340,000.
Keeping a group's copies in one set would save about 3 cores (computed), but would confine a hot group to its set's matchers. It was not built. **With no jumps at all the run would have used about 34 cores, so 30 needs fewer frames, and not a better plan.**

**Balance.** Settled windows had 1.12 to 1.21. But 20 of the 35 were over 1.2, most of them within 30 s of a jump or 25 s of the surge. The planner's log shows why mending took so long:

- Hot groups were split only after 8 s. Their pieces were still too heavy, since each is probed by most of the hot posts, and they waited another 8 s. One matcher had 1.5 to 2.7 times its share for most of 23 s.
- Meanwhile it gave away its cold groups.
- Moves were chosen by their gain for each subscription, which favours the chips of earlier hotspots. Of 373 moves whose load the log shows, 144 took 4% of a share or less.


## The question of a second run

**Does the gate pass on another seed when no gateway's host is starved, do the planner's changes cut the moves, and what does a lost matcher cost?** The first two were changed or explained only in the simulator, and the third has never been run at this size.
The cluster is the same. A matcher loses power in the measured time, and the gate is not told of it.

## The second run

It had commit 9ef682e7 and seed 89 (`reports/300-matchers-0.6-second`). Every result was right. **The gate failed again, and the first question is not answered**: the hosts were fuller than before.
They withheld 1.7 of one gateway's 3 cores through the measured time, and 3.3 of all the gateways' 27. Loading was slower from its first minute.

| | first run | second run |
|---|--:|--:|
| freshness p50; p99; max, ms | 106; 336; 6,140 | 134; 2,361; 6,532 |
| refusals after loading | 0 | 2,033 |
| fan-out | 10.9 | 10.9 |
| balance by counted work, median window | 1.26 | 1.19 |
| moves in 180 s | 659 | 573 |
| cores in use | 39.6 | 42.3 |

The last four rows depend little on the hosts. The planner's changes gained a little, or the seed did. Three jumps of the hotspot and a surge share those moves.

The matcher was lost at second 317. For the next 10 s no write waited over 0.8 s, nor a stream over 1.3, which is as before it. At second 328 waits rose to 8.1 s. Its copies were being replaced just then, but that gateway had also lost 2.0 to 2.4 cores.
The run cannot tell the two apart. Nor does it rule out that one of the changes since the first run made things worse.

**What both runs show** is that one slow gateway among nine sets every figure. It still takes its ninth of the posts, and a post that enters late is late for every watcher. It answers, so nothing leaves it.
The next thing to try is that writers prefer the gateways that answer soonest, or that a gateway which is behind stops being ready while the others are not.

## The question of a third run

**Does the gate pass now that writers and streams [leave a slow gateway](slow-gateway.md)?** Both runs failed on one, and the second did not rule out a regression. The cure has been tried only with three gateways on one machine,
where no host starves one of its own accord. The cluster is the same, with a new seed and no fault.

## The third run

It had commit 30b7e686 and seed 103 (`reports/300-matchers-0.6-third`). **The gate passed**, with no refusal after loading and every result right.

| | Aim | first run | third run |
|---|--:|--:|--:|
| Freshness p50; p99; max, ms | p99 200 | 106; 336; 6,140 | 114; **333**; 945 |
| First results' p99, ms | 500 | 413 | 402 |
| The worst freshness in the first 20 s after loading, ms | | 2,902 | 4,956 |
| Fan-out | 12 | 10.9 | 11.1 |
| Balance by counted work, median window | 1.2 | 1.26 | 1.19 |
| Moves for a jump | 200 | 220 | **219** |
| Cores in use | 30 | 39.6 | **43.3** |

**It does not show that leaving a slow gateway works at this size.** No host took more than 0.26 of a gateway's cores on average, and no stream moved. It shows that the second run's p99 of 2,361 was not a lasting regression,
and that the new rule sent no stream away from a sound gateway. The second run's 191 moves were its seed's.

**What stands in the way.** Outside the surge the p99 is 222, and in it 345. The typical change takes 114 ms where 25 are needed: 48 until it is acknowledged, and the rest in routers, matchers and the gateway's linger.
The nine gateways used 17 of their 27 cores, 4.4 of them for the tunnel, and had a thread waiting for a core 44% of the time. Matchers took 28 cores, as before for frames and boxes far more than for matching.
Cores rose by a tenth from the first run, and in every role, which suggests slower machines. That was not checked.
