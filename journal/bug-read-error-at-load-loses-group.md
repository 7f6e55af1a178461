# A read error while loading checkpoints lost their groups

**Found by** a model testing suspected losses.

**How it showed.** One holder had lost its disk, and the other failed reads for some seconds as it loaded. Every group was called lost.

**Cause.** `Storage.load` called any error damage, and the copy was never tried again.

**Fix.** A load tells wrong bytes from a failed read. After the latter, `Revival` reads the file each second, and the copy holds the feed and counts as coming. A fetch or a rebuild may overtake it. An error at the start now names the file.

**Test.** `DamageTest.aCheckpointThatCannotBeReadHoldsTheFeedUntilItCan` and `aFileThatCannotBeReadAtTheStartIsNamed`.

**What went wrong on the way.** Leaving the copy as merely stored would have kept it from being fetched when the error lasts.

**Cost.** The last checkpoint of a group holds the feed for as long as it is unreadable. `problems` names the file.
