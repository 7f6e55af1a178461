# A log node whose disk was full for a moment never resumed

**Found by** a tester of the log, who filled the leader's disk for half a second again and again. About one fill in 20 left the node out until it was killed. It reported no trouble of its own, and
answered nobody at the start gate.

**Cause.** In Ratis 3.3.0 a failed append closes the log. `SegmentedRaftLog.close` takes the write lock and joins the thread that evicts cached segments. If a new segment has just woken that thread, it
waits for the same lock, and ignores the interrupt. Our own stop then waited behind them with no limit. The watchdog looks only at a running server.

**Fix.** `RatisRun` takes the evictor's thread away from Ratis when the server starts, so closing the log joins nothing, and interrupts it once the server has closed.

Ratis's close has more waits without a limit: for the leader's state, the applier and three executors. So `RestartDeadline` times every step between two runs. After 5 s the node reports it. After 30 s of a stop,
or 15 minutes of any other step, it exits with 70. Only time on a disk that passes the probe counts, since a new process would hang on the same disk.

| Other option | Why not |
|---|---|
| The limit alone | Every such fill would cost 30 s and a process |
| Start a new server beside the stuck one | The old threads may yet write to the folder |
| One limit for all steps | A start reads the whole Raft log. A limit that suits a stop could end every start on a slow disk |

**Tests.** `StuckRatisTest.aNodeResumesWhoseLogClosedJustAsASegmentBegan` closes the log while the evictor is queued at the lock, so it needs no luck.
`aNodeWhoseServerNeverStopsSaysSoAndThenEnds` and `RestartDeadlineTest` cover the limits.

**Cost.** Two more private fields of Ratis are reached. A change in either fails every start, and so every test.
