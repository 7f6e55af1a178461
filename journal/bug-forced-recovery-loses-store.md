# A recovery from a deposed leader threw the store away

**Found by** a tester of recoveries, on real processes.

**How it showed.** The leader was cut off under load, the other two went on and then lost their disks, and the operator followed the manual. Either no copy of any shard was left, or a stale one won: 100 of 100 later posts were gone and 50 of 50 withdrawn ones back, while `healthy`.

**Cause.** The recovery committed the survivor's whole Raft log, with entries that had never been committed. Their writes took positions at which the store had the next leader's. Each copy took that for a rollback, and gave itself up.

**Fix.** Such a copy is now [kept](store-holds.md), and holds up the choice. And before it leaps, the survivor asks the store nodes for their runs (`Testimony`), rehearses its last entries, and cuts the log where a leader that it lacks began (`UncommittedTail`).

| Other option | Why not |
|---|---|
| Cut all that the survivor does not know to be committed | A follower's last entries are usually acknowledged |
| Let copies cross over those entries | A retry of their writes would be confirmed and be missing from the store, and two posts would share a position |
| Put the runs in each node's status | Two formats would change, and every roster would grow. A store node that starts while no log runs has loaded nothing, so it must read its checkpoints when asked |
| Cut where the two lists of runs part | When a recovery is taken back, the better log has runs that the store lacks, and acknowledged writes would go |

**Test.** `FurthestCopyTest`, `UncommittedTailTest` and `CopiesAgreeTest`, and `DeposedLeaderTest` on Ratis.

**Cost, and what is left.** A recovery waits up to 5 s for silent store nodes. With writes in doubt and no store node at all, it waits for one. If only stale nodes answer, the entries are committed, and a further copy that returns needs the survivor's folder from before the recovery.
