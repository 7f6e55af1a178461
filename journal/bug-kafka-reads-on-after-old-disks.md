# The Kafka sink read on after all log disks had gone back

**Found by** the developer of [the check for restores](bug-kafka-reads-on-after-restore.md), from the code.

**How it showed.** In a test, a cluster that had the task's claim, lacked its later writes, and had a longer feed again passed every check. A sold listing would stay live.

**Cause.** Old disks make no leap. The mark had a position, which the feed passes again, and a claim from before the writes.

| Option | Verdict |
|---|---|
| Follow the writes by a claim, as their witness, at most once a second | Built first. It missed a loss of the last second's writes, which is just what a disk that lies about its syncs loses |
| A witness after each poll | The window stays, between the write and its witness. Nothing ties the two to one history |
| Judge the run that comes with each receipt | Exact, but a poll has several batches, through any gateways, and the Java client would have to keep their runs |
| **Ask after each poll whether the log still has the leader from before it** | Chosen. Old disks always bring a new leader |

**Fix.** A read of a source gives a run, and says of an earlier one whether the leader is the same, is new, or lacks what the feed had then. The sink asks between a poll's writes and their commit, and the run goes into the mark.
After a new leader it has Connect repeat the poll. The keys are the same, so that stores just what was lost. After a loss it fails. The witnesses are deleted.

**Cost.** One call for each poll, which goes to the log twice, in place of three calls a second. That is about as long as a small poll's own write, and was not timed. An election repeats one poll. A gateway gives runs only from format level 4, since one of 0.6.0 would refuse them. Until then the sink notices old disks only as 0.6.0 did.

**Tests.** `NearwatchSinkTaskTest.aTaskFailsOnOldDisksThatHaveItsClaimsAndALongerFeed`, which now looks as rarely as a real task, and the two after it, on a stand-in. `SourcesApiTest.aSourceTellsWhatHasHappenedToTheLogSinceARun` has a real gateway and log.
