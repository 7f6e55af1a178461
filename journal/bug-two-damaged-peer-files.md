# Rot in `raft.peer` on two log nodes kept the log down

Found by a model fixing [rot on all log nodes](bug-three-rotten-logs.md).

**Cause.** The file is the only one that no other node can mend, and a disk without it counts as empty.

**Fix.** It is kept twice, and each start writes both again. A folder of an earlier release gets the copy at its first start.

To guess the peer from the Raft log's members was dropped: a node's name may stand there with two peers, and the cluster's id is nowhere else.

**Tests.** `SurvivorsTest.rotInAllPeerFilesStopsNoWrites`. The two tests in `ReturnTest` that show that no disk is emptied now spoil both files.

**Cost.** Two more syncs for each release of the Raft log, which is at most once a second, off the path of a write. With both files damaged on two nodes, the log still waits for an operator.
