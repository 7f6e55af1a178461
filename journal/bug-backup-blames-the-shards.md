# A backup that spanned a forced recovery blamed the shards

**Found by** a tester of the operator's tools, who paused a backup across a forced recovery. It ended at its time-out with no backup, which is safe, but said that no node gave a copy of the shards. The cluster was healthy.

**Cause.** A backup follows one log, and asks for what comes after the entry that it has. The recovered log did not lead on from there, so every round failed. The message went by the last plan that it had seen.

**Wrong guess.** That the backup held on to a shard from before the recovery, as a store node would. A test of that passed with no change.

**Fix.** If every log node has failed since the last round, the message says that the feed has stopped, and to run the command again after a recovery. It does not begin again by itself.

**Test.** `BackupTest.itKnowsWhenItsFeedHasStopped` covers the condition, which is new. The message was checked with the tester's case on real processes.
