# A backup stayed with a log node that was out of the log

Found by a model testing the operator's tools.

**How it showed.** With log-1 up but cut off, or its disk failing, `backup` waited out its time-out and blamed the leader.

**Cause.** A stalled follower answered every round with its old state, and only a failed round changed the source.

**Fix.** Each round asks for a later entry than the last. Even an idle log takes one every 75 ms.

**Test.** `BackupTest.itLeavesASourceThatAnswersButGetsNoEntries`.

**Cost.** None known.
