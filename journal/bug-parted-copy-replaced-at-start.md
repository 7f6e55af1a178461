# A damaged copy of another feed could be replaced just after a restart

**Found by** a developer, when other changes shifted the timing of `UnknownCopyTest.aCopyOfAnotherFeedIsKeptThroughARestart`. The log had been put back to an older state, and one store node alone had the lost writes, in a copy with damaged segments.
After a restart that node fetched the other's copy in its place.

**Cause.** Until the log has told its history, `Custody` compares a checkpoint's runs with those of the offered one. It did so only through the position that the log had last confirmed.
The two feeds parted after that, so they looked alike. Once the log is heard, the comparison is at the checkpoint's own position, and the copy is kept.

**Fix.** Both comparisons are at the checkpoint's position. At worst a fetch waits until the log is heard.

**Test.** That one. It depends on the fetch coming before the history, which no test forces.
