# Starts under load, and the wait before a rebuild

## The problem

A machine that restarts gives half of its two cores to six compilers for over half a minute, and its return costs more than its absence. After a kill of everything, results took a minute. With both holders of a group gone, most of the 24 s without results was waiting.

`bin/time-faults` was written to measure this. It replaces `bin/lose-machines`, which caused one fault in a run.

## The compilers

One machine of three, with a node of every role on two cores of a shared Xeon, was killed and started again with other options each time. `market` ran at 1,500 posts a second with TLS, or 2,400 without.
Other work took a quarter of those cores in the second run, so its times are only comparable with each other. Each row is one start, and its next 40 s.

| | processor s | the compilers' | s until the log node listens | the matcher | the gateway |
|---|--:|--:|--:|--:|--:|
| first run: as shipped | 78 | 41 | 8.1 | 17.9 | 24.8 |
| the optimising compiler at a niceness of 7 | 81 | 38 | 8.8 | 16.2 | 25.3 |
| ten times its thresholds | 69 | 23 | 7.7 | 16.3 | 21.3 |
| both | 71 | 23 | 7.4 | 18.6 | 23.9 |
| forty times | 73 | 16 | 6.4 | 19.5 | 25.1 |
| second run: as shipped | 61 | 29 | 6.1 | 18.0 | 31.1 |
| the AOT cache with profiles | 59 | 30 | 5.7 | 22.0 | 35.2 |
| that, and ten times the thresholds | 56 | 24 | 4.9 | 22.6 | 23.1 |
| ten times alone | 59 | 19 | 4.8 | 17.1 | 24.3 |

From "both" on, but for the second "as shipped", only routers and matchers had the vector module.

**The AOT cache lost again**, though each role had its own, trained on this very restart. JDK 25 keeps profiles and no code, so it moves the compiling forward, into the seconds in which the warm-ups wait for that compiler. With the vector module it drops its module graph too.
The six caches had 353 MB, and took a cluster under load and 24 processor seconds to make.

I had taken the compilers' half for waste. But higher thresholds mostly move that time into the nodes' own threads, which then run profiling code for longer: of 18 s that the compilers saved, 9 came back.
A start is long because of the warm-ups. The gateway's takes as long as all the rest.

## A gateway that nobody stands in for

The full warm-up is right while another gateway serves. After a restart of everything it only keeps all clients out, and takes the cores from the matchers, which have the most to do. So a gateway now warms up in full only if the roster shows another that is ready.
A new gateway with keys still always does.

## Rebuilding at once

The planner waited [as long as the rebuild would take](recovery-by-spare-time.md#holders-that-are-only-frozen), up to 20 s. It waited 20 s in any case if the two holders were most of the matchers, since it took that for an outage.
But watched results are rebuilt first, and nobody waits for the rest. So a holder that has fallen silent now gets only the 4 s that make the loss sure, and the guessed price of a fill is gone. The work goes to the survivors, which are warm.

That must not happen after a general restart, when the first matcher to be ready would take the groups of those a second behind it. So it needs a survivor: some matcher must have been ready for the last 20 s.
The price is a needless rebuild when both holders are frozen for over 6 s.

### Holders whose processes have ended

Of those 6 s, 2 tell a silent node from a slow one, and 4 make sure that no copy is passing between two matchers whose statuses are of different moments. Neither is needed after a crash.
A process that ends closes the planner's link to it, which a frozen one does not. And state passes only to a holder, so none is on its way if all holders have ended.
So a matcher with a closed link and a status over 1.2 s old counts as ended, and a group with only such holders is rebuilt in that round.

Matchers that end together reach that age up to half a second apart, so nothing is rebuilt while one that still seems ready has no link either.
The price: if an operator stops the matchers one by one, seconds apart, groups are rebuilt that a restart would have replayed. That began at 6 s before.

In `RebuildsTest`, a watched result is back 1.5 simulated seconds after both holders are killed. It was not timed on real processes, where listing and filling a group add to that.

## A matcher that comes back: built, and not kept

Its copies are replaced from 5 s on, so the survivors fetch them just when they have least to spare, and later give them back. With a store a second loss costs only a rebuild, so the planner could wait.
The commit "planner: let a matcher that is soon back keep its groups" waits 30 s, and the next one takes that back. **It had the largest gain of all that was tried**, as the figures below show.

Its price is that time with one copy, in which those groups cannot split, and a later `healthy`, since the returning matcher replays where it used to fetch.
It also breaks the 20 s in which `ZoneLossTest` demands a repair. To allow 27 s more is a looser test, and so a change of the promise, which should be made on purpose and go through all fault tests. Only the planner's two classes and four of the simulation's were seen to pass with it.

## Figures

Four clusters ran side by side on an idle machine of 32 cores, each on eight, by the command in the manual's "Through faults". **Each figure is one run**, and the faults of a run follow each other, so each meets what the last has left.
They were taken before results could sleep, and with a wait of 60 s for a matcher. Waits are the longest, in seconds, of writes / open streams.

| | before | the two changes, and the wait for a matcher | those, and ten times the thresholds | the two changes and the thresholds |
|---|---|---|---|---|
| light: the leader's machine killed, while away | 0.5 / 0.9 | 0.5 / 0.7 | 0.5 / 0.9 | 0.4 / 0.7 |
| after its return | 0.6 / 0.5 | 0.9 / 0.8 | 0.7 / 1.0 | 0.4 / 0.9 |
| its compilers' processor s | 36 | 36 | 21 | 20 |
| two of three matchers wiped, streams | 32.9 | 8.5 | 9.4 | 21.1 |
| everything killed, s until fresh | 46 | 44 | 36 | 35 |
| processor s of the run | 763 | 733 | 755 | 773 |
| heavy: the machine killed, while away | 1.0 / 2.3 | 1.2 / 2.0 | 2.4 / 2.5 | 1.6 / 4.0 |
| after its return | 2.3 / 2.4 | 1.4 / 1.7 | 2.3 / 1.9 | 2.0 / 1.8 |
| a matcher killed, after its return | 0.6 / 3.6 | 0.7 / 1.6 | 1.1 / 1.9 | 0.8 / 4.6 |
| s until healthy | 20 | over 30 | over 30 | 28 |
| processor s of the run | 572 | 575 | 593 | 604 |

Every gate passed. The last column against the third is the wait for a matcher by itself. **What is shipped, the two changes alone, was not run**; the last column is nearest to it. Its rebuild took longer, probably since the earlier repair had left the two wiped matchers with most groups. The gateway's shorter warm-up gained 2 s at most, which is within the noise.

**The higher thresholds were not kept.** They take 8 s off a restart of everything, but cost 3% more processor time, and the heavy waits were worse. Raising them only while a node starts would be the thing to try.

The aims are still missed: 3 s for a rebuild, 20 s for a restart of everything, and 1 s for a write and 2 s for a stream under heavy load. After a restart no group had a live copy for some 27 s, and results then waited 13 s for fills.
`/readyz`, elections and routers' turns do not yet prefer what is warm, and `Restarts` [cannot go yet](bug-restart-refuses-writes.md#060-a-stall-left-too-much-owed).

## A wrong turn

With TLS and the bench on two crowded cores, writes stood still for 50 s while the gateways were idle. It had begun before the first fault, and did not recur without TLS. The likely cause is the bench's one thread for handshakes. `PLAIN=1` is for such small machines.
