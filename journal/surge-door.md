# Why the market's surge waits at the door

**Problem.** `bench --shape market --stock-rate 85000 --settle 10 --measure 30 --surge-at 22` failed its gate on 32 idle cores. Subscribes waited 23 to 27 s, and [three local changes](speed-first-trials.md) had gained nothing.

**Method.** `/v1/cluster` was read each second, and async-profiler ran in every node. *Full* is that command with seed 31, on a virtual machine with 32 AMD EPYC cores. *Scaled* has 12% of the rates and 80,000 subscriptions, with two matchers,
two store nodes and one gateway on four cores of a busy machine. Every figure is one run with the profiler on, so only large differences count.

## Wrong guesses

- **One hot group, or one full thread.** The lanes gave each of the 14 matchers 5 to 7 hundred newcomers a second. No matcher's loop was over 73% busy, nor a store node's over 63%.
- **The door is shut because the cluster is behind.** In the surge's fifth to ninth second, matchers were 90 to 210 ms behind and fills took under 300 ms. Yet only 4,000 to 11,000 of the 30,000 subscribes a second got in.

## A valve remembered a slow moment

With every result awake, the steady load takes 21 of the 32 cores, and is late now and then. Just before the surge, fills were 1.7 s late. That evidently shut the valve on subscribes with `existing`, while only the churn's 750 a second were passing.
A valve opens at the mean rate that it had, and doubles that every 3 s. From a few hundred to the surge's 9,000 takes some 15 s, whatever the cluster could do meanwhile. A second run recorded the valve itself: shut 9 s before the surge, and at 2,300 a second on one of two gateways when that began.

`SurgeSharesTest` models it: a slow second, and 3 s later a surge that fits.

| option | the surge: refused; worst wait | posts' worst wait in a surge that does not fit |
|---|---|---|
| As it was | 88,726; 4.0 s | 0.9 to 1.4 s |
| Double every 0.5 s, unless it is shut again while it holds writes back | 0; 1.9 s | 1.3 to **2.6 s** |
| **Learn no rate if only the usual one was passing** | 0; 1.0 s | 0.9 to 1.4 s |

A valve that the surge itself shuts still needs its 3 s for each doubling.

## Long steps starve the rest of a matcher

In a scaled run, matchers were at most 0.6 s behind, yet 700 reads were waiting and results took up to 14 s. A matcher that is behind took up to 32 ticks in a step. A body from the disk needs two turns of the loop, and a link has 32 under way.
So turns of 300 ms allow about 50 a second, and 240 reads a second were offered. Fills are bound in the same way. The copies also seemed to take turns at being ahead, so the gateway moved its watches to and fro.

Engines with spares take one tick at a time anyway, so with a store a long step gains them nothing. It is now cut to about 40 ms. Long steps had also made delivery skip changes, which it now does by the ticks that wait.
This was timed only together with [the two changes to delivery](delivery-late-copies.md):

| scaled, all awake | before | after |
|---|--:|--:|
| Freshness: p99; max, ms | 10,823; 14,500 | 3,324; 5,164 |
| Reads of the unwatched, p99 | 4,658 | 1,787 |
| Freshness, p50 | 609 | 2,017 |
| The door, p99 | 303 | 9,455 |
| Refusals | 179 reads | 125 writes |

**That is no clean gain.** The four cores were full both times. Fills now got their share, so the matchers had less, fell further behind and shut the door. The wait moved from the watchers to the newcomers.
One full run with these changes was worse than the one without: 31 s at the door against 23. But it had a wall-clock profiler, which filled the machine, and was 4.6 s late before the surge.

## A crowd's fills

With unwatched results asleep, a full run was 41 ms behind before the surge, and took 28,000 subscribes in its first second. Matchers stayed within 200 ms. But 5,400 results then waited for fills, the valve shut, and the door's p99 was 10.9 s.
The store answered at most 4,900 questions a second, at about 700 µs each, and 9,000 newcomers a second want existing posts. A newcomer is filled once it is watched, and watches come a few at a time, so a round seldom has a crowd to survey.

[Standing surveys](standing-surveys.md) are for just that. Reading them again showed two faults:

- A question for the newest posts was counted as if it could bring 512, so eight of them filled a round, and a round served about five newcomers. That may be why the first trial made the door worse. It now asks for 32.
- A post that is reworded after an upgrade gets a new position but counts as old, so that question would miss it. No survey stands until the rewording is over.

Scaled, the store's cores in the surge fell from 1.3 to 0.5, and 3 fills shared a question, against 1.1. There was no refusal, and freshness had a p99 of 1.9 s. That run also had sleeping and the store's new index.

## Overload that outlasts its cause

After 30 s at 1.8 times its capacity, a cluster needed 28 s more. By arithmetic that is the client's own queue: 24 s of work were left over, and the steady load took a fifth of the cluster. The bench's 256 connections each waited just under the 4 s
that bring a refusal, so the gateways never saw the rest. Only refusing sooner under a standing queue would shorten it. That was not built or measured.
