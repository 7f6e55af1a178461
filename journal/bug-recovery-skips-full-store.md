# A recovery passed over a store node with a full disk

**Found by** a tester of recoveries, on real processes.

**How it showed.** The node with the furthest copies was up but full. The stale copy was settled, and replaced them once there was room.

**Cause.** A copy made no claim until it had saved its crossing, and the planner does not wait for a failing disk.

**Fix.** On a failing disk a copy claims its lost writes without offering itself, and the planner waits if those are more than the best offer's.

**Test.** `FurthestCopyTest.aFullDiskDoesNotLetAStalerCopyWin`.

**Cost, and what is left.** The shard answers nothing until there is room, or the node is stopped.
