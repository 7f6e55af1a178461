# Erasure deleted the only copies of the store

**Found by** a tester of the store's fixes. The [fix of erasure's holes](bug-erasure-holes.md) had caused it, and no release had it.

**How it showed.** A recovery was taken back after its `kept-0-*` had been erased. Each store node went on from an empty folder, and set the real one aside as `kept-H-*`. After 5/16 of `erase_seconds` it deleted that too.

**Cause.** Kept files were deleted by age alone, as if the running folder always had all their live posts. That holds only for a history from which the log has gone on.

**Fix.** A kept folder of a history that the log lacks is never deleted by the node. Once it is due, `problems` names it. Nothing is erased before the node has a plan.

**Left.** To take a recovery back after `kept-0-*` is gone still leaves the shards with no copy, until the operator returns to the recovery. `status` does not say that erasure is the reason.

**Test.** `KeptFoldersTest`.

**Cost.** After taking a recovery back, the operator must delete those files for erasure to be complete.
