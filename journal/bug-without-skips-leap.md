# A forced recovery did not leap if the Raft log was shorter than the feed

**Found by** a model testing suspected losses.

**How it showed.** With one flipped bit in the survivor's Raft log, `--without` gave out positions 9 to 29 again, and one user's id read and ended
another's subscription.

**Cause.** The leap was appended at the end of the cut log, and the replica ignores entries that its feed already includes.

**Fix.** The node first asks how far its feed has come. If that is further, the log is given up for it, as after a fetch, and the leap follows the
feed.

**Test.** `ForgetfulDiskTest.aSurvivorWhoseRaftLogEndsBeforeItsFeedLeapsAllTheSame`.

**Cost.** The feed is opened before the leap is written, and not after.
