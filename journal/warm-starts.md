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

## A wrong turn

With TLS and the bench on two crowded cores, writes stood still for 50 s while the gateways were idle. It had begun before the first fault, and did not recur without TLS. The likely cause is the bench's one thread for handshakes. `PLAIN=1` is for such small machines.
