# Taking a recovery back lost writes from before it

**Found by** a tester of recoveries, on real processes.

**How it showed.** A recovery came before the store's next checkpoint, and was taken back for a log that had more, though not all. Writes that the store had served in between were gone.

**Cause.** The kept files were the last checkpoint, up to 90 s old. What was on the heap was saved only in the new history.

**Fix.** A copy in a gap saves a checkpoint where it stands, links that among the kept files, and only then crosses.

**Test.** `FurthestCopyTest.takingARecoveryBackKeepsWhatHadNotBeenSavedBeforeIt`.

**Cost, and what is left.** One more checkpoint for each shard at a leap. My first try hung, since a copy whose reader had been leapt over ran no upkeep.
