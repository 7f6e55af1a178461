# A restore kept half of a changed search

**Found by** a tester of damage and restores.

**How it showed.** The store has two records of a changed search, and one was damaged on every node. The operator restored a backup, as the manual says. With the revision left out, the first search was back, and alerted though it had been paused. With the subscribe left out, reads got 410, but the revision went on alerting, and no unsubscribe could end it.

**Cause.** `ShardSalvage` dropped each unreadable record by itself, and treated a revision like a renewal.

**Fix.** `SplitSearches` goes through the damaged shard first.

| Unreadable | What the restore does |
|---|---|
| The subscribe | Makes it anew from the revision, which has the whole key and search. Nothing is lost |
| The revision | Leaves the subscribe out too, and counts it. The table of ids says which that is |
| The revision, and its entry in that table | Leaves out each unchanged search whose pin is in the revision's row. Reconciling subscribes to those again |

The bits that mark renewed docs looked like a second witness, but a merge forgets them.

**What is left.** If a revision's record, its row and its entry are all damaged on every node, nothing tells it from a renewal, or says whose it was. `restore` then counts it, and the manual's steps send the search again. A cluster that 0.6.0 has already restored with such a lone revision keeps it.

**Cost.** A restore reads the searches of a damaged shard once more.

**Tests.** Two in `LastingDamageTest`, which both failed before the fix.
