# Sold listings that a restore brought back stayed for good

**Found by** a tester of [the ledger](bug-sold-listings-stay.md).

**How it showed.** Ten listings were sold after the backup. After the restore, the next load said `0 withdrawn` and exited with 0.

**Cause.** The ledger forgot an id once its withdrawal was confirmed.

**Fix.** It keeps each withdrawal with its position, and the cluster's *era*. That is the epoch of a source that nobody claims, which moves with every restore and forced recovery.
In a new era, or on a cluster that cannot tell, the load reads those ids. It withdraws each post that is older than its withdrawal. A newer one was stored since, perhaps by another dealer, and stays.

| option | verdict |
|---|---|
| Withdraw all sold ids every night | The cost grows without end, and it takes down ids that others have listed since |
| Read only the last withdrawn id, as a canary | The backup may be from before that listing was made |
| Refuse after a restore, until old exports are given | Users do not keep them. That is what the ledger is for |
| **Keep withdrawals, and read them in a new era** | Kept |

Those posts count toward no limit. A month's sales are over a fifth, and a load has judged each of them before.

**Tests.** `LoadPlanTest`, from `aLoadWithdrawsWhatARestoreHasBroughtBack` to `aLedgerThatHasDroppedItsOldestWithdrawalsSaysSoAfterARestore`. `NightsTest` also restores any night's backup, between failed and refused loads.

**Cost.** One call a load, and the ledger's entry is written twice. The first load after a restore reads every sold id. The ledger holds 10 million withdrawals, and says so after a restore if it has dropped any.

**Left.** `--previous` keeps no record, and the cluster does not know which export a post came from. So there the user must give the old exports.

**A tester of the fix** moved ten cars unchanged from one branch's export to another's, after the backup. After the restore, the second branch's load found them `unchanged`, so they kept their old positions, and the first one's withdrew them.
A ledger then also kept the position at which it first listed each id. In a new era, an equal post that is older than that is withdrawn and put again, which alerts as any lost write's repeat does (`aRestoreLetsNoLedgerWithdrawWhatHasMovedToAnotherExport`).
We first kept the newest position, and `NightsTest` showed unchanged listings alerting after a second restore.
That was not enough, and [is replaced](bug-ledger-withdraws-confirmed-listing.md).
