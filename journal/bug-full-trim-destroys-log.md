# Trimming full log disks could leave a log that never started

**Found by** a model testing the fix that lets a full log disk trim, which had caused it. No release had it.

**How it showed.** Another program filled the log nodes' disks, and took whatever they freed. After a restart all three said that `ticks-0000000000000000` was damaged, for ever.

**Cause.** The node deleted old segments first, and then wrote a checkpoint without them. That write needs room, and was not tried again. A crash between the two did the same. All three trim at the same
moment, so none had the files that all still listed.

**Fix.** The last segment to go is first renamed to `trimmed-ticks-N`, which needs no room, and is emptied. Reading the checkpoint leaves out the ticks up to that mark. No second checkpoint is written.

**Rejected.** To open any checkpoint whose oldest files are missing would take a file that vanished for one that was trimmed, and that node would then refuse feed which matchers need.

**Test.** `KeepingTest.nodesThatTrimmedDisksWhichStayedFullStartAgain`.

**Cost.** A new, empty file, which the next start removes.
