# A rebuild said that a sound disk could not read its bodies

**Found by** a model testing under load, with all matchers' disks wiped.

**How it showed.** Every few seconds of a rebuild, a matcher logged that hundreds of bodies "could not be read from its disk, and were found again". In one run on shared cores, most groups were still unserved after 120 s.

**Cause.** A round of compaction keeps the bodies that a rebuild names, and noted as missing all that were in no file. The newest were still in memory. Each time the matcher asked every peer and the log for them, and stored them again.

The long outage was no wedge. The logs show the rebuilds advancing throughout, and ending some 160 s after the fault. A rebuild applies every post since its origin to each group, with no router to filter them. That was left as it is.

**Fix.** Only a body that a checkpoint names is missed.

**Wrong guess.** I first made that change in `Census`. But a matcher that sheds bodies asks the census which of a snapshot's it must gather, and then wrote checkpoints without them. `FullDiskTest` caught it.

**Test.** `StorageTest.aBodyThatARebuildNamesIsNotMissedWhileItIsStillInMemory`.
