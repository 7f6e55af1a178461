# A restore lost what an earlier recovery had kept

**Found by** a tester of recoveries, on real processes.

**How it showed.** A store node that was left out of a restore started 30 s before the others, and made the shards from the backup's whole feed. They were settled, without the writes that only the store had.

**Cause.** While a shard is unsettled, the feed may make a candidate, so that a second forced recovery can go on when all chosen copies are lost. A restore's leap opened the same door.

**Fix.** After a restore, the feed makes no shard whose chosen copy has lost writes. I first had the planner wait for members that have no address yet, but a node that reports once and dies has one.

**Test.** `FurthestCopyTest.aRestoreWaitsForTheCopiesThatHaveWhatAnEarlierRecoveryKept`.

**Cost, and what is left.** Such a node waits for a restored one.
