# A repeated match came as `moved_up`

**Found by** the tester who recorded clients under faults, and traced by another. The checker flagged one case, and a mended
checker 1,416 in the same three runs. No alert was lost.

**Cause.** A match goes out as `new` while its result waits for the store. The fill dates it anew. If the store cannot be
asked about the past again, it is sent again, and `ChangedResult` takes any such match that is older than the reader's
position to have moved up. The manual says that a hidden entry counts as `new` or `edited`.

**Option that lost.** Going by the subscribe's position alone keeps that promise, but every true move up that comes by a fill
would then be `new`, and alert.

**Fix.** Such a match has moved up only if somebody knows that the result lacked it: the copy, if its history shows a whole result at
the reader's position, or the store, if it remembers all nearer posts since. Otherwise it is `new` or `edited`.

**Tests.** `ChangedResultTest`, which was a known bug, and `RemovalsTest.aMatchThatWasNewInAWaitIsNotRepeatedAsOneThatMovedUp`.

**Cost.** A reader that resumes from before a copy's history, or over a rebuild, gets true moves by fills as `new`. They were `moved_up`, by a guess.
