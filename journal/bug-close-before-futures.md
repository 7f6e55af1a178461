# Java's close returned before the writes' futures were done

**Found by** a model testing the known bugs. Up to 1,959 of 2,000 futures were open after the block, so a program that ended there never heard their receipts.

**Cause.** Futures are completed on a pool, and `close` joined only the sender.

**Fix.** `close` waits for each future and for what was chained to it. Called from such a continuation, it waits only for the futures.

**Test.** `WritesTest.closeWaitsForEveryFutureAndItsContinuation`; `aContinuationMayClose` guards against the deadlock.

**Cost.** A continuation that never returns now blocks `close`.
