# A backup that could not write blamed the log, and its time-out might never come

**Found by** a tester of the operator's tools. The second was found by reading, and was not brought about on real nodes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a full disk it waited out `--timeout`, and said that the log had no leader | `FeedFetch` ended alike whether its source or its own disk had failed | The backup stops at once, with the disk's error | `BackupTest.aBackupWhoseDiskIsFullSaysSo`, which failed before |
| A shard whose fetch always broke off would be tried for ever | Any shard that was arriving counted as progress | That holds for a shard's first six arrivals | `BackupPatienceTest`, which is as new as its class |

Counting only finished shards would end a backup whose one large shard broke off once, after more than the time-out.
