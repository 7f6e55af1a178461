# After a restore, a ledger withdrew a listing that another writer had put

**Found by** two testers of [the ledger's withdrawals](bug-restore-revives-sold-listings.md).

**How it showed.** One export had sold a listing that a restore brought back. Another writer put it unchanged, and the first export's next load withdrew it. A second ledger was meant to be safe, but one failed load set all its positions to 0, for good.

**Cause.** An equal put left no trace, so no load could know of it.

**Fix.** The first equal put after a leap is stored as a [renewal](bug-confirmed-listing-vanishes.md), and a read gives its position. The load spares a post that was stored or renewed after its withdrawal. The ledger's positions of listed ids are deleted.

| option | verdict |
|---|---|
| Mend the ledger's positions | It does nothing for the sink, a plain `PUT` or a load without a ledger |
| Store an equal post anew after a leap | Every listing would alert again after a restore |
| Refuse the load until the user allows it | Kept only for a cluster that was not finalized at its leap, and so had no renewals. We first asked only whether it is now, and a tester finalized between two loads |
| **Leave a renewal** | Kept. It covers every writer, and alerts nobody |

**Tests.** `LoadPlanTest.aRestoreLetsNoLedgerWithdrawWhatAnotherWriterHasConfirmed` and the one before it show the load's part. `EditorTest.onlyTheFirstEqualPutAfterALeapLeavesATrace` shows the cluster's.

**Cost.** The first load after a restore takes two positions for each unchanged row, and by the layout 81 bytes on each copy's disk. Nothing was timed.
