# Delivery: when every copy is late, and the bodies after a removal

Both changes [gained nothing at full rates](speed-first-trials.md) at first, and were taken out. They came back with [brief steps](surge-door.md#long-steps-starve-the-rest-of-a-matcher).

In the surge of `market` with a store, gateways changed copies 100 times a second, and a third of steady results waited for a matcher's disk. Both changes here were measured
only in the delivery tests' simulated world. Neither has been timed alone on real processes.

## Leaving a late copy

A busy matcher takes the feed in long steps. Just after one it seems far ahead of its twin, so the rule "leave for a copy that is less than half as late" fired at nearly every step.
Each switch asks for all the group's watches again, which makes the next step longer.

Now the other copy is judged by its worst lag in the last ten reviews, which is a second (`Lateness`). For a copy whose lag is steady, that is the same figure as before.

| option | verdict |
|---|---|
| Never leave a copy for being late | In a smaller `market` the worst wait fell from about 18 s to 4.9 and 9.5 s. But a copy whose router has frozen still speaks, and would never be left |
| A least time between switches | Not built. It delays leaving a copy that has really stopped, and the switches that remain still gain nothing |
| Judge the other by its worst recent lag (chosen) | Below |

`LateCopiesTest` has 8 groups on 4 matchers for 30 s. A step takes from half to one and a half times the mean. In the lower rows each switch adds 40 ms to every matcher's next step,
which is an assumed cost. The wait is for `progress` on all streams. Ranges are over seeds 11 to 15. The rule was written with seeds 1 to 3, and not tuned.

| mean step, ms | cost of a switch, ms | switches before | after | worst wait before, ms | after |
|--:|--:|--:|--:|--:|--:|
| 200 | 0 | 428–446 | 42–60 | 290–301 | 298–371 |
| 500 | 0 | 392–424 | 30–48 | 690–741 | 696–749 |
| 1,000 | 0 | 254–294 | 62–84 | 1,160–1,501 | 1,419–1,490 |
| 200 | 40 | 400–502 | 36–57 | 743–978 | 380–530 |
| 500 | 40 | 264–312 | 24–50 | 1,015–1,266 | 740–870 |
| 1,000 | 40 | 212–268 | 54–90 | 1,507–1,805 | 1,336–1,810 |

The simulation shows the switches, but not the collapse to 18 s: its matchers have no queue of requests and no disk. Where a switch is free, the old rule's worst wait is as good or a little better,
since it rides whichever copy stepped last.

Two rules still switch. A group returns to its preferred copy every 5 to 8 s, and a silent copy is always left, since a frozen matcher looks the same.
The price is in a double fault: a copy that stops but still speaks is left up to a second later if its twin has only just caught up.

## Bodies after a removal

The first guess was that the gateway already had these bodies. It does not: for deltas and the compact form it keeps only orders, and
[keeping bodies](delivery-when-posts-leave.md) would serve some 13,000 results. It is the reader that has them, but the compact form promises every match again from the rank of the removal.

The matcher sent all of them, and the gateway dropped those before that rank. Now the matcher keeps the last order that it sent for a compact watch, at 8 bytes a match, and sends only what the gateway passes on.
The messages are the same, and the gateway's code for results did not change. A watch's first result from a copy still has every body after a removal.

Bodies read from disk for a result with `k` = 5, all of it cold (`RemovalsTest`):

| rank removed | no spare: before | after | a spare moves up: before | after |
|--:|--:|--:|--:|--:|
| 0 | 4 | 4 | 5 | 5 |
| 2 | 4 | 2 | 5 | 3 |
| 4 | 4 | 0 | 5 | 1 |

So about half the reads go, but most such results still wait for one. A form that names the ranks that left would need none of the old bodies. It is a new option for the API and both clients, and is not built.
Even then a spare that moves up is news, and its body may be on disk. Reading on the loop would avoid the wait, but only while the page cache has the body.
