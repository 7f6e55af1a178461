# After `--without`, a lost split or merge ended all of a group's old subscriptions

**Found by** the model that wrote [the first rescue](bug-give-up-ends-too-much.md), and left as an expected failure.

**How it showed.** Four matchers, a trimmed feed, and two groups that the planner split into 11 while the surviving log node was down. After `--without` and `give-up`, 590 of 590 subscriptions
read 410, though no post was lost. With the fix all 590 are exact.

**Cause.** The checkpoints were of groups that the plan never had. Nothing said whose subscriptions they held, and the plan gave their ids out again, at which a matcher deleted them.

**Fix.** The argument for a remnant never needed the group: a result that names no lost post is what it was before the gap. So such a *stray* is kept under a number that is no group's, by the rule
that already kept a checkpoint with an unreadable head. The matcher reads it once, and reports it for each group that it has subscriptions of. A rescue names several remnants, and each holder fetches those that it lacks.
That replaces the step that made the remnant's matcher a holder, and the copy that held a remnant under the new group's id.

| option that lost | why not |
|---|---|
| Take the remnants of one matcher only | The planner splits in order to move. In the first real run a child had left within 25 s |
| Let group ids leap like positions | It would not help a leap that has been made, and two lost histories could still share ids |
| Keep a stray until the log has trimmed past its gap | A quiet cluster would hold a second set of checkpoints and bodies for months |
| Name every stray in every rescue | Each holder would fetch them all |

**Traps found by reading.** A start kept one checkpoint to an id, and so deleted a stray once its id had been used again; it now keeps one for each history. A copy that stood in the gap counted as safe
until it had been loaded. A group that was born after the gap takes nothing from a stray, or an id that had been called lost could come back.

**Found on real processes.** In 3 of 4 runs a matcher ended with one checkpoint too many, and it was empty. A read had opened a file that had just been deleted, which makes it anew. I first suspected a stray that was never let go.
A failed read of a deleted checkpoint now deletes it again (`StorageTest.readingACheckpointThatHasBeenDeletedLeavesNoFile`).

**A rescued group was named lost again** if its rebuild took over 4 s to begin, as when a fetch, a slow read or a full heap came first. A second `give-up` could then end what the first had kept. It now counts as
lost only if a remnant, or the feed for it, is gone.

**Test.** `LeapTest.subscriptionsOutliveALostMoveAndSplitWhereverTheyWereTaken` and `subscriptionsOutliveALostMerge`; three in `BadHoldersTest`.

**Cost.** A stray and its bodies stay until every group has been whole once. Both holders may rebuild, where one used to fetch from the other. The links `plan` 6 and `nearwatch-copies` 4. A stored rescue keeps its bytes, since its flag is now a count.
