# A replay of a topic that has got more partitions brings listings back

**Found by** a tester of the sink. It is partly open.

**How it showed.** 200 listings went to a topic of three partitions. It was grown to five, and all were withdrawn. After a rewind, about half were live again.

**Cause.** The growth moves keys, so a listing and its tombstone are in different partitions. Kafka has no order between those, and the sink writes in the order of arrival.

**No reader can mend it in every case.** Compaction works within a partition. It deletes the tombstone after `delete.retention.ms`, and keeps the old value for good. The topic is then exactly one in which that listing was never sold.

While the tombstone lasts, timestamps could give an order. These were weighed, and none was built.

| option | obstacle |
|---|---|
| A task remembers each id's newest timestamp | The two partitions may belong to different tasks, and memory grows with every id ever sold |
| One task merges all partitions by time | Sound if timestamps rise, but a topic is then limited to one task's speed |
| Tasks keep in step, through `offsetsForTimes` and each other's commits | One failed task stops all. Small steps cost a round of commits each, and large ones leave the bug |
| Wait only at the moment of the growth | Kafka does not record it, producers learn of it minutes apart, and compaction removes a new partition's first records |
| Refuse a topic whose keys are not where they hash to | Producers hash in different ways, and a task sees only the converted key |
| Refuse a replay if the count of partitions has changed | A rewind erases what Kafka keeps for a connector, and a restore what the cluster keeps. The manual asks for both at once |
| The store keeps a version for each id, withdrawn ones too | Sound, and the way to go. It needs a new format, and a rule for how long a withdrawn id is kept, against the promise to erase it |

**Fix: refuse, on proof from the keys.** We had dropped that because producers hash in different ways. But a task need not assume a hash. It tries three usual ones with every count up to the present, and believes one only if chance would give its fit once in 2^40.
A record that such a layout placed, and that the present count places elsewhere, fails the task before its poll is written. That needs no stored state, so it outlasts a rewind and a restore. A task reads on while the added partitions are empty, since nothing can have overtaken it.

One partition fits every key. There the sign is that 40 keys are older than the first record of every other partition, one of which must still have its offset 0.

**Tests.** `NearwatchSinkTaskTest.recordsFromBeforeTheirTopicGrewAreRefused`, and the next two. `aReplayOfATopicThatHasGrownBringsNothingBack` has a single key, and is still expected to fail.

**Cost.** A grown topic cannot be replayed without `nearwatch.check.partitions=false`. Nor can one whose producer chose to fill partition 0 first. Each poll looks at the consumer's cached metadata.
