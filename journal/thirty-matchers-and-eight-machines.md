# Thirty matchers and eight machines, with the new delivery

The rewritten delivery, the compact form, `/v1/changes` and the new planner had run only on one machine. This entry has their first runs at full size, the bad ones
included, and what they found. No run that was checked had a wrong result or lost a write. Most of the aims for speed are missed.

## Method

The machines are those of [performance.md](../docs/performance.md#machines). There were two sets for 30 matchers, X and Y, and one for eight machines.
Seeds 23 and 29 had not been used before. Every figure is from a single run, and [reports/](reports) has the summary and timeline of each that ended.

The release ran on a third set, with seed 7, so **ratios to it are rough**. Within one set, some machines lost a tenth of their time to their host, and some none.

| build | what it adds |
|---|---|
| 090c4d4 | the new delivery, with ticks of 10 ms |
| cb55ce3 | little; it ran with `tick_millis=20` |
| 6a9ad2a | ticks of 20 ms by default, positions kept by matcher, frames at every second cut, credit kept for first results, packed log entries |

A *later round* adds subscriptions to a loaded cluster and watches those. They are younger than the standard run's, so they have up to twice its events, while the
40 million are older and cost less. Churn drops the round's oldest at 2,500 a second, which I noticed late: **where a round watched all that it added, the number watched fell as it ran**, from
250,000 to only the newcomers in 100 s. That also flatters the high rates of [the pool's entry](pool-on-thirty-matchers.md). The faults, the high rate and the consumers of all changes are later rounds.

## The full load on 30 matchers

| | release | [090c4d4](reports/cuts-30-matchers-1), X | [cb55ce3](reports/cuts-30-matchers-2), Y | [6a9ad2a](reports/cuts-30-matchers-3), Y | [6a9ad2a](reports/cuts-30-matchers-4), X |
|---|--:|--:|--:|--:|--:|
| form of the streams | plain | compact | plain | compact | plain |
| measured for, s | 180 | 180 | 180 | 180 | 100 |
| loading, s | 497; 384 in another run | 355 | 380 | 342 | 332 |
| freshness p50; p99; max, ms | 104; 309; 574 | 93; 449; 1,613 | 174; 2,233; 4,772 | 111; 287; 2,914 | 112; 374; 1,033 |
| p99 in the surge; outside it | | 481; 193 | 560; 3,300 | 300; 203 | 384; 187 |
| cores of gateways | 6.5 | 7.7 | 6.8 | 5.2 | 6.1 |
| matchers; routers; log | 10.1; 4.2; 1.5 | 10.7; 1.6; 1.1 | 9.7; 1.4; 1.4 | 9.1; 1.4; 1.3 | 9.5; 1.4; 0.9 |
| all cores | 22.3 | 21.2 | 19.4 | 17.1 | 17.9 |
| bytes a result, `progress` included | | 307 | 618 | 309 | 620 |
| busiest matcher by CPU, median; worst | 1.39; 1.83 | 1.49; 1.65 | 1.51; 2.00 | 1.55; 1.87 | 1.46; 1.77 |

The aims were a p99 of 150 ms, a max of 1 s, half the release's cores, and loading in 300 s. All four are missed.

**The new gateway first cost more than the old.** It took 8 cores even at 20,000 posts a second. A third of its Java time went on groups and not on results: every
thread read the position of each of 2,400 copies at each cut (20%), and reviewed every group (16%). Runs on one machine have too few groups to show that.
In 6a9ad2a the two are about 5%. On set X gateways went from 7.7 cores to 6.1, though the later run had plain deltas and more of its window in the surge. On set Y, with the compact form as well, they went from 6.8 to 5.2.
The aim was 2.6. What is left is the streams' turns (30% of Java time, half of it
in `flush`), parsing writes (13%) and reading results (13%). System calls are a third of a gateway's time.

**A matcher** spent 46% of its Java time in the engine, 13% on narrowings and their upkeep, 6% on delivery and 4% on checkpoints. Another 4.5% went on counting
its own heap, which 89f61c9 removed.

**Sorting out a past surge sets the max.** About 65 s after the surge, the planner splits its lanes and merges the pieces by place. The crowd is still watching, so each step
moves tens of thousands of watches. In the run of 6a9ad2a every wait over 0.75 s fell in those 25 s, and before them the max was 712 ms. The first run has its worst waits at the same time.
[The sorting was changed later](placement-watches.md): one crowd is now left unsorted, and a step pauses at most 20,000 watches, which `AnnexingTest.crowdsThatAreStillWatchingAreSortedInSmallStepsAndFewAtOnce` and
`lanesAreLeftAloneUntilTheyAreSentMuch` check. That removes the cause of this run's 2.9 s, but the run has not been repeated at this size.

**The run of cb55ce3 had a slow log for 50 s**, with acknowledgements of up to 2.8 s, until the leader lost its place. That machine lost 400 s to its host in 17 minutes,
where the other two log nodes lost 54 and 14. So the host is the likely cause, and nothing makes a slow leader hand over sooner.

**Loading follows the slowest matcher.** Matchers averaged 0.55 to 0.65 of a core, while one or two at a time were 3 to 20 s behind and the gateways refused bulk loads for them. The one that I
looked at had a full machine, of which Java got 0.66. Its measured load was 0.53, and the planner expected 0.20.

**Balance by CPU is no better than the release's**, though by counted work it went from 1.72 and 2.08 to 1.33 and 1.53. In the first run, two matchers that had lagged in loading held
40% of the mean's subscriptions afterwards.

## Eight machines

All runs used `up --host` with its own heaps, which now hold the 40 million.

| build | watched | result at 60,000 posts a second | cores: gateways; matchers; routers; log |
|---|--:|---|---|
| 090c4d4 | 1 million | took about 35,000 a second, with matchers 4 to 7 s behind; stopped | 6.5; 8.9; 1.0; 0.8 |
| cb55ce3, later round | 1 million | took nearly all, with streams up to 45 s behind; stopped | 7.0; 9.0; 1.1; 0.8 |
| 6a9ad2a | 1 million | took about 42,000 a second, with matchers 8 to 10 s behind; stopped | 6.9; 9.0; 1.0; 0.8 |
| [6a9ad2a](reports/eight-machines-5), later round, with the surge | 500,000, falling to 75,000 at the surge | **failed the gate** for 6 refused reads; p50 714 ms, p99 6,745, max 9,744 | 4.1; 8.1; 1.0; 1.1 |
| [6a9ad2a](reports/eight-machines-6), later round, with the surge | 300,000, falling to 200,000 | held until the surge, then **failed the gate** for 429s; p50 777 ms, p99 5,715, max 18,694; busiest machine 1.13 and 1.24 by CPU | 4.6; 7.9; 1.0; 1.0 |
| [cb55ce3](reports/eight-machines-3), later round, no surge | 250,000, falling to none | held: in the 70 s before a burst, each second's p99 was 136 to 278 ms, but for one of 523 | 4.1; 7.4; 0.9; 0.9 |

The stopped runs have no report, so their gate was not read. Both loads took about 470 s. The machines were 95% busy, but Java had only 2.1 of each one's 4 cores. The network's
tunnels took about 1.3, at some 85,000 TCP segments a second, and the host 0.4. Real network cards would give back much of that, but that is not measured.

**Overload passes.** With almost none watched, [160,000 posts a second](reports/eight-machines-3) for 30 s was barely too much: the cluster took about 135,000, and results were at most 2.2 s late. At
[300,000](reports/eight-machines-4), with about 150,000 watched, it took about 100,000, results were at most 4.3 s late, and it was healthy within 2 s of the end. With 1 million watched it was healthy within seconds once the load was stopped.

## Faults on 30 matchers

Each fault came 4 to 8 s into a surge of 300,000, with about 900,000 watched. All ran on set X unless they say otherwise. Matchers' page caches were dropped 10 s before, and their disks held to 3,000 operations a second. The machine
went silent, lost power, and came back 12 to 60 s later. These are the worst waits, in ms. *Kept* includes the crowd's new streams, some of which first tried the dead gateway.

| lost | build | kept | reconnected | outside the surge | acknowledgement |
|---|---|--:|--:|--:|--:|
| a gateway, with the release | | 8,855 | 13,860 | | 726 |
| [a gateway](reports/surge-gateway-1) | cb55ce3 | 4,192 | 4,007 | 4,007 | 850 |
| [a gateway](reports/surge-gateway-2) | 6a9ad2a | 2,359 | 4,585 | 2,927 | 773 |
| [a gateway](reports/surge-gateway-3) | 6a9ad2a | 2,208 | 2,954 | 2,954 | 814 |
| [a gateway](reports/surge-gateway-4), in the seventh surge | 6a9ad2a | 23,370 | 2,429 | 3,355 | 800 |
| [a gateway](reports/surge-gateway-5), on set Y | 6a9ad2a | 1,032 | 2,513 | 2,513 | 768 |
| [the log's leader](reports/surge-log) | cb55ce3 | 2,528 | | 1,612 | 688 |
| [a matcher](reports/surge-matcher) | cb55ce3 | 3,740 | | 1,907 | 293 |
| [a router](reports/surge-router), in the eighth surge | 6a9ad2a | 7,830 | | 1,119 | 205 |

With cold caches the crowd waited up to 2.0 s *before* the fault in cb55ce3, and 1.2 s and 0.4 s in the two runs of 6a9ad2a that I looked at. Only the cut on set Y meets the aims of 2 s, 3 s and 1 s. That cluster had fewer subscriptions and one past surge, where X had up to six. The log node was ready 12 s after its restart, and the lost matcher's copies were back in 66 s.

**The seventh crowd in half an hour was not dealt into lanes.** It fell on one ordinary group, whose two matchers read all its first results from their capped disks. I first took that for a fault
of the gateway's loss. But the planner's log shows the group growing to 87,000 and being cut by area, and the arithmetic fits: `SurgeRule` deals at most a million, and regains 500 a second.
That allowance was there for sorted imports. Now that past surges are sorted out again, it could refill much faster. That is not tried.

**[A power cut of all machines](reports/power-30-matchers)**, with 230,000 watched, lost nothing. Writes were back in 9.5 s, most streams in 104 s, and the last in 133 s, where the aim is 30. Nodes started in 15 s. For the next 35 s each
of six routers fetched all 1,291 summaries, with the matchers full. Then came 50 s of replay, from checkpoints up to 90 s old and under new posts. The next idea is to let one router fill first, so that
replay starts while the others fill. Restarts without load took 55 s here, and 115 s on the eight machines.

## All changes

48 consumers followed all 40 million or more, beside 250,000 watched at first. Both runs passed the gate, which holds 2,600 and 3,000 subscriptions' changes to brute force.

| build | changes; MB a second | post to change, p50; p99 | open streams, p99; max |
|---|--:|--:|--:|
| [cb55ce3](reports/all-changes-1), for 60 s | 670,000; 360 | 2.3 s; 5.2 s | 229; 413 |
| [6a9ad2a](reports/all-changes-2), for 170 s, away for the first 60 | 620,000; 367 | 1.7 s; 62 s | 295; 1,264 |

In the second run matchers used 7.2 cores and gateways 3.3 while the consumers were away, 15 and 8.7 while they caught up, and 10.7 and 6.8 afterwards. So following costs about 7 cores, and catching up took 34 s.
The open streams' p99 misses 150 ms, as it does without consumers. That build still gave pages a share of a matcher's time, which was [taken out later](all-changes.md).

## 240,000 posts a second

It did not hold, in two later rounds of 6a9ad2a on set Y, with 8 routers of which one shared a core with a busy loop. I stopped both, so neither has a gate.

| watched | what happened |
|--:|---|
| 250,000 | I spoilt the start: two routers were still filling, and the load began 13 s late and so in a burst. Matchers were 26 s behind before the rate rose. It then took 240,000 for 20 s, and about 150,000 after that |
| 200,000 | One matcher's machine vanished just before the rate rose. I do not know whether its host took it back or it ran out of memory. The other 29 took 240,000 for 10 s, and then swung between 75,000 and 340,000, up to 18 s behind |

In the second, the matchers' machines were 80 to 100% busy, with 0.55 of a core for Java and 0.12 lost to the host. Routers used 4 of their 16 cores. In ten matchers' profiles, `Push.describe` had 18% of Java time, and
`RecordBatch.vector`, 14%, against 4% each at 60,000. So the work for each post received grows with the rate, while the matches do not.

The pool's build [held this rate once in four runs](pool-on-thirty-matchers.md#the-highest-rate), on other machines, with older subscriptions and, as it turns out, few still watched. These runs cannot tell whether this build is slower.

## Streams of one subscription each

One machine of 8 cores ran each build's own `bench`, in turn: one gateway, two matchers, 300,000 subscriptions, 2,000 posts a second, no TLS, and 40 s measured. These are the gateway's cores.

| streams | `progress_ms` | release | 3e3c29d or cb55ce3 | 6a9ad2a |
|--:|--:|--:|--:|--:|
| 15,000 | 500 | 1.07, 1.13 | 0.82, 0.88 | |
| 15,000 | 1,000, the default | 0.71, 0.87 | 0.54 | 0.61, 0.54 |
| 15,000 | 5,000 | 0.51 | 0.28 | 0.30 |
| 100 | 1,000 | 0.09 | | 0.16 |

The aim was a third of the release. At the default it is 0.73, or 0.6 for the streams alone: 28 µs a second for each, against 47. The rows differ by about 20 µs for each `progress` event, which is one write to a socket.
So polling is gone, and the rest is mostly the price of telling 15,000 sockets every second that nothing changed.

## Not run

- 300 matchers, at 60,000 or at 360,000 posts a second. Thirty had to meet their aims first.
- Faults on the eight machines, and another shape of workload there, since they do not hold the load.
- A frozen machine and a lost planner on 30 matchers. The log's leader and the matcher were not cut again with 6a9ad2a.
- The release on the same machines, except for the streams of one subscription.
- Any commit after 6a9ad2a.
