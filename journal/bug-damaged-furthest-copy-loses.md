# One bad bit let a staler copy win a recovery

**Found by** a tester of recoveries, on real processes.

**How it showed.** The only copy with the lost writes had a flipped bit in an unrelated post. It fetched the stale copy, and 100 posts went and 50 came back, while `healthy`.

**Cause.** Claims were ranked by soundness before lost writes. There were two more ways to the same loss: a damaged copy fetched any sound one even before the choice, and one that could not be loaded claimed nothing.

**Fix.** Lost writes rank first. No fetch, mend or remake may lower what a copy has seen of any gap. Files that cannot be loaded still claim their lost writes, and the planner waits for them to be [mended](store-mending.md).

**Test.** `FurthestCopyTest.damageDoesNotLetAStalerCopyWin`.

**Cost, and what is left.** The shard has one copy until that is mended. Lost writes that only a checkpoint with both frames damaged has are lost, as with a lost disk.
