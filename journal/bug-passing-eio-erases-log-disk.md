# A passing I/O error made a log node erase its sound disk

Found by a model testing the log.

**How it showed.** After 3 s of EIO, a follower deleted its Raft log and rejoined, though no byte had changed. With one other node behind and the leader's disk then lost, 100 acknowledged writes were gone.

**Cause.** The fix for [an unreadable sector](bug-unreadable-sector.md) gave the disk up as soon as both others answered with any log at all. The verdict was then kept until the disk worked again, and was carried out unread.

**Fix.** `Absence` keeps two things apart. To *answer* as an empty disk changes nothing on the disk, and has [a rule of its own](bug-slow-disk-answers-as-empty.md). To *give up* a file takes a leader, the other members running with all that it had when this node
first heard it, and a disk that takes writes. The read that decides is then made anew. So a disk that is away as a whole is never erased, and one with a bad sector only when the log has two whole copies.

**Test.** `ReturnTest.aDiskThatCannotBeReadForAWhileIsKeptWhileTheLogNeedsIt`.

**Cost.** A node with unreadable Raft files rejoins only after the other two have caught up.

The same model saw by reading that an error could still cut the Raft log, if it began between two readings of a segment: Ratis's reader takes it for the end. Segments are now read by `SoundRuns` alone.
`RatisFilesTest.trapASegmentThatCannotBeReadDoesNotPassForOneThatEnds` shows that an error is thrown; no test makes one between two reads.
