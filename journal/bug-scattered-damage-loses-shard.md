# One bad bit in each copy lost a shard

**Found by** a tester of the store, on real processes.

**How it showed.** Every block was whole on two of three nodes, but nothing was repaired. Each withdrawal that met a bad block ended a copy, until none was left.

**Cause.** The only repair was the fetch of a whole sound copy.

**Fix.** Copies [mend each other](store-mending.md). A record that cannot be read no longer stops the feed or a sweep: a post is then known by its id's hash, and a subscribe by its position.

**Test.** `MendingTest` and `CopiesAgreeTest`.

**Cost, and what is left.** A checkpoint's file is twice as large, at four bits a record. A post that no node can read still cannot be withdrawn or expire, since its remove needs its words, and its shard cannot be fetched or backed up meanwhile.
