# A `progress` of the changes passed the first matches of newcomers

**Found by** a review of the manual, which had been weakened to allow it.

**How it showed.** In a steady flow of subscribes with `existing`, a reader got a `progress`, and only later the matches that the newest subscriptions had as of it.

**Cause.** Some newcomer was short at every round's position. Waiting for all would have meant no `progress`, so rounds passed over the newest.

**Fix.** A page [asks the store](a-store-with-a-past.md) for the results that were short at its position, and the exception is deleted. The fill then dates those matches after that position, so the next round would send
them all again. It therefore asks once more, which of them have been there all along. It does so only for a position past the finalizing of an upgrade: an earlier one may be a `progress` of 0.4.0, which did pass over them.
At first I went by the level at the time of asking, and a tester of upgrades lost 7 of 12 matches by resuming just after the finalizing (`aProgressOfTheLastReleaseThatPassedANewcomerLosesNothingAfterTheUpgrade`).

**Tests.** `progressPassesNoNewcomerHoweverManyCome` in the changes' `RemovalsTest`, which was a known bug, and `OverlappingWaitsTest`. The checkers of the simulation and of the fault tests no longer excuse newcomers.

**Cost.** While the store is down or far behind, or any shard is answered by a node of 0.4.0, a flow of newcomers now stops `progress`, where it used to pass them.
