# A log node exited as it lost the lead

**Found by** a model, which ran `FloodIT` on two crowded cores to look for another fault. The log went through 15 terms in two minutes.

**How it showed.** The leader stopped with status 70 and "currentTerm: expected == 14 but computed == 15". Nothing was lost, but it stayed down until it was started again.

**Cause.** A follower asked how far the leader had it down as being, and the loop called Ratis's `getRoleInfoProto`. That asserts that the leader's term is the server's. A leader that hears of a newer term stores it first, which
takes a sync, and only then changes its role. Ratis holds the division's monitor for both, and our loop does not take it.

**Fix.** `RatisRun` asks for the followers in one place, and takes that failure for what it means: this node has none now. Taking the monitor would have made the loop wait for the disk.
The other callers of that method are in `Elections`, and hold the monitor.

**Test.** `SteppingDownTest` holds a real leader in that state. It failed first, with the same message.

**Cost.** None.
