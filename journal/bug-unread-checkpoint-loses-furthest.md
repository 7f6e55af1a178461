# What a copy could not tell counted as having seen less

**Found by** a tester of the store's fixes, for the first row below. The others came from asking of every judgement about a copy what it does when it lacks a fact.

**How it showed.** Reads of the furthest copy's checkpoint failed for 30 s during a forced recovery. 100 confirmed posts were gone and 50 withdrawn ones back, while `healthy`.

| What was not known | What was assumed | Now |
|---|---|---|
| An unread checkpoint's position | 0, so it was passed over, replaced, or deleted as a spare | It holds up the choice, and is kept and reported |
| What a node has whose disk hangs | Nothing, after 30 s | The planner waits for every node that is up |
| Whether a copy had met another feed before its restart | It had not, if damage or a trimmed feed kept it from meeting that again | Its checkpoint's runs are compared with the log's |
| In which gap the chosen copy's lost writes lie | The same gap. A spare with 80 writes of the first recovery was deleted for a copy with 400 of the second | It reads the head of a chosen checkpoint first, and compares gap by gap |
| Whether the log still has what a paused copy had not saved, once its feed is trimmed | It has, so the heap was dropped | It is saved first. This was only read: in the test the node hears of the leap first, and so saves anyway |
| What a witness has seen, when a survivor asks | Nothing, so the survivor kept writes that were never committed | The witness stays silent, and the survivor waits and names it |

**When may an unread checkpoint be replaced?** Plain damage must still mend itself, also in a cluster that was once restored.

| option | verdict |
|---|---|
| Never, after any leap | One restore would turn all later damage into work for an operator |
| If the folder's `history-H` is the last leap's | That file is made when the node hears of the leap, whatever its copies have seen |
| If the file is malformed, and not merely unreadable | Its segments still hold the writes, and the loss would be silent |
| Put the position and trail into a file's name at each checkpoint | The most available. But 0.4.0 would leave that name behind, and a stale bound is a wrong one |
| **Name the history in which the copy last served** | Chosen. It changes once for each leap, and a cluster that never leapt has no such file |

`ShardCopy` had five flags, and "unread" was a combination that nobody had named. It now has one `CopyPhase`, and every judgement that can end a copy is in `Custody`.

**Tests.** `FurthestCopyTest.anUnreadCheckpointDoesNotLetAStalerCopyWin`, `UnknownCopyTest`, two cases of `ChoosingTest` and `DeposedLeaderTest`.
`LeapTest.eachShardHasItsOwnFurthestCopy` had come to ruin both frames of a checkpoint, and so demanded this very guess. It has its text of 0.4.0 again.

**Cost.** A checkpoint that is ruined for good between a leap and the choice needs an operator's step.

**Left.** A copy that a rollback has parted from the log, and whose checkpoint is ruined before its node has ever heard that log, is replaced. Nothing tells it from plain damage.
