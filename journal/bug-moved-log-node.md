# A log node that was moved with its folder never started

Found by a model testing the operator's procedures.

**How it showed.** It exited with "Failed to bind" at every start. With two moved, as an upgrade may ask, the log was down.

**Cause.** A peer's address is part of Raft's members and of `raft.peer`, and the node bound that one. On loopback the old address can still be bound, so no test saw it.

**Fix.** The stored address is now only a name. A node listens on its own host and ports, and says where in each question to the others. `Whereabouts` turns one into the other when Ratis dials.

| Option | Why it lost |
|---|---|
| Rejoin as a new peer | It takes a majority that has not moved, and copies the whole feed |
| Go on from the best log alone | For a while only one disk has the acknowledged writes |
| Rewrite the members in each Raft log | The three logs would differ at one index |

**Test.** `ReturnTest.nodesThatHaveAllMovedWithTheirFoldersGoOn`, which keeps the old ports busy.

**Cost.** One more private field of Ratis is used. `log-members` 4.

## A node that had not moved called the wrong port

Found by a model testing the operator's procedures, in a random run.

**How it showed.** Two log nodes moved to other ports, all three started on the new file, and no leader was ever elected. With one moved, the log stopped when the third node died.

**Cause.** A founder that has not moved gives Ratis the founders' addresses from the present file, and Ratis keeps those. `Whereabouts` knew a peer by its id and its stored address together, so it did not redirect
such a call. The test above moved all three, and a node that has moved gives Ratis no founders.

**Fix.** `Whereabouts` goes by the id alone, and takes the port from what the peer itself has stored.

**Test.** `WhereaboutsTest`.

## Restored nodes that moved before their first election erased their folders

Found by a model testing the fix above.

**How it showed.** Restored log nodes were started, could not form a log yet, and were started again at corrected addresses. Each rejoined as a stranger and deleted the restored feed, so no leader was ever elected.

**Cause.** Until a leader has written the members, they come from the cluster file, and the peer that was stored at the first start was not among them.

**Fix.** A restored founder that has heard of no election takes its address from the file again. One that has must keep it, since a leader may have written it into the members.

**Test.** `RestoredPeersTest.foundersThatMoveBeforeTheirFirstElectionKeepTheirFolders`.
