# An unreadable subscribe stops all results after a restore

**Found by** a tester of the store.

**How it showed.** A block with two subscribes was damaged on every store node. After a backup and its restore, all 50 subscriptions got 503. Unsubscribing those two freed the rest.

**Cause.** It was not traced. Probably a rebuild's listing of subscribes fails as a whole at one that cannot be read, and then any rebuild would. Before [backups went on beside such records](bug-unreadable-record-stops-shard.md), there was no backup at all.

**Fix.** A restore [leaves such records out](bug-restore-waits-for-lost-record.md). Without a restore the group still cannot be rebuilt, which is a known issue.

**Test.** `LastingDamageTest.aRestoreLeavesOutASubscribeThatNoNodeCanRead`. Writing it showed that the known issue's test asked as of a position that the feed never reached, and that the log refused all its subscribes. So it failed with no damage too. It now first gets a page from the sound shard.
