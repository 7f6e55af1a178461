# A survivor whose feed was ahead of its Raft log counted for less than it had

A lead from a model reading the log, then shown on Ratis.

**How it showed.** `--without` went on from the other survivor, whose Raft log was longer and whose feed was shorter. 100 acknowledged writes were lost, though a disk had them.

**Cause.** The gate compared Raft logs only. A feed is ahead after damage to the Raft log, or a crash just after a fetch. [An earlier fix](bug-without-skips-leap.md) covered only the node that goes on.

**Fix.** A node whose checkpoint is past its Raft log begins the log there before it answers anyone, as it does after a fetch.

**Test.** `SurvivorsTest.aSurvivorWhoseFeedIsAheadOfItsRaftLogCountsForItsFeed`.

**Cost.** A start reads the checkpoint once more.
