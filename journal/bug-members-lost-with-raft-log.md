# A survivor of 0.1.0 forgot that it was alone, and the log never started

**Found by** a model that was tracing another report: a cluster of 0.1.0 had `--without` and a power cut, was upgraded, and acknowledged 100 positions twice.

**How it showed.** With those steps, on disks that lose every name that was not synced, the upgraded survivor never led, and the empty nodes waited for it.

**Cause.** 0.1.0 synced no names in Ratis's folder, so the cut took the open segment and the new record of the members. The feed was then ahead of the Raft log, which the node therefore
[dropped](bug-feed-ahead-of-raft-log.md), with the only entry that made it the sole member. It went back to three members, of which two were gone.

**Fix.** Before such a log is dropped, its newest members are written to the record.

**Test.** `ForgetfulDiskTest.aSurvivorThatLostItsLastSegmentAndItsRecordOfTheMembersStillLeadsAlone`.

**Cost.** A node in that state needs room for one small file before it answers at the gate.

## The 100 positions

They are 0.1.0's own loss. If the cut comes within a second of the writes, they are in no checkpoint, and the open segment that had them has no name on the disk. The same steps with no upgrade, on 0.1.0 alone, gave out the same 100 positions
twice. With the cut 2 s later, the upgraded cluster keeps all. This release syncs that name before it acknowledges.

A model testing upgrades saw 5 such positions with three log nodes and no `--without`; two Raft logs there had lost their ends in the cut under 0.1.0.

An upgrade cannot repair it: such a folder is in every byte what an earlier stop leaves, as with [two old disks](bug-two-old-logs.md), where a leap at every start was tried and lost.
