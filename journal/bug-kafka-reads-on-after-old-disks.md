# The Kafka sink read on after all log disks had gone back

**Found by** the developer of [the check for restores](bug-kafka-reads-on-after-restore.md), from the code.

**How it showed.** In a test, a cluster that had the task's claim, lacked its later writes, and had a longer feed again passed every check. A sold listing would stay live.

**Cause.** Old disks make no leap. The mark had a position, which the feed passes again, and a claim from before the writes.

**Fix.** Writes are followed by a claim of a source that only this task knows, and that goes into the mark. An image from before it has a lower epoch there for good. With one such source, a claim that was retried across the outage would hide the loss. So two take turns, and the old one is checked after the new one is claimed.

**Cost.** Three calls to the log, at most once a second for each task that writes. After every poll, that would be about as long as the poll's own write.

**Left.** The cluster can crash within the second before a witness. If its images are also newer than the witness before, and the feed passes the mark before the task looks, the loss is missed.

**Test.** `NearwatchSinkTaskTest.aTaskFailsOnOldDisksThatHaveItsClaimsAndALongerFeed`. Three older tests counted tenures by the stand-in's position, which witnesses now move. They count the tenures themselves.
