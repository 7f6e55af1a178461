# A matcher's start deleted the mended copy of a post, and kept the damaged one

**Found by** a model testing the core.

**How it showed.** A flipped bit had been mended. After a crash of all and the loss of the other holder's disk, its subscription got 503 for good.

**Cause.** Of a body's repeats, a census keeps the one in the first file that it is given. Compaction gives them newest first, but the start gave them oldest first.

**Fix.** Both use one order.

**Test.** `StorageTest.aRestartKeepsTheMendedBodyAndNotTheDamagedOne`.

**Cost.** None.
