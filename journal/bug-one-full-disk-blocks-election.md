# One full disk kept two sound log nodes from electing a leader

Found by a model testing the log.

**How it showed.** The last leader's disk was full at a start of all. The other two had every acknowledged write, but never elected a leader, even after that disk was replaced.

**Cause.** Nobody votes for a log below the floor, which is the best log of all. That was the full node's, which could not start. And the floor never fell.

**Fix.** A node at the gate borrows the last entries of a node that alone reaches the floor and cannot start (`Loans`). It then has the same log, and can stand. Each visit to the gate also
finds the floor anew, as a restart of the process always did, so the watchdog clears a floor whose log is gone. A node whose Raft server fails to start now spends its wait at the gate, where it answers and lends.

**Rejected.** Leaving the full node's log out of the floor, or only its uncommitted part. It cannot know what was committed, and one of the other two may be an old image that once acknowledged those entries.
The test puts a disk back in just that way.

A running node whose syncs hang now answers too, so that another can restart meanwhile. One whose folder is gone still cannot: it has no way to read what it promised. An answer from memory was
considered and dropped, since three nodes that each failed to read would then vouch for each other, and all give up their disks.

**Tests.** `ReturnTest.aNodeThatCannotStartPassesOnWhatOnlyItHas`, `LoanTest` and `BadDiskTest.aNodeWhoseSyncsHangKeepsNoOtherFromStarting`. No test covers the falling floor.

**Cost.** A new link, `log-entries` 1. If the best node fails only after the others have passed the gate, writes wait 20 s for the watchdog.
