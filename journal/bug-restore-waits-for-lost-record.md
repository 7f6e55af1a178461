# A restored cluster waited for records that could never come

**Found by** testers of [scars](bug-unreadable-record-stops-shard.md) and of backups that lack a post.

**How it showed.** If no store node could read one subscribe, all results got 503 after a restore, since its group was never rebuilt. And a backup with no store that lacked one post could not be given a store.

**Cause.** A running cluster waits for such a record, since an old folder may have it. A restore carried that wait into a new cluster, which refuses the old one's folders.

**Fix.** `restore` leaves those records out, and names them. It writes the scarred segments anew with a mend's code, or makes the new store without them. Every machine comes to the same files, and all groups are rebuilt from those.
It first checks the shard's files against the manifest, so that later damage to the backup is still refused.

We did not let the store pass over the subscribe when a group is rebuilt. In a running cluster the group's copies would then differ if the record came back between their rebuilds.

**Tests.** `LastingDamageTest.aRestoreLeavesOutJustWhatTheBackupLacks` and `StoreFoundingIT.writesThatTheBackupLacksAreLeftOutAndChangeNoOtherResult`.

**Cost.** A restore of a store node reads all shards twice before it copies its own, which was not timed on a large store. If a renewal is left out, its post has its earlier expiry again.

**A flaw in the first version.** A tester read that such a post would never expire, since it had left its segment's table of expiries. All earlier segments are now written anew in that case (`aPostWhoseRenewalIsLeftOutStillExpires`).

**Still open.** Without a restore, such a group cannot be rebuilt (`aSubscribeThatNoNodeCanReadKeepsNoOtherFromBeingRebuilt`). That would take an order which ends a subscription by its position alone.
