# The Kafka sink jumped over records that retention had deleted

**Found by** a tester of the connectors.

**How it showed.** An outage outlasted the topic's retention. The task ran on and committed the end, with a sold listing live.

**Cause.** `auto.offset.reset=earliest` also skips: it moves an offset that is out of range to the partition's start.

**Fix.** `DeletedRecords` knows where each partition should go on. At a gap it asks for the partition's start, and fails the task if that is past it. An offset that was set by hand has no note, and is taken as meant. A transaction's last mark is committed past, or a quiet topic whose records had all expired would fail at its next start.

**Cost.** One call to a broker for each poll that begins with a gap, as most do in a transactional topic.

**Left.** Compaction removes a tombstone after `delete.retention.ms`, and does not move the start. Its gap looks like that of any replaced record, and the consumer cannot read the topic's setting. To fail at any gap after a day of lag was considered, and not built.

**Test.** `NearwatchSinkTaskTest.aTaskFailsUntilItsOffsetsAreSetIfKafkaHasDeletedItsNextRecords`.
