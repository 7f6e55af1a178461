# A record that no store node can read kept its neighbours from being erased

**Found by** a tester of the store. With one block bad on both store nodes, an ended subscription was still in the files of two new nodes after `erase_seconds`. `problems` said so, but its remedies could not help. It now names one that does.

**Cause.** A [scarred segment](bug-unreadable-record-stops-shard.md) was never written anew, and was fetched whole.

**Fix.** From format level 3 such a segment is rewritten alone, by the usual rules, and each unreadable record becomes a hole (`SpoiltDoc`). Its keys, postings, place, attribute codes and digests are copied from the old index.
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

## When the index is damaged too

At first there was no rewrite if the scar reached the index, since the rewrite copied the old tables, and a segment could not say "unknown". A hole that is missing from a table reads as one that has no such key, so dropping lost entries would have turned a wait into a wrong result.

**Fix.** A scarred segment's tables and postings are now always made anew from its records (`FreshIndex`). Only the holes' entries are read from the old index, entry by entry. Each run of bad entries gives a range of keys, between its sound neighbours.
The last line keeps those ranges, with the holes that may lie in them (`IndexDoubts`), and a later rewrite inherits them.

| What was lost of a hole | Who heeds it |
|---|---|
| Postings, or terms | A search takes the hole as a lead if each of its demands can be met by the hole's known and doubted terms |
| A column | The hole passes every filter |
| A post's id | Its digest decides, for every id in the range |
| A renewal's key | Whatever asks for the renewal of an earlier post in the range fails, as it did at the bad block |
| A subscribe's owner, pin or mark of alerts | A page that meets the range fails |
| An expiry | The hole is filed under the end of the range, and the store does not say that it has swept past the range's start |

| option | verdict |
|---|---|
| Rewrite only if all of each hole's entries are readable | Needs no format, but one bad block of postings can hide any hole, so most of the leak stays |
| One bit: "this hole may match anything" | One such hole would block every search without a radius, whatever its words |
| File the hole under each lost term | No format either, but a bad block of the table of terms loses the terms themselves |
| Gather the readable records in a `Tail`, and merge | Less code, but 112 bytes and one and a half records for each doc on the heap |
| **Ranges** | Chosen. A bad block covers some 21 keys, so few askers are refused |

The rewrite is due as soon as a scar reaches the index, since it also mends the tables for all readable records. Before, a copy stopped at the first removal that met the bad block. It is due again when a doubted hole has been borrowed.

A spare is kept while the holder has a doubt. Lost digests did not count at first, and the test of spares caught that.

**Tests.** `LastingDamageTest.soTheyAreIfTheIndexIsDamagedToo` was the known bug. `DamagedIndexTest` spoils each block of an index in turn, rewrites twice, and holds 600 questions, lookups and pages to the answers of the sound segment.

**A copy that cannot run.** The first version left the rewrite to a running copy. But one whose replay meets the bad table stops before it has heard of the scar, at every load. The mend now rewrites for such a copy (`soTheyAreIfThatKeepsTheCopyFromRunning`).

**One block with both positions.** The rows ended in the block in which the table of positions began, so one bad block could leave a doc with no name. A test met that when the files' sizes changed. From level 3 the table begins a block.

### A lost expiry

The first version never swept such a post, since a missing entry may also mean "never expires". The last line now has a bit for each doc in the table of expiries, and the table's last key. So the range is always finite, but for a segment from before level 3.

Nothing can be more punctual. Take two feeds that differ only in this expiry, one at each end of the range. With the record and the entry lost, the store's readable bytes are the same, so it removes the post at the same time in both.
Before the end of the range, that is early for one, and a removal is for good. A matcher's body does not help in general: it lacks the expiry of a renewal, which only the store has.
The promise is that no post leaves early, and none late while the cluster is healthy, which it is not while it has a scar.

### A shard that has stopped

A shard stopped if it could not apply the feed on any node, and then erased nothing (`soTheyAreIfItHasLostItsLastLine`).

No design can erase in every such case. Only the checkpoint says which docs are removed, and the feed before it is trimmed. If it is lost everywhere, removed and live records look alike, so erasing one risks the only copy of the other.

That proof does not cover three lesser cases, in which a record is lost on every node together with one of these: its segment's last line, both places that give its position, or its key if it is a renewal or a revision.
The copy then cannot tell which doc a removal ends. These were weighed by argument.

| option | verdict |
|---|---|
| Write the last line twice | It makes one case rarer, and ends none |
| Holes of unknown kind or position | Every search, lookup, rewrite, fetch and spare would have to heed them, and a hole that may be anything blocks nearly every answer anyway |
| **Blanks: leave those records out, and name their positions in the checkpoint** | Chosen. All segments are sound, so merges and erasure are as ever. The copy answers nothing, as before |

I had feared that fetches, backups and spares must heed the blanks. They need not: such a copy is offered to nobody, just like the stopped one, and only an excerpt has to leave them out of what it vouches for.

