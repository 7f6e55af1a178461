# Choosing the further copy of a shard can leave it with none

**Found by** a tester of the store's fixes. The [choice](store-holds.md) is new, so no release had this.

**How it showed.** A store node that had been away during a recovery returned with more writes, and `status` offered the choice. The operator gave up the other copies, and every read got 503. With a whole feed, the
other nodes made the shard again and won once more.

**Cause.** The log had trimmed the feed that the further copy needed, and its report has the same words either way. A copy that is remade from the feed counts as chosen.

**Fix.** [bug-choosing-further-copy-loses-shard](bug-choosing-further-copy-loses-shard.md) has it.

**Tests.** `FurthestCopyTest.anOperatorCanChooseTheFurtherCopyThoughTheFeedIsWhole`, and for the trimmed case `ChoosingTest.oneThatCannotGoOnIsKeptButNeverOffered`.
