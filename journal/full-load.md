# Forty million subscriptions on 30 matchers

The full load was run twice, on one cluster. No checked result was wrong. Freshness missed its goal
by far, and the cause is the routers' catching up. The raw reports are in `reports/full-load/`.

## The machines

Rented virtual machines with 4 GiB a core, a round trip of about 2 ms, and a tunnel that uses their
own cores. TLS was on everywhere. Of 63 machines asked for, 46 came, so the layout was made to fit:

| role | machines | cores |
|---|---|--:|
| 3 log nodes | 3 | 12 |
| 30 matchers | 22 of one core, 2 of three, 1 of two | 30 |
| 5 routers and 2 planners; later 3 more routers, beside the log nodes | 5 | 10 |
| 7 gateways | 7 | 21 |
| the load generator | 6 | 24 |

The nodes ran commit `7cb07d1`; the routers later had `d7b6aad`'s change. Seven more gateways and a
larger run on 300 matchers were wanted, but no more machines were to be had in time.

## First attempt: loading worked, and then catching up never ended

40 million subscriptions went in at the offered 120,000 a second, in 334 s, beside 6,000 posts a
second, with an acknowledgement p99 near 50 ms and no refusal. That is misleading. The log takes
writes however far behind the matchers are, and some copies were up to 140 s behind at the end. The
million watchers had their first results 465 s after the start.

`/v1/cluster` showed where: matchers' loops at 45%, routers' at 80 to 94%, and a quarter to a half of
all routes behind. A router was re-routing 130,000 to 350,000 records a second, and gaining nothing.

**Cause.** A split or a move opens a route a little behind the head. Every pass over the feed costs a
whole scan of the summary table, however few routes it carries. Three kinds of pass took equal turns,
so each ran at about 100,000 records a second, under the feed's 126,000. None could end. The rig of
four matchers had not shown this, since its router had a fifth of the routes.

**Changed.** Passes now run in strict order, the shortest first. All routers were restarted with that
when loading ended. That was a mistake as an experiment: the restart emptied their rings and put
every route behind, and the change of load hides the change of code. Its gain is therefore argued,
not measured.

Posts then rose to 60,000 a second while some copies were still two minutes behind. Three more
routers, added just then, made it worse, since each matcher that changes router opens all its routes
again. The planner went on moving copies, 300 in two minutes, each one more route to catch up.
Streams stalled on the lagging groups, reached the gateways' cap on unsent bodies, dropped them and
asked again. A minute in, streams were 3.8 million positions behind and losing ground, and the run
was stopped, so it has no verdict from the checker. With no load, and at last with the planner
paused, the cluster was healthy two minutes later.

## Second attempt: the 40 million standing, and the planner paused

The load generator can only watch subscriptions that it made, so it added 600,000 and watched 200,000
of them on 4,000 connections, with every tenth newcomer and the surge. Those are much younger, and
busier, than the standing ones. It used the same seed, so its first posts repeated earlier places.

| ms | p50 | p99 | max | worst 5 s p99 |
|---|--:|--:|--:|--:|
| outside the surge | 74 | 7,623 | 11,408 | 10,663 |
| in the surge of 300,000 | 100 | 761 | 1,035 | 822 |
| acknowledgement | 23 | 46 | 108 | 76 |

176,909 events and 4,517 reads of 5,057 subscriptions were exact, and no write was lost or doubled.
The gate failed all the same, on 170 reads that got 503.

The run has two halves. Until about 80 s after posts rose, one or two routers were at 85 to 99% with
routes behind, and the matcher with 4.4 million subscriptions, against a mean of 2.7, lagged by
seconds. From then on each second's p99 for ordinary subscriptions was mostly near 100 ms, and under
a second when the surge arrived. So the steady state fits these machines, at 20 busy cores in all,
and the way into it does not.

Fan-out was 9.6, so a matcher received 46,000 posts a second, where the four-matcher rig had assumed
25,000. Balance was 1.6 with the planner paused.

## Faults on the same cluster

Power cuts of each role and of all, partitions, a slow disk, packet loss, clock jumps and a destroyed
matcher followed, at 20,000 posts a second. The reports are in
`reports/full-load-faults/`. Both checkers found nothing wrong or lost. The planner was still paused,
so no move or split was under way, and crowds were small; only the simulation aims kills at those.

| fault | worst freshness on open streams, ms | slowest acknowledgement, ms |
|---|--:|--:|
| power cut: a log node and a router | 972 | 515 |
| power cut: a matcher, 9 s after that router restarted | **4,751** | 36 |
| power cut: a gateway | 1,232 | 568 |
| power cut: a router and a planner | 922 | 158 |
| a log node and a router cut off for 8 s | 1,474 | 776 |
| the same, one way | **6,496** | 356 |
| a log node's disk at 20 operations a second | 1,382 | **1,294** |
| 5% packet loss at a log node and a router | 340 | 233 |
| the log nodes' clocks jump by hours | 370 | 50 |
| a matcher destroyed; all copies were back within 40 s | 510 | 80 |
| power cut: every node within 4 s | 91,462 | 17,001 |

Two single faults passed 2 s, and neither was diagnosed. Both came soon after a router had been away,
while its matchers were opening their routes again, so slow catching up is the suspect here too.
After the cut of all machines, every copy replayed from its checkpoint through the routers, and
streams waited 90 s.

## Next, in order

1. Make a pass cost what it carries. A route that is behind should be scanned from a small table of
   its own, and join the large one when it reaches the head. Then lagging is cheap and stable.
2. Have the planner hold moves, and router changes, while any router has routes behind.
3. Slow a bulk load with 429s when matchers lag, so that "loaded" means loaded.
4. Let a stream that waits for one lagging group keep its bodies, rather than ask again.

What came of these is in [routing-lagging-routes.md](routing-lagging-routes.md) and
[large-runs.md](large-runs.md).
