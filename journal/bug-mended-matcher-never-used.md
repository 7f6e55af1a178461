# A matcher that was drained with a bad disk was never used again

**Found by** a model testing the core.

**How it showed.** After the disk was mended and the matcher undrained, `disk_failing` stayed 1. The planner sent it nothing, not even the copies of a dead matcher.

**Cause.** Only a checkpoint that succeeds ended the state that a refused one began. A matcher with no copies writes none, and the planner gives none to a failing disk.

**Fix.** The state ends when no copy is running. If the disk is still bad, the next fetch shows that, for 10 s.

**Test.** `DamageTest.aMatcherThatWasEmptiedWhileItsDiskFailedDoesNotCountAsFailingForEver`.

**Cost.** The planner may try an empty matcher whose disk is still bad.
