# Reads that were answered together killed the gateway

**Found by** a model testing the gateway and its streams.

**How it showed.** 1,500 reads of a 300 KB result waited for a leader or a position. When they could be answered, a gateway of 256 MiB ran out of heap.

**Cause.** The budget was looked at when a read arrived, and not when it was answered. A listener also kept each answer's array beside Netty's copy.

**Fix.** A read, or a page of the feed, is judged when its answer is made: over 8 KiB and past the budget, it gets 429. The check at arrival is gone for reads, so small ones go on. Answers to
writes, the operator's figures and pages of changes are not refused, but are cut off past twice the budget unless the socket takes them at once. Pages of changes were not counted at all.

**Test.** `UnreadTest.readsThatWaitedAreRefusedIfTheirAnswersFindNoRoom`. `OutletTest` tries the cut itself, but no test takes the budget to twice its size.

**Cost.** A read that is refused has still cost its matcher an answer. A batch whose answer is cut off is in doubt for its client. Not timed.
