# A store node that was converted from an earlier backup kept another store

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** One machine got the backup before the last. It replayed every post between the two, while the others kept only those in a result.

**Cause.** An earlier checkpoint is sound only if the store was a function of the feed from there on.

**Fix.** A founded checkpoint is known by having seen no tick. It counts only if a gap begins at its position, and otherwise the shard is fetched. Refusing every folder from an earlier backup would also have refused sound ones, and would rest on a mark that may be damaged.

**Test.** `ConversionTest`.

**Cost, and what is left.** None.
