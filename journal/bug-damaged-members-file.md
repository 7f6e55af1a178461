# One flipped bit in the record of the members stopped a log node, or spread

Found by a model testing the log.

**How it showed.** The node exited at every start, or a wrong port reached all three disks once it had led.

**Cause.** Ratis's `raft-meta.conf` has no checksum, and it won over the same entry in the Raft log.

**Fix.** `MembersRecord` keeps a copy with a checksum, and each start writes Ratis's file again from it. A folder of an earlier release has no copy at its first start: there the log's entry wins, and a record
that names no valid address makes the disk count as empty.

**Test.** `ReturnTest.aDamagedRecordOfTheMembersIsNeitherBelievedNorFatal`.

**Cost.** A new file, `raft-members` 1, and one more sync at each election. Not measured.

**Left.** Damage from before the upgrade is believed, if it parses and the log no longer has that entry.
