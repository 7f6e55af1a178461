# A record that no store node can read kept its neighbours from being erased

**Found by** a tester of the store. With one block bad on both store nodes, an ended subscription was still in the files of two new nodes after `erase_seconds`. `problems` said so, but its remedies could not help. It now names one that does.

**Cause.** A [scarred segment](bug-unreadable-record-stops-shard.md) was never written anew, and was fetched whole.

**Fix.** From format level 3 such a segment is rewritten alone, by the usual rules, and each unreadable record becomes a hole (`SpoiltDoc`). Its keys and postings are renumbered like any other's, and its place, attribute codes and id's digest are copied from the old index.
If its row is bad too, its new box is widened to its old one, and a search that comes to it fails as before. Where its record would be, the file has a block with a wrong checksum, so mends, fetches, backups and restores see one more scar, and needed no change.

| option | verdict |
|---|---|
| Zero the removed records in place | A place is also in its row and in the table of pins, and words are in the postings. Those blocks are shared with live docs, in a file that checkpoints and kept folders share |
| Split the segment into a sound one and one of holes | A mend relies on segments that do not overlap in the feed |
| Mark holes in the last line, in a sound file | Every place that takes "all blocks are sound" for "nothing is lacking" would have to learn of it, and one that was missed would let a spare with the record be deleted |
| **A hole that is a bad block** | Chosen. It was first turned down because a filter could pass over a post whose columns were lost. They are not lost: the old index has them |

**What never becomes a hole.** A live record that is not in the scar, since no other node has been asked for it. And one that the disk refuses to read: that may pass, and the file may be its only copy. Nodes that fetch the shard from there do erase.

**A trap.** A mend looks at the checkpoint, which names the old segment for a moment after the rewrite. Dropping just that scar from its findings would have told a spare that the holder lacks less than it does. Such findings are now ignored whole.

**Cost.** Up to 520 bytes for a hole. The rewrite reads records one at a time, which was not timed.

**Tests.** `LastingDamageTest.theRemovedPostsBesideThemAreErased`, which now looks for the ids in the files of two nodes, and `ScarredSegmentTest`.

**Still open.** If the scar reaches the index too, a hole's keys or words may be lost, and there is no rewrite (`soTheyAreIfTheIndexIsDamagedToo`). A fix is possible: make the index anew from the readable records, and let every search and lookup treat such a hole as one that may match.
That reaches into each use of the index, and was not built.
