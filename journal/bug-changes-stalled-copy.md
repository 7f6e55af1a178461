# One stalled copy stopped the changes of all groups

Found by a model testing known bugs. A matcher with the only copy of some groups lost its router, and `/v1/changes` sent nothing for any group.

**Cause.** A round aims at the lowest mark on offer. The stalled copy went on offering its old one, so there was never a new aim.

**Fix.** A group that has stood still for a second while another is ahead counts as one with no copy, whatever holds it up. The second is the time for which a matcher may be silent.

**Not built: leaving out every group that is late.** Positions never fall on a connection, so a group that stays 2 s behind the aims could never show a change, and there would be no `progress`.
A group that moves is therefore waited for, also while it catches up after a stall. The others' changes are late by as much.

**Tests.** `ChangeStreamTest.aCopyThatStandsStillHoldsBackOnlyItsOwnChangesAndTheProgress`, and `aCopyThatStaysLateAfterAStallIsWaitedFor` for the option that lost.

**Cost.** A thread with streams looks at each group 20 times a second; not measured.
