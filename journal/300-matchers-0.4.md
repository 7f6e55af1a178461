# 0.4.0 on 300 matchers

## The question

**Do 300 matchers carry all of `tidewell` with no refusal and with equal work?** The last run there failed its gate, with a balance of 1.58 and a fan-out of 23.
The simulator [found a cause](placement-many-matchers.md) for the balance, and explains under half of the fan-out. It has no refusals at all.
One machine cannot hold 300 matchers with 40 million subscriptions, and they would take one another's processor time, which the planner goes by.

The smallest cluster that answers it has 300 matchers of one core, 9 gateways of 3, 12 routers of 2, 3 log nodes of 4, and 6 load machines of 4.

## The first run

It had commit ae4a2a70, seed 71 and the earlier run's rates (`reports/300-matchers-0.4-first`). Every result was right, but the gate failed for refusals, and it was worse than before in most ways. The earlier run had 16 routers, and other machines.

| | before 0.3.0 | ae4a2a70 |
|---|--:|--:|
| freshness p50; p99; max, ms | 155; 336; 700 | 194; 883; 1,566 |
| acknowledgement p99, ms | 102 | 393 |
| balance by counted work, median window | 1.58 | 1.55 |
| moves in 180 s | 233 | 732 |
| fan-out | 23.4 | 22.0 |
| cores in use | 44.4 | 42.1 |

**The waits came from [fair shares](fair-shares.md).** Matchers were a tenth busy and routers a third, yet writes were held for up to a second. Among 2,000 groups some group is always over 120 ms behind, for a pause or a move.

**The balance was my wrong guess.** The simulator's 1.30 had machines of one speed. Real ones differ by a factor of 2, and the planner gave the fast ones more, though the mean load was a hundredth of a core.
So the finer grain tripled the moves and bought nothing. On 100 make-believe matchers, a quarter of them twice as fast, the busiest had 1.66 times the mean. Speeds now count only in proportion to the mean load, up to `balance_floor_millicores`, and that is under 1.25 (`BalanceTest`).

**The refusals came in the 75 s after loading,** when posts rose from 8,000 to 60,000 a second at once. Fan-out was then 60 to 97, so the routers had to send over 1.3 GB a second through their tunnels, and fell behind.
That feeds itself: a newcomer is open to all posts until its matcher has come to it and sent a box. When they had caught up, fan-out fell from 84 to 33 in ten seconds.
A settled router spent 41% of its time on narrowings, 24% on writing and sending messages, and 11% on routing. Only the last two fall with more routers.

## The question of a second run

**Do the two fixes hold on real machines?** Fair shares no longer hold a lone writer for one late group, and speeds count less, but both are shown only in simulations, and the last such proof was wrong. The cluster is the same, with 20 routers for the young subscriptions' fan-out.

It had commit 1c57325f and seed 83 (`reports/300-matchers-0.4-second`). The load began 25 s late, and so with almost no ramp.

| | first run | second run |
|---|--:|--:|
| freshness p50; p99; max, ms | 194; 883; 1,566 | 156; 359; 1,147 |
| acknowledgement p99, ms | 393 | 113 |
| balance by counted work, median window | 1.55 | 1.40 |
| moves in 180 s | 732 | 1,007 |
| fan-out | 22.0 | 26.4 |
| reads refused | 71,457 | 2,395 |

The seed, the machines and the number of routers changed too, so no gain is a change's own. **The held writes are gone. The balance gained half of what the make-believe matchers promised, and moves and fan-out rose.**
That may be the price, since each move parts neighbours, or it may be the seed's map. I had expected fewer moves. At a hundredth of a core of matching on each machine, none of this balance buys any time.

The gate still failed for refusals after loading. A model has since shown that a lone writer's lag grows with the number of gateways that it uses, which fits the 5 to 20 s of the first run (`FairShareTest`). That is open.
