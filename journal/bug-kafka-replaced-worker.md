# A replaced Connect worker wrote over its successor

**Found by** a tester of the sink. The manual admitted the first case.

**How it showed.** A worker was frozen in a poll, and thawed after another had gone on: 2,732 withdrawn listings were live again. And with no freeze, a try that a proxy held across a rebalance brought one back, since the repeat had new keys.

**Cause.** The log could not tell that the writer had been replaced.

**Fix.** [A claim for each partition, proved by a commit](kafka-fencing.md).

**Found on the way**, by reading `WorkerSinkTask` of 3.6.0 and 4.4.0. If a partition is revoked while a poll waits to be repeated, Connect keeps that poll's end offsets, and commits them after the next `put` that returns, even an empty one. A crash then skips the records. It also keeps the records themselves if a transformation has renamed their topic. `FailedPoll` withholds both. Neither was reproduced on a real worker. And Connect waited up to a commit interval, a minute by default, before it repeated a poll; the task now asks for 2 s at most.

**Tests.** `LateWritersIT` freezes a real worker while it writes and while it claims. `NearwatchSinkTaskTest` has each step.
