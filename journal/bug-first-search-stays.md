# The store keeps a changed subscription's first search until the subscription ends

**Found by** reading the manual, which admits it. **Still open.**

**How it shows.** A search is changed twice, and all that is due is erased. The second search has left the store's files, and the first has not (`FirstSearchTest`).

**Cause.** The subscribe's doc stands for the subscription in the tables of pins, owners and positions. A revision is a doc beside it, which only another revision replaces.

## The first location cannot be erased

An id is the subscription's key, encrypted with the cluster's secret, and the key has the first pin to the last digit. The cluster must give that same id in every alert, change and listing, for as long as the subscription lives. So its disks must hold what the id can be worked out from, and they hold the secret that opens it. Whoever has the disks can therefore read the first pin, in whatever form it is kept. Only a new id would end that, and a user gets one by subscribing anew and ending the old subscription.

## The first words, area and data could be

This was designed and not built. A rewrite of the segment would put a stub, with only the key and the owner, in the place of the first record. But everything takes the record at a position to be the same on all nodes for ever:

| Who | What a stub would do |
|---|---|
| A mend that borrows it, from a checkpoint before the revision | It would be the search until the revision is replayed, and for good if a forced recovery loses that |
| A reader of alerts that is behind | Earlier posts would be judged by the stub |
| A matcher that has rebuilt the group | Its check of its newest records against the log's would stop it |

All three end if a record becomes a stub only once the log has trimmed its first revision. That needs the position of the first revision, which nothing keeps, or a mark on the doc that lasts through merges, mends and restarts. Searches that were changed under 0.6.0 would need a pass over all subscribes. A mistake in any of it gives a wrong result, and the first pin would stay all the same.
