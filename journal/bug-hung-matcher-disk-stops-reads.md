# One matcher's hanging disk stopped half of all reads

**Found by** a model testing matching and routing.

**How it showed.** Its copies kept up with the feed, so gateways went on asking it, and reads that needed a file got 503. `problems` blamed a gateway.

**Cause.** Reads of files had no deadline, and only errors counted as a failing disk.

**Fix.** A read that takes over 1 s counts as having found nothing, and the body is borrowed: see [missing bodies](missing-bodies.md). Once all slices hang, nobody waits for the disk. Reads that hang for 5 s and writes that hang for 30 s are reported.

**Test.** `DamageTest.aMatcherWhoseDiskHangsServesWhatOthersLendIt`.

**What went wrong on the way.** A deadline on every read broke `SnapshotImportTest`, whose disk takes seconds. The search reads its own disk with none, so a slow disk with no peer still answers in the end.

**Cost.** The first reads on a hanging disk take 1 s more. A disk that is merely that slow stores some bodies twice.
