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
