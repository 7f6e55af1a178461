# How the Kafka sink fences

The log refuses a write whose source was claimed again. That alone is not enough: a worker that freezes before it claims will claim last, and so win.

| option | what happens |
|---|---|
| Keep each claim's first offset. The owner notices that it was fenced, and seeks back there | A repair, so sold listings are live meanwhile, and alert. An idle owner must poll the cluster. A worker that is cut off from only the coordinator still fetches, and the two fight |
| Refuse a claim at a lower offset | A rewind, a replay after a crash and a new topic all look like that |
| Claim only if nobody has since the task joined | Rightful owners fail it whenever tasks start together, and then need a proof all the same |
| Take Kafka's generation as the epoch | It begins again when a group is deleted, as a reset of offsets does |
| **Claim, then commit, then write** | Kafka takes a commit only from the owner. So a claim that is used was made before any later owner had the partition, and that owner's claim ends it. A stale claim is never used, so the owner claims again and repeats one poll |

The task also commits before it claims, so that one which cannot reach Kafka does not keep fencing its successor.

**The price is one private field.** Connect tells a task nothing of a commit's outcome. An admin client would need the worker's addresses and credentials again, in every connector. Throwing from `preCommit` makes Connect show the last committed offsets, but logs an error and rewinds at each rebalance. So `PartitionOwnership` takes the `consumer` of `WorkerSinkTaskContext`, which 3.6.0 and 4.4.0 both have, and a task without it does not start.

**Claims are made in `put`**, not in `open`, where an exception ends the task and a wait holds up the whole group. A failed poll drops its claims, so its held tries are fenced too.

**A source is a topic's name and a partition.** With the connector's name in it, a frozen worker of a deleted connector would stay unfenced. Without, two live connectors of one topic name take turns. We thought that this costs only time, and [were wrong](bug-kafka-old-connector.md).

**Cost.** Two commits, and two calls for each partition, after a rebalance or a failed poll; about 60 bytes a record.

**Tried** on two distributed workers, with four tasks and six partitions under load: freezes while idle, writing and claiming, a kill, a pause, a frozen broker, and a link that held all requests for 37 s across a restart of a task. Then all held requests were delivered, the offsets reset, and the topic made anew. The live posts equalled the topic after each of those three, with no dead letter. That held once on 4.4.0, and once on 3.6.0 with a transformation that renames the topic. Without the commits, `LateWritersIT` fails for the worker that freezes while it claims.

With `group.protocol=consumer` on 4.4.0 the posts were right after the faults, but tasks failed when a partition was revoked. The exception is in Connect's own metrics (`clearOffsets` changes an unmodifiable map), with no frame of the sink. The task now [avoids it](bug-kafka-consumer-protocol.md).

**Left as it is.** While the store is full, tombstones behind the present poll wait. Reading ahead would need offsets kept by hand, and memory for all the posts that were passed over. [It did not](bug-kafka-full-store.md).
