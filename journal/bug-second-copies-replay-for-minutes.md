# After a restart of everything, second copies took 400 s

**Found by** a tester of the system's limits, at full size and in overload.

**Cause.** A second copy replays after all sources, and then only in the routers' spare time. With none to spare it never gains.

**Fix.** With a store, a copy that has replayed for 30 s is also fetched, from a holder that serves it, and whichever ends first counts. The same goes for the heirs of a retired group that still replays. The 30 s were already the patience for those.

| option | verdict |
|---|---|
| Fetch every second copy at once | A replay mostly takes seconds, and a fetch sends every subscribe again |
| Skip to a [sleep of all](rebuild-joins-at-the-present.md) | It would put the served copy to sleep too. For sources it would mean 1.4 million wakes, which take longer than their replay |
| The same without a store | A fetch then brings every post of every result, which the disk has already |

**What is left.** Sources still replay at the routers' spare speed (`RoutesTest`), so a restart of everything is no fresher for this. In one run on starved cores, with 0.5 million positions to replay, no group was live after 200 s.
The router did 10 to 40 ticks a second, and its loop was 5% busy. It has four ticks in hand, so a log that answers slowly sets its pace. More in hand would also lengthen the queue at that log, past the 300 ms after which a fetch is sent again elsewhere. That needs a run on quiet cores, and was not tried.

**Test.** `SlowReplayTest`, which failed without the fix.
