# A row that no store node could read stopped its shard, or all its expiry

**Found by** a tester of the store, who spoilt eight bytes of one record's row on both store nodes. One `POST` with that id then closed every copy as damaged, at each replay too, and no backup could be made. Once such a post was due, no later one of the shard expired.

**Cause.** The places that do without an unreadable record still asked for its position, which is in its row. The tests of [scars](bug-unreadable-record-stops-shard.md) had spoilt a row only for backups and loans.

**Fix.** A segment has each position twice. `IndexSegment.position` now takes it from the table of positions if the row is bad, for every caller. Only the recount after a mend had done so, with one pass over the table for each doc, which is too slow for the loop. One pass now serves 4,096 neighbouring docs, and is remembered.

**Not chosen.** Catching the damage at each of the five callers: they need the position to go on.

**Test.** `LastingDamageTest.postsWhoseRowsAreDamagedKeepNoOtherFromExpiringOrBeingReplaced`, which failed before. The tester's two cases hold on real processes.

**Cost.** None without damage. With it, the loop reads 12 bytes for each doc of the segment, once for each such neighbourhood, which then takes 32 KiB of heap.
