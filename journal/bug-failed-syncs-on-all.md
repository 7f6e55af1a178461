# Failed syncs of the feed on all three log nodes stopped the log until a restart

Known from reading the code, by a model.

**Cause.** Each node waited to copy a state that was at least as new as the one that it had lost, and nobody had one.

**Fix.** Once both others have refused, a node [opens its own last checkpoint](log-mending.md), and restarts its Raft server to be given the entries again.

**Test.** `RotTest.syncsThatFailOnAllThreeAtOnceAreMadeGoodFromTheConsensusLog`, on the model of the consensus.

**Cost.** None known. A failed sync of the folder still stops the node, since nothing says which names were lost.
