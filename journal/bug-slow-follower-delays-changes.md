# A slow log follower put `/v1/changes` 5 s behind, while the cluster said healthy

**Found by** a tester of the log, who gave one follower syncs of 700 ms. Changes were up to 2.7 s late and `progress` 5.3 s, while a watch on the same gateway was 0.02 s behind.

**Cause.** A round ends only once a log node has said that the plan is complete up to its aim. The gateway left that node only if it was silent, and a slow one keeps speaking.
The proof of freshness covered watches and reads alone.

**Fix.** The gateway's barriers say where the feed ended 400 ms ago. A log node whose word is short of that is left for the next, so at worst the gateway ends at the leader.
And each stream of changes now counts in the proof, by its last `progress`.

A reader must not be able to make the cluster unhealthy. So `ReaderLag` leaves out `every_ms`, the time for which the reader's window is full, and the catching up after that or from an old `after`.
Catching up is excused only while pages come, and ends with the first round that reads no file. A stream that never gets that far is never counted.

| not built | why |
|---|---|
| Start the next round without the plan's word | It mends the changes, but not `progress` |
| Always take the plan from the leader | A thousand followers would sit on the node that carries the writes |
| Put the plan's version in a barrier's answer | It is exact, but changes the writers' protocol |

**Tests.** `ReadingTest.aPlanFollowerKeepsUpWhileEachNodeInTurnFallsBehindButIsNeverSilent`, and the three of `ChangeStreamTest` that end in `AsLate`.

On real processes, with syncs of 450 and 700 ms on each follower in turn, changes were then at most 1.0 s late and `progress` 1.3 s, in one run on a busy machine.

**Cost.** A cluster whose readers of changes are late now says so, where it said healthy.
