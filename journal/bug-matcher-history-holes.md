# A matcher could load a checkpoint from a history that the log had forgotten

**Found by** a model reading the code.

**How it showed.** In a simulation: the log forgot writes, used their positions again and was then forced on. A matcher served an older checkpoint of
the forgotten history.

**Cause.** The folder had one mark, for its newest position, and a leap over that counted as a pass for every checkpoint. The mark was also written
beside its checkpoint, and not before it.

**Fix.** The file keeps a point for each checkpoint on the disk, and the check goes back to the newest one that the log can judge. A checkpoint waits
for its point. A matcher that waits for the check reports its position, so that [a shorter log takes no writes](bug-two-old-logs.md).

**Test.** `ForgottenWritesTest.aLeapOverItsNewestCheckpointDoesNotVouchForAnOlderOne` and `StorageTest.noCheckpointReachesTheDiskBeforeItsMark`.

**Cost.** `nearwatch-feed-mark` 2; version 1 is read. A checkpoint waits for one more sync, which was not measured. A folder from a clone that is
ahead stops the cluster's writes until its matcher is stopped; `problems` names it.

## The holes that this left

**How they showed.** In simulations, after the log had used positions again: a matcher served the forgotten history if its mark was missing, or if it had fetched its
checkpoint while the feed rested. A matcher that had been paused meanwhile gave such a snapshot to another. It also kept its own bodies, which a replay does not store again.

**Cause.** A checkpoint did not say which history it was of, and a route took the checksum of its first position from the router.

**Fix.** A checkpoint and a snapshot carry the feed's checksum. The start checks those with the mark's, a fetch asks the log before it stores anything, and a route compares it.
A matcher that is refused asks the log, and stops if the feed differs, since only a start distrusts bodies. Checking a fetch by its route alone was the first idea, but the
wrong bodies are in the store by then.

**Test.** Four in `ForgottenWritesTest`, from `aFolderWithNoMark…` to `aMatcherThatSleptThroughIt…`.

**What is left.** A checkpoint of an earlier release, with no mark beside it, holds nothing to compare, until it is replaced. Nor does a position that the log has trimmed or leapt over.
So if a log uses positions again and then leaps from before a matcher's newest checkpoint, the bodies that this names in between are not checked.

**Cost.** `nearwatch-checkpoint` 3, with 1 and 2 read, and `nearwatch-copies` 3. A fetch needs a log node, whose answer comes while the snapshot does.

**Thought through again, and not built.** Both are expected failures: `ForgottenWritesTest.aFolderOfAnEarlierRelease…` and `LeapTest.aRescueIsExactThoughTheLogUsedPositionsAgainBeforeItsLeap`. Each needs a log that has already used positions twice.

| idea | why not |
|---|---|
| Compare the bodies that a checkpoint names with the feed | It finds a kept post, but not one that is lacking, nor a lost unsubscribe. A false alarm would stop an ordinary upgrade |
| Keep old points in the mark, thinned out | It finds a long reuse and misses a short one, which is the likely kind |
| Trust a remnant only up to a point that the log confirms | Sound, but every ordinary rescue would end the results that changed between that point and the gap |
| Strip a remnant of its posts in the feed, and replay those | It mends a lacking post, but not one that a false post had pushed out |
| Let the log put a random name into the plan at each start of all its nodes, and each checkpoint note the last | This would settle the remnant, since reuse takes such a start. It changes what the log stores, and does nothing for old checkpoints |

## Built at last: compare the bodies, and replay from the last one

The first and the fourth idea each failed alone, and work together. Histories that have parted do not meet again, so if any stored body is forgotten, the last one is. And a state that names nothing after
its last body is, but for unsubscribes, the state as of that body.

- `BodyCheck` compares the last 64 stored bodies that no checksum covers with the log's records: at a start, and in a running matcher when positions leap. A folder that differs serves nothing, as with a wrong checksum.
  It takes stored bodies and not named ones, since a replay trusts any body before the mark.
- A remnant from a gap is replayed from its last body, and not from the gap. That gives it the posts that it lacked.
- A folder of 0.1.0 now waits for the log to reach its newest checkpoint, and reports that position. Before, even a running matcher did not keep a shorter log from taking writes.

**Tests.** In `ForgottenWritesTest`, the three passing `aFolderOfAnEarlierRelease…`. In `LeapTest`, `aFolderThatKeptAForgottenPost…`, `aRescueIsExactThough…` and `aMatcherThatSleptThrough…`. The old known bug of the rescue
became the first two: its folders hold forgotten posts, so they are now refused and give no remnant. On real processes, a folder of 0.1.0 was refused after the log had used its positions again.

**The fix's own bug: a false alarm.** A model testing the change found that a plain `--without` stopped every matcher. I had compared bytes, having checked only that a matcher stores what it is given. But a router
leaves out the words that a post's body does not use. Every test post had one word, or was kept whole for its text, so neither the seeds nor the stored clusters showed it. Now only what a user is shown is compared
(`LeapTest.aLeapStopsNoMatcherThatHasStoredPostsWithoutTheirOtherWords`).

**What is left.**

| case | why |
|---|---|
| A checkpoint of 0.1.0 that kept no forgotten write lacks the posts that took their positions (`aFolderOfAnEarlierReleaseLacksNoPost…`, a known bug) | It would have to be replayed from its last body too. That may be before its group's birth, inside a tick, or trimmed a moment later, and the feed there may have retired the group. Every ordinary upgrade would take that path, so it was not built |
| A matcher of 0.1.0 ran on past the reuse, and has stored 64 true bodies since | Only a comparison of all bodies with all the retained feed would show it |
| The last 64 bodies were written again at just their old positions, and an earlier one was not | The same |

**Cost.** Up to 64 reads of the disk and of the log, at a leap and at the first start after an upgrade from 0.1.0. A folder that is refused gives no remnant, so its old subscriptions end at a give-up, where some were wrong before.
