# The Kafka sink could not free a full store

**Found by** a tester who read the sink.

**How it showed.** A full store refuses posts, and Connect repeats a failed poll before it gives the next. So the tombstones that would make room were never reached.

**Fix.** After 15 s of 429, the task keeps that poll and reads on. It writes only the tombstones, and commits nothing. Once the poll is stored, it has Connect rewind, and leaves out each record that a tombstone has overtaken.

| option | verdict |
|---|---|
| Keep the posts that are passed over | Memory grows with the outage, so the stall only comes later |
| Rewind, and write everything again | Sold listings come back for a moment, and alert |
| **Rewind, and keep only the tombstones' offsets** | Kept. Any number of posts may stand between them |

We had thought that only the first two were possible.

**Tests.** `NearwatchSinkTaskTest`, from `aTombstoneOfALaterPollReachesAFullStore` to `aTombstoneThatWentAheadHidesNoRecordOfATopicThatIsMadeAnew`.

**Cost.** Those records are read twice, so one that a converter cannot read is a dead letter twice. The task reads no further than 200,000 tombstones. A crash or a rebalance meanwhile is a replay from the kept poll, which shows older versions on its way.
