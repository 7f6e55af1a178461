# A spell of failed reads filled a matcher's disk

**Found by** the simulation: `SeedsTest` 4317 and 7941 broke `NO_MATCHER_OVERFLOWS` in 0.4.0, each just after reads had failed on that matcher.

**Cause.** While reads fail, a round of compaction finds every needed body missing, and the mender fetches them from other nodes. A new file is read back once it is written, so that write fails too, and the
bodies wait in memory. The next round finds the same ones missing, and they are queued again. The guard that stops storing when garbage outgrows the free space is off while the disk refuses writes, so
only the heap bounded the queue. When reads worked again, all the repeats were written at once. In the scripted test, 135 bodies were mended 3,510 times.

**Fix.** No body is mended while the last write of bodies has failed. The mender already had such a state for a full queue: it looks only for what readers wait for, and keeps that in a cache.

Holding it only once the queue outgrows the free space was not chosen, since the repeats would still take all the space that new bodies need.

**Test.** `DamageTest.aSpellOfFailedReadsPilesUpNoCopiesOfTheBodies`. Both seeds pass on 0.4.0 with this change alone. They tell other stories on later code.

**Cost.** A matcher whose disk refuses writes mends later, and borrows a body again when it has left the cache.

**Seed 5921** was listed with them, as a cluster with full disks that did not heal in time. It passes on 0.4.0 unchanged, with the same history each time, and with filters and with a store. It also
passes on 52c2eeed and 4a98631c, shortly before. So its number or its commit was noted wrongly, and that failure is unexplained.

**A second way in.** The test later failed with each body mended twice, after other changes had shifted its timing. A body that has been mended is in no file until its write ends, so it could be missed and
mended again before the disk had refused anything. `BodyStore` now remembers what it has mended since its last file.
