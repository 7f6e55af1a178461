# A poll of over 200 partitions stopped the sink

**Found by** a tester of [the sink's fence](kafka-fencing.md). With 256 partitions and one task, none of 480 listings went live, and the task stayed `RUNNING`.

**Cause.** A task claims 200 partitions a poll, and has the poll repeated for the rest. But every repeat dropped the claims of the poll's partitions.

**Fix.** Claims are dropped only if a write under them has failed.

**Test.** `NearwatchSinkTaskTest.aPollOfMorePartitionsThanAreClaimedAtOnceIsSentAtItsSecondTry`.

**Cost.** None.
