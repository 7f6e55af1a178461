# A rebalance during an outage skipped records of merged topics

**Found by** a tester of the sink.

**How it showed.** A transformation gave three topics one name, and a second worker joined while the gateway was down. 68 of 300 tombstones were committed, but never written.

**Cause.** When a partition is revoked, Connect drops a failed poll's records by their transformed topic. We had seen that it keeps some wrongly, and missed that it loses others.

**Fix.** `FailedPoll` keeps each unwritten record of a partition that the task still has, whether or not Connect gives it again.

**Test.** `NearwatchSinkTaskTest.aFailedRecordThatConnectDropsWithAnotherTopicsPartitionIsStillWritten`.

**Cost.** None.
