# The log keeps the feed for every copy, and refuses posts when that fills its disks

**Problem.** A log node with under twice its reserve free stopped waiting for a holder whose checkpoints had stood still for 210 s
([the earlier entry](bug-tight-log-leaves-one-copy.md)). That was listed as needing three faults: a tight log, one holder out, and the other's disk lost. It needs two, since
an absent holder stops all trimming, and so makes the log tight by itself. On real processes with two matchers, one was down for 70 s (the rule was scaled to 32 s), the log trimmed some 24,000 positions past its
checkpoints, and the other's disk was then lost. All 9 groups were gone beside a sound disk, and `problems` had never said that the second copy was given up.

**What was wrong with the earlier reasoning.** It weighed "never trim to one copy" against the promise to go on without any one node, and chose the promise. But the
project's first rule is that a fault may get writes refused and may never lose them. Three tries went into *when* to give up a holder, and none asked whether the log should decide that at all.

| option | result |
|---|---|
| A longer wait, or a warning before the trim | The same loss, later. Nobody has agreed to it |
| Trim past a holder once `copies` later checkpoints exist | Right, but the planner already drops a copy at just that point. A second rule in the log would only race with it |
| **Wait for every holder in the plan, and let an operator take one out of it** | Chosen. `Trimming` has no clock and no memory any more |
| A mark "released" on the member, which the log then ignores | A new field in the stored plan, and a question of when to clear it. Dropping the copies needs neither: the planner hands them back when the matcher returns |
| Let `forget` do it | That command is safe today, and scripts run it. Giving up a copy should take its own word |
| Trim only behind a backup, and rebuild a lost group from that | It would also cover the loss of both disks, for some 40 GB and 30 GB an hour at full load. Not built |

**What passes a full log.** Plan records always did, so a spare that joins is given the copies, and the log then trims. Unsubscribes did not, though they are how a full matcher gets room for such copies.
They cannot pass without limit, since a repeated one is stored again, and a disk that is quite full takes no plan record either. So they get half of the reserve.

**Whom the refusal names.** The holder with the oldest need, and only if the feed is longer than its retention; otherwise the disk is simply too small, and a release would give up a copy for nothing.
While that holder is down, `problems` says so from twice the reserve, which is before any refusal.

**Tests.** `SalvageTest.aMatcherThatWasDownBesideATightLog…` at 40 s was the expected failure. `HeldFeedTest` has the refusal, the spare and the release with the real planner.
Three tests in `SalvageTest` asserted that a tight log trims past a dead, cut-off or unwritable holder, and now assert the reverse. The expected failure that writes go on beside a log
with no room is gone, since it asked for this loss.

**Cost.** With no spare matcher, a long outage now stops posts until someone acts. A batch that mixes posts and unsubscribes is refused whole, so its lines say `"full": true`, and the clients then send their unsubscribes ahead as after a 429.
Doing that on every 503 would reorder writes at each election, and a 429 in its place would change a documented status.

## Two leads, tried afterwards

**One stuck copy.** A matcher reports only its oldest checkpoint, so one copy that could not be read made the whole matcher count as standing still. With the old rule that lost the group, though the matcher was up all along:
m1 could neither read nor fetch one group for 40 s beside a tight log, and m2's disk was then lost (`SalvageTest.soDoesOneOfWhichJustOneCopyIsStuck`). Without the rule it holds the feed, and the refusal names the matcher.

**Holes in the feed, with splits.** `HoleTest` now splits the group before the damaged tick, in it, after it, on both sides, or splits before and merges after. For each, the heirs are fetched from a holder that is past the hole, or are given up, or come back
with a sound log disk. All 15 held with no change to the product.
