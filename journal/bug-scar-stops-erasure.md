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

Nothing shows that this cannot be done. It was not built, for want of time to prove it. From a reading of the code, this stands in the way:

- **A rewrite copies the index.** `Rewrite.write` renumbers the old tables and postings, so it fails at their first bad block. For readable records, `Key.of` and the word rules give all of that again. A hole's entries must come from the old blocks that are sound.
- **A segment cannot say "unknown".** A hole that is missing from a table or from a word's postings reads as one that has no such key or word. So a rewrite that just dropped the lost entries would turn a wait into a wrong result.
  The last line needs, for each hole, the range of keys or terms that each bad block covered. That is a change of format.
- **Each reader must heed those ranges.** `Walk` must take the hole as a lead when a sought term is in one, and let it pass lost columns. Lookups by id and by owner, and the pages of subscribes, must fail when their key is in one. A lost expiry has no key to ask by, so the sweep must report it.
- **A lost row and a lost entry in the table of positions leave a doc with no name.** It can then be neither removed nor borrowed, and `SegmentWriter` has no position to give it.
- **The new scar would look smaller than the old.** `ShardCopy` lets a spare go only if no scar `reachesIndex`, which is worked out from the bad blocks. After the rewrite those are all holes, so the ranges must count too.

The smallest safe step is the first item alone: rewrite if every hole's row, keys, digest and columns are still readable, and no block of postings is bad. It needs no new format, but leaves the rest of the bug.
