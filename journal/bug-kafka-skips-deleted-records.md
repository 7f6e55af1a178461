# The Kafka sink jumped over records that retention had deleted

**Found by** a tester of the connectors.

**How it showed.** An outage outlasted the topic's retention. The task ran on and committed the end, with a sold listing live.

**Cause.** `auto.offset.reset=earliest` also skips: it moves an offset that is out of range to the partition's start.

**Fix.** `DeletedRecords` knows where each partition should go on. At a gap it asks for the partition's start, and fails the task if that is past it. An offset that was set by hand has no note, and is taken as meant. A transaction's last mark is committed past, or a quiet topic whose records had all expired would fail at its next start.

**Cost.** One call to a broker for each poll that begins with a gap, as most do in a transactional topic.

**The same kind.** Compaction removes a tombstone after `delete.retention.ms`, and does not move the start. Its gap looks like that of any replaced record. So each commit also says when the task was last up to date: a hundred times in that span it notes the partition's end, and waits until it has written that far. `RemovedTombstones` fails a task that meets a gap later than the span. Records' own times would have saved the call, but producers set them. The consumer cannot read the topic's setting, so the connector has one with Kafka's default. The price is a needless failure after a day's absence, if the gap was something else.

**Left.** A topic with a shorter retention than the connector was told. The part on compaction was run only against the stand-in worker.

**Tests.** `NearwatchSinkTaskTest.aTaskFailsUntilItsOffsetsAreSetIfKafkaHasDeletedItsNextRecords`, and `aGapAfterALongAbsenceMayHaveBeenATombstone`.
