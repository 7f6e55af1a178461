# A short pause during a repair stalled the surviving matchers

**Found by** a model checking a whole cluster's record.

**How it showed.** A source paused for 4 s. Its peer began to rebuild from the start of the feed and fell silent, and then the source did the same.

**Cause.** One time-out counted as "no source", and a rebuild took every waiting tick in one turn of the loop. A plan older than the feed also started rebuilds of groups that had just retired.

**Fix.** A source must fail twice running. A rebuild yields after each tick. Groups that the feed has retired are not lacking.

**Test.** `RebuildTest.aSourceThatPausesBrieflyStartsNoRebuild`. The yielding and the stale plan have no test of their own.

**Cost.** With a dead holder, a rebuild begins 2 to 5 s later.
