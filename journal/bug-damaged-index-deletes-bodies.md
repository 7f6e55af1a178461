# One flipped bit in an index deleted a whole file of bodies

**Found by** a model reading the matcher's store, and by one testing the core on real processes, where the scrub passed over the flipped bit until a restart needed the index.

**How it showed.** In `StorageTest`, a bit flipped in the first frame of a file of bodies cost all its bodies at the next start, and the file was deleted. With damage to any of those
bodies on the other holder, or with one copy, their subscriptions could never be read again.

**Cause.** Only the index says where a body lies and which position it has. A file without a sound one was taken for useless.

**Fix.** `nearwatch-bodies` 2 repeats the index at the file's end. Compaction rewrites a file that is short of one, which also converts those of version 1. The scrub reads both. A file with no sound index
stays, like one that cannot be read, until its bodies have been found elsewhere.

A CRC-32C can point to one flipped bit, which would have needed no new format. But it mends no bad sector, and it takes about one in a thousand larger faults for a single bit. That could
give a body the wrong position.

**Test.** `StorageTest.noFlippedBitInAFileOfBodiesCostsMoreThanOneBody` and the four tests after it. Two older tests held that any damage to the file costs a body. They now say which bytes do.

**Cost.** Two to five bytes of disk for each body. After an upgrade each matcher rewrites all its bodies once, spread over a round of compaction.
