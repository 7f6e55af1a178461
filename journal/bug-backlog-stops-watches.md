# Other users' late fills stop a watch's `progress` (open)

The fix below was built, and then [taken back](#why-it-was-taken-back), with its new tests.

**Found by** the model that made [recalls](a-store-with-a-past.md) give way to late fills. It left `OverlappingWaitsTest.onAWatchBehindABacklogOfFills` as a known bug.

**How it showed.** On real processes, 60,000 subscribes with `existing` waited for store nodes that ran a fifth of the time. The posts of 100 watched results kept expiring for 15 s.
Their results came, but their `progress` was 12.6 s late.

**Cause.** One result that had waited for 1 s stopped all of its matcher's recalls. It did not matter that nobody watched that result, or that it waited for the log and not for the store.

**Fix.** The recalls that a watch's `progress` needs give way only while fills are late and watched results queue, which is when more are due than one call takes.
Those recalls are as few as the watched waits, and the fills of those already go ahead of the backlog. So a longer backlog does not bring more recalls. The same run was then 1.7 s late. Each ran once.

**Tests,** which failed with the old rule: that one (8.0 s of simulated lag) and `onAWatchWhoseFillsAreLateForTheLog` (7.1 s). `StorePastTest.aPressingRecallGivesWayOnlyToFillsOfWatchedResults` pins the limit.

**Cost.** A backlog shares the store with up to four more calls from each matcher, and a watched result may wait 1.3 s for its recall. A watch and a page of changes no longer share an equal question. Not timed.

## Left

`/v1/changes` still gets no `progress` while fills are late and waits overlap (`onTheChangesWhoseFillsAreLateForTheLog`). Nor does a watch, if the store is behind even with watched results. These were weighed, and not built.

| option | why not |
|---|---|
| Let pages recall too | A round asks twice about every short result, ahead of the fills. That lengthens the backlog, and so the next round |
| Give pages a small share of the store | A `progress` needs all of a round's recalls. A part of them delays the other changes, and gains nothing |
| Let them recall if only the log is late | It would mend that test. But the log is late on crowded machines, where the store has nothing to spare either |

## Why it was taken back

A whole run of the tests then failed `TwoMachinesIT` and `StoreFaultsIT`: resumes repeated unchanged results, 6 of 1,550 and 2 of 7,763. Three more runs of the first, which printed each repeat, failed once. There, the results had been rebuilt about 3,400 positions before the `progress` that their reader resumed from, so they had evidently still waited at it.

The fix let `progress` pass results that wait while fills are late. A resume from there needs the store's past to tell that nothing has changed, and that recall still gave way to late fills. So a [rare wrong signal](bug-first-delta-after-rebuild.md) became a common one, in exchange for a delay. Without the fix, nine runs of the first passed, and three of the second.

Making that recall pressing too would mend most cases, but not a store that goes down in between. It was not tried. The checker was left as it is.
