# A replay of a topic that has got more partitions brings listings back

**Found by** a tester of the sink.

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

**Tests.** `NearwatchSinkTaskTest.recordsFromBeforeTheirTopicGrewAreRefused`, and the next two.

**Cost.** A grown topic cannot be replayed without `nearwatch.check.partitions=false`. Nor can one whose producer chose to fill partition 0 first. Each poll looks at the consumer's cached metadata.

## Refusing any change of the count

The keys miss small topics and unusual producers, so the count is now remembered after all, and any change fails the task. We had dropped that because a rewind erases one memory and a restore the other. But a growth that either memory sees has stopped the connector, with its cause, before anybody does both.

| what | how | why not otherwise |
|---|---|---|
| With the offsets | `, partitions 3` ends each commit's metadata | It also works before an upgrade is finalized |
| In the cluster | Claims of `kafka:TOPIC:partitions` and `kafka:TOPIC:partitions:3` | No new format. To ask for every lower count would take a call for each partition |
| The present count | `listTopics`, after the end offsets that it vouches for | `partitionsFor` is up to five minutes old, and keys also move among the old partitions in that time |

A task that keeps up used to go on. That was a guess: nothing tells it that the other tasks keep up too.
A sampled key that one task meets in a second partition now fails it as well, whatever the hash.

**Tests.** `aTaskStopsAtTheFirstRecordAfterItsTopicGrewThoughItsConsumerHasNotHeard` replaces the one in which a task went on. Also `aTopicsFirstCountIsRememberedThroughA` and `aKeyThatOneTaskReadsInTwoPartitionsIsRefused`.

**Cost.** Adding partitions always stops the connector. A backlog needs one listing, and a task that keeps up one for each poll, at most every 200 ms. That wait, and a fetch that is ahead of it on the connection, delay a record. Not measured.

**Left.** A topic that grew before anybody read it, whose keys do not show that (`aTopicThatGrewBeforeItWasFirstReadBringsNothingBack`). After compaction it equals a sound topic, as said above. Before, only a reader of all partitions could tell.

**A tester of that fix** grew a topic before a finalize, when the cluster keeps no count. A task that had only added partitions found no note, and wrote 56 tombstones ahead of the others' backlog. Such a task now goes by the note of partition 0 (`aTaskWithOnlyAnAddedPartitionGoesByTheFirstOnesCount`), in the same call.

## The count is declared

What was left cannot be inferred, so the sink no longer tries. `nearwatch.partitions` must be the count that the topic was made with, and `TopicGrowth` and `KeyHash` are gone, 220 lines with their [false refusals](bug-kafka-ungrown-topic-refused.md). The default is 1, which is no guess: a topic cannot lose partitions. Topics of one connector may differ, so the setting also takes `ads:6,cars:3`.

We weighed deleting the two memories as well. They stay, because the first thing that an operator will try after "has 5 partitions, but was made with 3" is to write 5.
