# With 255 shards, a store node that returned ran out of heap

**Found by** a tester of the store, on real processes.

**How it showed.** At 128 MiB it ended with `OutOfMemoryError` at each start.

**Cause.** Each copy opened a reader of its own, which may hold 4 MiB.

**Fix.** There are at most four readers, and four scouts. A further copy rides with a reader that is behind it, and skips the ticks that it has. A queue of copies would have read the feed once for every four of them.

**Test.** `ManyShardsTest`.

**Cost, and what is left.** A copy that shares a reader waits for the slowest of them, also at a hole in the feed.
