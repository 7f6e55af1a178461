# A sound cluster said that it could not erase

**Found by** a tester of the store, in a cluster with four store nodes and no fault. After half of `erase_seconds`, three nodes kept reporting "cannot erase removed posts", and `healthy` was false. No file had a removed post.

**Cause.** A segment is overdue for a moment each time it turns old, until the next look for a merge. `ErasureWatch` ends that spell only once no copy has been loading for a while, since a restart must not reset the count.
It took every `ShardCopy` without contents for one that loads. But a node has such an object for each shard that it does not hold. So no spell ever ended, and each counted from the start of the first.

**Fix.** A copy counts as loading only if it has files. It costs nothing.

**Test.** `ErasureWatchTest`, with four store nodes.
