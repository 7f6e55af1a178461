# A plain table that lost only its last rows passed for whole

**Found by** the author of [the fix for cut exports](bug-export-ends-early.md), as what that left.

**How it showed.** Up to five last rows could go unnoticed, and three more for each new row at the top. So "a few" was 305 for an export with 100 new rows that has the newest first.

Since 0.6.0 such a file [withdraws nothing](#the-fix-ask-for-the-missing-fact). The sections before that are the way there, and their tests are gone with their code.

## No guess can be right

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

## The fix: ask for the missing fact

Our wrong guess was that the proof above rules out a fix. It rules out only guessing. A refusal is no wrong answer, and its cost is paid once, when the nightly job is written. The signs still let 95 of 100 rows withdraw five listings, with exit 0.

| option | verdict |
|---|---|
| Put the rows, withdraw none, and say so | Sold listings stay live for good in a job whose notes nobody reads |
| Refuse every unproven file that has a ledger | Simplest, but it also refuses the first load, which withdraws nothing |
| **Refuse if an earlier id is missing, and warn on the nights on which none is** | Kept |
| Name the file's own count in the refusal, as before | It gets pasted, and proves nothing |
| **`--whole`, for a caller that has seen the writer's exit status** | Kept beside `--rows`. A count from a second query races with sales, so some callers have no true one. It is refused for a pipe |

`LastRows`, the ledger's habits and the comparison of orders are deleted. The limit of a fifth stays, since a wrong query gives a whole file. So do the signs of a cut inside the last value, which loses no id.
The ledger's format is unchanged, with a word in it that is no longer read.

**`--previous` is deleted too.** It needed the user to know which exports had been partly sent, and could not know what a restore had brought back, so sold listings stayed live. A ledger does both. And a load that cannot be fenced now refuses, where it only said so.

**Tests.** `LoadPlanTest.aFileThatDoesNotProveItsEndWithdrawsNone`, `aFileProvesItsEndOrItsCallerVouchesForIt` and `aLoadThatCannotBeFencedSendsNothing`.
