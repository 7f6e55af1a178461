# After a forced recovery, a resumed stream kept a lost post

**Found by** a model testing the operator's tools.

**How it showed.** As [after a restore](bug-restore-known-at.md), if the client resumed before any copy had passed the leap.

**Cause.** The leap was guessed from the highest position that a matcher had reported.

**Fix.** The plan's last gap voids `known_at`, and is the least position of every read and stream.

**Test.** `ForcedLogTest.aStreamThatResumesFromBeforeALeapGetsItsResultAgainThoughNoCopyHasLeaptYet`.

**Cost.** After a leap, a read with `min_position` waits until a copy has passed it.
