# A holder with a stale copy never took a scarred one

**Found by** a tester of [scars](bug-unreadable-record-stops-shard.md), on real processes.

**How it showed.** A store node came back on an old folder, whose feed was trimmed. The only other copy had a record that nobody could read. The node never fetched it, and the log trimmed nothing.

**Cause.** Only a node with no files took a scarred copy, since any files might have the record.

**Fix.** The source names the positions that it lacks. A node whose copy is stale, or cannot be mended, reads those in its own files, and takes the copy if each is absent or fails its checksum. Otherwise it stays, and lends.
A read that the disk refuses is no proof, since it may succeed later. A stale copy is never mended, so it lends with the correction of single bits that a mend would have tried.

**Tests.** `LastingDamageTest.aHolderWhoseFeedIsTrimmedGetsTheRest`, and the two that begin with `aStaleCopy`.

**Cost.** With a sector that stays unreadable just there, an operator must still give the copy up.
