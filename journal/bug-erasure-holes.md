# Removed posts outlasted `erase_seconds` on running nodes, in silence

**Found by** a review of the manual, whose list of exceptions was the report.

| Where a post stayed | Why | Now |
|---|---|---|
| The feed, while a matcher was down | The log kept it for that matcher's checkpoint | With a store that only saves a rebuild, so old feed goes once the matcher has been silent for T/4 |
| The feed, while a store node was down | Any one disk could bring its shards back | The same, if two other holders of each of its shards are up. Otherwise it stays, and is reported |
| A matcher that restarted often | Its first erasing round came 3 to 6 hours after each start | It counts its running time across restarts |
| `kept-*` and `spare-*` | Only an operator deleted them | They are reported after 5T/16 of running time |
| A full or failing disk | Nothing can be rewritten | It stays, and is reported |

T is `erase_seconds`. An ended subscription had no stated limit, but left by the same ways already; it now has a test and a sentence.

**Two promises collided.** [Kept folders](kept-folders.md) were never to be deleted by a timer, since they are the way back from a forced recovery. But they hold every post of that moment, for good. With a store, the posts that the log lost
live on in the running copies, and going back after 30 hours would lose 30 hours of writes. So erasure won there at first, which [was wrong](bug-erasure-deletes-last-copies.md). Without a store nothing changes. Where erasing could lose posts, as with one copy of a shard up, it loses.

**Running time, not dates.** A date in a file would let one fast clock delete a kept folder at once. The leap's position gives a date for free, but a node that returned late would then lose its files as it made them.
So `FileAge` counts steady time in the name of an empty file, which a full disk can still rename.

**A wrong first draft** excused any holder that was down. After a long stop, or the restore of an old backup, all the feed is old, and the nodes that started last would have lost theirs. Hence the T/4 of silence.

Lateness is a figure that `Health` reads, and no trouble of the node. A trouble would end the readiness of all three log nodes at once, and so stop a restart in turn.

**Tests.** Seven cases in `ErasureTest`. One replaces a test which demanded that old feed stay for absent matchers.

**Cost.** A holder that was away for over two days is rebuilt or fetched, and does not replay. A matcher renames one file a minute, and no longer rewrites its bodies after each start.
