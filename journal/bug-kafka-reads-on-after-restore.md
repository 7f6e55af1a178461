# After a restore the Kafka sink read on, so sold listings stayed live

**How it showed.** A backup was taken, the topic withdrew one listing and repriced another, and the cluster was restored. The task stayed `RUNNING` with all offsets committed, and the sold listing was live. Only a line in the manual said to rewind.

**Cause.** A restore counts as a claim of every source. So does forgetting a source, and the sink took the one for the other: it began a new tenure, and went on from its offsets.

| option | outcome |
|---|---|
| Keep the cluster's run with the offsets | Exact, also for old disks. But no call that a token for posts may make judges a run, and the sink must work with the gateways of 0.5.0 |
| Fail whenever the tenure is forgotten | Needs no new state. But a tenure is claimed once, so every long-lived connector would fail once 32,768 other sources had been claimed |
| Claim a witness after each poll, before its commit | Nearly exact for old disks too. It adds two trips to the log to each poll. Not built or measured |
| Go back by itself to the offsets of the backup's time | Needs a history of offsets, and a replay alerts. The operator should choose the moment |
| **Commit a mark with each offset** | A position that the feed had reached, and the partition's last claim. Chosen |

**The rule.** The epoch of a source that nobody claims is the last leap, or the newest forgotten claim. The task fails if that is past the mark, if the feed ends before the mark, or if the marked claim's source has a lower epoch. The last two find another cluster. A running task moves the mark on every 10 s, so only a stopped connector can be overtaken by forgetting. Setting an offset by hand erases the commit's metadata, and that is the rewind.

It checks before claiming, since a new claim hides a missing one, and after, since a restore may fall between. The look every 10 s is for a quiet topic, whose task would otherwise stay `RUNNING` until its next record.

**Cost.** One more call for each partition that is claimed, and two for each task every 10 s. A restore that lost nothing also stops the task, since a leap erases what would prove that.

**Left.** If all log nodes go back to old disks there is no leap. The task notices only while the feed is shorter than its mark, or if its claim was lost too. [A witness](bug-kafka-reads-on-after-old-disks.md) has since closed that.

**Tests.** `aTaskFailsUntilItIsRewoundOnceItsWritesMayBeLost` and the two after it, in `NearwatchSinkTaskTest`.
