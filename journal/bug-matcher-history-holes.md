# A matcher could load a checkpoint from a history that the log had forgotten

**Found by** a model reading the code.

**How it showed.** In a simulation: the log forgot writes, used their positions again and was then forced on. A matcher served an older checkpoint of
the forgotten history.

**Cause.** The folder had one mark, for its newest position, and a leap over that counted as a pass for every checkpoint. The mark was also written
beside its checkpoint, and not before it.

**Fix.** The file keeps a point for each checkpoint on the disk, and the check goes back to the newest one that the log can judge. A checkpoint waits
for its point. A matcher that waits for the check reports its position, so that [a shorter log takes no writes](bug-two-old-logs.md).

**Test.** `ForgottenWritesTest.aLeapOverItsNewestCheckpointDoesNotVouchForAnOlderOne` and `StorageTest.noCheckpointReachesTheDiskBeforeItsMark`.

**What is left.** A folder whose mark is missing or damaged is not checked, nor is a fetched checkpoint before its copy has moved.

**Cost.** `nearwatch-feed-mark` 2; version 1 is read. A checkpoint waits for one more sync, which was not measured. A folder from a clone that is
ahead stops the cluster's writes until its matcher is stopped; `problems` names it.
