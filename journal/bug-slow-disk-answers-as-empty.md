# A whole but slow log disk answered as empty, and writes were lost

Found by a model testing [the fix for a folder that is gone](bug-gone-folder-blocks-gate.md), which had caused it.

**How it showed.** At a start of all, one disk was an old image, one was behind, and the third took 7 s for a sync. The first two elected a leader, and a position was given out twice.

**Cause.** A node answered as empty whenever its disk was failing or slow and both others had some log. That made a second forgetful disk out of one that had forgotten nothing.

**Fix.** A disk that is slow or away is excused only after a leader and the other member have been heard with all that it could have. Two nodes at the gate excuse only a disk that takes writes and has failed a read, which
is damage, as before that fix.

**Test.** `AbsenceTest.twoAtTheGateDoNotExcuseADiskThatIsSlowOrAway`.

**Cost.** If a node's folder goes and another node restarts within a second or two, or all start while one disk is away, the log waits for that disk or for an empty one in its place.

**Left.** Reads that fail for a while on a disk that takes writes cannot be told from a bad sector. With an old image on a second disk, that is two faulty disks.
