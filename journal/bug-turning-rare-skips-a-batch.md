# A subscription missed a whole batch of posts

**Found by** a check of clients' records, with filters and no store. It needs no fault. No release has the bug.

**Cause.** A batch goes through two indexes, the rare filters' first. That one also holds everybody's words of `none` and `all`, so it can meet a subscription that is not rare yet. If that refused enough posts there, it turned rare
and left the main index before the batch had been through it. The order had been chosen so that nobody met a batch twice, and nobody asked whether one could meet it never.

**Fix.** Subscriptions change index only once the batch has been through both.

**Why the tests missed it.** This is the [second](bug-sieve-misses-a-remove.md) wrong answer from that shared index, and the first fix added a test of its own case alone. It takes a thousand posts to make a value rare and dozens of refusals in one batch,
which the simulation's small ticks never reach. A fuzzer that draws every size from its seed gave wrong results in 9 of 72 seeds, and in none of 113 after the fix.

**Test.** `SieveTest.oneThatTurnsRareInABatchGetsThatBatchsPosts`, which failed before the fix.
