# With `group.protocol=consumer`, a rebalance failed the sink's tasks

**Found by** the author of [the sink's fence](kafka-fencing.md), on two workers of Connect 4.4.0. Three of four tasks failed, with no frame of the sink in the trace.

**Cause.** It is in Connect. `WorkerSinkTask` keeps the map that `commitAsync` gives its callback, for a metric, and removes revoked partitions from it. The new consumer's map cannot be changed.

**Fix.** The task commits in `preCommit`, and leaves Connect nothing to commit, so Connect never gets that map. The [tenure](bug-kafka-old-connector.md) needs that too.
To refuse the setting would not have done, since a task cannot see the worker's own.

**Test.** `NearwatchSinkTaskTest.aFailedPollOfARevokedPartitionIsNeitherWrittenNorCommitted` requires that nothing is left for Connect.

**Cost.** Each poll waits for its commit. Connect's metrics count a failed commit as a success.

## The private field stays

We looked again for a supported way to reach the consumer, in the source of 4.4.0.

| way | why not |
|---|---|
| `SinkTaskContext` | It gives the assignment as last heard, and never a commit's outcome or the generation |
| A `ConsumerInterceptor`, whose `onCommit` hears of successes | Each connector would have to name it, and a worker may forbid that. It cannot commit, so this bug would be back |
| The task's metrics of commits | Connect counts a success when it skips a commit of unchanged offsets, which is what a proof is |
| An admin client | It needs the worker's addresses and credentials again, and cannot commit for a group that has members |
