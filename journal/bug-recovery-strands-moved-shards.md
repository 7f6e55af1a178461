# A shard whose only copy was on a later holder was not served

**Found by** a tester of recoveries, on real processes.

**How it showed.** The recovered plan named only lost holders. Reads got 503, while a node that was up had every shard.

**Cause.** The planner chose that node's spare copy, but adds holders only beside a live holder.

**Fix.** If no holder can keep a shard, a node with a live spare becomes one.

**Test.** `FurthestCopyTest.aNodeThatOnlyTheLostHistoryMadeAHolderServesAlone`.

**Cost, and what is left.** None.
