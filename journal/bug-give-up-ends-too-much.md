# Giving a group up ended subscriptions that could have been kept

**Found by** models reading the repository's own records, and by the simulation (11 seeds in 4,000 for the merge).

**How it showed.** Four ways.

1. `give-up` ended recent subscriptions whose whole lives were in the feed.
2. Among them were those acknowledged in the 3 s after the last copy had died, which were never served.
3. A merged group was lost whole though one parent was on a disk.
4. After `--without`, a group whose checkpoints had all seen one lost write was lost with all its subscriptions.

**Cause.** A group was exact as a whole or of no use. But exactness belongs to each subscription: one needs only its own result at some position, and the feed from there.

**Fix.** `GiveUp` carries a `Rescue`. It names the log's oldest position, after which the new group is rebuilt from the feed, and at most one checkpoint, the remnant, which gives older subscriptions. The log
[keeps its feed](bug-late-disk-is-useless.md) until then. A remnant that has seen lost writes gives the results that name none of them. Those are as they were before the loss, since a lost post can only have been
displaced by a later, and so lost, one.

| option that lost | why not |
|---|---|
| Each holder rescues what it has | Copies would differ, and one would call lost what another serves |
| Rescue with no operator | Some subscriptions end, and a disk that turns up would have kept them |
| Refuse subscribes sooner | No gateway can know of a death at once |
| Keep an older checkpoint until all three log nodes have passed the newer | It would keep the results that took in a lost post too, but only for a survivor that lagged, not one that was rolled back. With a log node down, it can double every matcher's bodies. Not built |

**What cannot be kept.** A result that took in a lost post has dropped one for it. If the feed has been trimmed past that post, no node knows which it was: two histories that differ only in it leave the same disks.

**A checkpoint from an unknown leap** is no remnant. A second forced recovery may start from a disk that is further on in the first history, so that checkpoint could lack posts from before the gap. Each
checkpoint now says which leap its matcher knew of. Those of earlier releases do not, and are not used across a gap. A history that two log disks forgot with no leap, and that `--without` later
leapt over, still cannot be told from a lost tail.

**Later.** A group that the lost history had split or merged [is rescued too](bug-lost-split-ends-all.md).

**Found by reading the first version.** It looked for remnants only on the holders, and a matcher to which a lost move had taken the group deleted its checkpoint. A copy from a lost history could also sit on the new group's id, and
the remnant was then dropped (`LeapTest.subscriptionsOutliveALostMoveAndSplitWhereverTheyWereTaken`).

**Wrong guess.** I had the plan reject a rescue that begins after the change. Gateways try a change at the plan's own position first, so every give-up was refused.

**Test.** In `MissingHoldersTest`, `givingUpSparesASubscriptionThatIsStillInTheFeed`, `aSubscribeJustAfterItsGroupIsLostIsServedOnceThatIsGivenUp` and `anOldSubscriptionOutlivesAForcedRecoveryUnlessALostPostWasInItsResult`; four in
`SalvageTest`; `LossesTest`. The seeds now check exactly who is spared. The three tests that had asked for service with no operator now give the group up first.

**Cost.** After `give-up`, an area is served only once its holders have read the retained feed, where it used to be at once. The formats `nearwatch-checkpoint`, `plan`, `presence`, `roster` and `names` rise. A subscription that a remnant kept, and that is
then unsubscribed, read as lost until [that was mended](bug-unsubscribed-reads-lost.md).

**The known bug** is `MissingHoldersTest.anOldSubscriptionOutlivesAForcedRecoveryThoughALostPostWasInItsResult`. It asks for the result that cannot be kept, as shown above.
