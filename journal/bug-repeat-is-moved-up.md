# A repeated match comes as `moved_up` (open)

**Found by** the tester who recorded clients under faults, and traced by another. The checker flagged one case, and a mended
checker 1,416 in the same three runs. No alert was lost.

**Cause.** A match goes out as `new` while its result waits for the store. The fill dates it anew. If the store cannot be
asked about the past again, it is sent again, and `ChangedResult` takes any such match that is older than the reader's
position to have moved up. The manual says that a hidden entry counts as `new` or `edited`.

**Not tried.** Going by the subscribe's position alone would keep that promise. But every true move up that comes by a fill
would then be `new`, and alert. A sound fix has to keep, through a wait, when each match entered.

**Test.** `ChangedResultTest` is expected to fail.
