# An earlier survivor came back, and two sound log nodes erased themselves

**Found by** a model testing the log.

**How it showed.** One node went on with `--without` and then went down. The other two came back, went on without it, and took 200 writes. When the first returned, it led, the two rejoined it, and those writes were gone.

**Cause.** A forced recovery added a million to the highest term that it knew. Two that knew nothing of each other got about the same term, so the log that had run longer won, and not the later one. They could even
hold different entries under one term and index, which Raft takes to be impossible.

**Fix.** The term now goes past the position to which the recovery leaps. That [comes from the clock](leaps-by-the-clock.md), and from what running nodes have seen, so the log with the higher positions has the higher term.

| Option | Why it lost |
|---|---|
| The time of day as the term | With a slow clock, a running witness raises the leap but would not raise the term, and the two orders would differ |
| A sole member waits while another log does not name it | That is also how it meets the nodes that it left behind, which must rejoin it |

**Test.** `ForgetfulDiskTest.aSurvivorThatTheOthersHaveGoneOnWithoutSinceRejoinsThem`.

**Cost.** `raft_term` has 15 digits after a forced recovery. No format changes. Two forced recoveries that were both made by earlier releases are still in no order, and a clock that is [set back](bug-leap-by-slow-clock.md) misleads this as it does the leap.

## The other side, which is open

A model testing this fix left `--without` in the unit of a node that did not come up, and went on from another. When the first booted while the other two were down, it forced a log from its stale disk. That was now the later one, so the
two erased theirs, and the cluster turned healthy with 200 writes gone. Before the fix, that run stopped with "the log has lost acknowledged writes", and the two kept their log.

The nodes see what they would see if the operator had meant it: an order that names two silent nodes, and later those two returning. That is the very case above, in which they must rejoin. The fix stays, since the old bug lost writes with
no order left lying about. The manual now says to remove the option everywhere. `ForgetfulDiskTest.anOrderThatWasLeftOnADroppedNodeLosesNothing` is expected to fail.

Not built, for lack of time to test it: a node could keep the feed that it gives up until an operator deletes it, or refuse to give up a forced log that the winner never knew of.
