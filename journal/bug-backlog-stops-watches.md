# Other users' late fills stopped a watch's `progress`

The first fix below was [taken back](#why-it-was-taken-back). [The second](#the-second-fix) is in the product.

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

## The second fix

The first fix added a rule to a rule. This one deletes the rule: **recalls no longer look at how late fills are.** Their four calls were a bounded share of the store all along, and a queue that stands for 500 ms already stops new ones.

| Change | Why |
|---|---|
| A resume's recall never gives way | Its giving way is what made resumes repeat |
| A watch's first wait on a copy is not recalled | Such waits end by themselves, and a recall costs the store what the fill does. So no `progress` passes the wait after a rebuild, where the repeats were seen, and a surge's newcomers bring no recalls |
| Pages of changes give way only to over 4,096 waiting results | A round needs two recalls for each, and one fill ends the wait |
| Streams give way only while watched results themselves queue for a call | The same sum. Such recalls would take two fifths of the store from the watched fills, and come too late |

A resume from inside a wait still repeats a result if the store is down at that moment, which is a known issue.

## Why `progress` stopped before any fill was late

In the run that showed this, 128 of 154 streams had no `progress` while fills were still on time, and results came 0.3 s late. The suspects were the probe of a store that is down, and a returning store node's short memory.
A second cause needs no store at all. A result that waits for a body is noted at every 16th tick, so that its stream can stand there. But it was noted only **once its fetch had begun**, and a link has 32 fetches.
One that was still queueing at that tick came from beyond the cut. So a queue for the disk that never quite emptied stopped every wide stream that also had a busy result, however short the queue was.

`RemovalsTest.aQueueForTheDiskThatNeverEmptiesDoesNotPutProgressOffForEver` has 16 results in that queue. Before the fix it got no `progress` in 5 s. My first version of it passed, since it had no busy result, and so nothing ran ahead.
Results are now noted from the moment they are held. That run's queues were not recorded, so this is the same symptom under the same conditions, and no proof.
