# Ids of a lost lane got 503, and stalled their stream

**Found by** a model testing the operator's tools.

**How it showed.** After a restore, a fifth of a later crowd's ids never read 410, their stream had no `progress`, and a DELETE got 503.

**Cause.** Their lane was not in the restored plan, so they waited for a newer one, though the plan knew that they were lost.

**Fix.** `Plan.answerer` gives such an id to the first group, which has no such subscription. Gateways and the log both go by it.

**Test.** `ForcedLogTest.anIdOfALostLaneReadsAsLostAndCanBeUnsubscribed`.

**Cost.** Version 6 of the feed's rules.
