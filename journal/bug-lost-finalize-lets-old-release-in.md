# After a lost finalize, 0.4.0 restored a backup and let renewed posts expire

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** The log was forced on from before a `finalize`. The store kept 40 renewals from after it, but a backup passed for level 1. Release 0.4.0 restored that, and removed the 40 posts an hour early.

**Cause.** A backup took its level from the log's plan alone, and a segment with renewals had the version that 0.4.0 reads.

**Fix.** Such a segment has version 2, whatever the plan says. Whoever fetches one marks its folder with that level, and a restore passes the backup's mark on. The version also stops a store node of 0.4.0 that fetches it.

**Test.** `ShardBackupTest.aShardWithARenewalKeepsOutAReleaseThatKnowsNone`.

**Cost.** `nearwatch-segment` 2.
