# The store kept a changed subscription's first search until the subscription ended

**Found by** reading the manual, which admitted it.

**How it showed.** A search is changed twice, and all that is due is erased. The second search had left the store's files, and the first had not.

**Cause.** The subscribe's doc stands for the subscription in the tables of pins, owners and positions. A revision is a doc beside it, which only another revision replaces.

## The first location cannot be erased

An id is the subscription's key, encrypted with the cluster's secret, and the key has the first pin to the last digit. The cluster must give that same id in every alert, change and listing, for as long as the subscription lives. So its disks must hold what the id can be worked out from, and they hold the secret that opens it. Whoever has the disks can therefore read the first pin, in whatever form it is kept. Only a new id would end that, and a user gets one by subscribing anew and ending the old subscription.

## The words, filters, area and data are

From format level 4 a rewrite puts a stub in the place of the first record. It is a valid subscribe with only the key and the owner, so tables, backups and restores needed no change. Such a segment is due like one with a removed post.

The trouble is that the record at a position is no longer the same on all nodes for ever. The first design, which was never built, made a stub only once the log had trimmed the first revision. That needs the revision's position, which nothing keeps, and an absent node would have stopped the erasing.
It was simpler to let each of the few users know a stub when it sees one:

| Who | What a stub would do | Now |
|---|---|---|
| A reader of alerts that is behind | Its alerts would be missed | A version that is held for readers becomes no stub. A copy that has borrowed one in its place moves its horizon, so the reader goes to another or gets 410 |
| A mend from a checkpoint before the revision | It would be the search until the revision is replayed | It is taken only on the later checkpoint's word, so the copy answers nothing before it has got there |
| A matcher that has rebuilt the group | Its check of its newest records against the log's would stop it | It keeps no body of a subscribe that comes with a revision. That also keeps first searches off its disk |
| A matcher that is behind, and has lost that body | It would show the stub | The store says that the record is gone |

Which docs are due must be known after a restart, a fetch and a mend, and for searches that 0.6.0 changed.

| Option | Verdict |
|---|---|
| The first revision's position in each revision | It changes a record that every role reads, and does nothing for old ones |
| A bit for each doc in the checkpoint | A new format, and mends and old files would need a pass all the same |
| **Bits on the heap, and one pass after each load** | Chosen. 128 subscribes between two ticks, mostly answered by the filters of ids |

**Cost.** A bit of heap for each doc. A segment is rewritten up to four times in `erase_seconds` for changed searches too. The pass was not timed. A shard without renewals or revisions has none.

**Tests.** `FirstSearchTest`, `FormerSearchesTest.theyAreErasedInTime` and `RevisionTest.aRebuildKeepsNoBodyOfAFirstSearch`.
