# Running log nodes kept the host labels of before a move

**Found by** a model testing the operator's procedures.

**How it showed.** A log node moved onto the leader's host, the third went down, and the leader acknowledged writes that one host had. After a move the other way, a drain said that the third was safe to stop, and writes then failed for 12 s.

**Cause.** [The wait for the other host](bug-two-logs-one-host.md) went by the cluster file as it was at the start, though a move needs no restart of the others.

**Fix.** `Hosts` goes by what each log node last reported of itself, and by the file only until then.

**Test.** `SharedHostTest.aNodeThatHasMovedCountsForItsNewHost`, both ways.

**Left.** The first report comes half a second after the moved node starts. A simulated node was ready before that; a real one is still starting its Raft server.
