# A store with a past

**The problem.** Three bugs had one cause: [`progress` stopped while waits for fills overlapped](bug-waits-for-fills-stop-progress.md), [it passed over newcomers](bug-progress-passes-newcomers.md), and
[a first delta repeated matches after a rebuild](bug-first-delta-after-rebuild.md). A copy knows a result before a wait and after it, and nobody knew it in between.

| option | verdict |
|---|---|
| Date a fill back, if the store saw no nearer post come or go during the wait | It changes the fill's format, the log's striking and the engine's dates, and works only after `finalize`. And it fails just where it is needed: in a mass expiry results do change while they wait. By a rough sum, a third of all rounds would still meet one at the customer's rates |
| Put the whole history of the wait into the fill | Exact, but every fill pays, watched or not, and copies must keep versions that they never held |
| Admit subscribes with `existing` in bursts, so that gaps remain | It needs all gateways in step, and does nothing for removals |
| A weaker event | It brings no `progress` |
| **Ask the store as of the position that a reader needs** | Exact whatever happens during the wait. No record, file or engine state changes, so it needs no format level. Only readers pay |

Only the last was built.

**In the store.** Removed posts already stayed for a minute, for their bodies. What was missing was the position of each remove, which is now in a bounded table on the heap. I had assumed that removed posts also stayed in the index.
They did not: a rewrite dropped their postings, boxes and columns, which would have given wrong answers after each checkpoint. They now stay until the post is gone. The layout is the same, and 0.4.0 passes over them as over any removed post.
A search runs on another thread, so a remove is dated before it shows, and the search asks how far back the table reaches only when it has ended.

**In delivery.** The matcher recalls at every 16th tick, unasked, and sends a result and a HOLD in one frame. A gateway of 0.4.0 understands that, and an overdue stream already came to stand at those ticks.
Letting the gateway ask would spare some questions, but costs a new message, and a round trip for which the whole stream stands still.

The first version recalled only short results, and `progress` was still 3.5 to 4.0 s late in `OverlappingWaitsTest`. A result that had just been filled was waiting for its body when the tick passed, and so came from beyond the cut.
Those are now noted at the tick too, from the engine. The lag is then 0.7 to 1.0 s, in simulated time, with the store 100 or 200 ms away.

It also left out costly questions, as a batch of fills does. A flow of newcomers with such questions then stopped the `progress` of the changes, which had passed over them before.
They are now asked again alone, and awaited for a second (`soItDoesIfTheirQuestionsAreCostly`).

**What it costs.** One more question to every shard for each 16 ticks that a watched result waits, and two for each result that is short at a round of changes. A matcher has at most four calls of 32 open, and four of one.
A result that is whole again waits for its open recall, for at most 1.3 s. Store nodes take up to a fifteenth more of their heap, and segments keep the postings of the last two minutes' removed posts. None of that was timed.

**What testers found.** The first version refused an answer only while its overdue post was unswept. Asked again after the sweep, it named that post, and a notifier alerted. Such a past is now never told.
The probe of a store that was down named no position, so one that was only behind passed it, and every page waited again. And in the fault tests, store nodes fell far behind, which recalls may have fed.
So a matcher now recalls nothing while its fills are late. `StorePastTest` and `OverlappingWaitsTest.aStoreThatIsCutOffDelaysNoOtherChange` cover these two.

**What is left.** While any of a matcher's results has waited for over 1 s, waits that overlap still stop `progress`, a first delta repeats its matches, and the gateway is not healthy.
Positions never go back, so the only other course would be to hold every other change for as long.
