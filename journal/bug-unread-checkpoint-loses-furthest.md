# A read error on the furthest copy lets a stale one win a recovery (open)

**Found by** a tester of the store's fixes, in 2 of 2 runs.

**How it showed.** The furthest store node got read errors on its shard files for 30 s during a forced recovery. 100 confirmed posts vanished and 50 withdrawn ones returned, while the cluster was healthy.

**Cause.** `ShardCopy.seen` takes a checkpoint that it cannot read for one that has seen nothing, so a fetch overwrites it. By reading, `mayBeDeleted` makes the same mistake.

**A fix, not yet tried.** After a leap, an unread checkpoint should hold up the choice, and not be replaced, until it is read or an operator deletes it.

**Test.** `FurthestCopyTest.anUnreadCheckpointDoesNotLetAStalerCopyWin`, expected to fail.
