# A backup lacked records that only its source could not read

**Found by** a tester of [scars](bug-unreadable-record-stops-shard.md), on real processes.

**How it showed.** With one post damaged everywhere and three more on each node, the cluster lacked one and its backup four. A new copy was the same.

**Cause.** A mend that could not complete a segment dropped what it had borrowed, so the segment kept all its bad blocks. We had taken "the other node serves those" to be enough, and forgot that a backup has one source.

| option | verdict |
|---|---|
| Allow a scar only if nothing was borrowed | Safe, but backups and trimming stop again |
| Write the readable records into a new segment, beside the old | Segments would overlap, and a mend finds the bounds of a wrecked one from its neighbours |
| Write the segment anew, with a stand-in that has the lost doc's keys and terms | It would also renew the index. But every key, term and place may be unknown, in every kind of search |
| **Keep the borrowed docs in the checkpoint** | Chosen. The segment looks there first. They are called grafts |

**The rest of the kind.** A source could also lack a record because it had not yet asked a node that had just come up, or because a block went bad after the mend had read it. So a scarred copy is offered only once every store node that is up has
answered its last mend. It comes with the positions that nobody can read, and the receiver checks that it lacks no others. A mend used to ask for only the first 10,000 records if nobody had those. It now goes on to the next.

A mended copy counts its docs again from their rows, which failed if a row was among the lasting damage. It now takes such a position from the table.

**Tests.** `LastingDamageTest.aBackupHasEveryPostThatSomeNodeCanRead` and `recordsAreBorrowedBesideRowsThatNoNodeCanRead`.

**Cost.** A checkpoint with grafts has a field at its end, which 0.4.0 passes over. Grafts are on the heap, up to a tail's worth for each copy. A copy that would need more is not offered, and fetches another's. If all copies are so, there is no backup.
Nor is there one of a scarred shard while two store nodes that are up cannot reach each other. Sound copies pay one test of an empty map for each doc that they read, which was not timed.

**Still open.** Grafts mend records and rows, and not the index. If a scarred segment's last line or tables are damaged on every node, the shard stays down (`aSegmentThatHasAlsoLostItsLastLineStopsNothingElse`). The stand-in would mend that.
