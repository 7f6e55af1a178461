# A plain table that lost only its last rows passed for whole

**Found by** the author of [the fix for cut exports](bug-export-ends-early.md), as what that left.

**How it showed.** Up to five last rows could go unnoticed, and three more for each new row at the top. So "a few" was 305 for an export with 100 new rows that has the newest first.

## No complete fix is possible

Let Monday's table have the rows 1 to 100. On one Tuesday, 96 to 100 are sold. On another, nothing is sold, and the writer dies after row 95. Both Tuesdays give the same bytes, and the ledger and the cluster are the same too.
So a load does the same on both. It withdraws five listings that are for sale, or keeps five that are sold, or refuses a sound night. Only a fact from outside the file tells them apart, and `--rows` is that fact.

To keep the five for a night is also a wrong answer, and a far more frequent one. To refuse stops a dealer with ten cars each time the last one sells, and teaches that dealer to pass the option always.

## The signs

| sign | verdict |
|---|---|
| No last line break, no footer, a size of 4 KiB blocks, zero bytes, an error as the last row, half a value, a file that still changes | Used before |
| **The export grew at its end last time** | Now used, with a ledger. A cut takes all new rows before an old one. So if there is no new last row, one lost row refuses the load. For an export with the oldest first, that closes the gap |
| **It grew elsewhere, and kept its last rows** | Now used, with a ledger. The last rows may go only as far as the night's other sales explain, at one chance in 10,000. With 3% sold that is 2 rows, in place of those 305 |
| The same chance, with no history | An export with the newest first sheds its oldest rows together every night. So one that has once done so is judged as before, for good |
| A missing row's post has not yet expired | An export of "the newest 1,000" drops such rows every night |
| A gap in the ids | Sales make the same gaps |
| The writer's exit status | A reader cannot learn it, even through a pipe |

**Tests.** `LoadPlanTest.anExportThatGrowsAtItsEndShowsTheLossOfOneOldRow` and `newRowsAtTheTopExcuseLastOnesOnlyIfTheExportShedsThem`. `aTableThatHasLostItsLastFewRowsWithdrawsNone` is the second Tuesday, and is expected to fail.

**Cost.** After a night with over five new rows, a night with none on which the newest listing is sold needs `--rows` or `--max-withdrawals`. So does the first night on which an export sheds its oldest rows.

**Looked at again,** for a default that never withdraws on doubt. To hold the last rows for one more night keeps a dealer's sold car live for a day, each time that it is the last in the file. To refuse stops the whole load as often. Both trade a rare wrong answer, which the next load mends, for a frequent one, so nothing was changed.
