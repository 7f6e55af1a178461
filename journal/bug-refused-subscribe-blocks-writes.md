# One refused subscribe held up all of a client's writes

**Found by** a model testing the clients. In a full cluster, a post and an unsubscribe took 60 s after one subscribe.

**Cause.** The batcher retried the refused lines alone, and took nothing new until their patience was over.

**Fix.** Refused lines move to a second queue, with its own sender and choice of gateway; see [refused-writes-aside](refused-writes-aside.md). At first a
whole batch of lines that all got 503 still looked like an outage. The gateway now marks them, which `WritesTest.aFullBatchThatIsRefusedSinglyHoldsUpNoOther` and its twin show. The
scripted gateway of that twin had to give the mark too, since without it the answer is that of an outage.

**Test.** `WritesTest.refusedWritesHoldUpNoOther` and `aWriteInDoubtIsNotOvertaken`, and their twins in `writes.test.js`.

**Cost.** One more thread for each Java client, and at worst twice the queued writes in memory. Speed was not measured.