- A renewal or revision of a blank is kept, or the post would expire early once it was borrowed. One that is borrowed may have been replaced meanwhile, or have outlived its post, so the mend ends those.
- Nothing becomes a blank while a read may yet succeed, or if the next segment could not be read when the bounds were worked out.
- A copy that still runs is left so until its erasing is due, since it serves what it can.
- **The price:** the log is trimmed. Any old folder still lends a record whose position is known. But where a position is lost, only a copy that is no older than the checkpoint can say what is live, such as a holder that was down.

A segment that has lost both its last line and the end of its rows was at first left as it is. It is now [set aside](#a-segment-without-rows).

The tests found one more gap. A small segment's table of positions lies in the block of its last line, and its rows were believed only if some entry of that table confirmed them.

### What cannot be decided

Two cases are left: the checkpoint is lost on every node, or a segment has lost both its last line and its rows. Three kinds of removed record then stay.

| what stays | why |
|---|---|
| The shard's posts that were removed before the log's oldest position | **No design can erase them.** Take two feeds that differ only in the withdrawal of one post, which the log has trimmed and no rewrite has met. Their segments are the same bytes, and only the lost bits part them. To erase the post in one is to destroy a live one in the other |
| The shard's records that were removed since | No post joins them: a withdrawal needs a lookup and a sweep needs a live copy, so neither is stored while the shard is down. Unsubscribes are. They could be erased, but not by any code that exists: the salts of the checksums, the lengths and the list of segments were all in the checkpoint |
| All shards' removed posts, in the log | That feed is the only copy of the shard's newer records, and the only way by which an old folder can bring the shard back. So to trim it costs live records |

| option | verdict |
|---|---|
| Delete the segments, since no node can open them | They are the last copy of live records |
| Set them aside, and go on from the log's oldest position with all before it in doubt | It frees the log. But an old folder then mends only if the copy lists every later removal and a mend takes an earlier checkpoint's word, with no checksum or trail to tie the two histories together. Not built: a mistake there gives a wrong result, and the first row stays |
| That, and search for each salt, so as to rewrite the segments without the later removals | A checksum shows 32 bits of a salt's hash, so it is a search of 2^32 for each segment. The same verdict |
| **Piece a checkpoint together from two damaged halves** | Chosen (`TwinFrames`). Two bad sectors could lose it, and now they must hit the same bytes of both halves, or be three. It only makes the case rarer |

### A segment without rows

The proof above is about the checkpoint. If only a segment is beyond reading, the checkpoint still says what is removed in all the others, and yet the copy could not load, and erased none of it.

**Fix.** From format level 4, once all holders are up and none can help, the mend gives such a file a second name, `unread-shard-...`, and leaves its whole stretch of the feed as blanks. The copy then runs and erases in its other segments. The file is deleted once the copy is sound again.
Unlike other blanks, these let the log trim nothing, since an old folder and the feed are all that can bring a whole segment back. A file that is missing, cut short or refused by the disk is left as before: that may be undone.

**Cost.** The removed posts in that one file stay. No design can erase just those: the checkpoint marks docs by their numbers, and only the rows said which bytes a number means.

**Tests.** `BlanksTest.itErasesInTheOthersThoughASegmentHasLostItsLastLineAndItsRows`, and `anOldFolderBringsItBackHoweverLongItHasBeenRuined`, which holds for a lost checkpoint too.

### The other shards' posts in the log

This is **still open, and is not shown to be impossible**. `BlanksTest.theOtherShardsRemovedPostsLeaveTheLog` is the known bug, for both kinds of loss.

| option | verdict |
|---|---|
| Let the stopped copy promise the feed's end | **Tried.** The known bug passed for both kinds, and the test of the old folder failed for both: the shard never came back. It trades a leak for a loss |
| Go on from the log's oldest position with blanks, and strike each later removal from them, so that an earlier checkpoint can say what is live | Not built. The list is on the heap and in every checkpoint, and may grow to all the shard's records. A mend would also hold the whole shard on the heap, where it now holds one segment. Either could end the node, and its sound shards with it |
| Let each holder copy the shard's part of the feed to its own disk, with every tick's checksum | Not built. It needs no heap, but a new file and a service by which the old folder reads it. And it is lost if the old folder takes the place of the damaged one, as on a single server |
| Let the log write its old files anew without the other shards' records | Not built. It alone keeps every remedy. But ticks are chained by checksums of their content, by which log nodes mend one another and copies tell histories apart |

**The three that were not built cannot work.** Today an old folder brings everything back even if it takes the ruined one's place, on every store node at once (`soDoesOneThatTakesTheRuinedFoldersPlace`). After that swap nothing is left of what the store nodes had kept, so the second and third options are then the same as the first, which loses the shard.
I was wrong that the fourth keeps every remedy. The old folder's other shards are just as old, and need their own records from the log. So the log must keep every record that is still live, of every shard.

That leaves one design: to blank only the removed posts, with their removes, in the log's files. The checksums would allow it. They are CRCs, so four spare bytes in a record can keep both its tick's and its frame's as they were.
But the feed would then no longer say what was true at those positions. Matchers, readers of alerts, `/v1/feed` and backups would each have to treat it as trimmed, while store nodes read on, and a log node would have to work out what is live and write to files that never change today. **It is not built**, and one reader that was missed would give wrong results.
