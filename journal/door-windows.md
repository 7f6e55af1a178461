# The door goes by the present wait

**Problem.** In the market's surge the matchers fell 430 ms behind for a moment. [The valve on newcomers](surge-door.md) shut, opened again at the rate that it had just had, and doubled that every 3 s.
So newcomers waited 6 to 25 s and got 429 while cores were idle.

**Choice.** No rate is learnt. A writer's young subscribes have a window whose width is a function of how late the usual posts are now. Its unfilled ones have the self-clocked window that bulk loads already had (`PacedWindow`).
A window widens gradually only while subscribes wait for it. `Valve` is gone, and with it the threshold of 250 ms, the trickle, the reserve and the rule on what was "usually" passing.

**Method.** `SurgeSharesTest` and `FillFloodTest`, which are simulations with one seed. *Too large* is the posts' worst wait in a surge that needs 150% of the matcher, over four kinds of caller; the bound is 2 s.
*Before* and *inside* are the newcomers' worst waits in a surge that fits, with a slow second 3 s before it, or at its start. Times are ms.

| newcomers | too large | before | inside |
|---|--:|--:|--:|
| The valves | 900 to 1,400 | 1,004 | 63,000 to 101,000 refused |
| A window of the churn x (1 s / the posts' wait at the door)² | up to 4,091 | passed | |
| The posts' own part of the lag counts too | 1,225 to 2,371 | 845 | |
| That lateness fades over 1 s while subscribes wait | 1,206 to 2,181 | 1,037 | |
| In its place, the window widens by 30,000 a second in each second | 1,040 to 1,591 | 513 | 2,353 to 3,646 |
| The posts' wait counts less while the nodes have no queue | 995 to 1,591 | 51 | 2,331 to 2,622 |
| **The same, squared, and with 1.5 s for 1 s** | 1,134 to 1,781 | 41 | 1,761 to 1,773 |

The last row was picked from 16 sets of constants, of which 4 passed every case. The others missed a bound by up to a third. So the two bounds pull against each other, and the margins are about a tenth.
**It costs the posts** up to 0.4 s more in a surge that does not fit.

| fills: a flood of 3,300 a second, and a store that fills 960 | most results that wait; the bound is 2,500 |
|---|--:|
| The valve | about 1,100 |
| A window only while a matcher reports arrears | 4,980 |
| It stays while the writer waits for it, and what is unreported after 1 s counts as filled | 3,519 |
| The same with 1.5 s | 2,317 |
| **The matchers' longest wait for a fill says what has been filled** | 2,017 |

The last row is for a surge after a slow moment of the store. With a fixed 1.5 s, its subscribes went on in pulses and waited 2.3 s to its end. Now the queue is gone soon after the store is quick again. The worst wait was 1.0 s, and on a later build 1.8, so the age of the reports is a large part of it.

## On 32 idle cores

`bench --shape market --stock-rate 85000 --settle 10 --measure 30 --surge-at 22 --seed 31`, three runs each. The first row is [an earlier single run](market-with-sleep.md) with a profiler, on another machine.

| | the headline's p99, s | CPU seconds |
|---|---|---|
| The valves | 14.2 | 628 |
| The windows alone (e8e7712d), with the fixed 1.5 s for fills | 19.5, while the host stalled; 1.4; 2.5 | 581; 620; 635 |
| All of this entry, and other work on gateways, matchers and the store | 2.0; 9.3; 2.6 | 531; 584; 552 |

The last row had 0, 186 and 0 refusals. **The target of 150 ms is far off.** From the surge's first 2 s on, the worst matcher is 400 to 750 ms behind, though no loop uses over 75% of a core. The cause of that was not found here.

## Wrong guesses

- **That a window could have no memory at all.** All who have waited then come at once, and their cost shows only afterwards. The posts waited 4 s. So a window forgets when its queue is empty, and not before.
- **That a wait which fades would do.** The window then doubles at a fixed pace, and had reached 120,000 a second when the lag showed. Only a straight line is slow enough at the top and fast enough at the bottom.
- **That posts wait only while the nodes are full.** After a slow second their price stays high for two more. They waited 1 s at the door while the matcher was 70% idle, and subscribes were held for them.
- **That the window for overload could stay until its queue was empty.** A bulk load always has a queue. After one slow spell, a real load went on at 9,500 a second for 100 s. That window now widens too.

## Overload that outlasted its cause

[A client with 256 connections](surge-door.md#overload-that-outlasts-its-cause) can have only 64 requests a second refused if each first waits 4 s. The rest queue in the client. Now the posts of a writer that has just been refused wait only 1 s.
`BurstSharesTest` models that client, with 30 s of overload. The matcher is 99.9% busy throughout, both before and after.

| load, in capacities | seconds until posts are answered within 1 s, before: with a key; without | after |
|---|--:|--:|
| 1.2 | 7; 5 | **7**; 1 |
| 1.5 | 17; 9 | 2; 1 |
| 1.8 | 21; 12 | 2; 1 |
| 3 | 23; 18 | 1; 2 |

At 1.2 with a key no request ever waits 4 s, so nothing is refused, and the aim of 5 s is missed. The same goes for a client whose connections together hold under 4 s of work. To refuse on a shorter standing wait would also refuse every bulk load that has such a wait.
The price is more refusals: 1.1 million posts at 1.8 times, where it was 0.3 to 0.7, of an excess of 1.2 million. 
A first version made another caller wait 2.3 s beside a flood through eight gateways. I blamed the excuse for restarts, wrongly. Each gateway gave the flood its overdraft at the same moment, every 4 s. A writer that is being refused now gets none.

## The excuse for restarts stays

[It went later](door-by-reports.md). Without `isRestartToBlame`, five cases of `RestartSharesTest` have 116 to 861 writes refused. Granting it at all times, to whoever is not being refused, fails seven of `FairShareTest`: loads that no bill shows get up to 51 s behind.

## Not built

A reader of `/v1/changes` that falls behind still gets slower. That was not worked on.

A matcher could tell gateways of its unfilled results on the delivery link, within 100 ms and not 1 s. That window would need no gradual widening, but it is a new message, and the fills did not hold the last full runs.
