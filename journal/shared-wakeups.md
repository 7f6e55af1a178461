# Timers that share wakeups, and messages that share writes

## The problem

About 40% of a small cluster's processor time does not depend on its load. Each repeating timer drifted to a phase of its own and woke its loop alone, and each message on a link was a system call.

## The choice

A repeating timer runs at round times of its loop's clock, so periods of 25, 50 and 100 ms coincide. The probe for stalls runs every 50 ms, not 20, and so may miss a stall of under 100 ms.
No role's logic changed, so neither did the simulation. Arming each timer only while work is outstanding would save more, but many count silence in their own runs. That was not built.

A link writes its first message of a turn at once, and the rest when the turn ends or 16 kB have gathered. Holding the first too would save one more call, but put it behind whatever long step comes next. That was not measured.

## Numbers

`up --stores 2` on five cores of a loaded AMD EPYC virtual machine, in its first minute. Each column is a single run, read from `/proc/PID/task`. The later build had other changes too.

| | before | after |
|---|--:|--:|
| idle, wakeups a second of a matcher's loop | 135 | 93 |
| of a router's | 133 | 69 |
| of a store's | 147 | 86 |
| of a planner's | 100 | 43 |
| of a gateway's | 189 | 99 |
| of a log node's | 220 | 160 |
| of all threads | 4,589 | 3,858 |
| idle, cores without the compiler | 0.94 | 1.03 |
| 2,000 posts a second on 10,000 subscriptions, wakeups | 8,246 | 8,456 |
| the same, cores without the compiler | 2.16 | 2.02 |

I expected the processor time to follow the wakeups, and it did not move beyond the noise. Nor were there fewer writes at that load. Gathering can pay only where a link carries many messages in a turn,
as with a store's lookups, which this did not measure.

## What is left

In a profile of young idle matchers, the timers' own tasks had 67% of the samples outside the compiler, and waiting for events 5%. `RouteClient.review` alone had 38%, and presence reports 6%.
So the next step is to let that review rest while no ask is due. Its 20 ms is also the one period of a matcher that does not fit the others. An idle log node has no such single item: its timers have 10%.
