# One refused subscribe held up all of a client's writes

**Found by** a model testing the clients. In a full cluster, a post and an unsubscribe took 60 s after one subscribe.

**Cause.** The batcher retried the refused lines alone, and took nothing new until their patience was over.

**Fix.** Refused lines move to a second queue, with its own sender and choice of gateway; see [refused-writes-aside](refused-writes-aside.md). One case is
left: a whole batch of lines that all get 503 looks like an outage, and still holds up what follows. It has a todo test.

**Test.** `WritesTest.refusedWritesHoldUpNoOther` and `aWriteInDoubtIsNotOvertaken`, and their twins in `writes.test.js`.

**Cost.** One more thread for each Java client, and at worst twice the queued writes in memory. Speed was not measured.
