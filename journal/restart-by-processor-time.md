# A restart of everything is bound by processor time

## The problem

After a kill of all 17 nodes on six cores, results were fresh 35 to 44 s after the start, and the aim is 20. I set out to find waits that buy nothing.

## There are hardly any waits

In the simulation work takes no time, so a restart there is all timers. In four seeds the feed moved after 0.2 s, matchers were ready after 0.7, and all streams had gone on after 0.8 to 1.3 s.
`RestartOfAllTest` now holds that under 4 s. The simulation has no Ratis, so an election comes on top. No rule against old or empty disks was touched.

## Where the processor time goes

```sh
PLAIN=1 SETTLE=30 bin/time-faults DIR "0-1 2-3 4-5" 6 kill:all/60 -- --shape market --scale 0.005 --rate-scale 0.08 --stock-rate 15000 --surge 0
```

Every thread's time was read from `/proc` each 2 s. Other work shared the cores, so the nodes got 1.3 to 5.5 of the six, and **the seconds of these runs do not compare**. The table gives processor seconds since the start, summed over all nodes, of one run with the shorter replay below.

| until | s | all | compilers | gateways | log | matchers | routers | stores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Gateways and matchers listen | 10 | 56 | 26 | 16 | 11 | 13 | 9 | 5 |
| The log has a leader | 15 | 77 | 35 | 24 | 17 | 17 | 9 | 6 |
| Routers have all summaries | 22 | 122 | 58 | 37 | 26 | 26 | 15 | 14 |
| The stores have caught up | 31 | 168 | 81 | 48 | 35 | 32 | 21 | 26 |
| Every group is live | 38 | 213 | 106 | 58 | 44 | 42 | 25 | 37 |

Each role's figure includes its compilers. The writers' backlog then took until 55 s.

**Twenty seconds of six cores are 120 processor seconds, and that much was used before the replay had begun.** The compilers take half throughout. Outside them the profiles are flat: a node's main thread takes 0.5 s, its warm-up 0.6 to 1.3 s, and 85 to 96% of its classes come from the archive.

## A replay five times the state

Results sleep now, so the three matchers' checkpoints had 30 MB in all. But they were still saved every 90 s, and the oldest copies replayed from position 101,000 to 1,207,000, which is 160 MB of feed.
A period now also ends once the feed has grown by the size of all checkpoints, rounded up to a power of two. Here that is 262,144 positions, and readers wait for half of it.

In the run before, every group was live after some 285 processor seconds, and in the run after it was 210. The first had fewer cores, so more writes came in meanwhile, and that overstates the gain.

| other options | why not |
|---|---|
| A shorter `checkpoint_millis` | It would cost a full cluster as much as it helps a small one |
| A period by the checkpoints' size alone | A quiet site with 20 MB would write them every few seconds, some 150 GB a day |

The one-machine market has 730 MB of checkpoints, and keeps its 8 million positions. Store nodes replayed 225,000 positions, which their `tailBytes` bounds already.

## Refusals

Gateways were the dearest role, at a time when they could do nearly nothing. Between 9 and 16 s each refused about 2,000 requests a second, since every batch of the outage was being sent again five times a second.
A gateway now holds such a refusal for 2 ms for each open connection, and 0.5 s at most. It does so only until it has heard of live groups, and only if no other gateway is ready.

Refused writes fell from 92,000 to 15,000, though the second run was starved and took twice as long. At 190 processor seconds in all, the gateways' part was 47 where it had been 53.

Not to listen until the log has a leader would cost nothing, but `nearwatch status` must say why there is none. The bench ignores `Retry-After`, and I left that, since a crowd that obeys it asks as often.

## On idle cores, neither change showed

These ran later on an idle machine, with other clusters beside them on cores of their own. Each figure is one run.

| | s until fresh | the nodes' processor s / their compilers' |
|---|---|---|
| 0.5.0 | 47, 39 | 295/121, 275/117 |
| Before both changes, 85666ba6 | 32, 33, 36 | 259/117, 271/120, 280/126 |
| With both, 23ae85a7 | 33, 34 | 251/117, 255/121 |
| That, and the optimising compilers at a niceness of 7 | 33, 33 | 261/110, 258/110 |

**The aim of 20 s is missed by 13 s, and the two changes did not move it.** I had expected 10 s or more. They save about 6% of the processor time, which is near the noise.
In these runs two matchers had been wiped shortly before, so many checkpoints were new anyway. The case with old ones, for which the shorter period is meant, was never timed on idle cores.
Both are kept, since each bounds work that had no useful bound. The niceness stays with `up` alone.

## What stands in the way

Seventeen JVMs compile the same libraries on six cores. [The AOT cache and higher thresholds](warm-starts.md) did not cure that, and JDK 25 cannot keep compiled code. Nor can the optimising compiler be held off for a while: a method that a directive had excluded stayed with the quick compiler after that was cleared.
What is left is fewer processes on a small machine, as `up --single` has.

## Not built

- **A matcher that is soon back keeps its groups.** It is in the roster again 19 to 23 s after a kill of its machine that lasted 10 s. `SpareTimeTest` demands that a repair has begun within 15 s, and `ZoneLossTest` that it is over after about 20. No wait that helps fits both, so it stays [a change of the promise](warm-starts.md#a-matcher-that-comes-back-built-and-not-kept). Its gain was also measured before results slept, when a repair had far more to fetch.
- **A warm log node stands first.** Ratis's own timer also starts elections, so a delay in `Elections` alone would not hold a cold node back. `/readyz` [now goes by the measured delay](slow-gateway.md), and an ask passes from a late router to the next, so those react to a cold node, but only after it has been late.
