# A writer took a position that it had just refused, once it came back as a duplicate

A lead from a model reading the writer, then shown in simulation.

**How it showed.** After all log disks had lost writes, a batch was stored at positions that the writer had seen before, and was rightly given no answer. Its retry was a duplicate at those positions, and was acknowledged.

**Cause.** Only newly stored writes were compared with what had been seen, since a duplicate may be of any age.

**Fix.** `Doubts` remembers the positions that were given out again, and takes no duplicate among them.

**Test.** `SharedDamageTest.aRetryIsNoDuplicateAtAPositionThatWasGivenOutTwice`.

**Cost.** If the right disks are then put back, that gateway cannot confirm retries of those few positions until it restarts. Another gateway, which saw nothing, cannot tell such a duplicate from a true one.
