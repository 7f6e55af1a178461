# The log trimmed what a lost group's disk needed, and kept what a dead matcher did not

**Found by** a model reading the repository's own records.

**How it showed.** A minute after all matchers were up, the log trimmed past a lost group, so a disk that turned up later could not catch up. The opposite also held: a dead matcher that no
planner could replace held the feed until the log refused writes, though every group had a sound copy.

**Cause.** Trimming went by a timer in the first case, and never gave way in the second. Neither asked whether the state at stake was the last of its kind.

**Fix.** A group with no live copy holds the feed until it is back or an operator gives it up. A log node with less than twice its reserve free keeps only what each group's best live copy needs. The minute, and
its rounds of reports, are gone. So is the further minute that placing a lost group could add.

| option that lost | why not |
|---|---|
| Trim past a lost group when the disk is short | It turns an outage into a loss that no operator chose. The feed is also the only place that has the group's recent subscriptions |
| Never wait for a dead holder | Its disk is a second copy for as long as the feed reaches it, and room that nobody needs costs nothing |

**Test.** `SalvageTest.aDiskThatTurnsUpLateBringsItsGroupBack`, `aDeadMatcherBesideASoundOneHoldsTheFeedOnlyWhileThereIsRoom` and `theLastHolderToDieHoldsTheFeedHoweverTightTheDisks`, and
`KeepingTest.aLostGroupHoldsTheFeedUntilItIsGivenUpHoweverTightTheDisk`. The tests that asked for the trimming after a minute asked for the bug, and now ask for it after the give-up.

**Cost.** A lost group that nobody attends to fills the log's disks, and all writes are then refused. That was already so while its holders were down. `problems` says so from the start, and a give-up or a returning disk still
frees the log (`MissingHoldersTest.logDisksThatALostGroupHasFilledAreFreedOnceItIsBackOrGivenUp`).

**Keeping only that group's feed** was proposed later, and cannot bound the disk. Its subscriptions and its summary are lost with it, so any post may be the nearest for one of them. Posts are nearly all of the feed.
Thinning them to the first 20 for each word and place would be exact, but places seldom repeat. So a log with a finite disk must refuse posts, or break its promise to a disk that turns up.
`MissingHoldersTest.aLostGroupThatNobodyAttendsToStopsNoPosts` is expected to fail, and the test above asserts the opposite of the same state. A cluster with a store does not have the problem.
